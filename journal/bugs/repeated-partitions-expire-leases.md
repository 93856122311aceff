# Two partitions of an owner outlast its leases

- **Found by** extended simulator seed 1782 at ad9b6488, which reported a violation of P1.
- **Symptom.** An owner was cut off for 23.4 s, connected for 0.7 s, and cut off for 25.4 s. Its leases expired.
- **Cause.** Its renewal and its probe had been lost just before the break, and each waits 3 s for an answer. On real processes, TCP also repeats a SYN only after 1 s or more.
- **First answer, withdrawn.** The promises and the simulator counted partitions less than 4 s apart as one.
- **Fix.** Once a renewal has had no answer for 1 s, the owner sends one that compares no copies every 200 ms. A dial repeats its first attempt every 250 ms.
- **Measured** with four partitions of 23 to 25 s that drop IP packets, and four holders; one run each.

  | Break | Expired leases with 0.2.1 | Now |
  |---|---|---|
  | 0.7 s, and 1.5 s with ARP dropped too | 0 | 0 |
  | 0.45 s | 3 | 0 |
  | 0.05 s | 4 | 4 |

- **What remains, as in 0.2.1.** A holder that gets no message cannot tell the owner from a dead one, whose chunks P5 frees within 60 s. So a break must last for a handshake, and
  on one link also for the kernel's next ARP request, up to 1 s. In the first 5 s of a partition the old connection is still open, and its retransmissions are up to 2 s apart.
- **Tests.** `LeaseTest.renewsLeasesWithin400MillisBetweenPartitionsAtAnyPhase`, and the case of this name.
- **Cost.** Five short messages a second to each unreachable holder, until its chunks are repaired.
