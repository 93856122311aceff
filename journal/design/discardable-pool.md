# The pool moves to discardable memory where page cache is evicted

## Problem

With [announced reads](announced-reads.md), evicted chunks no longer stall a merge, but they must still be read. In `evicted-peak` the
disks' time alone grows by 28%, since scattered evictions leave extents of 1.5 chunks. No schedule then reaches 1.25 times the peak
without eviction. The machines' policy evicts only page cache, and clean copies in `MADV_FREE` memory lasted for minutes on them.

## Options

| Option | Outcome |
|---|---|
| Read pooled pages periodically | Rejected. It overrides the machine's policy, and competes with other jobs' cache |
| Always write a second copy at the put | Not built. It costs a copy and a page fault for every byte, also on machines that evict nothing |
| Move a slot once the disk has confirmed it | 84 to 89 s in `short-quarter-peak`. The kernel's flusher runs ahead of the node, and 85% of the evicted slots were still unconfirmed |
| **Copy it at the next residency check, and drop its pages once confirmed** | 66 s; 67 s without eviction |

## Design

- Nothing happens until a residency check finds a pooled slot evicted. Each slot is then copied once, and stays pooled and on disk.
  The kernel can take the copy at any time, as it can a clean page, so a reclaim waits no longer than before.
- An unconfirmed slot takes memory twice. That needs spare pool memory, and counts against new chunks.
- Once the kernel has taken an eighth of the copies, the node makes no more for up to an hour. On a machine that evicts both kinds, a
  move would only renew the page's age.
- An eviction does not count while the node's own read-ahead exceeds the spare memory. In a wide merge on a small worker, moves had
  added 15% of disk time.

## Costs and limits

- Each moved byte is copied twice more. After a restart of the node, moved chunks are read from disk.
- With a fixed age, the first evidence is the loss of everything that was written in the first seconds: 72.5 s against 66 s.
- It gains nothing under memory pressure, or where idle anonymous memory is evicted too.

The gains are in the table of [announced reads](announced-reads.md#what-each-change-gains).

## Found in review

- A read of a copy that the kernel has taken maps the zero page, which `mincore` reports as resident. The read failed correctly and went to the disk,
  but the copy stayed, and its loss was not counted. A failed read now frees the copy. The test double had hidden this.
- The checks of P3, in the simulator and on real processes, counted the copies as the JVM's own memory or trusted the node's metric. They count them now.

## The move follows the confirmation

The write-back now [follows the kernel's flusher](disk-rate.md), so a slot is confirmed within about 100 ms of its write, and the third option above works.
A slot moves at its confirmation. It no longer takes memory twice, which was up to the whole release budget, and no longer waits for the next check when memory is full.
Before Linux 6.5 the confirmation is still late. So unconfirmed slots are copied as before while over 1/64 of the copied bytes is evicted unconfirmed.

Counters on real processes showed that nearly all other losses in `evicted-peak` fell in the first 4 s after the first one: 103 of 110 MiB. The checks were 2 s apart, which is 20 s at
that scenario's scale. Their interval now follows `disk.backing-time`, and is the same with its default.

Not kept: a check of the eight oldest slots at each tick. It gained as much as the shorter interval, and woke a thread ten times a second.
[Announced reads](announced-reads.md#the-owners-memory-limited-the-holders-lookahead) has the figures.
