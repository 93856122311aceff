# Racks as failure domains

## Problem

A stripe avoided only a second member on one machine. Three lenders of one rack that were killed together failed every task
that used them. Meanwhile the owners fetched 6,790 MiB, 45% of their links, and repaired 31 chunks. Stripes also stayed nine wide
beside thin uplinks, and a second drain in a small cluster had no destination.

## Options

| Option | Why it lost |
|---|---|
| Every rack is a domain, the owner's too | Eight of nine members would cross an uplink, to survive a loss that ends the task anyway |
| Two parity chunks | Covers two machines but not a rack, and doubles the parity's disk time |
| Machines in the owner's rack, and each other rack | Chosen |

None of the first two was built. With one rack, the third is the old rule.

## Decision

`FailureDomainSet` answers both questions of placement: how many members a stripe can have, and whether a holder may take one.
Placement, repair, eviction and drain all pass through it. A clean copy needs no rule, since its chunk has a durable location too.

**When P8 gives way.** A working set of 48 can lack a rack that has room. So a new stripe shares a rack only after a sweep of all
members has left one domain, and the owner's disks are full. The sweep's result lasts beyond the next sweep, or appends would stall for each one.
A repair shares a rack at once, because a degraded stripe survives nothing. `RackSeparator` later moves such members apart, and
also those that a node's new rack has joined. These stripes do not count as degraded: the state can be permanent, and
`--wait-healthy` would then block every rolling restart.

**The price in a cluster of two racks.** If the task's rack has no other worker with room, its chunks go to its own disk, with
clean copies in the other rack, until that disk is full. The promise asks for that.

## Splitting a stripe

Nine members need nine domains. When fewer have room, a drain or a repair had to wait for the task's end, or break P8.

An earlier attempt would have placed the stripe again through staging, which changes the chunks' encoding under running reads.
But parity is the XOR of stored bytes, so a split leaves the data alone. It fetches the data, stores a parity for each part, and
commits all parts in one record. A read that still uses the old parity gets the right bytes or a failure, and tries again.
With two records, a crash between them would leave a chunk in two stripes, and a discard could free it under the second.

At first only drains split. The test on real nodes then stayed degraded for 120 s: after a rack's loss, stripes of three had two domains left
and a full owner. With a split for repairs too, redundancy was back after 11 s, of which 10 s are `repair.delay`.

## Stripes that cannot be repaired

Two things fetched in vain: the repair's random retries, and each failing read, which rebuilt every 200 ms. A rebuild now reads
a second missing member first, and the others only if that succeeds. Repair skips a stripe with a second unreachable holder. In `RackTest`, no chunk is served in 25 s of such a loss.

## What P8 costs

Simulated `peak` with hints on 120 workers, with uplinks oversubscribed 4 to 1, one seed. "P1 alone" is the same code without the rule.

| Workers in a rack | Rule | Slowest 1%, s | Mean task, s | Disk writes for each byte | Puts to other racks |
|---|---|---|---|---|---|
| 20 | P1 alone | 29.9 | 20.0 | 1.02 | 70% |
| 20 | P8 | 29.6 | 20.0 | 1.03 | 61% |
| 40 | P1 alone | 29.5 | 20.0 | 1.02 | 51% |
| 40 | P8 | 29.4 | 19.8 | 1.03 | 36% |

The peak is limited by disks, and each rack has enough lenders for wide stripes, so P8 costs nothing measurable. With a rack of 20 that ran no task and lost power after 6 s,
the other 60 tasks took 31.6 s, the longest call took 2.2 s, and no stripe was degraded after 17 s. That is at a tenth of the
real durations. At full size a repair reads the whole stripe, so a task with 50 GB in stripes needs over 40 s of its link.

**Thin uplinks.** In `thin-uplinks`, three racks have four lenders each and uplinks of a quarter of one link. A stripe now has five members, of which one
crosses. Simulated, it takes 7.2 s, against 7.0 s with one rack. So no rule measures the uplinks. One was drafted, which would
narrow stripes to a rack's few lenders when there are many other racks; it was not built, since the uplinks did not limit the runs above.

On real nodes that shared three cores of an overloaded machine, `thin-uplinks` took 12.8 s, 14.4 s with `stripe.width = 3`, and 21.6 s before P8. These are single runs, and the
new code has other speed changes too. Under still more load it took 16.6 and 25.8 s against 22.4 s, so the goal of 11 s awaits a quiet machine.
On the overloaded machine, `rack-loss` had no error, and no degraded stripe after 21 s.

## A working set that lost its second domain

Basic seed 376 at d67c6a36 put two members in one rack while three domains had room. A sweep had added the other domains, but they offered only disk space, so later
answers with memory displaced them again. The owner then took its working set as the evidence that only one domain had room. Now the sweep's own count is the evidence,
and no replacement removes a domain that stripes need. `RackTest.keepsOnlyMemberOfSecondRackWhenOthersOfferMemory` fails without that.
