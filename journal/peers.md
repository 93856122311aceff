# A fair comparison with HDFS and Valkey

**Problem.** A comparison says little if the other systems run with settings that nobody would choose for bulk data, or if
the measurement favors Spongepool. All numbers are single runs on one VM with 8 cores and 32 GiB, with the core of 8688800.

## Set-up

HDFS runs as real NameNode and DataNode processes, one DataNode for each lender. Its client connects before the timing
starts. Valkey gets a primary and a replica for each lender, so twice Spongepool's processes. Its client stripes values
over all shards, keeps 32 writes in flight, prefetches two values for each file, and calls `WAIT` once for each shard when
it closes a file. Neither uses TLS; Spongepool does.

## Tuning

One task repeats a spill of 256 MiB for 10 s on four lenders.

| Store | Settings | MiB/s written and read back | Core-seconds per GiB |
|---|---|---|---|
| HDFS | Defaults | 181 | 18.2 |
| HDFS | 512 KiB packets and buffers, 16 KiB checksum blocks, 512 MiB blocks, fast close retries (chosen) | 186 | 15.6 |
| Valkey | 1 MiB values, huge pages allowed (chosen) | 706 | 6.2 |
| Valkey | 1 MiB values, huge pages disabled (its default) | 699 | 6.1 |
| Valkey | 256 KiB values, the same bytes in flight | 614 | 7.1 |

We expected much more from the HDFS settings. Its writes run at the rate at which this VM faults in new tmpfs pages: in
the full scenario, 16 GiB took 64 s. Huge pages made no difference to Valkey; the VM grants them only on `madvise`.

## Two errors in our favor

| 8 GiB | HDFS | Valkey | Spongepool |
|---|---|---|---|
| 1 task: spill time; memory growth | 77.5 s; 17.3 GB | 20.7 s; 16.6 GB | 17.2 s; 9.5 GB |
| 16 tasks | 22.0 s; 17.4 GB | 16.3 s; 16.3 GB | 17.0 s; 5.3 GB |
| 16 tasks, owners without disk space | | | 21.4 s; 6.5 GB |

5.3 GB cannot hold 8 GiB. First, 30% of the bytes had overflowed to the owners' unlimited disks, so the scenario now gives
owners no disk space. The growth was still too low, and it was counted from the end of the warm-up, after which nodes keep
free slots for a while. It is now counted from before the warm-up. The table predates that change.

The goal of twice the best peer's throughput is missed on this VM: 1.2x with one task and 0.76x with 16. With 16 tasks all
8 cores are busy for every store, so CPU time per byte decides. On 32 cores the figures are 0.83x and 1.02x (docs/performance.md). The single-task case is not profiled;
its write phase (4.1 s against Valkey's 2.8) matches the 2 GiB/s at which one file's appends, applied one at a time, reach staging.
