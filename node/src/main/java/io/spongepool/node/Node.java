package io.spongepool.node;

import io.spongepool.core.NodeCore;
import io.spongepool.core.admin.AdminService;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.owner.ledger.LeaseRenewer;
import io.spongepool.core.port.Environment;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Problem;
import io.spongepool.node.admin.BuildInfo;
import io.spongepool.node.admin.EventFile;
import io.spongepool.node.admin.HostStatus;
import io.spongepool.node.admin.NodeAdminHandler;
import io.spongepool.node.admin.RosterFile;
import io.spongepool.node.admin.StatusCollector;
import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Settings;
import io.spongepool.node.config.Units;
import io.spongepool.node.identity.AddressFile;
import io.spongepool.node.identity.KnownMemberFile;
import io.spongepool.node.identity.LeaseOwnerFile;
import io.spongepool.node.identity.NodeIdentity;
import io.spongepool.node.identity.SeedFile;
import io.spongepool.node.local.GrantPublisher;
import io.spongepool.node.local.LocalServer;
import io.spongepool.node.local.LocalSettings;
import io.spongepool.node.logging.OperatorLog;
import io.spongepool.node.memory.OomScore;
import io.spongepool.node.memory.PoolLimitController;
import io.spongepool.node.memory.ReservedMemoryLimit;
import io.spongepool.node.metadata.CorruptLogException;
import io.spongepool.node.metadata.LogQuarantine;
import io.spongepool.node.os.ProcfsProcessMonitor;
import io.spongepool.node.peer.PeerNetwork;
import io.spongepool.node.peer.PeerSettings;
import io.spongepool.node.recovery.DiskCopies;
import io.spongepool.node.recovery.EarlyLeaseRenewer;
import io.spongepool.node.recovery.FileKeeper;
import io.spongepool.node.recovery.PathRecord;
import io.spongepool.node.runtime.CoreExecutor;
import io.spongepool.node.runtime.IdleHeapTrimmer;
import io.spongepool.node.security.Credentials;
import io.spongepool.node.selftest.SelfTest;
import io.spongepool.node.startup.ComponentSettings;
import io.spongepool.node.startup.NodeResources;
import io.spongepool.node.startup.NodeRuntime;
import io.spongepool.node.startup.NodeStores;
import io.spongepool.node.startup.PidFile;
import io.spongepool.node.startup.PreparedStart;
import io.spongepool.node.storage.memory.LazyFreePrefetchStore;
import io.spongepool.node.storage.payload.NativeChunkCodec;
import io.spongepool.node.storage.payload.ParityProcessor;
import io.spongepool.node.tenant.TenantResolver;
import io.spongepool.protocol.SessionId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the state machines to storage, the network and the servers, and orders their start and stop. */
final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final NodeConfig config;
    private final Path memoryDirectory;
    private final NodeResources resources;
    private final PidFile pidFile;
    private final PreparedStart prepared;
    private final LocalSettings localSettings;
    private final NodeIdentity identity;
    private final CoreExecutor core;
    private final NodeRuntime runtime;
    private final PeerNetwork network;
    private final NodeStores stores;
    private final NodeCore nodeCore;
    private final AdminService admin;
    private final FileKeeper fileKeeper;

    /** What {@link #fileKeeper} runs, in this order, after it has restored the log and staging. */
    private final List<FileKeeper.Restorer> restorers = new ArrayList<>();

    /** Starts the node. After a failure the caller exits, which releases whatever was opened. */
    Node(NodeConfig config, NodeResources resources, Consumer<Throwable> fatalErrorHandler) throws IOException {
        this.config = config;
        this.resources = resources;
        memoryDirectory = config.get(Settings.MEMORY_DIRECTORY);
        pidFile = new PidFile(config.find(Settings.NODE_PID_FILE).orElse(null));
        prepared = PreparedStart.prepare(config, resources);
        identity = new NodeIdentity(config);
        OomScore.preferThisProcess();
        core = resources.registerCore(new CoreExecutor(fatalErrorHandler));
        runtime = NodeRuntime.create(core);

        network = resources.registerResource(bindNetwork());
        EarlyLeaseRenewer earlyRenewer = startEarlyRenewals();

        stores = NodeStores.open(config, prepared.mirror(), runtime, this::hasBacklog);
        nodeCore = createCore();
        admin = nodeCore.getAdminService();
        SeedFile seedFile = restoreCoreFiles();
        localSettings = ComponentSettings.createLocalSettings(config);
        GrantPublisher grantPublisher = replayLog();
        earlyRenewer.close();
        reserveStaging();
        PathRecord paths = PathRecord.create(
                config, stores.metadataLog().getStarted(), prepared.mirror().path());
        paths.writeFiles(stores.disks()::isAttached);

        PoolLimitController poolLimit = PoolLimitController.start(
                ComponentSettings.createPoolSettings(config),
                admin,
                stores.staging(),
                new ReservedMemoryLimit(config, stores.reservedMemory()),
                stores.disk(),
                core);
        restoreMembership(seedFile);
        followIdentityChanges();
        SelfTest selfTest = createSelfTest();
        network.start(nodeCore.getPeerListener());
        startServers(selfTest, poolLimit);

        paths.restoreFiles();
        deletePreviousCopies();
        resources.registerResource(grantPublisher).start();
        fileKeeper = createFileKeeper(paths);
        addProblemSource(fileKeeper::listProblems);
        addProblemSource(selfTest::listProblems);
        resources.registerResource(selfTest).start();
        new IdleHeapTrimmer(core, admin).scheduleCheck();
    }

    /** Writes the pid file, which therefore also signals that the node is ready. */
    void announceReady() throws IOException {
        config.getLookups().setAdvertisedAddress(identity.getNodeInfo().address());
        identity.restoreFile();
        pidFile.writeProcessId();
        fileKeeper.start();
        NodeInfo self = identity.getNodeInfo();
        LOG.info(
                "Node {} is ready: machine {}, rack {}, link {}/s, socket {}",
                self.address(),
                self.machineId(),
                self.rack(),
                Units.formatSize(config.getLinkBytesPerSecond()),
                config.get(Settings.NODE_SOCKET));
    }

    /** Closes the servers. The stores need no flush, since they must survive SIGKILL too. */
    void stopGracefully() throws Exception {
        core.close();
        fileKeeper.stop();
        pidFile.deleteIfExists();
        resources.closeAll();
        LOG.info("Stopped");
    }

    private PeerNetwork bindNetwork() throws ConfigException {
        PeerSettings settings = ComponentSettings.createPeerSettings(config)
                .withStaleListenerCount(prepared.predecessors().countPeerListeners());
        Executor listenerExecutor = task -> runtime.affinity().runInScope(() -> core.execute(task));
        try {
            return PeerNetwork.bind(
                    identity.getNodeInfo(), settings, prepared.credentials(), runtime.allocator(), listenerExecutor);
        } catch (IOException e) {
            throw new ConfigException(
                    e.getMessage() + "; check " + Settings.NODE_PORT + " and " + Settings.NETWORK_BIND, e);
        }
    }

    /** The leases must not expire while the stores open and the log is replayed. */
    private EarlyLeaseRenewer startEarlyRenewals() throws IOException {
        AddressFile addressFile = new AddressFile(memoryDirectory, network.getAddressBook());
        EarlyLeaseRenewer renewer =
                new EarlyLeaseRenewer(prepared.logSummary(), LeaseRenewer.getLeaseMillis(config), network);
        // The next start must not take the settings of a refused one for the previous ones.
        prepared.tlsRecord().restoreFile();
        identity.restoreFile();
        restorers.add(prepared.lock()::ensureLocked);
        restorers.add(identity::restoreFile);
        restorers.add(prepared.tlsRecord()::restoreFile);
        restorers.add(addressFile::restoreFile);
        return renewer;
    }

    private boolean hasBacklog(SessionId sessionId) {
        return nodeCore.hasBacklog(sessionId);
    }

    private NodeCore createCore() throws IOException {
        NodeCore created = new NodeCore(
                identity.getNodeInfo(),
                config,
                new Environment(
                        core,
                        new SplittableRandom(new SecureRandom().nextLong()),
                        network,
                        stores.staging(),
                        stores.reservedMemory(),
                        stores.disk(),
                        stores.discardableStore(),
                        stores.metadataLog(),
                        new ParityProcessor(runtime.allocator(), runtime.workers(), runtime.affinity(), core),
                        new NativeChunkCodec(runtime.allocator(), runtime.workers(), runtime.affinity(), core),
                        new ProcfsProcessMonitor(),
                        new OperatorLog()));
        // A configured machine.id may separate the nodes of one kernel.
        created.setKernelId(
                identity.getKernelId(), config.find(Settings.MACHINE_ID).isEmpty());
        created.setPrefetchStore(new LazyFreePrefetchStore(runtime.allocator(), runtime.affinity(), core));
        created.setBuild(BuildInfo.readBuild());
        return created;
    }

    /** Loads the core's state that is not in the log: owners' addresses, seeds, events and the tracker's members. */
    private SeedFile restoreCoreFiles() throws IOException {
        LeaseOwnerFile ownerFile = new LeaseOwnerFile(memoryDirectory, nodeCore.getOwnerAddresses());
        SeedFile seedFile = new SeedFile(memoryDirectory, config.getSeeds(), System.currentTimeMillis());
        restorers.add(ownerFile::restoreFile);
        restorers.add(seedFile::restoreFile);
        List<Path> allDirectories = Stream.concat(
                        Stream.of(memoryDirectory), config.get(Settings.DISK_DIRECTORIES).stream())
                .toList();
        Predicate<Path> isWritable =
                directory -> directory.equals(memoryDirectory) || stores.disks().isAttached(directory);
        EventFile eventFile = new EventFile(allDirectories, isWritable);
        nodeCore.getProblems().restoreEvents(eventFile.readEvents(), eventFile::writeEvents);
        RosterFile rosterFile = new RosterFile(allDirectories, isWritable);
        nodeCore.getSilentMembers().restoreRoster(rosterFile.readRoster(), (roster, onStored) -> {
            var unused = rosterFile.writeRoster(roster).thenRunAsync(onStored, core);
        });
        return seedFile;
    }

    /** A failed replay leaves partial state, so the process exits and its next start finds an empty log. */
    private GrantPublisher replayLog() throws IOException {
        GrantPublisher grantPublisher =
                new GrantPublisher(localSettings, nodeCore.getGrantService(), stores.disk(), stores.disks(), core);
        Runnable start = () -> {
            nodeCore.start();
            grantPublisher.restoreUsage();
        };
        try {
            CompletableFuture.runAsync(start, core).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException error
                    && error.getCause() instanceof CorruptLogException cause) {
                LogQuarantine.quarantineLog(memoryDirectory, cause);
            }
            throw e;
        }
        return grantPublisher;
    }

    /** Without a disk, staging cannot move when another process fills the tmpfs. */
    private void reserveStaging() {
        stores.staging()
                .tryReserveMemory(config.get(Settings.DISK_DIRECTORIES).isEmpty() ? config.getStagingBytes() : 0);
    }

    private void restoreMembership(SeedFile seedFile) {
        KnownMemberFile memberFile = new KnownMemberFile(memoryDirectory);
        List<NodeInfo> previousMembers = memberFile.readMembers();
        core.execute(() -> {
            HolderState state = admin.getStatus().summary().state();
            nodeCore.setFormerSeeds(seedFile.listFormerSeeds(), previousMembers, state == HolderState.DRAINED);
            if (config.getSeeds().isEmpty()
                    || (state == HolderState.DRAINED
                            && !seedFile.listFormerSeeds().isEmpty())) {
                memberFile.forgetMembers();
            }
            seedFile.forgetFormerSeedsIfDrained(state);
            network.setFormerSeeds(seedFile.listFormerSeeds());
        });
        restorers.add(() -> memberFile.writeMembers(nodeCore.getKnownMembers()));
    }

    private void followIdentityChanges() {
        Consumer<NodeInfo> identityChanger = self -> {
            nodeCore.changeIdentity(self);
            network.changeIdentity(self);
        };
        identity.followSiblings(identityChanger, core);
        network.setConflictHandler((address, ipAddress) ->
                identity.resolveConflict(address, ipAddress).ifPresent(identityChanger));
    }

    private SelfTest createSelfTest() {
        return new SelfTest(
                nodeCore.getSpillService(),
                stores.staging(),
                nodeCore::flushStaging,
                stores.metadataLog(),
                config.get(Settings.NODE_SOCKET),
                network.getEcho(),
                runtime.allocator(),
                core);
    }

    /** Starts the status page and the server for tasks and commands. */
    private void startServers(SelfTest selfTest, PoolLimitController poolLimit) throws IOException {
        Credentials credentials = prepared.credentials();
        HostStatus hostStatus = new HostStatus(
                network::getMetrics,
                stores.disk()::getFailureReasons,
                credentials == null ? null : credentials.getExpiry());
        addProblemSource(hostStatus::listProblems);
        addProblemSource(() -> identity.findProblem().stream().toList());
        addProblemSource(() -> network.findReachabilityProblem().stream().toList());
        StatusCollector status = new StatusCollector(admin, core, hostStatus::createSnapshot);
        if (config.get(Settings.HTTP_PORT) != 0) {
            prepared.predecessors().startStatusServer(status, resources);
        }
        TenantResolver tenants =
                new TenantResolver(config, (id, tenant) -> core.execute(() -> admin.assignTenant(id, tenant)));
        core.execute(() -> nodeCore.getGrantService().addSessionEndListener(tenants::forgetSession));
        prepared.predecessors().deleteSocket();
        resources.registerResource(LocalServer.start(
                localSettings,
                selfTest.getSpillService(),
                nodeCore.getGrantService(),
                new NodeAdminHandler(admin, core, status, poolLimit),
                tenants,
                runtime.allocator(),
                core));
    }

    /** Deletes earlier processes' copies of the log and staging, now that this one has its mirror. */
    private void deletePreviousCopies() {
        prepared.logLocator().deletePreviousMirrors();
        new DiskCopies(config).startDeletion(stores.disks()::isAttached, stores.memoryFiles());
    }

    private FileKeeper createFileKeeper(PathRecord paths) {
        restorers.add(stores.mounts()::restoreFile);
        restorers.add(stores.markers()::restoreFiles);
        restorers.add(this::reserveStaging);
        restorers.add(paths::restoreFiles);
        restorers.add(pidFile::restoreFile);
        // This copy can take long, so it goes last.
        restorers.add(stores.reservedFiles()::restoreFiles);
        return new FileKeeper(stores.memoryFiles(), stores.diskMirror(), stores.markers()::restoreMarkers, restorers);
    }

    private void addProblemSource(Supplier<List<Problem>> source) {
        core.execute(() -> admin.addProblemSource(source));
    }
}
