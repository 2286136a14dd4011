package coop.tidewater.ledger.snapshot;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * A block's body for a node that holds its signers' keys, which are over a quarter of it. It is a mark, with which no body begins, and
 * then parts of the body, each behind its length. Between two parts stands a signer, whose key is left out after it.
 */
public final class LeanBody {
    private static final byte[] MARK = {-1, -1};

    /** An action's version and its network's tag. */
    private static final int BYTES_BEFORE_SIGNER = 5;

    public interface KnownKeys {
        boolean has(long signer, PublicKey key);
    }

    private LeanBody() {}

    public static boolean isLean(byte[] body) {
        return body.length >= MARK.length && Arrays.equals(body, 0, MARK.length, MARK, 0, MARK.length);
    }

    /** It stays whole if none of its keys is known. */
    public static byte[] of(byte[] body, KnownKeys known) {
        var in = new Decoder(body);
        var out = new Encoder(body.length).raw(MARK);
        int done = 0;
        BlockBody.decodeEvidence(in);
        for (long entries = in.varint(); entries > 0; entries--) {
            int length = in.varint(body.length);
            int end = in.skip(BYTES_BEFORE_SIGNER) + length;
            int signerStart = in.position();
            long signer = in.varint();
            if (known.has(signer, PublicKey.decode(in))) {
                out.varint(signerStart - done)
                        .raw(body, done, signerStart - done)
                        .varint(signer);
                done = in.position();
            }
            in.skip(end - in.position());
            Outcome.decode(in);
        }
        return done == 0
                ? body
                : out.varint(body.length - done)
                        .raw(body, done, body.length - done)
                        .toBytes();
    }

    /** Gives a body that is yet to be checked; an empty one if the lean one is malformed, or names a signer without a key. */
    public static byte[] fill(byte[] lean, LongFunction<Optional<PublicKey>> keyOf) {
        var in = new Decoder(lean);
        try {
            var out = new Encoder(filledLength(lean));
            in.skip(MARK.length);
            copyPart(lean, in, out);
            while (in.remaining() > 0) {
                long signer = in.varint();
                keyOf.apply(signer)
                        .orElseThrow(() -> new MalformedException("no such signer"))
                        .encode(out.varint(signer));
                copyPart(lean, in, out);
            }
            return out.buffer();
        } catch (MalformedException forged) {
            return new byte[0];
        }
    }

    /** It may be a liar's, and long, so it is copied only once. */
    private static int filledLength(byte[] lean) {
        var in = new Decoder(lean);
        in.skip(MARK.length);
        int filled = in.varint(lean.length);
        in.skip(filled);
        while (in.remaining() > 0) {
            int signerBytes = Encoder.varintBytes(in.varint());
            int length = in.varint(lean.length);
            // So that it cannot grow by more than half.
            MalformedException.require(length >= Signature.BYTES, "a key has no signature");
            in.skip(length);
            filled += signerBytes + PublicKey.BYTES + length;
        }
        return filled;
    }

    private static void copyPart(byte[] lean, Decoder in, Encoder out) {
        int length = in.varint(lean.length);
        out.raw(lean, in.skip(length), length);
    }
}
