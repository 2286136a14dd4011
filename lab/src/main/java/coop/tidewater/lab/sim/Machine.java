package coop.tidewater.lab.sim;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.net.Port;
import coop.tidewater.lab.sim.store.Books;
import coop.tidewater.lab.sim.store.Logbook;
import coop.tidewater.lab.sim.time.Agenda;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.node.core.Clock;
import coop.tidewater.node.core.Progress;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's computer: what outlasts its process. */
final class Machine implements Clock {
    private record Backup(Logbook logbook, Books books, boolean isOriginal) {}

    private final World world;
    private final int id;
    private final Agenda agenda;
    private final SplittableRandom random;
    private final Port port;

    private final Conduct conduct;
    private final Counts pastCounts = new Counts();

    private @Nullable NodeProcess process;
    private Logbook logbook;
    private Books books;
    private @Nullable Backup backup;
    private boolean diskIsOriginal = true;
    private Middleman middleman = Middleman.NONE;
    private boolean isHonest = true;
    private int reasonsToBeDown = 1;
    private int reasonsToBeFrozen;
    private long clockOffsetMillis;

    Machine(World world, int id, Agenda agenda, SplittableRandom random, Logbook logbook, Books books) {
        this.world = world;
        this.id = id;
        this.agenda = agenda;
        this.random = random;
        this.port = world.network().plug(agenda, random.split());
        this.logbook = logbook;
        this.books = books;
        this.conduct = new Conduct(world.referee(), id);
    }

    void start() {
        if (--reasonsToBeDown == 0) {
            process = new NodeProcess(world, this);
            port.open(process);
        }
    }

    void stop(boolean losesPower) {
        reasonsToBeDown++;
        if (process != null) {
            port.shut(!losesPower);
            process.kill();
            pastCounts.add(process.replica().tally());
            process = null;
        }
        if (losesPower) {
            pastCounts.add("power_losses_with_unsynced_events", logbook.losePower() ? 1 : 0);
            pastCounts.add("power_losses_with_unsynced_blocks", books.losePower() ? 1 : 0);
        }
    }

    void backUp() {
        backup = new Backup(logbook.copy(), books.copy(), diskIsOriginal);
    }

    /** Nobody tells the node. Only while it is down. */
    void restoreBackup() {
        Backup old = Objects.requireNonNull(backup);
        logbook = old.logbook.copy();
        books = old.books.copy();
        diskIsOriginal = old.isOriginal;
    }

    /** Only while it is down. */
    void wipe(boolean keepsFoundingState) {
        Foundation foundation = world.foundation();
        logbook = foundation.logbooks().apply(random.split());
        books = (keepsFoundingState ? foundation.books() : foundation.emptyBooks()).apply(random.split());
        diskIsOriginal = false;
    }

    boolean diskIsOriginal() {
        return diskIsOriginal;
    }

    void freeze() {
        agenda.setFrozen(++reasonsToBeFrozen > 0);
    }

    void thaw() {
        agenda.setFrozen(--reasonsToBeFrozen > 0);
    }

    void turnClock(long millis) {
        clockOffsetMillis += millis;
    }

    void corrupt(Middleman liar) {
        middleman = liar;
        isHonest = false;
    }

    /** A client's request has arrived. With nobody to take it, it is lost. */
    void serve(Consumer<Desk> request) {
        if (process != null) {
            process.serve(request);
        }
    }

    @Override
    public long nowMillis() {
        return agenda.nowMicros() / Micros.PER_MILLI;
    }

    @Override
    public long wallMillis() {
        return world.genesis().timeMillis() + nowMillis() + clockOffsetMillis;
    }

    Optional<NodeProcess> process() {
        return Optional.ofNullable(process);
    }

    Optional<Progress> progress() {
        return Optional.ofNullable(process).map(running -> running.replica().progress());
    }

    /** Over all of the machine's processes so far. */
    Counts counts() {
        var counts = new Counts();
        counts.add(pastCounts);
        if (process != null) {
            counts.add(process.replica().tally());
        }
        return counts;
    }

    int id() {
        return id;
    }

    boolean isHonest() {
        return isHonest;
    }

    Agenda agenda() {
        return agenda;
    }

    SplittableRandom random() {
        return random;
    }

    Port port() {
        return port;
    }

    Logbook logbook() {
        return logbook;
    }

    Books books() {
        return books;
    }

    Conduct conduct() {
        return conduct;
    }

    Middleman middleman() {
        return middleman;
    }
}
