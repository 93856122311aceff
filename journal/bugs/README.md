# The bugs of 0.2.1

Each name links to its account. "Case" means the script of that name in `system-tests/cases`. Most of those do not run in CI.

## Open

CI expects each case to fail. The [known issues](../../docs/known-issues.md) describe them, and list a few more that have no case.

| Case | What was tried |
|---|---|
| [aborted-journal-blocks-reclaim](aborted-journal-blocks-reclaim.md) | No fix was tried |
| [closed-sessions-refuse-new-sessions](closed-sessions-refuse-new-sessions.md) | No fix was tried |
| [data-journal-hides-corrupt-device](btrfs-health-check-verifies-only-page-cache.md) | What remains of a fix; nothing more built |
| [duplicate-seed-passes-health-check](duplicate-seed-passes-health-check.md) | Options rejected by reading |
| [failed-disk-hides-lost-own-files](failed-disk-hides-lost-own-files.md) | What remains of a fix; nothing more built |
| [frequent-bit-flips-report-data-loss](frequent-bit-flips-report-data-loss.md) | What remains of a fix; nothing more built |
| [frozen-disk-blocks-own-files](frozen-disk-blocks-restart.md) | What remains of a fix; nothing more built |
| [full-tmpfs-and-disk-refuse-writes](full-tmpfs-and-disk-refuse-writes.md) | No fix was tried |
| [hive-set-ignores-opt-out](hive-set-ignores-opt-out.md) | Argued to have no fix; nothing built |
| [hive-tez-session-ignores-opt-out](hive-tez-session-ignores-opt-out.md) | Only a manual step or a clearer error |
| [idle-sessions-keep-deleted-bytes](idle-sessions-keep-deleted-bytes.md) | No fix was tried |
| [killed-node-keeps-tmpfs](killed-node-keeps-tmpfs.md) | Argued to have no fix; nothing built |
| [lender-delays-other-writers](lender-delays-other-writers.md) | Two changes of the case were tried, and none of the product |
| [many-sessions-wait-for-paused-node](many-sessions-wait-for-paused-node.md) | No fix was tried |
| [open-seeds](open-seeds.md) | No fix was tried |
| [pig-udf-fills-heap-during-restart](pig-node-restart-exhausts-heap.md) | What remains of a fix; nothing more built |
| [rack-partition-reports-false-outages](rack-partition-reports-false-outages.md) | What remains of a regression; nothing more built |
| [read-in-partition-fails-in-restart](read-in-partition-fails-in-restart.md) | Argued to have no fix; nothing built |
| [reclaim-keeps-small-chunks](pages-stay-cached-after-reclaim.md) | Nine more runs and a reading found no cause |
| [repointed-seed-keeps-former-members](moved-node-keeps-former-members.md) | What remains of a regression; nothing more built |
| [report-counts-corrupt-value](report-counts-corrupt-value.md) | Argued to have no fix; nothing built |
| [restart-extends-read-wait](restart-extends-read-wait.md) | Argued to have no fix; nothing built |
| [returned-disk-stays-damaged](returned-disk-stays-damaged.md) | What remains of a fix; nothing more built |
| [spark-caught-error-hangs-task](spark-caught-read-failure-hangs-task.md) | What remains of a fix; nothing more built |
| [staging-uses-disk-reserve](staging-uses-disk-reserve.md) | What remains of a fix; nothing more built |
| [unregistered-paused-sessions-exceed-disk-size](unregistered-paused-sessions-exceed-disk-size.md) | No fix was tried |
| [unseen-refusal-loses-evicted-pages](unseen-refusal-loses-evicted-pages.md) | Argued to have no fix; nothing built |

## Unsupported

These need a program from before 0.2.1, which is [no longer supported](../design/old-releases.md). They were not fixed. The tests of the fixed bugs of such programs were removed too.

| Case | What was tried |
|---|---|
| [health-check-skips-old-owner](health-check-skips-old-owner.md) | A prototype failed |
| [hung-disk-strands-old-client](hung-disk-blocks-restart.md) | Argued to have no fix; nothing built |
| [mixed-agent-releases-fail-task](mixed-agent-releases-fail-task.md) | Only a manual step or a clearer error |
| [old-client-grants-refuse-writes](idle-grants-refuse-writes.md) | What remains of a fix; nothing more built |
| [package-upgrade-fails-idle-spark-executor](package-upgrade-fails-idle-spark-executor.md) | What remains of a fix; nothing more built |
| [rollback-drops-commented-list-entries](rollback-drops-commented-list-entries.md) | Only a manual step or a clearer error |
| [rollback-keeps-staging-copies](rollback-keeps-staging-copies.md) | Only a manual step or a clearer error |
| [upgrade-checks-outlast-lease](upgrade-checks-outlast-lease.md) | Partly fixed; a race remains |
| [upgrade-leaks-own-files-without-chunks](upgrade-leaks-own-files-without-chunks.md) | A fix was built, caused other bugs, and was undone |
| [upgrade-search-misses-removed-disk](upgrade-search-misses-removed-disk.md) | A fix was built, caused other bugs, and was undone |
| [upgrade-with-other-socket-strands-paused-tasks](upgrade-with-other-socket-strands-paused-tasks.md) | Options rejected by reading |

## Fixed

If a part remains, the account says so.

| Bug | Tests |
|---|---|
| [altered-payload-is-not-rebuilt](altered-payload-is-not-rebuilt.md) | `HiddenFaultTest`, case |
| [append-hangs-with-paused-holder](append-hangs-with-paused-holder.md) | `RefusalTest`, case |
| [bind-mount-guard-rejects-real-disk](bind-mount-guard-rejects-real-disk.md) | `MountGuardTest`, case |
| [blocked-log-stops-node](blocked-log-stops-node.md) | `NonBlockingLogStreamTest`, `RestartDependencyTest`, case |
| [blocked-member-delays-restaging](blocked-member-delays-restaging.md) | `RestagingTest` |
| [blocked-read-withdraws-loss](blocked-read-withdraws-loss.md) | case, in CI |
| [btrfs-dead-task-keeps-space](btrfs-dead-task-keeps-space.md) | `SessionSegmentsTest`, case |
| [btrfs-deleted-small-files-keep-space](btrfs-deleted-small-files-keep-space.md) | `NativeSegmentFilesTest`, case |
| [btrfs-health-check-verifies-only-page-cache](btrfs-health-check-verifies-only-page-cache.md) | case, in CI |
| [btrfs-refusal-stalls-writer](btrfs-refusal-stalls-writer.md) | `FileSystemSpaceTest`, case |
| [buffers-starve-connection-of-direct-memory](buffers-starve-connection-of-direct-memory.md) | `ResourceShortageTest`, case |
| [caught-out-of-memory-ends-session](caught-out-of-memory-ends-session.md) | `ResourceShortageTest`, `AllocationFailureTest`, case |
| [caught-read-failure-hangs-reducer](caught-read-failure-hangs-reducer.md) | `LocalJobTest`, `TezTest`, `PigTest`, case, `pig-python-udf-hangs-after-lost-data` |
| [closed-session-keeps-grant](closed-session-keeps-grant.md) | `DeferredCloserTest`, case |
| [cluster-stop-keeps-fallback-copies](cluster-stop-keeps-fallback-copies.md) | case, in CI |
| [comment-truncates-continued-list](comment-truncates-continued-list.md) | `NodeConfigTest`, case |
| [compaction-moves-bytes-to-failed-disk](compaction-moves-bytes-to-failed-disk.md) | case, in CI |
| [connection-resets-refuse-small-writes](connection-resets-refuse-small-writes.md) | `RefusalTest`, case |
| [container-disk-missing-at-restart](container-disk-missing-at-restart.md) | `MissingSegmentTest`, case |
| [contradictions-in-documents](contradictions-in-documents.md) | See the account |
| [corrupt-chunk-passes-health-check](corrupt-chunk-passes-health-check.md) | `HiddenFaultTest`, `LocalMemberTest`, case |
| [corrupt-log-bit-ends-all-sessions](corrupt-log-bit-ends-all-sessions.md) | `LogRestorerTest`, `LogCopyTest`, `StorageFaultTest`, case |
| [corrupting-path-blocks-writes](corrupting-path-blocks-writes.md) | `AdmissionTest`, case, in CI |
| [corrupting-path-passes-health-check](corrupting-path-passes-health-check.md) | `HiddenFaultTest`, case |
| [dangling-overflow-link-discards-log](dangling-overflow-link-discards-log.md) | `ChangedPathTest`, case |
| [dead-disk-refuses-start-after-tmpfs-removal](dead-disk-refuses-start-after-tmpfs-removal.md) | Case |
| [dead-seed-replacement-refuses-writes](dead-seed-replacement-refuses-writes.md) | `MembershipTest`, case |
| [dead-sender-thread-hangs-writes](dead-sender-thread-hangs-writes.md) | `ResourceShortageTest`, `AllocationFailureTest`, case |
| [dedicated-tmpfs-blocks-start](dedicated-tmpfs-blocks-start.md) | `MemoryDirectoryAccessTest`, case |
| [default-acl-exposes-staging-copies](default-acl-exposes-staging-copies.md) | `StagingCopierTest`, case |
| [delete-does-not-make-room](delete-does-not-make-room.md) | `FileSystemSpaceTest`, case |
| [delete-makes-no-room-on-several-disks](delete-makes-no-room-on-several-disks.md) | `FileSystemSpaceTest`, case |
| [delete-waits-for-node](delete-waits-for-node.md) | `RefusedWriteTest`, case |
| [deleted-admin-keeps-rights](deleted-admin-keeps-rights.md) | `HostLookupsTest`, case |
| [deleted-chunks-bypass-release-budget](deleted-chunks-bypass-release-budget.md) | `UnwrittenBytesTest`, `ReclaimerTest`, case |
| [deleted-own-files-keep-space](deleted-own-files-keep-space.md) | `TaskFileCompactionTest`, case |
| [descriptor-limit-ends-session](descriptor-limit-ends-session.md) | `ResourceShortageTest`, case |
| [descriptor-shortage-refuses-writes](descriptor-shortage-refuses-writes.md) | `RefusalTest`, case, in CI |
| [descriptor-shortage-throws-null-pointer](descriptor-shortage-throws-null-pointer.md) | `ResourceShortageTest`, case |
| [disabled-short-circuit-keeps-tasks-directory](disabled-short-circuit-keeps-tasks-directory.md) | `FileModesTest`, case |
| [disk-directory-removal-loses-chunks](disk-directory-removal-loses-chunks.md) | `ChangedPathTest`, case |
| [disk-mirror-uses-disk-reserve](disk-mirror-uses-disk-reserve.md) | `DiskMirrorWriterTest`, `fast-spill-uses-disk-reserve`, `initial-grants-use-disk-reserve`, `full-disk-stops-disk-mirror-copies` |
| [disk-mounted-at-27-s-fails-read](disk-mounted-at-27-s-fails-read.md) | case, in CI |
| [diskless-start-on-full-tmpfs](diskless-start-on-full-tmpfs.md) | case, in CI |
| [diskless-tmpfs-removal-loses-staging](diskless-tmpfs-removal-loses-staging.md) | `LogCopyTest`, case |
| [dismissal-lost-at-seed-restart](dismissal-lost-at-seed-restart.md) | `UnknownMemberTest`, case |
| [dns-timeout-blocks-reconnect](dns-timeout-blocks-reconnect.md) | `ReconnectionTest`, case |
| [dns-timeout-delays-restart](dns-timeout-delays-restart.md) | `HostLookupsTest`, case |
| [drained-node-forgets-former-seed](drained-node-forgets-former-seed.md) | `MembershipTest`, case |
| [drained-node-forgets-members-of-dead-seed](drained-node-forgets-members-of-dead-seed.md) | `MembershipTest`, case |
| [drained-node-refuses-path-change](drained-node-refuses-path-change.md) | `ChangedPathTest`, case |
| [drained-restart-without-tracker-refuses-writes](drained-restart-without-tracker-refuses-writes.md) | `RefusalTest`, case |
| [earlier-loss-blocks-upgrade](earlier-loss-blocks-upgrade.md) | `ChangedPathTest`, case |
| [earlier-partition-fails-read-in-restart](earlier-partition-fails-read-in-restart.md) | `ReturningHolderTest`, case |
| [earlier-partition-refuses-write-in-restart](earlier-partition-refuses-write-in-restart.md) | `RefusalTest`, case |
| [earlier-restart-refuses-write-in-partition](earlier-restart-refuses-write-in-partition.md) | `RefusalTest`, case |
| [earlier-seed-partition-refuses-write](earlier-seed-partition-refuses-write.md) | `RefusalTest`, case |
| [ed25519-authority-cuts-node-off](ed25519-authority-cuts-node-off.md) | `CredentialsTest`, case |
| [empty-bind-mount-takes-chunks](empty-bind-mount-takes-chunks.md) | `MountGuardTest`, case |
| [evicted-refused-pages-lose-chunks](evicted-refused-pages-lose-chunks.md) | `NativeSegmentFilesTest`, case |
| [exchanged-addresses-fail-read](exchanged-addresses-fail-read.md) | case, in CI |
| [failed-disk-hides-lost-local-chunks](failed-disk-hides-lost-local-chunks.md) | `LocalLossTest`, case |
| [failed-disk-repair-waits-for-scrub](failed-disk-repair-waits-for-scrub.md) | `HiddenFaultTest`, `LocalMemberTest`, case |
| [failed-lookup-blocks-restart](failed-lookup-blocks-restart.md) | `HostLookupsTest`, `RestartDependencyTest`, case |
| [failed-overflow-link-replays-stale-log](failed-overflow-link-replays-stale-log.md) | `MemoryDirectoryTest`, case |
| [failed-start-keeps-previous-port](failed-start-keeps-previous-port.md) | case, in CI |
| [failed-test-write-repairs-no-restored-chunk](failed-test-write-repairs-no-restored-chunk.md) | `UnconfirmedPageTest`, case |
| [fallback-ignores-free-space](fallback-ignores-free-space.md) | case, in CI |
| [fast-spill-uses-disk-reserve](fast-spill-uses-disk-reserve.md) | `FileSystemSpaceTest`, case |
| [finish-trusts-leaf-certificate](finish-trusts-leaf-certificate.md) | `CredentialsTest`, case |
| [firewalled-holders-lose-chunks](firewalled-holders-lose-chunks.md) | `HiddenFaultTest`, `ReachabilityCheckTest`, case |
| [foreign-overflow-file-deleted](foreign-overflow-file-deleted.md) | `MemoryDirectoryTest`, case |
| [former-seed-reports-stalled-tasks](former-seed-reports-stalled-tasks.md) | `FormerSeedTest`, case |
| [frozen-disk-blocks-restart](frozen-disk-blocks-restart.md) | `DirectoryLockTest`, case, in CI |
| [frozen-disk-blocks-spare-threads](frozen-disk-blocks-spare-threads.md) | `SpareThreadsTest`, case |
| [fstab-mount-point-behind-link](fstab-mount-point-behind-link.md) | `MountGuardTest`, case |
| [full-directory-removed-unnoticed](full-directory-removed-unnoticed.md) | `MissingSegmentTest`, case |
| [full-disk-gets-staging-copies](full-disk-gets-staging-copies.md) | `StagingCopierTest`, case |
| [full-disks-inflate-release-budget](full-disks-inflate-release-budget.md) | `UnwrittenBytesTest`, case |
| [full-metadata-heap-refuses-writes](../design/compact-metadata.md) | Case |
| [full-tmpfs-loses-refused-pages](full-tmpfs-loses-refused-pages.md) | `RetainedSegmentsTest`, case |
| [full-tmpfs-refuses-diskless-owner](full-tmpfs-refuses-diskless-owner.md) | `MappedMemoryStoreTest`, `MemoryDirectoryTest`, case |
| [health-check-misses-old-owner](health-check-misses-old-owner.md) | `UnknownMemberTest`, case |
| [health-check-misses-selective-corruption](health-check-misses-selective-corruption.md) | `HiddenFaultTest`, case |
| [health-check-skips-old-holder](health-check-skips-old-holder.md) | `HiddenFaultTest`, case |
| [health-check-skips-unreached-holder](health-check-skips-unreached-holder.md) | `HiddenFaultTest`, case |
| [health-check-verifies-only-page-cache](health-check-verifies-only-page-cache.md) | `DeviceVerificationTest`, `LocalMemberTest`, case, in CI |
| [hidden-process-loses-session](hidden-process-loses-session.md) | `ProcfsProcessMonitorTest`, case |
| [history-checker-blind-spots](history-checker-blind-spots.md) | `HistoryCheckerTest`, `ReturnedResourcesTest` |
| [hive-agent-ignores-opt-out](hive-agent-ignores-opt-out.md) | `HiveTest`, case |
| [hive-commits-after-lost-data](hive-commits-after-lost-data.md) | `TezTest`, case |
| [hive-failed-mapper-commits-rows](hive-failed-mapper-commits-rows.md) | case, in CI |
| [hive-failed-reducer-commits-rows](hive-failed-reducer-commits-rows.md) | case, in CI, `hive3-failed-reducer-gives-wrong-count` |
| [hive-job-class-loader-fails-merge](hive-job-class-loader-fails-merge.md) | case |
| [hive-mapreduce-uber-job-fails](hive-mapreduce-uber-job-fails.md) | `HiveTest`, `YarnJobTest`, `PigManualTest`, `Spark4Test`, `TezTest`, case |
| [holder-restart-shortens-lease](holder-restart-shortens-lease.md) | `LeaseTest`, case |
| [host-name-change-loses-chunks](host-name-change-loses-chunks.md) | `RestartDependencyTest`, case |
| [hung-disk-blocks-restart](hung-disk-blocks-restart.md) | `ProcessLocksTest`, `SpillSessionTest`, case, `frozen-disk-blocks-restart-after-kill`, `frozen-disks-block-restart-of-all-nodes` |
| [hung-disk-stops-copies](hung-disk-stops-copies.md) | `DiskCallRunnerTest`, `StagingCopierTest`, `LogCopierTest`, case, in CI |
| [idle-grants-refuse-writes](idle-grants-refuse-writes.md) | `GrantTest`, `ShortCircuitTest`, `LocalStoreTest`, case |
| [idle-reader-keeps-descriptor](idle-reader-keeps-descriptor.md) | `SpillStoreTest` |
| [idle-readers-exhaust-heap](idle-readers-exhaust-heap.md) | `OpenStreamsTest`, case |
| [idle-sessions-withhold-disk](idle-sessions-withhold-disk.md) | See the account |
| [idle-staging-fails-self-test](idle-staging-fails-self-test.md) | case, in CI |
| [inherited-descriptor-passes-as-other-user](inherited-descriptor-passes-as-other-user.md) | `FileLockOwnerTest`, `FaultyClientTest`, case |
| [init-configuration-unreadable-by-node](init-configuration-unreadable-by-node.md) | case, in CI |
| [interrupted-restore-forgets-refused-chunks](interrupted-restore-forgets-refused-chunks.md) | `LogRestorerTest`, `FileKeeperTest`, `WriteBackMarkersTest`, case |
| [interrupted-restore-loses-staging](interrupted-restore-loses-staging.md) | `StagingRestorerTest` |
| [interrupted-start](interrupted-start.md) | `StartupEnvironmentTest`, `HostLookupsTest` |
| [invisible-task-cleanup-exceeds-deadline](invisible-task-cleanup-exceeds-deadline.md) | `InvisibleTaskTest`, case |
| [isolated-seed-passes-health-check](isolated-seed-passes-health-check.md) | `UnknownMemberTest`, `SeedFailureTest`, case, `isolated-only-seed-passes-health-check` |
| [job-class-loader-lets-hive-commit-rows](job-class-loader-lets-hive-commit-rows.md) | case, in CI, `hive-failed-mapper-commits-rows` |
| [kill-after-tmpfs-removal-ends-sessions](kill-after-tmpfs-removal-ends-sessions.md) | `LogCopyTest`, `LogRestorerTest`, case |
| [late-disk-discards-log-copy](late-disk-discards-log-copy.md) | case, in CI |
| [late-disk-discards-staging-copies](late-disk-discards-staging-copies.md) | case, in CI |
| [launcher-fails-on-bash-4-2](launcher-fails-on-bash-4-2.md) | case |
| [leaked-segments-kill-node](leaked-segments-kill-node.md) | `SegmentDirectoryTest`, case |
| [lend-limit-exceeds-disk-space](lend-limit-exceeds-disk-space.md) | `StatusReportTest` |
| [lender-balance-test](lender-balance-test.md) | `LenderBalanceTest` |
| [length-after-failed-write](length-after-failed-write.md) | `AllocationFailureTest`, case, in CI |
| [libjars-command-fails-local-job](libjars-command-fails-local-job.md) | `YarnJobTest`, case, in CI |
| [linked-disk-missing-at-restart](linked-disk-missing-at-restart.md) | `MountGuardTest`, `MissingSegmentTest`, case |
| [lock-file-removal-reports-data-unreadable](lock-file-removal-reports-data-unreadable.md) | `LockFileRestorerTest`, case |
| [log-copy-exceeds-disk-size-of-lender](log-copy-exceeds-disk-size.md) | Case |
| [log-copy-exceeds-disk-size](log-copy-exceeds-disk-size.md) | `SizeCapTest`, `LogRestorerTest`, case, in CI |
| [log-copy-exceeds-release-budget](log-copy-exceeds-release-budget.md) | Case |
| [log-copy-revives-closed-session](log-copy-revives-closed-session.md) | `LogCopierTest`, case, in CI |
| [log-restore-forgets-drain](log-restore-forgets-drain.md) | `LogRestorerTest`, case |
| [log-restore-skips-path-check](log-restore-skips-path-check.md) | `LogCopyTest`, case |
| [longer-corrupt-sibling-is-not-repaired](longer-corrupt-sibling-is-not-repaired.md) | `HiddenFaultTest`, case |
| [lookups-add-up-at-upgrade](lookups-add-up-at-upgrade.md) | `HostLookupsTest` |
| [lost-chunk-files-block-upgrade](lost-chunk-files-block-upgrade.md) | case, in CI |
| [lost-routes](lost-routes.md) | `ReconnectionTest` |
| [many-open-files-starve-staging-copies](many-open-files-starve-staging-copies.md) | `StagingCopierTest`, case |
| [memory-directory-change-ends-sessions](memory-directory-change-ends-sessions.md) | `ChangedPathTest`, case |
| [memory-directory-locks-out-other-users](memory-directory-locks-out-other-users.md) | `MemoryDirectoryAccessTest`, case |
| [memory-directory-of-other-user](memory-directory-of-other-user.md) | `MemoryDirectoryAccessTest`, `SegmentDirectoryTest`, case |
| [metadata-log-overflow-stops-node](metadata-log-overflow-stops-node.md) | `RestagingTest`, case |
| [misread-settings](misread-settings.md) | `NodeConfigTest` |
| [missed-delete-refuses-write](missed-delete-refuses-write.md) | `RefusalTest`, case |
| [missing-systemd-mount-is-not-detected](missing-systemd-mount-is-not-detected.md) | `MountGuardTest`, case |
| [mount-test-restart-deadlock](mount-test-restart-deadlock.md) | A bug of `ProgramsTest` itself |
| [moved-memory-directory-replays-stale-log](moved-memory-directory-replays-stale-log.md) | `ChangedPathTest`, case |
| [moved-node-keeps-former-members](moved-node-keeps-former-members.md) | case, in CI |
| [moved-node-rejoins-former-cluster](moved-node-rejoins-former-cluster.md) | case, in CI |
| [moved-node-stays-in-former-cluster](moved-node-stays-in-former-cluster.md) | `SeedFileTest`, case |
| [moved-nodes-stay-in-former-cluster](moved-nodes-stay-in-former-cluster.md) | `MembershipTest`, case |
| [mtu-black-hole-blocks-write](mtu-black-hole-blocks-write.md) | `SlowPathTest`, case |
| [mtu-black-hole-never-repaired](mtu-black-hole-never-repaired.md) | `HiddenFaultTest`, case |
| [name-lookup-failure-changes-rack](name-lookup-failure-changes-rack.md) | `HostLookupsTest`, `HolderIdentityTest`, case |
| [new-firewall-passes-health-check](new-firewall-passes-health-check.md) | `HiddenFaultTest`, `ReachabilityCheckTest`, case |
| [new-node-splits-renamed-machine](new-node-splits-renamed-machine.md) | `StableIdTest`, case, in CI |
| [new-writes-starve-repair](new-writes-starve-repair.md) | `RefusalTest`, case |
| [non-ascii-mount-point-crashes-node](non-ascii-mount-point-crashes-node.md) | `MountTest`, case |
| [older-hadoop-jar-fails-agent](older-hadoop-jar-fails-agent.md) | `AgentJarTest`, case |
| [older-hadoop-jar-fails-spark-agent](older-hadoop-jar-fails-spark-agent.md) | case, in CI |
| [older-hadoop-jar-lets-hive-commit-rows](older-hadoop-jar-lets-hive-commit-rows.md) | case |
| [only-attempt-uses-pool](only-attempt-uses-pool.md) | `SpillStoreTest`, case |
| [only-disk-missing-blocks-start](only-disk-missing-blocks-start.md) | `RestartDependencyTest`, case |
| [open-succeeds-without-node](open-succeeds-without-node.md) | `ShortCircuitTest`, case |
| [outage-loss-vanishes-from-status](outage-loss-vanishes-from-status.md) | `LossVisibilityTest`, case |
| [oversized-inventory-blocks-repair](oversized-inventory-blocks-repair.md) | `LeaseTest`, `MessageLimitTest`, case |
| [own-file-read-failure-misses-metric](own-file-read-failure-misses-metric.md) | `LossVisibilityTest`, case |
| [own-files-fill-one-disk](own-files-fill-one-disk.md) | `LocalStoreTest`, `FileSystemSpaceTest`, case |
| [own-files-take-last-descriptors](own-files-take-last-descriptors.md) | `ResourceShortageTest`, case |
| [owner-restart-forgets-holder-addresses](owner-restart-forgets-holder-addresses.md) | `RestartDependencyTest`, case |
| [owner-restart-forgets-seed-partition](owner-restart-forgets-seed-partition.md) | `RefusalTest`, case |
| [owner-restart-without-seed-loses-data](owner-restart-without-seed-loses-data.md) | `RestartDependencyTest`, `LeaseTest`, case |
| [p521-credentials-cannot-connect](p521-credentials-cannot-connect.md) | `CredentialsTest`, case |
| [package-change-mixes-client-jars](package-change-mixes-client-jars.md) | case |
| [package-upgrade-removes-client-jars](package-upgrade-removes-client-jars.md) | case |
| [partition-of-40-s-expires-leases](partition-of-40-s-expires-leases.md) | `LeaseTest`, case |
| [partition-with-dns-expires-leases](partition-with-dns-expires-leases.md) | `ReconnectionTest`, case |
| [paused-former-seed-splits-cluster](paused-former-seed-splits-cluster.md) | `MembershipTest`, case |
| [paused-ticket-holder-exceeds-disk-size](paused-ticket-holder-exceeds-disk-size.md) | `GrantTest`, case |
| [payload-socket-stall-blocks-reads](payload-socket-stall-blocks-reads.md) | `PayloadLinkTest`, case |
| [pig-combiner-loses-last-attempt](pig-combiner-loses-last-attempt.md) | `BagStoresTest` |
| [pig-dump-ignores-lost-data](pig-dump-ignores-lost-data.md) | `PigTest`, case |
| [pig-finalized-spill-fails-next-job](pig-finalized-spill-fails-next-job.md) | `RedirectedFileTest`, case |
| [pig-local-job-fails-without-node](pig-local-job-fails-without-node.md) | case, in CI |
| [pig-local-mode-keeps-finished-spills](pig-local-mode-keeps-finished-spills.md) | `PigTest`, case |
| [pig-nested-limit-exhausts-heap](pig-nested-limit-exhausts-heap.md) | `OpenStreamsTest`, case |
| [pig-next-task-cancels-abort](pig-next-task-cancels-abort.md) | `BagStoresTest`, case |
| [pig-node-restart-exhausts-heap](pig-node-restart-exhausts-heap.md) | `PigTest`, case |
| [pig-on-tez-publishes-partial-output](pig-on-tez-publishes-partial-output.md) | `PigTest` |
| [pig-released-spill-fails-next-job](pig-released-spill-fails-next-job.md) | `SpillStoreTest`, case |
| [pinned-name-splits-machine](pinned-name-splits-machine.md) | `RestartDependencyTest`, `HolderIdentityTest`, case |
| [port-change-frees-chunks-of-late-disk](port-change-frees-chunks-of-late-disk.md) | `HolderIdentityTest`, `LeaseTest`, case, in CI |
| [port-change-of-all-nodes-loses-data](port-change-of-all-nodes-loses-data.md) | `MovedHolderTest`, case |
| [pyspark-abort-kills-executor](pyspark-abort-kills-executor.md) | case |
| [queued-read-waits-twice](queued-read-waits-twice.md) | case, in CI |
| [rack-change-frees-chunks-of-late-disk](rack-change-frees-chunks-of-late-disk.md) | `HolderIdentityTest`, case |
| [rack-change-loses-data](rack-change-loses-data.md) | `HolderIdentityTest`, `RestartDependencyTest`, case |
| [rack-change-reports-data-lost](rack-change-reports-data-lost.md) | Case |
| [random-faults-blind-spots](random-faults-blind-spots.md) | `ExtendedPlantedBugTest`, `ReclaimerTest` |
| [rare-bit-flips-report-data-loss](rare-bit-flips-report-data-loss.md) | case, in CI |
| [read-ahead-stays-after-reclaim](read-ahead-stays-after-reclaim.md) | `MergeTest`, case |
| [read-into-largest-direct-buffer](read-into-largest-direct-buffer.md) | case, in CI |
| [read-only-return-reports-data-lost](read-only-return-reports-data-lost.md) | `LocalLossTest`, case |
| [reclaim-drops-refused-held-chunks](reclaim-drops-refused-held-chunks.md) | `UnconfirmedPageTest`, case |
| [reclaim-never-ends-in-full-cluster](reclaim-never-ends-in-full-cluster.md) | `UnconfirmedPageTest`, case |
| [reclaim-reports-cached-pages-as-returned](reclaim-reports-cached-pages-as-returned.md) | `ReclaimerTest`, `UnconfirmedPageTest`, case |
| [reclaim-test-races-reads](reclaim-test-races-reads.md) | A bug of `ReclaimTest` |
| [reclaim-waits-for-drain](reclaim-waits-for-drain.md) | `AdminCommandsTest`, case |
| [reconnect-under-full-heap-breaks-sockets](reconnect-under-full-heap-breaks-sockets.md) | `ResourceShortageTest`, case |
| [recovering-lender-refuses-write](recovering-lender-refuses-write.md) | `RefusalTest`, case |
| [refused-close-leaves-file-unsealed](refused-close-leaves-file-unsealed.md) | `RefusedWriteTest`, `AllocationFailureTest`, case |
| [relocated-agent-fails-idle-executor](relocated-agent-fails-idle-executor.md) | See the account |
| [relocked-disk-disables-upgrade-check](relocked-disk-disables-upgrade-check.md) | `ChangedPathTest`, case |
| [remounted-disk-counts-chunks-twice](remounted-disk-counts-chunks-twice.md) | `MissingSegmentTest`, case |
| [removed-chunk-file-goes-unnoticed](removed-chunk-file-goes-unnoticed.md) | `NativeSegmentFilesTest`, case |
| [removed-retained-copies-stay-missing](removed-retained-copies-stay-missing.md) | `RetainedSegmentsTest`, case |
| [rename-before-restart-fails-reads](rename-before-restart-fails-reads.md) | Case |
| [renamed-disk-blocks-restart](renamed-disk-blocks-restart.md) | `ChangedPathTest`, case |
| [renamed-disk-discards-overflow-staging](renamed-disk-discards-overflow-staging.md) | `ChangedPathTest`, case |
| [renamed-disk-keeps-own-files](renamed-disk-keeps-own-files.md) | `ChangedPathTest`, case |
| [renamed-link-keeps-own-files](renamed-link-keeps-own-files.md) | Case |
| [renamed-link-refuses-restart](renamed-link-refuses-restart.md) | Case |
| [renamed-machine-splits-at-restart](renamed-machine-splits-at-restart.md) | `RestartDependencyTest`, case |
| [renamed-workers-share-machine-id](renamed-workers-share-machine-id.md) | case |
| [repair-reserve-blocks-writes](repair-reserve-blocks-writes.md) | `RefusalTest`, case |
| [repeated-partitions-expire-leases](repeated-partitions-expire-leases.md) | `LeaseTest`, case |
| [report-concurrent-job-hides-failure](report-concurrent-job-hides-failure.md) | `OrdinaryLogsTest` |
| [report-fails-with-other-collector](report-fails-with-other-collector.md) | `CommandTest`, `StartupEnvironmentTest`, case |
| [report-ignores-sequential-tasks](report-ignores-sequential-tasks.md) | `OrdinaryLogsTest` |
| [report-shows-failed-join-as-finished](report-shows-failed-join-as-finished.md) | `OrdinaryLogsTest`, case |
| [restart-fails-drain](restart-fails-drain.md) | `RefusalTest`, case |
| [restart-forgets-own-files](restart-forgets-own-files.md) | `ShortCircuitTest`, case |
| [restart-forgets-refused-chunks](restart-forgets-refused-chunks.md) | `WriteBackMarkersTest`, `NativeSegmentFilesTest`, case |
| [restart-forgets-unwritten-bytes](restart-forgets-unwritten-bytes.md) | `UnconfirmedPageTest`, case |
| [restart-forgets-unwritten-chunks](restart-forgets-unwritten-chunks.md) | `UnconfirmedPageTest`, case |
| [restart-misses-paused-task-extents](restart-misses-paused-task-extents.md) | `ForeignFilesTest`, `LocalStoreTest`, case, `restart-misses-segment-ends` |
| [restart-of-all-nodes-refuses-write](restart-of-all-nodes-refuses-write.md) | `RefusalTest`, case |
| [restart-reports-data-lost](restart-reports-data-lost.md) | `LossReportTest`, case |
| [restart-trusts-failed-disk](restart-trusts-failed-disk.md) | `UnconfirmedPageTest`, case |
| [restart-with-full-heap-outlasts-lease](restart-with-full-heap-outlasts-lease.md) | `SlowStartTest`, case |
| [restart-without-tracker-refuses-writes](restart-without-tracker-refuses-writes.md) | `RefusalTest`, case |
| [restarted-holder-loses-unwritten-chunks](restarted-holder-loses-unwritten-chunks.md) | `UnconfirmedPageTest`, case |
| [restored-log-fails-write-with-undocumented-error](restored-log-fails-write-with-undocumented-error.md) | `LogCopyTest`, case |
| [retired-nodes-stay-down](retired-nodes-stay-down.md) | `ClusterStatusTest`, case |
| [rollback-steps-leave-newer-log](rollback-steps-leave-newer-log.md) | case |
| [rolling-port-change-stalls-health-check](rolling-port-change-stalls-health-check.md) | `PortChangeTest`, case |
| [rolling-tls-change-loses-data](rolling-tls-change-loses-data.md) | `ChangedPathTest`, `CredentialsTest`, case |
| [rotation-as-node-user-fails](rotation-as-node-user-fails.md) | case, in CI |
| [rotation-drops-access-list](rotation-drops-access-list.md) | `CredentialsTest`, case |
| [rotation-makes-credentials-unreadable](rotation-makes-credentials-unreadable.md) | `CredentialsTest`, case |
| [second-drain-cannot-move-chunks](second-drain-never-ends.md) | Case |
| [second-drain-never-ends](second-drain-never-ends.md) | case, in CI |
| [second-rename-splits-machine](second-rename-splits-machine.md) | `RestartDependencyTest`, case |
| [second-rotation-keeps-old-key](second-rotation-keeps-old-key.md) | `CredentialsTest`, case |
| [seed-address-reused](seed-address-reused.md) | `ReconnectionTest`, case |
| [seed-isolation-hides-outage](seed-isolation-hides-outage.md) | `LossVisibilityTest`, case |
| [seed-partition-reports-false-outages](seed-partition-reports-false-outages.md) | `LossVisibilityTest`, case |
| [seed-replacement-refuses-writes](seed-replacement-refuses-writes.md) | `MembershipTest`, `SeedFileTest`, case |
| [session-burst-exceeds-disk-size](session-burst-exceeds-disk-size.md) | `LocalStoreTest`, `GrantTest`, case, in CI, `btrfs-session-burst-uses-disk-reserve` |
| [several-members-on-owner](several-members-on-owner.md) | `LocalMemberTest` |
| [short-partition-refuses-write](short-partition-refuses-write.md) | `MembershipTest`, case |
| [sibling-restart-splits-renamed-machine](sibling-restart-splits-renamed-machine.md) | case, in CI |
| [silent-proxy-connection-expires-leases](silent-proxy-connection-expires-leases.md) | `ReconnectionTest`, case |
| [simultaneous-sessions-exceed-disk-size](simultaneous-sessions-exceed-disk-size.md) | case, in CI |
| [slow-disk-and-low-memory-lose-staging](slow-disk-and-low-memory-lose-staging.md) | Case |
| [slow-disk-and-no-spare-memory-lose-staging](slow-disk-and-low-memory-lose-staging.md) | Case |
| [slow-disk-discards-log-copy](slow-disk-discards-log-copy.md) | case, in CI |
| [slow-disk-multiplies-log-copies](slow-disk-multiplies-log-copies.md) | `DiskCallRunnerTest`, case |
| [slow-lender-throttles-writes](slow-lender-throttles-writes.md) | case, in CI |
| [slow-link-read-livelock](slow-link-read-livelock.md) | `SlowLinkTest`, case |
| [slow-link-write-livelock](slow-link-write-livelock.md) | `SendProgressTest`, `PayloadLinkTest`, `SlowLinkTest`, case |
| [slow-resolver-keeps-old-bind-address](slow-resolver-keeps-old-bind-address.md) | `HostLookupsTest`, case |
| [slow-round-trip-blocks-appends](slow-round-trip-blocks-appends.md) | `SlowPathTest`, case |
| [slowed-disk-read-ahead-starves-readers](slowed-disk-read-ahead-starves-readers.md) | `ReadLatencyTest`, case |
| [small-clean-copies-exceed-pool](small-clean-copies-exceed-pool.md) | `LazyFreeStoreTest`, case |
| [small-spill-waits-for-stopped-node](small-spill-waits-for-stopped-node.md) | `ShortCircuitTest`, case |
| [socket-change-strands-tasks](socket-change-strands-tasks.md) | `ChangedPathTest`, case |
| [space-sample-counts-writes-twice](space-sample-counts-writes-twice.md) | `DiskFaultTest` |
| [spark-caught-read-failure-hangs-task](spark-caught-read-failure-hangs-task.md) | case, in CI |
| [spark-check-hides-consumer-class](spark-check-hides-consumer-class.md) | case, in CI |
| [spark-deleted-spill-fails-finished-task](spark-deleted-spill-fails-finished-task.md) | `SpillStoreTest`, case |
| [spark-late-spill-fails-finished-task](spark-late-spill-fails-finished-task.md) | `SpillStoreTest`, case |
| [spark-null-iterator-fails-job](spark-null-iterator-fails-job.md) | case, in CI |
| [spark-only-attempt-uses-pool](spark-only-attempt-uses-pool.md) | `AbstractSparkTest`, case |
| [spark-plugin-writer-publishes-partial-output](spark-plugin-writer-publishes-partial-output.md) | `AbstractSparkTest`, case |
| [spark-reduce-moves-spills-to-disk](spark-reduce-moves-spills-to-disk.md) | `Spark3Test`, case |
| [spark-shuffle-merge-exhausts-heap](spark-shuffle-merge-exhausts-heap.md) | `OpenStreamsTest`, case |
| [spark-substituted-max-failures](spark-substituted-max-failures.md) | `AbstractSparkTest`, case |
| [spark-unchecked-iterator-publishes-partial-output](spark-unchecked-iterator-publishes-partial-output.md) | `AbstractSparkTest`, case |
| [spark-unchecked-rows-publish-partial-output](spark-unchecked-rows-publish-partial-output.md) | `AbstractSparkTest`, `SpillStoreTest` |
| [spark-wrapper-hides-iterator-class](spark-wrapper-hides-iterator-class.md) | `AbstractSparkTest`, case |
| [spark-wrapper-hides-iterator-remove](spark-wrapper-hides-iterator-remove.md) | case, in CI |
| [stack-overflow-hangs-other-threads](stack-overflow-hangs-other-threads.md) | `ResourceShortageTest`, case |
| [staging-copies-exceed-disk-size](staging-copies-exceed-disk-size.md) | `StagingCopierTest`, case |
| [staging-copies-exceed-release-budget](staging-copies-exceed-release-budget.md) | `StagingCopierTest`, `ReleaseBudgetTest`, case, in CI, `slow-disk-delays-staging-copies` |
| [staging-copies-get-node-killed](staging-copies-get-node-killed.md) | case |
| [stale-claims-stall-other-users](stale-claims-stall-other-users.md) | `FaultyClientTest`, case |
| [stale-damage-marks-fail-read-in-restart](stale-damage-marks-fail-read-in-restart.md) | `ReturningHolderTest`, case |
| [stale-hosts-entry-splits-machine](stale-hosts-entry-splits-machine.md) | case, in CI |
| [stale-lock-file-defeats-bind-mount-guard](stale-lock-file-defeats-bind-mount-guard.md) | `MountGuardTest`, case |
| [stale-offer-blocks-small-spills](stale-offer-blocks-small-spills.md) | `LocalStoreTest`, case |
| [status-misstates-down-nodes](status-misstates-down-nodes.md) | `LossReportTest`, `ClusterStatusTest`, `RosterFileTest`, `StatusPageTest` |
| [status-omits-failed-reads](status-omits-failed-reads.md) | `LossReportTest` |
| [status-omits-lost-local-chunks](status-omits-lost-local-chunks.md) | `LossReportTest`, case |
| [stop-during-start-keeps-locks](stop-during-start-keeps-locks.md) | case, in CI |
| [stripe-scan-delays-lease-renewal](stripe-scan-delays-lease-renewal.md) | `StripeScanTest`, case |
| [summed-memory-hangs-writes](summed-memory-hangs-writes.md) | `ReservedMemoryTest` |
| [task-read-mismatches-report-data-loss](task-read-mismatches-report-data-loss.md) | `HiddenFaultTest`, case |
| [task-thread-shortage-disables-client](task-thread-shortage-disables-client.md) | `ResourceShortageTest`, case |
| [task-thread-shortage-ends-session](task-thread-shortage-ends-session.md) | `ResourceShortageTest`, case |
| [tez-agent-lets-hive-commit-rows](tez-agent-lets-hive-commit-rows.md) | case, in CI |
| [tez-attempt-limit-ignored](tez-attempt-limit-ignored.md) | `RetryPolicyTest`, `tez-attempt-limit-off-by-one` |
| [thin-volume-drops-refused-chunks](thin-volume-drops-refused-chunks.md) | `UnconfirmedPageTest`, case |
| [thread-limit-ends-session](thread-limit-ends-session.md) | `ResourceShortageTest`, case |
| [thread-limit-fails-read](thread-limit-fails-read.md) | `ThreadPoolsTest`, case |
| [thread-limit-fails-status](thread-limit-fails-status.md) | case, in CI |
| [thread-limit-hangs-node](thread-limit-hangs-node.md) | `ThreadPoolsTest`, case |
| [thread-limit-stops-node](thread-limit-stops-node.md) | `ThreadPoolsTest`, case |
| [thread-shortage-keeps-staging](thread-shortage-keeps-staging.md) | `ThreadPoolsTest`, case |
| [tiny-spills-exhaust-tickets](tiny-spills-exhaust-tickets.md) | `LocalStoreTest`, case |
| [tmpfs-removal-blocks-restart-beside-zombie](tmpfs-removal-blocks-restart-beside-zombie.md) | case, in CI |
| [tmpfs-removal-loses-last-writes](tmpfs-removal-loses-last-writes.md) | Case |
| [tmpfs-removal-loses-staging](tmpfs-removal-loses-staging.md) | `LogCopyTest`, `StagingCopierTest`, `WriteBackMarkersTest`, case |
| [two-paused-holders-block-read](two-paused-holders-block-read.md) | `SlowLinkTest`, case |
| [two-renamed-disks-keep-own-files](two-renamed-disks-keep-own-files.md) | case, in CI |
| [two-slow-disks-fail-reads-after-restart](two-slow-disks-fail-reads-after-restart.md) | `MissingSegmentTest`, case |
| [unknown-hive-version-uses-pool](unknown-hive-version-uses-pool.md) | case |
| [unread-replies-block-other-users](unread-replies-block-other-users.md) | `FaultyClientTest`, `MemoryBudgetTest`, case |
| [unused-disk-refuses-start-after-tmpfs-removal](unused-disk-refuses-start-after-tmpfs-removal.md) | `UnusedDiskRecordTest`, case, in CI |
| [unused-grants-exhaust-user-quota](unused-grants-exhaust-user-quota.md) | `GrantTest`, case |
| [upgrade-ignores-unresolved-bind-address](upgrade-ignores-unresolved-bind-address.md) | `HostLookupsTest`, case |
| [upgrade-move-leaks-own-files](upgrade-move-leaks-own-files.md) | case, in CI |
| [upgrade-overwrites-own-files-with-backup](upgrade-overwrites-own-files-with-backup.md) | case, in CI |
| [upgrade-refuses-disk-below-shared-directory](upgrade-refuses-disk-below-shared-directory.md) | `DirectoryLockTest`, case |
| [upgrade-with-changed-path-loses-data](upgrade-with-changed-path-loses-data.md) | `ChangedPathTest`, case |
| [upgrade-with-failing-script-changes-rack](upgrade-with-failing-script-changes-rack.md) | `HostLookupsTest`, case |
| [upgrade-with-other-socket-strands-tasks](upgrade-with-other-socket-strands-tasks.md) | `ChangedPathTest`, case |
| [upgrade-with-removed-disk-loses-data](upgrade-with-removed-disk-loses-data.md) | `ChangedPathTest`, case |
| [verification-outlasts-its-validity](verification-outlasts-its-validity.md) | `HiddenFaultTest` |
| [wait-healthy-ignores-progress](wait-healthy-ignores-progress.md) | `WorkProgressTest`, case |
| [wide-merge-exhausts-heap](wide-merge-exhausts-heap.md) | `MergeFactorTest`, case |
| [wide-merge-starves-reads](wide-merge-starves-reads.md) | `ClientMemoryTest`, `ReadPipelineTest` |
| [writes-below-missing-mount](writes-below-missing-mount.md) | `RosterFileTest`, case |
| [yarn-kills-container-with-plugin](yarn-kills-container-with-plugin.md) | `ClientMemoryLimitTest`, case |
| [yarn-service-halts-node-manager](yarn-service-halts-node-manager.md) | case, in CI |
