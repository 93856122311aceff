# A lender seemed to delay other jobs' buffered writes

- **Found by** the [release check](release-check.md).
- **Symptom.** While a lender filled, another job's write of 500 MiB took up to 2 s instead of 0.15 s, in some runs.
- **Cause.** The case, which timed the machine. The writer is never blocked: in a run of 1.25 s, it was on a core for 0.89 s and
  in the run queue for 0.35 s. An [earlier profile](disk-scheduler.md#the-remaining-delay-of-a-buffered-write-is-the-hypervisors)
  found that time in the first use of a virtual machine's pages, also without a node. The set-up failed when the measured lender
  got mostly parity, which went to its disk tier.
- **Fix.** The case keeps its limits, and charges both writes the first one's time on a core and in the run queue. Blocked time counts
  in full, so a build without the reserve of the dirty limit fails with 1.39 s against 0.13 s. The owner uses the strict tier order.
- **Failed attempt.** Freeing touched memory just before the write still failed in two of six runs on a busy machine.
- **Cost.** The case no longer sees a delay that is only CPU time.
