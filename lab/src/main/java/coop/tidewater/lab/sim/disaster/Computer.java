package coop.tidewater.lab.sim.disaster;

import coop.tidewater.lab.sim.files.Volume;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.Connections;
import coop.tidewater.node.Node;
import coop.tidewater.node.Platform;
import coop.tidewater.node.Supervisor;
import coop.tidewater.node.Tap;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.log.EventLog;
import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.node.rescue.LateDisk;
import coop.tidewater.node.runtime.HistoryKeeper;
import coop.tidewater.node.runtime.Priority;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.host.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One co-op's machine. It runs the real {@link Supervisor}, or a step of the real {@link Rescue}, on a {@link Volume}. */
final class Computer implements Platform, Clock {
    private static final long TEND_MICROS = Micros.ofMillis(200);
    private static final Set<String> WRITES_OF_A_STORE = Set.of("write", "sync", "forgetBelow");

    private final Federation federation;
    private final int id;
    private final SplittableRandom random;
    private final Volume volume;
    private final NodeFolder folder;
    private final NodeConfig config;
    private final int logSegmentBytes;

    private @Nullable Supervisor supervisor;
    private @Nullable SimulatedConnections connections;
    private boolean diesWithThePower;
    private MemoryBudget memory = MemoryBudget.STANDARD;
    private int losses;
    private long wholeHeight;
    private long ledgerHeldUntilMicros;

    /** Its folder is as the manual leaves it. */
    Computer(Federation federation, int id, NodeKeys keys, Map<String, String> settings, SplittableRandom random)
            throws IOException {
        this.federation = federation;
        this.id = id;
        this.random = random;
        // So small that the log is often trimmed.
        logSegmentBytes = random.nextInt(2 << 10, 32 << 10);
        volume = new Volume(random);
        folder = new NetworkFolder(volume.path("/srv"))
                .found(federation.genesis(), id, keys, addressOf(id), addressOf(id), settings);
        volume.restore(volume.path("/srv"), volume.backUp(volume.path("/srv")));
        config = NodeConfig.read(folder.configFile());
    }

    static Address addressOf(int id) {
        return Address.parse("node" + id + ".example:1");
    }

    void start(boolean isRestored) {
        if (supervisor == null) {
            run(() -> {
                var started = new Supervisor(config, isRestored, Tap.NONE, this, volume::freeBytes);
                supervisor = started;
                tend(started);
            });
        }
    }

    private void tend(Supervisor started) {
        later(TEND_MICROS, () -> {
            if (started.equals(supervisor)) {
                tend(started);
                started.tend();
            }
        });
    }

    /** Whatever runs here is killed, or loses power, in the middle of a later change to the disk. */
    void doom(int changes, boolean losesPower) {
        volume.dieAfter(changes);
        diesWithThePower = losesPower;
    }

    /** From its next start on. */
    void give(MemoryBudget other) {
        memory = other;
    }

    /** Its ledger stands still for so long, or until the node stops. All else in the node goes on. */
    void holdLedger(long millis) {
        ledgerHeldUntilMicros = federation.nowMicros() + Micros.ofMillis(millis);
    }

    void stop(boolean losesPower) {
        federation.story().on(this);
        wholeHeight = wholeHeight();
        ledgerHeldUntilMicros = 0;
        volume.dieAfter(0);
        Optional.ofNullable(supervisor).ifPresent(Supervisor::close);
        supervisor = null;
        volume.revive();
        if (losesPower) {
            volume.losePower();
        }
    }

    /** A command of the operator's. */
    interface Command {
        void run() throws IOException;
    }

    /** Says whether it came to its end alive. What a process throws while it dies is nobody's concern. */
    boolean run(Command command) {
        try {
            federation.story().on(this);
            command.run();
        } catch (IOException | RuntimeException failure) {
            if (!volume.hasDied()) {
                throw failure instanceof IOException checked
                        ? new UncheckedIOException(checked)
                        : (RuntimeException) failure;
            }
        }
        if (!volume.hasDied()) {
            return true;
        }
        federation
                .story()
                .count(supervisor == null ? "deaths_in_a_start_or_a_rescue" : "deaths_in_a_write", "node " + id);
        stop(diesWithThePower);
        return false;
    }

    void later(long micros, Runnable task) {
        federation.later(micros, () -> run(task::run));
    }

    /** Its node, from its first turn until it is closed. */
    Optional<SimulatedConnections> running() {
        return Optional.ofNullable(connections).filter(SimulatedConnections::isRunning);
    }

    Optional<NodeStatus> status() {
        return Optional.ofNullable(supervisor).map(Supervisor::status);
    }

    /** That of its ledger, now or when it last ran. It is -1 while that lacks what a snapshot has skipped. */
    long wholeHeight() {
        return running()
                .map(life -> life.node().ledger())
                .map(ledger -> ledger.hasState()
                                && federation
                                        .monitor()
                                        .firstLacking(
                                                ledger,
                                                ledger.governance()
                                                        .archives()
                                                        .released()
                                                        .height())
                                        .isEmpty()
                        ? ledger.certified().header().height()
                        : -1)
                .orElse(wholeHeight);
    }

    /** That of the newest block that it could make again if it lost power now, and kept nothing that it has not synced. */
    long recoverableHeight() {
        return afterALossOfPower((ledger, events) -> new LateDisk(ledger, events).reachableHeight());
    }

    /** Whether its log would still order those rounds, for a rescue that has the blocks before them. */
    boolean keepsTheEventsOf(Committee committee, long firstRound, long lastRound) {
        return afterALossOfPower((_, events) -> LateDisk.decides(events, committee, firstRound, lastRound));
    }

    private <T> T afterALossOfPower(BiFunction<Ledger, List<Event>, T> question) {
        var unused = new SplittableRandom(0);
        var left = new Volume(unused);
        Genesis genesis = federation.genesis();
        try {
            left.restore(left.path("/ledger"), volume.backUpSynced(ledgerFolder()));
            left.restore(left.path("/events"), volume.backUpSynced(folder.data().resolve("events")));
            var events = new ArrayList<Event>();
            try (var log = new FolderDisk(left.path("/events"));
                    Ledger ledger = Ledger.open(
                            genesis,
                            left.database(left.path("/ledger/database"), MemoryStore::new),
                            Runnable::run,
                            config.cadence())) {
                EventLog.open(log, genesis.hash(), logSegmentBytes, unused, events::add);
                return question.apply(ledger, events);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Only while it is down. */
    void replace(Path path, Volume.Backup backup) throws IOException {
        volume.restore(path, backup);
        wholeHeight = ledgerFolder().startsWith(path) ? 0 : wholeHeight;
        countLoss();
    }

    /** Even into a data folder that was deleted. */
    void putShardsBack(Volume.Backup shards) throws IOException {
        if (!Files.exists(folder.data())) {
            volume.restore(folder.data(), volume.backUp(Files.createDirectories(folder.data())));
        }
        volume.restore(shardsFolder(), shards);
    }

    void countLoss() {
        losses++;
    }

    /** How often it has lost something that it had synced. */
    int losses() {
        return losses;
    }

    int id() {
        return id;
    }

    Volume volume() {
        return volume;
    }

    NodeFolder folder() {
        return folder;
    }

    Path ledgerFolder() {
        return folder.data().resolve("ledger");
    }

    Path shardsFolder() {
        return folder.data().resolve("shards");
    }

    NodeConfig config() {
        return config;
    }

    @Override
    public Ledger openLedger(NodeConfig settings, Genesis genesis, Optional<Path> foundingState, Path ledger) {
        try {
            MemoryStore store = volume.database(
                    Files.createDirectories(ledger).resolve("database"),
                    foundingState.isPresent() ? federation::foundingState : MemoryStore::new);
            return Ledger.unloaded(genesis, mortal(store), Runnable::run, settings.cadence(), settings.historyBytes());
        } catch (IOException e) {
            throw new StoreException("cannot open the ledger: " + e.getMessage(), e);
        }
    }

    /** Its writes fail when the volume's do. */
    private Store mortal(Store store) {
        return (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    try {
                        if (WRITES_OF_A_STORE.contains(method.getName())) {
                            volume.beforeGrowing();
                        }
                        return method.invoke(store, arguments);
                    } catch (IOException e) {
                        throw new StoreException("cannot write the ledger: " + e.getMessage(), e);
                    } catch (InvocationTargetException e) {
                        throw e.getTargetException();
                    }
                });
    }

    @Override
    public Connections connect(Node node) {
        connections = new SimulatedConnections(federation, this, node);
        return connections;
    }

    @Override
    public ExecutorService pool(String name, int threads, Priority priority) {
        return new SimulatedThread(
                this,
                () -> name.equals("applier") ? Math.max(0, ledgerHeldUntilMicros - federation.nowMicros()) : 0,
                name.equals(HistoryKeeper.IMPORT_THREAD));
    }

    @Override
    public void await(CompletableFuture<?> future, Duration patience) {
        federation.story().tally("waits_for_the_seats");
        Coroutine.suspend(resume -> {
            future.whenComplete((_, _) -> later(0, resume));
            later(Micros.ofMillis(patience.toMillis()), resume);
        });
    }

    Story story() {
        return federation.story();
    }

    @Override
    public Clock clock() {
        return this;
    }

    @Override
    public DoorClock doorClock() {
        return () -> TimeUnit.MICROSECONDS.toNanos(federation.nowMicros());
    }

    @Override
    public long nowMillis() {
        return federation.nowMicros() / Micros.PER_MILLI;
    }

    @Override
    public long wallMillis() {
        return federation.genesis().timeMillis() + nowMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public MemoryBudget memory() {
        return memory;
    }

    @Override
    public int cores() {
        return 2;
    }

    @Override
    public int logSegmentBytes() {
        return logSegmentBytes;
    }

    @Override
    public String toString() {
        return String.valueOf(id);
    }
}
