package coop.tidewater.protocol.event;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.KeyBook.Span;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A payload as it travels to a peer that knows the accounts' keys. An action that is signed by its account's first key goes without that
 * key, its version and its network's tag, which are over a quarter of a payment.
 *
 * <p>The key must have stood throughout a span of certified blocks, which is named. A peer that knows the state at any one of them then
 * gets the very same bytes back, whoever changes keys meanwhile. Hashes and signatures cover only those bytes, and never this form.
 */
public final class KeylessPayload {
    private static final int PREAMBLE_BYTES = 1 + PostItem.NETWORK_TAG_BYTES;
    private static final int OMITTED_BYTES = PREAMBLE_BYTES + PublicKey.BYTES;
    private static final long NO_ACCOUNT = -1;

    private final byte[] encoded;

    private KeylessPayload(byte[] encoded) {
        this.encoded = encoded;
    }

    public static KeylessPayload of(Payload payload, Hash network, KeyBook keys, Span span) {
        byte[] preamble = preambleOf(network);
        List<Item> items = payload.items();
        long[] signers = items.stream()
                .mapToLong(item -> signerOf(item.bytes(), preamble))
                .toArray();
        keys.prefetch(signers);
        var keyless = new BitSet();
        var shortened = new Encoder(payload.sizeBytes());
        for (int index = 0; index < signers.length; index++) {
            byte[] item = items.get(index).bytes();
            byte[] key = signers[index] == NO_ACCOUNT ? null : keys.keyThroughout(span, signers[index]);
            int restAt = key == null ? 0 : OMITTED_BYTES + Encoder.varintBytes(signers[index]);
            if (key != null && Arrays.equals(key, 0, key.length, item, restAt - key.length, restAt)) {
                keyless.set(index);
                shortened.varint(item.length - OMITTED_BYTES).varint(signers[index]);
                shortened.raw(item, restAt, item.length - restAt);
            } else {
                shortened.bytes(item);
            }
        }
        return new KeylessPayload(new Encoder(payload.sizeBytes())
                .varint(span.lastHeight())
                .varint(span.lastHeight() - span.firstHeight())
                .bytes(keyless.toByteArray())
                .bytes(shortened.toBytes())
                .toBytes());
    }

    private static byte[] preambleOf(Hash network) {
        return new Encoder(PREAMBLE_BYTES)
                .octet(PostItem.VERSION)
                .raw(network.bytes(), 0, PostItem.NETWORK_TAG_BYTES)
                .toBytes();
    }

    private static long signerOf(byte[] item, byte[] preamble) {
        if (Arrays.mismatch(item, preamble) != PREAMBLE_BYTES) {
            return NO_ACCOUNT;
        }
        try {
            var in = new Decoder(item, PREAMBLE_BYTES, item.length - PREAMBLE_BYTES);
            long signer = in.varint();
            return in.remaining() >= PublicKey.BYTES + Signature.BYTES ? signer : NO_ACCOUNT;
        } catch (MalformedException notAnAction) {
            return NO_ACCOUNT;
        }
    }

    public void encode(Encoder out) {
        out.raw(encoded);
    }

    public int sizeBytes() {
        return encoded.length;
    }

    /** Without looking inside. */
    public static KeylessPayload decode(Decoder in) {
        return new KeylessPayload(new Encoder(in.remaining())
                .varint(in.varint())
                .varint(in.varint())
                .bytes(in.bytes(Payload.MAX_BYTES / Byte.SIZE))
                .bytes(in.bytes(Payload.MAX_BYTES))
                .toBytes());
    }

    Decoder reader() {
        return new Decoder(encoded);
    }

    /**
     * Reads one, and puts back what it leaves out.
     *
     * @throws UnknownKeyException if the book cannot
     */
    public static Payload restore(Decoder in, Hash network, KeyBook keys) {
        var whole = new Encoder(2 * in.remaining());
        int count = restoreOnto(whole, in, network, keys);
        return new Payload(whole.toBytes(), count);
    }

    /** Returns how many items it has added. */
    static int restoreOnto(Encoder whole, Decoder in, Hash network, KeyBook keys) {
        long lastHeight = in.varint();
        Span span = new Span(lastHeight - in.varint(), lastHeight).within(keys.span());
        BitSet keyless = BitSet.valueOf(in.bytes(Payload.MAX_BYTES / Byte.SIZE));
        byte[] shortened = in.bytes(Payload.MAX_BYTES);
        long[] signers = signersIn(shortened, keyless);
        keys.prefetch(signers);
        byte[] preamble = preambleOf(network);
        int count = 0;
        for (var items = new Decoder(shortened); items.remaining() > 0; count++) {
            int length = items.varint(Item.MAX_BYTES);
            int end = items.position() + length;
            if (keyless.get(count)) {
                long signer = items.varint();
                whole.varint(length + OMITTED_BYTES).raw(preamble).varint(signer);
                whole.raw(keyOf(signer, keys, span));
            } else {
                whole.varint(length);
            }
            int restBytes = end - items.position();
            whole.raw(shortened, items.skip(restBytes), restBytes);
        }
        require(whole.size() <= Payload.MAX_BYTES, "a payload is too long with its keys");
        return count;
    }

    /** Each must bring a signature, or a few bytes could cost any number of lookups. */
    private static long[] signersIn(byte[] shortened, BitSet keyless) {
        require(keyless.cardinality() <= shortened.length / Signature.BYTES, "too many items leave out keys");
        var signers = new long[keyless.cardinality()];
        var items = new Decoder(shortened);
        for (int index = 0, found = 0; found < signers.length; index++) {
            int length = items.varint(Item.MAX_BYTES - (keyless.get(index) ? OMITTED_BYTES : 0));
            int start = items.skip(length);
            if (keyless.get(index)) {
                var item = new Decoder(shortened, start, length);
                signers[found++] = item.varint();
                require(item.remaining() >= Signature.BYTES, "an item without its key has no signature");
            }
        }
        return signers;
    }

    private static byte[] keyOf(long signer, KeyBook keys, Span span) {
        byte[] key = span.isEmpty() ? null : keys.keyThroughout(span, signer);
        if (key == null) {
            throw new UnknownKeyException();
        }
        return key;
    }
}
