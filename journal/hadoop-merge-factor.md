# Hadoop: one wide merge pass or the default fan-in

## Problem

Hadoop merges at most 10 runs at a time to limit disk seeks, and rewrites data until 10 remain. A reducer of 30 to 80 GB
has 80 to 210 runs of 380 MB. On Spongepool every rewritten byte crosses the link twice more and takes scarce memory.

## Measurement

One reducer with 2.03 GiB in 128 runs, the run count of a 48 GB reducer. Ten nodes of 384 MiB on loopback with no rate
limits; 32 cores shared with other work (load average 70 to 90), so the byte counts are exact and the times are rough.
The two settings alternated.

```sh
SPONGEPOOL_JAVA_OPTS='-Xms512m -Xmx512m -XX:ActiveProcessorCount=4' bin/spongepool demo job PLUGIN_OPTIONS \
  -Dretail.map.count=128 -Dretail.map.bytes=16m -Dmapreduce.task.io.sort.mb=24 -Dio.file.buffer.size=65536 \
  -Dmapreduce.local.map.tasks.maximum=4 -Dmapreduce.reduce.memory.totalbytes=20000000 \
  [-Dspongepool.merge.factor=10] output result
```

| Merge factor | Spilled | Job time, s | Blocked, s |
|---|---|---|---|
| 10 | 4.57 GiB (2.25 times the input) | 21.8, 19.3, 19.8 | 6.9, 3.8, 4.8 |
| Automatic (one pass) | 2.03 GiB | 16.2, 17.6, 17.9 | 3.4, 3.0, 3.6 |

Job time includes a map phase that is the same for both. `spongepool bench hadoop-narrow-merge` repeats the `hadoop`
scenario with a factor of 10, under link and disk limits.

## Decision

One wide pass is the default. It spills 56% fewer bytes, and its slowest run beat the fastest narrow one.

An unlimited factor was rejected without a run: each open run holds a 64 KiB buffer, 768 KiB more with Snappy or LZ4, and
256 KiB more with encryption. Most of that is off-heap, where YARN kills a container for it. So the factor is what a
tenth of the heap size pays for. `spongepool.merge.factor` overrides it, for codecs whose buffers differ from that
estimate. A task that falls back to local disk keeps the stock factor.
