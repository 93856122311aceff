# Owners that are short of cores

**Problem.** On [500 machines](time-table-500-machines.md), 90% of the tasks ended by 298 s and the last at 383 s. The last three were not the largest. Their hosts withheld
1.7 to 2.3 of four cores during the merge, which left them 1.1 to 1.6 and a merge rate of 113 to 161 MiB/s. Yet they had waited for their turn as long as any task of their size.

## Predicting a slow owner

The CPU share is the time for which a machine ran, over that time plus the withheld time. The 300 owners of that run, by their share in the first 100 s:

| Share | Over 0.8 | 0.6 to 0.8 | 0.5 to 0.6 | Under 0.5 |
|---|---|---|---|---|
| Owners | 162 | 101 | 20 | 17 |
| Median merge, MiB/s | About 280 | About 275 | About 265 | About 230 |
| Slowest merge, MiB/s | 206 | 128 | 203 | 113 |

The correlation with a merge's time for each byte is only 0.44, because the withheld time moves between machines. But the three last owners had shares of 0.3 to 0.6 from 40 s on, and sending
a twentieth of the tasks ahead costs the others little.

**Decision.** The node measures that share over about a minute, for the hypervisor from `/proc/stat` and for other jobs from its network threads' run-queue time, and takes the lower.
`NodeSpeed` scales the link's rate by it below 0.75, and the [order of tasks](end-of-peak.md) uses that rate. The run-queue part has no measurement on separate machines behind it.

| Not chosen | Reason |
|---|---|
| The task's own rate so far | It is the disk's rate while the task waits for its turn |
| Priority for a task that has fallen behind | Two of those owners wrote at about 105 MiB/s even when nothing throttled them, so they must start early |

## The stripes in flight

On quiet hosts, unthrottled tasks wrote 200 MiB/s of the 333 that link and disk allow. The window was 50 ms of the measured rate, and a stripe probably took longer than that, since the window stayed near its minimum
of 6 MiB. It is now 150 ms of that rate. Simulator, one seed, seconds of the slowest tasks (of the mean task):

| | 50 ms | 150 ms |
|---|---|---|
| `herd`, 20 workers | 9.87 (4.20) | 9.68 (4.25) |
| The same with stalled hosts | 13.94 (5.75) | 12.98 (5.52) |
| `short-quarter-peak`, 15 workers, stalled hosts | 78.4 (55.6) | 77.6 (54.9) |

**Wrong guess:** that half of staging is a sufficient bound. Where the link is the limit, the longer queue took the staging in which a thousand open files grow, so their stripes
became narrow and lent memory rose above the bound of `thousandsOfOpenFilesNeedLessMemoryThanMirrors`. The window is now also at most 50 ms of the link's rate. The table is from before that bound.
