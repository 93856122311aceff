# Promise audit

A model that wrote none of the code listed what the design, the README and `docs/` promise, and looked for evidence of
each item. Measured speeds are not promises and are left out. The evidence is one of these:

- **Rule**: a rule of the [history checker](../docs/promises.md#how-they-are-checked), applied to the run below.
- A test, matched by its name. The audit did not run or review these tests.
- **Run**: a check on one to four local nodes at 2107a5d, because no test covers the item.
- **Constant**: the value in the source equals the documented one, but the audit found nothing that exercises it.

## Promises and evidence

| Promise | Evidence |
|---|---|
| **Faults** | |
| P1: acknowledged bytes survive one other machine's crash, pause or partition | Rule P1; `MachineFailureTest`, `PartitionTest`, `SeededSimulationTest` |
| P2: correct bytes or a documented exception | Rule P2; `neverReturnsCorruptBytes`, `rejectsValidBlockOfOtherFileOrOffset` |
| P3: eviction starts in 2 s and ends in 120 s, also on all lenders, with a full disk or a stalled reader | Rule P3; `ReclaimTest`, `allLendersReclaimAtOnceUnderLoad` |
| P4: refusal only when no tier has room; a quota never refuses | Rule P4; `CapacityTest` |
| P5: cleanup in 60 s, also after lost deletes or a dead owner | Rule P5; `CleanupTest` |
| P6: a restart within 30 s loses nothing | Rule P6; `RestartTest`, `NodeOutageTest` |
| A second failure after repair is survived; two at once give explicit errors | `survivesSecondCrashAfterRepair`, `failsExplicitlyAfterTwoSimultaneousCrashes` |
| A stripe never has two members on one `machine.id` | `survivesCrashOfMachineWithTwoNodes`, `concurrentMovesKeepStripeMembersOnDifferentMachines` |
| A holder may be away for any time, an owner for 40 s | `survivesHolderPartitionLongerThanLease`, `keepsFilesOfPausedOwnerOnlyWithinLease`, `keepsFilesOfPartitionedOwnerOnlyWithinLease` |
| A stopped task keeps its files; spilling continues without trackers | `keepsFilesOfTaskStoppedFor90Seconds`, `placesChunksWithAllTrackersDown` |
| An old or empty disk: repair on a holder, errors on an owner | `survivesHolderRestart`, `failsExplicitlyAfterOwnerLosesItsDisk` |
| A full, failing or hung (30 s) directory is skipped and retried | `StorageFaultTest`, `DirectDiskStoreTest`, `IoWatchdogTest` |
| The scrub finds corruption and yields to tasks; reads repair chunks | `silentlyCorruptCopiesAreRepairedWithoutReadOrRestart`, `periodicScrubSlowsDownDuringTaskIo`, `repairsFromReadsThatSaturateTheLink` |
| A corrupt log is kept, and the node starts empty | `LogQuarantineTest`, `startsWithoutStateAfterMetadataLogCorruption` |
| A full tmpfs means no room, and frees still work | `answersNoSpaceOnFullTmpfsAndRecoversAfterFrees`, `freesEverythingAndCompactsOnFullTmpfs` |
| **Memory and operation** | |
| The pool follows the machine and cgroup, with headroom and reservations | `PoolLimitPolicyTest`, `SystemMemoryTest`, `MemoryPressureTest` |
| The kernel kills the node before a task | `kernelKillsNodeAndNotTaskWhenEvictionIsTooSlow`; run: `oom_score_adj` is 1000 |
| Freed memory returns in 4 to 8 s | Run: 8 s |
| A lender's memory is bounded under overload; the disk cap and reserve hold | `LenderOverloadTest`, `enforcesSizeCap`, `leavesReserveOnFileSystemThatDirectoriesShare` |
| `reclaim`, `lend`, `drain`, `status`, `cluster`, `init` and `demo` work | `AdminCommandsTest`, `ClusterCommandTest`, `SetupCommandsTest`, `DemoTest` |
| A lend limit outlives a restart; SIGTERM evicts first; `--wait-healthy` waits for repair | Run; `survivesRollingRestart` |
| A second node on a directory is refused | `DirectoryLockTest` |
| `/health` gives 503 only when the node is stuck; documented settings and metrics exist | `StatusServerTest`, `ReferenceDocumentsTest` |
| Invalid settings are named; units have the documented meaning | `NodeConfigTest`, `UnitsTest` |
| At most 64 KiB of configuration, 24 h, 16 seeds and 64 directories | Run: each excess is refused by name |
| **Client** | |
| At most 4,096 sessions and 1,048,576 files | Run: exact, and calls work again after a close or delete. Empty files do not count |
| Names of at most 1,024 bytes; statistics after `close()` | Run: 1,025 bytes give `IllegalArgumentException` |
| 3 descriptors, no thread, bounded buffers | Run: 3.0 descriptors and no thread for each of 4,096 sessions; `mergesFiveThousandRunsWithSmallHeapAndDescriptorLimit`, `servesMoreStreamsThanBuffers` |
| `NodeUnavailableException` after 5 s at open, 60 s later, or without a common version | `failsOpenButKeepsSessionWhileNodeIsFrozen`, `failsAfterSixtySecondsWithoutNode`, `reportsVersionMismatch` |
| An invisible process's session ends 20 s after its connection | Run, with the node in a PID namespace: 20 s |
| Thread safety, interrupts, seeks, misuse; one request for a small file | `SpillFileTest`, `writesAndReadsSmallFileWithOneRequestEach` |
| The window is enforced; truncated shared memory harms only its client | `InvalidRequestTest` |
| The client needs only the JDK; `core` has no I/O; seeds replay exactly | `ModuleBoundariesTest`, `replaysSeedExactlyInAnotherJvm` |
| 4,352 connections, 1,024 pending requests, replies of 16 MiB | Constant |
| **Peers** | |
| Malformed frames close only their connection; queues and partial frames are bounded | `FrameCodecTest`, `PeerNetworkTest` |
| Rate caps; compression only when it pays; idle connections close without loss | `enforcesRateCap`, `compressesOnlyCompressibleDataOnSlowLink`, `closesIdleConnectionsWithoutLossOrDisconnect` |
| 20,000 connections; timeouts of 2.5, 8 and 5 s; 100 log lines a minute | Constant |
| **Security** | |
| Mutual TLS 1.3, with P-256 certificates for ten years | `rejectsPlaintextAndForeignCredentials`, `rejectsTlsClientWithoutCertificate`; run: TLS 1.2 is refused, validity is 3,650 days |
| Invalid credentials stop the start; rotation works under load | `CredentialsTest`, `CredentialRotationTest` |
| A client reaches only its session; administration needs a permitted user | `UnixUserTest`, `confinesFileIdsToTheirSession`, `rejectsWrongToken` |
| Files are private; HTTP is read-only and on loopback | Run: files 0600, disk directory 0700, memory directory 0711; `servesOnlyReadsOfKnownPaths`, `acceptsEveryDocumentedDefault` |
| **Compatibility** | |
| 0.1.0 works with this version in any order | Run: a rolling upgrade from 11d8edb and back, under an old and a new client that verified 7.7 GiB each; `Version1ClientTest` |
| Formats of version 1 are stable; a newer log is refused unchanged | `opensVersion1Fixture`, `keepsVersionOneEncoding`, `decodesVersionOneFrames`, `refusesNewerVersionAndChangesNoFile` |
| **Engines** | |
| Results equal the stock engine's, with compression and encryption | `LocalJobTest`, `YarnJobTest`, `AbstractSparkTest`, `PigTest` |
| Without a node, or with unknown classes, spills go to local disk | `fallsBackToLocalDiskWithoutNode`, `fallsBackToLocalDiskWhenHadoopLacksField`, `AbstractAgentTest` |
| Lost data fails the attempt even if the job catches it | `failsAttemptWhenDataIsLostEvenIfReducerIgnoresExceptions`, `retriesAttemptThatIgnoresLostData`, `failsWhenDataIsLostEvenIfFunctionIgnoresExceptions` |
| The YARN service reclaims, ends sessions and never delays a container | `AuxiliaryServiceTest` |

The audit has no evidence for ARM64, XFS or the design's full size of 30 to 80 GB a task on 1,000 nodes, which is only
simulated.

Three sentences were false or incomplete, and are corrected: the memory directory has mode 0711 and not 0700; the session
and file limits also throw `CapacityExceededException`; and empty files do not count toward the file limit.
