package coop.tidewater.lab.sim.net;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.replica.wire.Vouch;
import java.util.random.RandomGenerator;

/** What TLS over TCP adds to a message, in bytes and in time. The congestion window is not modelled. */
final class Tcp {
    private static final int LENGTH_BYTES = 4;
    private static final int TLS_RECORD_BYTES = 16_384;
    private static final int TLS_OVERHEAD_BYTES = 22;
    private static final int SEGMENT_BYTES = 1_448;

    /** IPv4, TCP and its timestamps. */
    private static final int HEADER_BYTES = 52;

    /** Linux waits this much beyond a round trip before it sends a lone segment again. */
    private static final long TIMEOUT_SLACK_MICROS = Micros.ofMillis(200);

    private static final long MAX_TIMEOUT_MICROS = Micros.ofSeconds(3);

    private Tcp() {}

    /** A message in records and segments of its own, which is the worst case. */
    private static int streamBytes(int messageBytes) {
        int framed = LENGTH_BYTES + messageBytes;
        return framed + Math.ceilDiv(framed, TLS_RECORD_BYTES) * TLS_OVERHEAD_BYTES;
    }

    private static int segments(int messageBytes) {
        return Math.ceilDiv(streamBytes(messageBytes), SEGMENT_BYTES);
    }

    /** A node writes its vouch together with its event, so it adds only its part of that write's segments. */
    static int wireBytes(SizedMessage sized) {
        int bytes = sized.sizeBytes();
        return sized.sent() instanceof Vouch
                ? LENGTH_BYTES + bytes + Math.ceilDiv(bytes * HEADER_BYTES, SEGMENT_BYTES)
                : wireBytes(bytes);
    }

    static int wireBytes(int messageBytes) {
        return streamBytes(messageBytes) + segments(messageBytes) * HEADER_BYTES;
    }

    /** What flows the other way: an acknowledgement for every second segment, and for the last. */
    static int acknowledgementBytes(SizedMessage sized) {
        return sized.sent() instanceof Vouch
                ? Math.ceilDiv(sized.sizeBytes() * HEADER_BYTES, 2 * SEGMENT_BYTES)
                : Math.ceilDiv(segments(sized.sizeBytes()), 2) * HEADER_BYTES;
    }

    /**
     * How long losses hold the message up, and with it all that follows on its connection. A gap is noticed within a
     * round trip if a segment comes after it, but a lost last segment, or a second loss, waits for a timeout.
     */
    static long stallMicros(int messageBytes, double loss, long roundTripMicros, RandomGenerator random) {
        long stallMicros = 0;
        for (int left = segments(messageBytes); left > 0; left--) {
            if (random.nextDouble() < loss) {
                long timeoutMicros = roundTripMicros + TIMEOUT_SLACK_MICROS;
                long waitMicros = left == 1 ? timeoutMicros : roundTripMicros * 5 / 4;
                while (random.nextDouble() < loss) {
                    waitMicros += timeoutMicros;
                    timeoutMicros = Math.min(MAX_TIMEOUT_MICROS, 2 * timeoutMicros);
                }
                stallMicros = Math.max(stallMicros, waitMicros);
            }
        }
        return stallMicros;
    }
}
