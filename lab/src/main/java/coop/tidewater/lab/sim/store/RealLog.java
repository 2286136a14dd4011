package coop.tidewater.lab.sim.store;

import coop.tidewater.node.log.EventLog;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.replica.host.Note;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The node's own {@link EventLog} on a simulated disk, with segments so small that they are often begun and trimmed. */
public final class RealLog implements NodeLog {
    private static final int MIN_SEGMENT_BYTES = 2 << 10;
    private static final int MAX_SEGMENT_BYTES = 64 << 10;

    /** Enough to die anywhere within a sync, or within the start of a segment after it. */
    private static final int MAX_LAST_CHANGES = 4;

    /** A torn write is news on a real node, but here it is routine. The field keeps the setting from being collected. */
    private static final Logger EVENT_LOG_NEWS = Logger.getLogger(EventLog.class.getName());

    static {
        EVENT_LOG_NEWS.setLevel(Level.WARNING);
    }

    private final Hash network;
    private final RandomGenerator random;
    private final SimulatedDisk disk;
    private final int segmentBytes;
    private @Nullable EventLog log;
    private @Nullable Event syncedOwn;

    public RealLog(Hash network, RandomGenerator random) {
        this.network = network;
        this.random = random;
        this.disk = new SimulatedDisk(random);
        this.segmentBytes = random.nextInt(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    }

    @Override
    public List<Event> open() {
        var events = new ArrayList<Event>();
        disk.dieAfter(Long.MAX_VALUE);
        try {
            log = EventLog.open(disk, network, segmentBytes, random, events::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Event own = log.ownNewest();
        if (syncedOwn != null
                && (own == null
                        || (own.epoch() == syncedOwn.epoch() && own.slot().compareTo(syncedOwn.slot()) < 0))) {
            throw new IllegalStateException("the log has lost " + syncedOwn + ", which was synced");
        }
        return events;
    }

    @Override
    public List<Note> notes() {
        return log().recoveredNotes();
    }

    @Override
    public List<ForkProof> proofs() {
        return log().proofs();
    }

    @Override
    public @Nullable Event ownNewest() {
        return log().ownNewest();
    }

    @Override
    public void write(List<Entry> entries) {
        try {
            appendAndSync(entries);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        syncedOwn = log().ownNewest();
    }

    @Override
    public void interrupt(List<Entry> entries) {
        disk.dieAfter(random.nextInt(MAX_LAST_CHANGES));
        try {
            appendAndSync(entries);
        } catch (IOException death) {
            // As arranged.
        }
        log = null;
    }

    private void appendAndSync(List<Entry> entries) throws IOException {
        for (Entry entry : entries) {
            switch (entry) {
                case Admitted(Event event, boolean isOwn) -> log().append(event, isOwn);
                case Noted(Note note) -> log().append(note);
                case Proved(ForkProof proof) -> log().append(proof);
            }
        }
        log().sync();
    }

    @Override
    public NodeLog copy() {
        var copy = new RealLog(network, random);
        disk.copyTo(copy.disk);
        return copy;
    }

    @Override
    public boolean losePower() {
        return disk.losePower();
    }

    @Override
    public void trim(long epoch, long round) {
        try {
            log().trim(epoch, round);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private EventLog log() {
        return Objects.requireNonNull(log);
    }
}
