package coop.tidewater.node.log;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;

/** Lets the fuzzer reach the event log: as a whole segment, and as a frame whose checksum happens to hold. */
public final class LogFuzzing {
    private static final long SALT = 1;

    /** Held, so that its level is not collected with it. */
    private static final Logger LOG = Logger.getLogger(EventLog.class.getName());

    static {
        LOG.setLevel(Level.WARNING);
    }

    private LogFuzzing() {}

    public static Stream<byte[]> seeds(List<Event> events) {
        var body = new Encoder();
        var dictionary = new Dictionary();
        events.forEach(event -> dictionary.write(event, body.varint(1)));
        return Stream.of(body.toBytes(), segmentOf(body));
    }

    public static void read(byte[] input, Hash network) {
        boolean opens = opens(input, network);
        if (!opens(segmentOf(new Encoder().raw(input)), network) && !opens) {
            throw new MalformedException("the log is corrupt");
        }
    }

    private static byte[] segmentOf(Encoder body) {
        return new Encoder()
                .raw(Frames.header(SALT))
                .raw(Frames.frame(SALT, Frames.HEADER_BYTES, body))
                .toBytes();
    }

    private static boolean opens(byte[] segment, Hash network) {
        try {
            EventLog.open(new OneSegment(segment), network, EventLog.SEGMENT_BYTES, () -> SALT, _ -> {});
            return true;
        } catch (CorruptLogException e) {
            return false;
        } catch (IOException | MalformedException e) {
            throw new AssertionError("damage must be reported as corruption", e);
        }
    }

    /** It forgets what is written. */
    private record OneSegment(byte[] bytes) implements Disk {
        @Override
        public List<Long> files() {
            return List.of(0L);
        }

        @Override
        public byte[] read(long file) {
            return bytes;
        }

        @Override
        public void create(long file) {}

        @Override
        public void append(long file, byte[] more, int length) {}

        @Override
        public void sync(long file) {}

        @Override
        public void truncate(long file, int length) {}

        @Override
        public void delete(long file) {}
    }
}
