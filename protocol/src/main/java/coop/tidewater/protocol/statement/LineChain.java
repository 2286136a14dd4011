package coop.tidewater.protocol.statement;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * The end of a hash chain over all of an account's lines. The account's record holds it, so whoever has proved the record can
 * check every line back to the first, and knows that there are no others.
 *
 * @param position of the last line; 0 if there is none
 */
public record LineChain(long position, Hash head) {
    public static final LineChain EMPTY = new LineChain(0, Hash.ZERO);

    public boolean isEmpty() {
        return position == 0;
    }

    /** Appends the line's encoding to {@code lines}, and gives the chain that ends with it. */
    public LineChain extend(StatementLine line, Encoder lines) {
        int start = lines.size();
        line.encode(lines, position);
        return then(line.position(), lines.buffer(), start, lines.size());
    }

    /** The same for a line that is encoded there already. */
    public LineChain then(long linePosition, byte[] lines, int start, int end) {
        return new LineChain(linePosition, head.chainedWith(lines, start, end - start));
    }

    public static LineChain decode(Decoder in) {
        long position = in.varint();
        return position == 0 ? EMPTY : new LineChain(position, Hash.decode(in));
    }

    public static void skip(Decoder in) {
        in.skip(in.varint() == 0 ? 0 : Hash.BYTES);
    }

    public void encode(Encoder out) {
        out.varint(position);
        if (!isEmpty()) {
            head.encode(out);
        }
    }
}
