# The figures of release 0.3.0, against their targets and limits

**Question.** What did 0.3.0 gain over 0.2.1 (cac0a257), and how far is each scenario from its limit?

**Answer.** `peak` takes 24% less time, and four of the hard small scenarios reach their targets. `peak-text`, `herd` and `hadoop` did not change measurably. The scaled peaks, the data path and the runs on
1,000 nodes **miss their targets**, and several scenarios were not measured.

## Method

`bin/spongepool bench SCENARIO --dir /dev/shm` on otherwise idle VMs with 32 AMD EPYC cores, one scenario at a time. Times are the spill time of the slowest 1% of tasks. † marks a run from which
the host withheld over 150 core-seconds. The runs of c1e1f711 and 2822e963 came after 80 GiB of the VM's memory had been touched once, since first touches are slow there. Runs on other machines link to their entries.
Speedups use the earlier times of local files. Scenarios that are not built in are small clusters of up to 15 workers, most of them scaled.

One run had errors: a [wide merge](wide-merges.md) at 78bd712d, whose cause is open. Two repetitions, at 2822e963 and c1e1f711, had none. No run had a mismatch.

## Against 0.2.1

Both builds ran alternately on the testbed of c1e1f711, the earlier one with `--home`.

| Scenario | cac0a257, s | c1e1f711, s | Mean task, s | Disk bytes for each byte | Longest call, s |
|---|---|---|---|---|---|
| `peak` | 41.7, 41.7, 47.0† | **30.4, 31.7, 32.6†** | 26.0 to 21.9 | 1.29 to 1.05 | 1.0 to 0.4 |
| `peak-text` | 16.4, 17.2, 16.1 | 17.8, 16.6, 14.1 | 14.2 to 14.2 | 0.35 to 0.30 | 0.6 to 0.4 |
| `herd` | 10.2, 9.7, 10.1 | 10.0, 10.0, 9.9 | 2.6 to 2.7 | 1.03 to 0.92 | 0.8 to 0.6 |
| `hadoop`, `idle-disk`, the whole job | 21.4, 19.3, 19.7 | 20.6, 19.8, 21.2 | | | |

The last three columns are medians. The first working commit, 0c5f076, took 70.9 s for `peak` in one run on the same VM, with a mean of 51.5 s and 0.84 disk bytes for each byte.
The time of `peak-text` follows the host: its three runs of c1e1f711 lost 99, 23 and 0 core-seconds, and those of cac0a257 3, 25 and 10.

## Every target

Each figure is one run, unless several are listed. "Over" is the figure over the limit. Where the benchmark's own limit differs from the one behind the target, it is in parentheses.

| Scenario | Figure | Commit | Limit | Over | Target | What stands in the way |
|---|---|---|---|---|---|---|
| `quarter-peak`, 500 machines | [362 s](time-table-500-machines.md), 3.2x | b2804940 | 190 s (178) | 1.9 | 380 s met; 290 s missed | Slow hosts' tail, and [the last merges](peak-ceiling.md). The release ran only [on 50 machines](time-table-50-machines.md): 326 s |
| `peak` | 31.7 s, 3.5x; mean 21.9 s; median of three | c1e1f711 | 17.8 s | 1.8 | 25 s and 17 s missed | [Every byte is written, and the last merges overlap no write](peak-ceiling.md) |
| Its disk bytes for each byte | 1.05, 1.05, 1.06 | c1e1f711 | 0.82 | 1.3 | 0.9 missed | The kernel writes a file before the shortest task deletes it |
| `evicted-peak` | 33.1, 33.3, 33.0 s; 1.03 times that commit's `peak` | b40a7144 | 18.7 s | 1.8 | 1.25 times met | As `peak` |
| `peak-text` | 16.6 s, 6.7x; median of three | c1e1f711 | 14.7x (6.9 s) | 2.2 | 10x missed | The nodes' CPU time: 73 to 83% of the waits |
| `busy-peak` | 52.2† s, 3.9x | 4561ef3f | 27.2 s | 1.9 | 5x missed | Waiting for a turn at the disks, 64%. Other jobs lose 1,444 s, against 2,918 s beside local files |
| `scan-peak` | 55.7† s, 3.7x | 4561ef3f | 27.2 s | 2.0 | 4.5x missed | The same. Other jobs lose 1,614 s |
| `herd` | 10.0 s, 6.8x; median of three | c1e1f711 | 7.8x (6.8 s) | 1.15 | 0.2.0's 7.3x missed; equal to 0.2.1 | The node's CPU time, 51 to 54% of the waits, and the link, 28% |
| `single` | Not measured | | | | No less | |
| `fault-peak`: kill; pause | 33.3 s; 33.1 s. Longest calls 0.6 s; 1.2 s | 4561ef3f | | | 1.15 times and 1 s more met | Its control took 37.0† s, so compare with `peak`: 1.05 times |
| `peak-kill`, `peak-reclaim` | Not measured | | | | 1.15 times | |
| `lenders-with-busy-disks` | 24.5 s, from 53 s | 4561ef3f | 7 s (5.7) | 3.5 | Not shown | Waiting for a turn at the busy disks, 52%. The limit that those disks allow was not computed |
| `all-spill-and-lend`, largest task | 23.4 s, from 31.5 s | 4561ef3f | 10 s without the dirty limit | 2.3 | Not shown | Own disk 35%, holders' disks 21%. The limit with the dirty limit was not computed |
| `full-size-reclaim-on-busy-disks-large` | Reclaim in 36.1 s, from 148 and 172 s | 4561ef3f | 19 s | 1.9 | 60 s met | Eight readers and a writer share the disk. A task's longest call took 7.4 s |
| `full-size-rescans-with-full-lender-disks` | [24.6 s](many-open-writers.md), on four loaded cores | Before 20ac40f1 | 20.5 s | 1.2 | 30 s met | |
| `no-idle-memory-thousand-writers`; `thousand-writers` | [52 s; 91 s](many-open-writers.md), on four overloaded cores | Before 20ac40f1 | 12 s; 7 s | 4.3; 13 | 24 s and 14 s not shown | CPU time for chunks of 8 KiB. The second took 24.5 s in 0.2.1, and no quiet run excludes a regression |
| `sustained-overload`, longest attempt | 23.5 s, from 103 s | 4561ef3f | 34 s (8.2) | (2.9) | 50 s met | Waiting for a turn, 71%. The 34 s assumed an earlier build's throughput, and were no limit |
| `thin-uplinks` | 9.0 s, from 18.4 s | 4561ef3f | 7.8 s (5.7) | 1.15 | 11 s met | The link, 77% |
| `shapes` | [No fair run](never-slower.md#the-verification-failed) | | | | Not shown | 50 seeds need over an hour of an idle machine |
| `small`, new JVM, 8 cores | Eight of eleven groups within the target | 4561ef3f | Local files | 0.3 to 3.8 | Missed | See [below](#small-spills) |
| `call-size` | [Four of five groups within the target](short-circuit.md) | Before 0.2.0 | Local files | 0.5 to 1.24 | Not measured again | |
| `tiny-runs`, `hash-partition` | Not measured | | | | As `small` | |
| `data-path`, 8 cores: core-s/GiB | 7.1 for one file, 8.2 for a merge, 8.9 for 16 tasks, 7.9 for text | 4561ef3f | 2.2 in a prototype | 3.2 to 4.0 | 4 missed | The [write](write-path.md) and [read](read-path.md) paths. The figures include the tasks' compilation and verification; 0.2.1 had 6.3 to 8.3 on another VM |
| The same, one file: write, read | 1.2, 2.9 GiB/s | 4561ef3f | 3.9, 7.6 | 3.3, 2.6 | 3 and 5 missed | The node's CPU time. 0.2.1 had 1.8 and 3.0 in a warm JVM; the two were not compared directly |
| `full-size-busy-cores`, 8 cores: 1x; 2x | 11.8 s; 16.2 s, from 18 s; 28 s | 4561ef3f | 7.3 s (4.8) | 1.6; 2.2 | 11 s and 15 s missed | The node's CPU time, 98% |
| `peers` | Not measured | | | | 2x Valkey | |
| `scale-peak`, 1,000 nodes | [59.0 s](scaling.md), 1.9x; 0.2.0 had 3.4x | ae5bff45 | 11.6 s | 5.1 | 4.5x missed | The hosts withheld up to 5.3 of a VM's 8 cores |
| `scale-churn`, 1,000 nodes | [34,300 placements/s](scaling.md) | ae5bff45 | | | 60,400 missed | The same; see [below](#the-placement-rate) |
| `hadoop` | 20.6 s; median of three | c1e1f711 | RAM disk, 24.4 s | 0.84 | Within 10% met | The RAM disk and stock (63.6 s) ran once, on a busier host |
| `spark`, `pig`, `tez`, `hive` | Not measured since [0.2.0](results-0.2.0.md#whole-jobs) | | RAM disk | | Within 10% | |
| `flink`; `sort` and `duckdb` | Only on loaded machines: [Flink](flink-agent.md), [the mount](mount-speed.md) | | RAM disk | | Not shown; missed | See those entries |

## Small spills

Milliseconds, each the median of three tasks, except for 8 GiB. The machine's own dirty limit started write-back early. Bold is over 1.2 times the local time plus 15 ms.

| Spill | Local files | Spongepool |
|---|---|---|
| One file of 4 KiB; 64 KiB; 1 MiB | 11; 12; 12 | 19; 17; 21 |
| One file of 16 MiB; 256 MiB; 8 GiB | 21; 132; 10,411 | **47**; **240**; 8,767 |
| 4,096 files of 4 KiB; 64 KiB; 64 KiB in turn; 1 MiB | 382; 501; 416; 2,349 | 127; 286; 195; **8,911** |
| 4,096 open writers | 1,325 | 1,597 |

With 4,096 files of 1 MiB, [the grant for own files ends early](wide-merges.md). A repetition reached its timeout of 90 s during the nodes' warm-up.

## The placement rate

`scale-churn` with 9 owners and 21 lenders on one machine, for 15 s, without link or compute limits, reading 1%. The builds alternated. Cells have placements a second and, in parentheses, the core-seconds that the host withheld.

| cac0a257 | c1e1f711 |
|---|---|
| 4,162 (1); 2,950 (297); 4,008 (12) | 3,067 (247); 3,016 (280) |
| On a second VM: 4,181 (89) | 4,185 (94); 3,248 (61) |

Both builds range from about 3,000 to 4,200, so these runs show no regression. They do not exclude one: the medians are 4,085 and 3,158, and c1e1f711 had no run on a quiet host.

## Other runs

| Scenario | Commit | Slowest tasks, s | Mean task, s | Disk bytes for each byte |
|---|---|---|---|---|
| `peak` | 83200ac8 | 32.3, 30.9, 31.1 | 22.7, 22.0, 21.9 | 1.05 to 1.06 |
| `reserved-peak`, in the same rounds | 83200ac8 | 33.6, 29.0, 29.0 | 24.5, 20.9, 20.7 | 0.86 to 0.89 |
| `diskless-herd` | 83200ac8 | 9.3, 9.3, 9.2 | 2.4, 2.4, 2.3 | 0 |
| `peak-text` | 83200ac8 | 16.7, 15.8, 14.7 | 13.8, 13.5, 12.6 | 0.31 |
| `peak-text`, alternately with that | b2804940 | 18.0, 16.2, 16.1 | 15.3, 14.0, 14.0 | 0.31 |
| `peak` with tasks that compute at 20 MiB/s | 4561ef3f | 2.0; local files 36.4 | 1.4; 25.9 | 1.07 |

With computing tasks, the longest task ran for 78 s, against 113 s on local files. [Workers with several disks](many-disks.md) gain 1.1x to 1.8x with four, and nothing with twelve.
