# Design decisions

Each file has one problem, the options that were tried with their figures, and the decision. Class names are those of its date.

## Where the time goes

- [Where the time goes: the peak on 500 machines](time-table-500-machines.md)
- [Where the time goes: the peak on 50 machines, after the redesign of merges](time-table-50-machines.md)
- [The limit that the benchmark prints](benchmark-limit.md)
- [Baseline](baseline.md)
- [A fair baseline on several disks](striped-baseline.md)
- [The peak on workers with 4 and 12 disks](many-disks.md)
- [A fair comparison with HDFS and Valkey](peers.md)
- [Six tasks of 15 GiB on 14 machines](true-size.md)
- [From 20 to 1,000 real nodes](scaling.md)
- [1,000 nodes with anonymous lent memory](scaling-first-release.md)
- [The scheduler, the task order, encoding and the short circuit together](combined-results.md)
- [The cost of the correctness fixes since 0.2.0](cost-of-correctness-fixes.md)
- [The figures of release 0.3.0, against their targets and limits](release-0.3.0-figures.md)
- [The published figures of release 0.2.0](results-0.2.0.md)
- [Results on the first testbed](first-testbed-results.md)

## Memory

- [Pool memory is the page cache of the disk files](pool-memory.md)
- [Lent memory: anonymous huge pages, and 32 MiB of prefaulting](lent-memory.md)
- [Clean copies: read a local disk's chunks from lenders' memory](clean-copies.md)
- [The pool moves to discardable memory where page cache is evicted](discardable-pool.md)
- [The default headroom: an eighth of the memory](memory-headroom.md)
- [Unwritten chunks under the multi-generation LRU](multi-generation-lru.md)
- [The release budget and the pool limit in containers and with large pages](release-budget-in-containers.md)
- [Reclaim on busy disks](reclaim-on-busy-disks.md)
- [Reserved memory: a second instance of the store of staging](reserved-memory.md)
- [Measuring a reclaim under load](reclaim-under-load.md)
- [Node footprint](node-footprint.md)

## Placement and the schedule

- [One comparison of costs](placement-model.md)
- [Strict tier order against overflow](tier-overflow.md)
- [Holder choice under stale hints](holder-choice.md)
- [Stripe width and chunk size](stripe-width.md)
- [Idle memory behind a poor disk](poor-disks.md)
- [Owners that are short of cores](slow-owners.md)
- [Racks as failure domains](rack-failure-domains.md)
- [A lost machine and a lost rack at the peak, on 48 machines](rack-loss-on-48-machines.md)
- [Drains at the peak](drains-at-the-peak.md)
- [Repair at the peak](repair-at-the-peak.md)
- [Faults at the peak, against their targets](faults-at-the-peak.md)
- [Serving tasks in an order](task-order.md)
- [First experiments on the order of tasks and of write-back](schedule-experiments.md)
- [The end of a peak: the order of tasks, and the unwritten bytes](end-of-peak.md)
- [The order at the end of a peak: remaining time, and the owners that wait](least-slack.md)
- [Tasks' own files at the peak](own-files-at-the-peak.md)
- [What stands between the peak and its limit](peak-ceiling.md)
- [Tasks write their local bytes themselves](short-circuit.md)
- [Spills that were slower than local files](never-slower.md)
- [The client's packages](client-packages.md)
- [Spark tasks with small spills](small-spills.md)

## Disks

- [The disk store: append-only segments, and a measured write rate](disk-store.md)
- [One scheduler for each disk](disk-scheduler.md)
- [Keeping a busy disk at its rate](disk-rate.md)
- [Many open writers on remote disks](many-open-writers.md)
- [Hung disks, silent corruption and a corrupt log](storage-faults.md)

## Reads and merges

- [Prefetch for merges and tiny runs](prefetch.md)
- [Prefetch a wide merge's chunks into discardable memory](chunk-prefetch.md)
- [Announced reads: load a merge's chunks before it needs them](announced-reads.md)
- [A merge reads from its own disk and its link together](own-disk-reads.md)
- [The node's buffers in wide merges](wide-merges.md)
- [Thousands of open files](many-open-files.md)
- [Freeing bytes as they are read](read-once.md)
- [Repair while reads saturate the link](read-repair.md)
- [Reading around slow holders](slow-holders.md)

## The data path

- [The hop between a client and its node](client-transport.md)
- [Memory between clients and their node](client-memory.md)
- [CPU cost of the transport](transport.md)
- [The CPU cost of the path between nodes](peer-data-path.md)
- [TLS or a plain socket for ciphertext](payload-carrier.md)
- [Encoding a chunk once](chunk-encoding.md)
- [LZ4 on the wire](wire-compression.md)
- [XOR and CRC32C in one pass](parity-computation.md)
- [CPU per byte of a whole cluster](node-cpu.md)
- [The CPU time of a read from remote memory](read-path.md)
- [Batches of gets, and the rest of an owner's CPU time](get-batches.md)
- [Isolating the tasks of one node](read-isolation.md)
- [The CPU time of a write to remote memory](write-path.md)

## Recovery, identity and operation

- [Structure of the core](core-structure.md)
- [Tenants: identity, fair shares and limits](tenants.md)
- [The metadata log: one commit word, two preallocated files](metadata-log.md)
- [Compact metadata, and compaction in steps](compact-metadata.md)
- [A mirror on tmpfs replaces the copies on disk](tmpfs-mirror.md)
- [Stable ids for nodes and machines](stable-ids.md)
- [Proving who has answered](addressing.md)
- [Supporting only upgrades from 0.2.1](old-releases.md)
- [Faults of the host](host-faults.md)
- [Proving that a restart is safe](health-proof.md)
- [Wait attribution](wait-attribution.md)
- [The status page](status-page.md)
- [The spill report](spill-report.md)

## Engines and the mount

- [One set of rules for all adapters](adapter-fallback.md)
- [Redirecting the spills of Spark and Pig](engine-agents.md)
- [Hadoop: how spills are redirected](hadoop-integration.md)
- [Hadoop: one wide merge pass or the default fan-in](hadoop-merge-factor.md)
- [Redirecting the spills of Tez and Hive](tez-and-hive.md)
- [Spark: the per-partition files of a shuffle](spark-partition-files.md)
- [Spark: Python workers and Comet on the mount](spark-mount.md)
- [Flink: where the agent enters, and who pays for a loss](flink-agent.md)
- [The mount's FUSE binding](mount-binding.md)
- [Mutable files on spill files](mount-block-map.md)
- [Where the time of a job on the mount goes](mount-speed.md)
- [Who owns a file in the mount, and for how long](mount-ownership.md)

## Tests and audits

- [Simulator: its checks, and the bugs that it found](simulator.md)
- [A testbed that predicts a real worker](testbed.md)
- [Checking the promises on real processes](history-checker.md)
- [Promise audit](promise-audit.md)
- [Checking the promises on 20 machines](multi-machine-check.md)
- [Independent check of the page cache as pool memory](memory-pressure-check.md)
- [Hadoop and Pig: checking the manuals' promises under faults](mapreduce-promise-check.md)
- [Spark: a check of the promises with real distributions](spark-promise-check.md)
- [Review of the client, the adapter core and the peer records](client-review.md)
- [Code audit](code-audit.md)
- [Final audit](final-audit.md)
- [Independent check of release 0.2.0](release-check.md)
- [Independent check of release 0.3.0](release-0.3.0-check.md)
- [All cases and the search of seeds for release 0.3.0](all-cases-and-seeds.md)
- [Independent check of upgrades, promises and the rewritten manual](round-check.md)
