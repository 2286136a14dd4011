package coop.tidewater.protocol.roster;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HexFormat;

/**
 * Which of a network's histories something was meant for. A rescue may give up blocks, and then gives the numbers of their
 * spaces, posts and polls out again. So each rescue begins another history, and an action holds only in the one that it names.
 *
 * @param mark the first eight bytes of the restart's hash
 */
public record HistoryId(long mark) {
    /** Until the first rescue under version 4. It is never written, so what earlier programs make is of this one. */
    public static final HistoryId FIRST = new HistoryId(0);

    /** The one that the restart with this hash begins. */
    public static HistoryId after(Hash restart) {
        return new HistoryId(restart.first());
    }

    public boolean isFirst() {
        return mark == 0;
    }

    /** Reads one that is not the first. */
    public static HistoryId decodeLater(Decoder in) {
        var history = new HistoryId(in.fixed64());
        require(!history.isFirst(), "the first history is named");
        return history;
    }

    public void encodeLater(Encoder out) {
        out.fixed64(mark);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(mark);
    }
}
