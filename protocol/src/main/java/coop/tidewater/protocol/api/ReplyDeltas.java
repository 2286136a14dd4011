package coop.tidewater.protocol.api;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Shortens the proofs in one stream. Values from one block begin with the same summary, and receipts from one block end in
 * the same hashes, so each is sent as its difference from the last of its kind. Either end of the stream has one of these.
 */
public final class ReplyDeltas {
    /** A longer response is sent whole, so that a connection keeps little. */
    static final int MAX_BYTES = 2_048;

    private byte[] lastReceipt = new byte[0];
    private byte[] lastValue = new byte[0];

    Frame shorten(Frame.Reply reply) {
        boolean isReceipt = reply.response() instanceof Response.Receipted;
        if (!isReceipt && !(reply.response() instanceof Response.Value)) {
            return reply;
        }
        var out = new Encoder(MAX_BYTES / 2);
        reply.response().encode(out);
        if (out.size() > MAX_BYTES) {
            return reply;
        }
        byte[] bytes = out.toBytes();
        byte[] last = replace(isReceipt, bytes);
        int mismatch = Arrays.mismatch(bytes, last);
        int start = mismatch < 0 ? bytes.length : mismatch;
        int end = 0;
        int mostEnd = Math.min(bytes.length, last.length) - start;
        while (end < mostEnd && bytes[bytes.length - 1 - end] == last[last.length - 1 - end]) {
            end++;
        }
        return new Frame.Delta(reply.tag(), isReceipt, start, end, Arrays.copyOfRange(bytes, start, bytes.length - end));
    }

    /** @param anchor that of the stream's last {@link Frame.At} */
    public Frame.Reply expand(Frame.Delta delta, @Nullable Anchor anchor) {
        byte[] last = delta.isReceipt() ? lastReceipt : lastValue;
        int size = delta.sameStart() + delta.middle().length + delta.sameEnd();
        require(delta.sameStart() + delta.sameEnd() <= last.length && size <= MAX_BYTES, "a delta does not fit");
        byte[] bytes = new Encoder(size)
                .raw(last, 0, delta.sameStart())
                .raw(delta.middle())
                .raw(last, last.length - delta.sameEnd(), delta.sameEnd())
                .toBytes();
        replace(delta.isReceipt(), bytes);
        return new Frame.Reply(delta.tag(), Decoder.whole(bytes, in -> Response.decode(in, anchor)));
    }

    private byte[] replace(boolean isReceipt, byte[] bytes) {
        byte[] last = isReceipt ? lastReceipt : lastValue;
        lastReceipt = isReceipt ? bytes : lastReceipt;
        lastValue = isReceipt ? lastValue : bytes;
        return last;
    }
}
