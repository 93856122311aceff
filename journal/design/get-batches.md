# Batches of gets

**Problem.** On 500 machines, the last tasks were those whose owners lacked CPU time in the merge. With chunks of 256 KiB, a merge at
2.5 Gbit/s woke the owner's threads 10,000 times for each GiB, and the holders' as often. Each wake-up runs with cold caches.

**Design.** The messages did not change.

1. `ChunkPrefetcher` groups its chunks by holder. A batch starts when it has 7 ms of the link, or when a reader has covered a third of the
   distance to one of its chunks, or is within four chunks of it.
2. `FetchWindow` admits a batch as a whole. Otherwise each reply would admit one get, and the batches would dissolve.
3. The payload socket takes 4 MiB at once (`TCP_NOTSENT_LOWAT`), and wakes its reader when all announced payloads are there (`SO_RCVLOWAT`).
   That threshold halves after a wait of 200 ms.

An [earlier attempt](read-path.md) had only the first step, and gained 4%.
