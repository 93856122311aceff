# A write hung when a chunk fitted only in the sum of two kinds of memory

- **Found by** seed 33084 of `reserved-seeds` at ae5bff45, before the release.
- **Symptom.** A task never finished. Its owner had 911,635 puts rejected in an hour, by a holder with 6 GB free on its disk.
- **Cause.** The holder reported its free pool and its free reserved memory as one sum, 36 KiB and 40 KiB. The owner sent a chunk of 64 KiB to memory,
  which fitted in neither. The rejection carried the same sum, so the owner chose that holder and tier again.
- **Fix.** While neither kind has room for two chunks, the holder reports only the larger one.
- **Test.** `ReservedMemoryTest.usesDisksWhenChunkFitsOnlyInSumOfBothKindsOfMemory`, which had not ended after 4 minutes without the fix.
- **Cost.** None. A node without reserved memory reports what it did before.
