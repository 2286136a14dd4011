package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.cpu.Contention;
import coop.tidewater.lab.sim.cpu.SharedHost;
import coop.tidewater.lab.sim.net.Port;
import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.lab.sim.store.NodeLog;
import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.sim.time.ScheduledTask;
import coop.tidewater.node.log.EventLog;
import coop.tidewater.node.metrics.StageTimer;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.host.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One node's computer: what outlasts its process. */
final class Machine implements Clock {
    private record Backup(
            NodeLog log,
            NodeLedger ledger,
            boolean isOriginal,
            @Nullable Event lastSigned) {}

    private final World world;
    private final HostLimits limits = new HostLimits();
    private final int id;
    private final Actor actor;
    private final Optional<SharedHost> host;
    private final double scale;
    private final SplittableRandom random;
    private final Port port;
    private final double slowness;
    private final Contention contention;

    private final SendMonitor sendMonitor;
    private final Counts pastCounts = new Counts();

    private final List<Map<StageTimer.Stage, Long>> timedWaits = new ArrayList<>();

    private @Nullable SimulatedNode process;
    private double pastBusyMicros;
    private NodeLog log;
    private NodeLedger ledger;
    private @Nullable Backup backup;
    private @Nullable OldDiskEvidence oldDiskEvidence;
    private int newestVersion = Version.oldest();
    private int life;
    private boolean hasPower = true;
    private boolean diskIsOriginal = true;
    private boolean wasRolledBack;
    private boolean skipsListening;

    /** What a real node keeps beside its key. */
    private @Nullable Event lastSigned;

    private boolean logIsOld;
    private boolean hasForkedUnawares;
    private Middleman middleman = Middleman.NONE;
    private Middleman networkAdversary = Middleman.NONE;
    private Seat seat;
    private boolean isHonest = true;
    private int reasonsToBeDown = 1;
    private int reasonsToBeFrozen;
    private long clockOffsetMillis;
    private LongUnaryOperator clockErrorMillis = _ -> 0;

    Machine(
            World world,
            int id,
            Actor actor,
            Optional<SharedHost> host,
            SplittableRandom random,
            NodeLog log,
            NodeLedger ledger) {
        this(
                world,
                StandInSigner.seatOf(id),
                actor,
                host,
                random,
                world.network().plug(actor, random.split()),
                log,
                ledger);
    }

    private Machine(
            World world,
            Seat seat,
            Actor actor,
            Optional<SharedHost> host,
            SplittableRandom random,
            Port port,
            NodeLog log,
            NodeLedger ledger) {
        this.seat = seat;
        this.world = world;
        this.id = seat.id();
        this.actor = actor;
        this.host = host;
        this.scale = world.plan().costs().hosts().scale(world.plan().nodes());
        this.random = random;
        this.port = port;
        this.log = log;
        this.ledger = ledger;
        this.sendMonitor = new SendMonitor(world.monitor(), id, world.plan().nodes(), this::forkedUnawares);
        Noise noise = world.plan().costs().noise();
        slowness = host.map(SharedHost::slowness).orElseGet(() -> noise.drawSlowness(random));
        clockOffsetMillis = noise.drawSkewMillis(random);
        contention = host.map(SharedHost::contention)
                .orElseGet(() -> world.plan().costs().hosts().drawContention(random));
    }

    void start() {
        if (--reasonsToBeDown == 0) {
            life++;
            hasPower = true;
            process = new SimulatedNode(world, this);
            port.open(process);
        }
    }

    /** As {@link #start}, but after the time that a real process takes to load its state. */
    void restart() {
        double bootMicros = host.isPresent()
                ? ColdStart.BOOT_MICROS / (1 - contention.stolenShare())
                : (double) world.plan().costs().noise().restartMicros();
        long delayMicros = Math.round(bootMicros * slowness);
        if (delayMicros == 0) {
            start();
            return;
        }
        host.ifPresent(shared -> ColdStart.boot(shared.newProcess(), delayMicros));
        world.changeAt(actor.nowMicros() + delayMicros, () -> {
            start();
            process().ifPresent(SimulatedNode::warmUp);
        });
    }

    void stop(boolean losesPower) {
        reasonsToBeDown++;
        hasPower &= !losesPower;
        if (process != null) {
            life++;
            port.shut(!losesPower);
            if (hasPower) {
                process.api().waitingClients().forEach(this::disconnect);
            }
            process.kill();
            pastCounts.add(process.replica().counters());
            pastBusyMicros += process.busyMicros();
            process = null;
        }
        if (losesPower) {
            pastCounts.add("power_losses_with_unsynced_events", log.losePower() ? 1 : 0);
            pastCounts.add("power_losses_with_unsynced_blocks", ledger.losePower() ? 1 : 0);
        }
    }

    /** At the node's own wish, as a real one's supervisor does. A twin is a liar, and is left as it is. */
    void startAgain() {
        if (reasonsToBeDown == 0) {
            pastCounts.add("starts_when_stranded", 1);
            stop(false);
            start();
        }
    }

    void restartAs(Seat newSeat) {
        stop(false);
        rekey(newSeat);
        start();
    }

    int newestVersion() {
        return newestVersion;
    }

    boolean hasReached(int version) {
        return process != null && process.roster().version() >= version;
    }

    /** Restarts it under a release that speaks that version. */
    void install(int version) {
        newestVersion = version;
        restartAs(seat);
    }

    /** Only while it is down. */
    void rekey(Seat newSeat) {
        seat = newSeat;
    }

    /** A second machine with this one's keys, a copy of its disk, and the use of its port. */
    Machine twin() {
        return new Machine(world, seat, actor, host, random.split(), port, log.copy(), ledger.copy());
    }

    void startBesideTwin(int nodes) {
        skipListening();
        SimulatedNode started = new SimulatedNode(world, this);
        process = started;
        IntStream.range(0, nodes).filter(peer -> peer != id).forEach(started::connected);
    }

    /** Its later processes sign without first listening for another copy of themselves. */
    void skipListening() {
        skipsListening = true;
    }

    ReplicaSettings settings() {
        ReplicaSettings usual = world.settings();
        return skipsListening
                ? new ReplicaSettings(
                        usual.rules(), usual.pace(), usual.replayLimit(), usual.mempoolBytes(), usual.memory(), 0)
                : usual;
    }

    void stopBesideTwin() {
        process().ifPresent(SimulatedNode::kill);
        process = null;
    }

    /** The port is the first twin's to look after. */
    void tendLinks() {
        if (reasonsToBeDown == 0) {
            port.tend();
        }
    }

    /** The middleman stands for the network, so the node stays honest. */
    void delayBy(Middleman network) {
        networkAdversary = network;
    }

    Middleman networkAdversary() {
        return networkAdversary;
    }

    Seat seat() {
        return seat;
    }

    void backUp() {
        backup = new Backup(log.copy(), ledger.copy(), diskIsOriginal, lastSigned);
    }

    /** The data folder alone. Nobody tells the node. Only while it is down. */
    void restoreBackup() {
        Backup old = Objects.requireNonNull(backup);
        log = old.log.copy();
        ledger = old.ledger.copy();
        diskIsOriginal = old.isOriginal;
    }

    /** The ledger alone. Only while it is down. */
    void restoreLedger() {
        ledger = Objects.requireNonNull(backup).ledger.copy();
    }

    /** The data folder, and with it all else on the machine. */
    void rollBack() {
        restoreBackup();
        lastSigned = Objects.requireNonNull(backup).lastSigned;
        wasRolledBack = true;
    }

    /** A real node would halt otherwise. */
    void requireNew(Event own) {
        if (isHonest
                && lastSigned != null
                && lastSigned.epoch() == own.epoch()
                && own.slot().compareTo(lastSigned.slot()) <= 0) {
            world.monitor().broken(Promise.P6, "node " + id + " signed " + own + " after " + lastSigned);
        }
    }

    /** Follows a sync of the log. */
    void recordLastSigned() {
        Event logged = log.ownNewest();
        logIsOld = lastSigned != null && (logged == null || EventLog.CHAIN_ORDER.compare(logged, lastSigned) < 0);
        lastSigned = logIsOld ? lastSigned : logged;
    }

    /** Its log, as a new process has read it. */
    void opened(List<Event> logged) {
        sendMonitor.restarted(logged);
        recordLastSigned();
        oldDiskEvidence = wasRolledBack ? new OldDiskEvidence(id, logged) : null;
    }

    /** Kept only after a rollback of the whole machine. */
    Optional<OldDiskEvidence> oldDiskEvidence() {
        return Optional.ofNullable(oldDiskEvidence);
    }

    /**
     * After a rollback that nobody declared, with a network that stands still, and no word of its newer events, a node sees
     * just what it would see had it never signed them, and then it must sign. From here on it counts among the faulty.
     * A peer that answered and holds the slot should have said so, and then nothing is excused.
     */
    private boolean forkedUnawares(EventRef event) {
        OldDiskEvidence told = oldDiskEvidence;
        if (told == null || process == null || !diskIsOriginal()) {
            return false;
        }
        Roster roster = process.roster();
        boolean isUnaware = process.replica().counters().count(Counters.Mark.STARTS_FROM_DISK) > 0
                && told.givesNoCauseForDoubt(roster, nowMillis())
                && world.machines().stream()
                        .filter(peer -> peer.isAwake() && told.hasAnswered(peer.id, roster))
                        .noneMatch(peer -> peer.sendMonitor.holdsThrough(roster.epoch(), event));
        if (isUnaware) {
            hasForkedUnawares = true;
            corrupt(Middleman.NONE);
        }
        return isUnaware;
    }

    boolean hasForkedUnawares() {
        return hasForkedUnawares;
    }

    /** Only while it is down. */
    void wipe(boolean keepsFoundingState) {
        InitialState initialState = world.initialState();
        log = initialState.logs().apply(random.split());
        ledger = (keepsFoundingState ? initialState.ledger() : initialState.emptyLedger()).apply(random.split());
        diskIsOriginal = false;
    }

    boolean diskIsOriginal() {
        return diskIsOriginal && !logIsOld;
    }

    boolean isAwake() {
        return process != null && !actor.isFrozen();
    }

    void freeze() {
        actor.setFrozen(++reasonsToBeFrozen > 0);
    }

    void thaw() {
        actor.setFrozen(--reasonsToBeFrozen > 0);
    }

    HostLimits limits() {
        return limits;
    }

    void turnClock(long millis) {
        clockOffsetMillis += millis;
    }

    /** @param errorMillis by the true time, on top of any offset */
    void unsettleClock(LongUnaryOperator errorMillis) {
        clockErrorMillis = errorMillis;
    }

    void corrupt(Middleman liar) {
        middleman.end();
        middleman = liar;
        isHonest = false;
        sendMonitor.excuse();
    }

    /** To be called on the client's actor. A machine with no process refuses the request, unless it has no power either. */
    void ask(SimulatedApi.Client client, Consumer<SimulatedApi> request) {
        client.actor().post(actor, client.actor().nowMicros() + tripMicros(client), ScheduledTask.of(() -> {
            if (process != null) {
                request.accept(process.api());
            } else if (hasPower) {
                disconnect(client);
            }
        }));
    }

    private void disconnect(SimulatedApi.Client client) {
        actor.post(client.actor(), actor.nowMicros() + tripMicros(client), ScheduledTask.of(client.disconnected()));
    }

    long tripMicros(SimulatedApi.Client client) {
        return world.plan().topology().oneWayMicros(client.homeNode(), id);
    }

    /** Another number after each start and each stop. */
    int life() {
        return life;
    }

    @Override
    public long nowMillis() {
        return actor.nowMicros() / Micros.PER_MILLI;
    }

    @Override
    public long wallMillis() {
        return world.genesis().timeMillis()
                + nowMillis()
                + clockOffsetMillis
                + clockErrorMillis.applyAsLong(nowMillis());
    }

    Optional<SimulatedNode> process() {
        return Optional.ofNullable(process);
    }

    Optional<Progress> progress() {
        return Optional.ofNullable(process).map(running -> running.replica().progress());
    }

    void count(String what) {
        pastCounts.add(what, 1);
    }

    /** Over all of the machine's processes so far. */
    Counts counts() {
        var counts = new Counts();
        counts.add(pastCounts);
        ledger.countDropped(counts::add);
        if (process != null) {
            counts.add(process.replica().counters());
        }
        return counts;
    }

    /** Processor time, over all of the machine's processes so far. */
    double busyMicros() {
        return pastBusyMicros + (process == null ? 0 : process.busyMicros());
    }

    /** The stages of those waits that its processes have timed. */
    List<Map<StageTimer.Stage, Long>> timedWaits() {
        return timedWaits;
    }

    Optional<SharedHost> host() {
        return host;
    }

    /** See {@link Hosting#scale}. */
    double scale() {
        return scale;
    }

    double slowness() {
        return slowness;
    }

    Contention contention() {
        return contention;
    }

    int id() {
        return id;
    }

    boolean isHonest() {
        return isHonest;
    }

    Actor actor() {
        return actor;
    }

    SplittableRandom random() {
        return random;
    }

    Port port() {
        return port;
    }

    NodeLog log() {
        return log;
    }

    NodeLedger ledger() {
        return ledger;
    }

    SendMonitor sendMonitor() {
        return sendMonitor;
    }

    Middleman middleman() {
        return middleman;
    }
}
