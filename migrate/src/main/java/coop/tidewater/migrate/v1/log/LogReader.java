package coop.tidewater.migrate.v1.log;

import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads the segments of an event log, and changes none. */
public final class LogReader {
    private enum Kind {
        OTHERS,
        OWN,
        /** Every segment begins with a copy of the node's newest event. */
        OWN_COPY,
        NOTE
    }

    public interface Visitor {
        void visit(Event event, boolean isOwn);
    }

    private LogReader() {}

    /** The oldest first. */
    public static List<Path> segmentsIn(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> String.valueOf(file.getFileName()).matches("\\d{12}\\.events"))
                    .sorted()
                    .toList();
        }
    }

    public static boolean hasItsMagic(Path segment) throws IOException {
        try (InputStream in = Files.newInputStream(segment)) {
            ByteBuffer first = ByteBuffer.wrap(in.readNBytes(Long.BYTES));
            return first.remaining() == Long.BYTES && first.getLong() == Frames.MAGIC;
        }
    }

    /** Visits every event that can be read, and tells what is lost, if anything is. A write that a crash cut short is no loss. */
    public static List<String> read(Path folder, Hash network, Visitor visitor) throws IOException {
        var damage = new ArrayList<String>();
        List<Path> segments = segmentsIn(folder);
        if (!segments.isEmpty() && numberOf(segments.getLast()) - numberOf(segments.getFirst()) >= segments.size()) {
            damage.add(folder + " lacks a segment");
        }
        for (Path segment : segments) {
            byte[] bytes = Files.readAllBytes(segment);
            Frames.Contents contents = Frames.read(bytes);
            boolean isTorn = contents.wholeBytes() < Math.max(bytes.length, Frames.HEADER_BYTES);
            if (contents.isDamaged() || (isTorn && !segment.equals(segments.getLast()))) {
                damage.add(segment + " is damaged at byte " + contents.wholeBytes());
            }
            try {
                readFrames(contents.bodies(), network, visitor);
            } catch (MalformedException e) {
                damage.add(segment + " holds an unreadable event: " + e.getMessage());
            }
        }
        return damage;
    }

    private static void readFrames(List<Decoder> frames, Hash network, Visitor visitor) {
        var dictionary = new Dictionary();
        for (Decoder frame : frames) {
            while (frame.remaining() > 0) {
                Kind kind = frame.choice(Kind.values());
                if (kind == Kind.NOTE) {
                    skipNote(frame);
                } else {
                    visitor.visit(dictionary.read(frame, network), kind != Kind.OTHERS);
                }
            }
        }
    }

    /** Its kind, epoch, event, account and bytes. Notes matter only to gossip. */
    private static void skipNote(Decoder in) {
        in.octet();
        in.varint();
        EventRef.decode(in);
        in.varint();
        in.varint();
    }

    private static long numberOf(Path segment) {
        return Long.parseLong(String.valueOf(segment.getFileName()).replace(".events", ""));
    }
}
