package coop.tidewater.lab.crowd;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** How long many things took, to within 1%, always rounded up. One that was given up took for ever. */
public final class Waits {
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final double MICROS_PER_SECOND = 1e6;
    private static final double MICROS_PER_MILLI = 1e3;

    record Saved(byte[] micros, long givenUp) {}

    private final Histogram micros = new Histogram(SIGNIFICANT_DIGITS);
    private long givenUp;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Waits restore(Saved saved) throws DataFormatException {
        Waits waits = new Waits();
        waits.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(saved.micros()), 0));
        waits.givenUp = saved.givenUp();
        return waits;
    }

    @JsonValue
    Saved save() {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(buffer);
        return new Saved(Arrays.copyOf(buffer.array(), length), givenUp);
    }

    public static Waits sum(Collection<Waits> parts) {
        Waits sum = new Waits();
        parts.forEach(sum::add);
        return sum;
    }

    public void add(double seconds) {
        if (Double.isInfinite(seconds)) {
            givenUp++;
        } else {
            micros.recordValue(Math.max(0, Math.round(seconds * MICROS_PER_SECOND)));
        }
    }

    public void add(Waits other) {
        micros.add(other.micros);
        givenUp += other.givenUp;
    }

    public long offered() {
        return micros.getTotalCount() + givenUp;
    }

    /** Or, of reads, answered. */
    public long receipted() {
        return micros.getTotalCount();
    }

    public long givenUp() {
        return givenUp;
    }

    /** The wait that {@code percent} of all were within: infinite if that takes in one that was given up, 0 if there are none. */
    public double millisAt(int percent) {
        return millisAtPerMille(10 * percent);
    }

    public double millisAtPerMille(int perMille) {
        long rank = Math.ceilDiv(offered() * perMille, 1000);
        if (rank > micros.getTotalCount()) {
            return Double.POSITIVE_INFINITY;
        }
        return rank == 0 ? 0 : micros.getValueAtPercentile(100.0 * rank / micros.getTotalCount()) / MICROS_PER_MILLI;
    }
}
