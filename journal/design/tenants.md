# Tenants: identity, fair shares and limits

## Problem

Quotas were for one user on one node: a user stored 1,792 MiB under a quota of 512 MiB. Memory went to whoever came first: a second
task had 7% of its bytes in memory, against 96% alone. [docs/tenants.md](../../docs/tenants.md) has the result and its figures.

## Identity

| Source | Finding |
|---|---|
| `CONTAINER_ID`, or a queue in the job's configuration | The job sets both. Rejected |
| The auxiliary service's contexts and the container token (Hadoop 3.4.3) | They have the user, but no queue and no process |
| A container's id in the cgroup path | Only with cgroups enabled in YARN |
| **The ResourceManager's application report, and the NodeManager's private pid file** | Chosen. The node then walks a client's ancestors |
| A pod's service account file | It is in the pod's own mount namespace. Rejected |
| The Kubernetes API | Needs credentials and a client on every node |
| **The pod's UID in its cgroup, and the kubelet's log directory `NAMESPACE_NAME_UID`** | Chosen. The cgroup's path is matched from the root, since users can name delegated subtrees freely |

The kubelet's layout is from its source. The test builds it in real cgroups; no kubelet was run. A session opens as its user and then
moves, because reading `/proc/PID/stat` can wait for an `execve` that is closing a file in the mount. With limits, the reply waits for that.

## Limits

Allowances that a tracker hands out would make a new node wait, or fail closed without a tracker. So trackers only sum, and each node
reports after a step of limit / (32 × nodes). A node is at most two steps ahead of the others' knowledge, which is 6% in all. Periodic
reports alone were rejected on paper: 300 nodes write 360 GB in one interval.

## Fair shares

Every chunk in the pool is on a disk too, so taking memory back is an eviction, and no write is redirected. Fairness on each holder was
rejected on paper: it needs a tenant in each put, log record and load, and an owner uses only 48 of the holders.

Seconds of the slowest 1% in the simulator, without hints unless stated, one run each. The builds of the rows differ in other respects too.

| Rule | Scenario, nodes | 1 tenant | 3 | 30 |
|---|---|---|---|---|
| Every writer demands 2 s of its rate | `peak`, 50 | 29.9 | 34.5 | 37.8 |
| Only a writer that has found no memory demands, and not while it waits for its turn | `peak`, 25 | 29.1 | 29.1 | 29.1 |
| The same | `peak-4tb`, 25 | 40.5 | 45.8 | 48.1 |
| Active sessions are exempt while holders rank and four nodes lack memory | `peak-4tb`, 25 | 40.5 | 40.5 | 39.1 |
| The same | `peak`, 50 | 30.3 | 31.2 | 35.5 |
| Exempt while holders rank and four nodes have sessions (chosen) | `peak`, 50 | 30.0 | 29.7 | 29.8 |
| The same, with hints | `peak`, 50 | 27.3 | 27.4 | 27.5 |
| The same, with hints | `peak-4tb`, 50 | 34.6 | 35.9 | 35.5 |

An eviction at a peak looked free, since one byte leaves memory for each that enters. It is not: the victim is the task whose merge would
have freed its memory next. A lower threshold for "active" (a 32nd of the disk's rate for a quarter) changed nothing.

Two more wrong guesses:

- On 500 nodes, memory was released everywhere, while the demanding task used 48 holders: it had 23% of its bytes in memory. Multiplying the
  demand by the cluster's size over the working sets gave 68%.
- A session first counted as short of memory only if no clean copy was possible. On real nodes, one holder had 48 MiB left and the disk
  was too fast for clean copies, so the second tenant got nothing in five runs. The placement's result now decides; the figures below are from after that change.

With one tenant, four seeds have the same event digests as before, and `peak` on 15 nodes the same figures.

## Measurements

On six nodes with 384 MiB each and a fast disk, one user stored 3.5 GiB, and another then wrote 768 MiB in about 1.3 s. That task
had 39 to 68% of its bytes in memory in four runs, against 85% alone and 5% as the first user. A share takes about 0.7 s to arrive.

In the [simulator](../../docs/simulator.md), 300 tasks on 500 nodes that start at the same moment exceed a memory limit by 1.5% and a total limit by 3.7%
(`TenantTest`). These are the seconds of the slowest 1% of tasks on 50 nodes, one run each:

| Scenario | 1 tenant | 30 tenants |
|---|---|---|
| `peak`, with hints | 27.2 | 27.1 |
| `peak`, without hints | 29.5 | 29.4 |
| `peak-4tb`, with hints | 37.4 | 37.1 |

## Open

In one of four real runs with a full pool, the first tenant had 310 MiB left of a share of 1.1 GiB. The cause is unknown; that machine also
evicts idle pages. The two traced runs released exactly the excess.
