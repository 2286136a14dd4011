package coop.tidewater.node.log;

import static java.lang.System.Logger.Level.INFO;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.host.Note;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The events that a node has admitted and its notes on them, in that order, in segments that are deleted once the ledger no longer needs
 * them. It has no thread of its own: see {@link LogWriter}. After an exception it must be opened afresh.
 */
public final class EventLog {
    public static final int SEGMENT_BYTES = 8 << 20;

    /** A start hashes every event of every segment, and under a light load 45,000 would fit into one. Among 300 these take 1.5 s to come. */
    static final int SEGMENT_EVENTS = 4096;

    private static final System.Logger LOG = System.getLogger(EventLog.class.getName());
    /** Of one node's events. */
    public static final Comparator<Event> CHAIN_ORDER = Comparator.comparingLong(Event::epoch)
            .thenComparingLong(event -> event.ref().packedSlot());

    private enum Kind {
        OTHERS,
        OWN,
        /** Every segment begins with a copy of the node's newest event, so that trimming never takes that away. */
        OWN_COPY,
        NOTE,
        /** Of a fork. These are copied into every segment too, since rounds may pass before one is ordered. */
        PROOF
    }

    private static final class Segment {
        final long file;
        long highestEpoch = -1;
        long highestRound;
        int events;

        Segment(long file) {
            this.file = file;
        }

        boolean isBelow(long epoch, long round) {
            return highestEpoch < epoch || (highestEpoch == epoch && highestRound < round);
        }
    }

    /** Hashing the events is most of a start, and no segment refers to another. */
    private static final int SEGMENTS_DECODED_AHEAD = 4;

    private record Decoding(long file, ForkJoinTask<List<Runnable>> steps) {}

    private final Disk disk;
    private final int segmentBytes;
    private final RandomGenerator salts;
    private final Deque<Segment> segments = new ArrayDeque<>();
    private final Encoder unsynced = new Encoder();
    private final List<Note> recoveredNotes = new ArrayList<>();
    private final Set<ForkProof> proofs = new LinkedHashSet<>();
    private Dictionary dictionary = new Dictionary();
    private long salt;
    private int syncedBytes;
    private @Nullable Event ownNewest;
    private long firstOwnEpoch = Long.MAX_VALUE;

    private EventLog(Disk disk, int segmentBytes, RandomGenerator salts) {
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        this.salts = salts;
    }

    /** Gives every event on the disk to {@code recovered}, in the order of appending, and makes sure it is durable. */
    public static EventLog open(
            Disk disk, Hash network, int segmentBytes, RandomGenerator salts, Consumer<Event> recovered)
            throws IOException {
        var log = new EventLog(disk, segmentBytes, salts);
        List<Long> files = disk.files();
        var ahead = new ArrayDeque<Decoding>();
        for (int i = 0; i < files.size(); i++) {
            long file = files.get(i);
            if (i > 0 && file != files.get(i - 1) + 1) {
                throw new CorruptLogException(disk.nameOf(file - 1), "is missing");
            }
            log.wholeFramesOf(file, file == files.getLast())
                    .map(frames -> ForkJoinTask.adapt(() -> log.decode(frames, network, recovered)))
                    .ifPresent(steps -> ahead.add(new Decoding(file, steps.fork())));
            while (ahead.size() > (file == files.getLast() ? 0 : SEGMENTS_DECODED_AHEAD)) {
                log.recover(ahead.remove());
            }
        }
        log.beginSegment();
        return log;
    }

    /** @param own whether this node signed it */
    public void append(Event event, boolean own) throws IOException {
        write(event, own ? Kind.OWN : Kind.OTHERS);
        endSegmentIfFull();
    }

    public void append(Note note) throws IOException {
        note.encode(unsynced.choice(Kind.NOTE));
        keepFor(note.epoch(), note.event().round());
        endSegmentIfFull();
    }

    public void append(ForkProof proof) throws IOException {
        if (proofs.add(proof)) {
            write(proof);
            endSegmentIfFull();
        }
    }

    public List<ForkProof> proofs() {
        return List.copyOf(proofs);
    }

    /** The notes that were on the disk when it was opened. */
    public List<Note> recoveredNotes() {
        return List.copyOf(recoveredNotes);
    }

    private void endSegmentIfFull() throws IOException {
        if (syncedBytes + unsynced.size() >= segmentBytes || segments.getLast().events >= SEGMENT_EVENTS) {
            sync();
            beginSegment();
        }
    }

    /** Makes all that was appended durable. */
    public void sync() throws IOException {
        if (unsynced.size() > 0) {
            appendDurably(Frames.frame(salt, syncedBytes, unsynced));
            unsynced.clear();
        }
    }

    /** Allows the events of earlier epochs, and those below this round, to be forgotten. Proofs are kept for one epoch more. */
    public void trim(long epoch, long round) throws IOException {
        proofs.removeIf(proof -> proof.epoch() < epoch - 1);
        while (segments.size() > 1 && segments.getFirst().isBelow(epoch, round)) {
            disk.delete(segments.removeFirst().file);
        }
    }

    /** The highest event that this node has signed. It is never trimmed. */
    public @Nullable Event ownNewest() {
        return ownNewest;
    }

    /** The earliest in which it holds an event of this node's, or 0 if it holds none. Those of earlier epochs may have been trimmed. */
    public long firstOwnEpoch() {
        return ownNewest == null ? 0 : firstOwnEpoch;
    }

    private void write(Event event, Kind kind) {
        dictionary.write(event, unsynced.choice(kind));
        track(event, kind);
    }

    private void write(ForkProof proof) {
        proof.encode(unsynced.choice(Kind.PROOF));
    }

    private void keepFor(long epoch, long round) {
        Segment segment = segments.getLast();
        if (segment.isBelow(epoch, round)) {
            segment.highestEpoch = epoch;
            segment.highestRound = round;
        }
    }

    private void track(Event event, Kind kind) {
        keepFor(event.epoch(), event.round());
        segments.getLast().events++;
        if (kind != Kind.OTHERS) {
            firstOwnEpoch = Math.min(firstOwnEpoch, event.epoch());
        }
        // An older event of its own may come back from a peer, and must not pass for the newest.
        if (kind != Kind.OTHERS && (ownNewest == null || CHAIN_ORDER.compare(event, ownNewest) > 0)) {
            ownNewest = event;
        }
    }

    private void beginSegment() throws IOException {
        segments.add(new Segment(segments.isEmpty() ? 0 : segments.getLast().file + 1));
        dictionary = new Dictionary();
        salt = salts.nextLong();
        syncedBytes = 0;
        disk.create(segments.getLast().file);
        appendDurably(Frames.header(salt));
        if (ownNewest != null) {
            write(ownNewest, Kind.OWN_COPY);
        }
        proofs.forEach(this::write);
        sync();
    }

    private void appendDurably(byte[] bytes) throws IOException {
        long file = segments.getLast().file;
        disk.append(file, bytes, bytes.length);
        disk.sync(file);
        syncedBytes += bytes.length;
    }

    /** Empty if not even its header was written. */
    private Optional<List<Decoder>> wholeFramesOf(long file, boolean isLast) throws IOException {
        String name = disk.nameOf(file);
        byte[] bytes = disk.read(file);
        Frames.Contents contents = Frames.read(bytes, name);
        boolean isTorn = contents.wholeBytes() < Math.max(bytes.length, Frames.HEADER_BYTES);
        if (isTorn && !isLast) {
            throw new CorruptLogException(name, "is damaged in the frame at byte " + contents.wholeBytes());
        }
        if (isTorn) {
            LOG.log(INFO, name + " ends in a write that a crash cut short; dropping it");
        }
        if (contents.wholeBytes() == 0) {
            disk.delete(file);
            return Optional.empty();
        }
        if (isLast) {
            disk.truncate(file, contents.wholeBytes());
        }
        return Optional.of(contents.bodies());
    }

    private void recover(Decoding segment) throws CorruptLogException {
        segments.add(new Segment(segment.file));
        try {
            segment.steps.join().forEach(Runnable::run);
        } catch (MalformedException e) {
            throw new CorruptLogException(disk.nameOf(segment.file), "holds an unreadable event: " + e.getMessage());
        }
    }

    /** Any thread may call it, since only the steps that it gives change the log. */
    private List<Runnable> decode(List<Decoder> frames, Hash network, Consumer<Event> recovered) {
        var mentioned = new Dictionary();
        var steps = new ArrayList<Runnable>();
        for (Decoder frame : frames) {
            while (frame.remaining() > 0) {
                Kind kind = frame.choice(Kind.values());
                if (kind == Kind.NOTE) {
                    Note note = Note.decode(frame);
                    steps.add(() -> recover(note));
                } else if (kind == Kind.PROOF) {
                    ForkProof proof = ForkProof.decode(frame);
                    steps.add(() -> proofs.add(proof));
                } else {
                    Event event = mentioned.read(frame, network);
                    steps.add(() -> recover(event, kind, recovered));
                }
            }
        }
        return steps;
    }

    private void recover(Note note) {
        recoveredNotes.add(note);
        keepFor(note.epoch(), note.event().round());
    }

    private void recover(Event event, Kind kind, Consumer<Event> recovered) {
        if (kind != Kind.OWN_COPY || ownNewest == null) {
            recovered.accept(event);
        }
        track(event, kind);
    }
}
