package coop.tidewater.protocol.crypto;

import coop.tidewater.protocol.wire.Encoder;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** Hashes that lie end to end, as they do in a tree and on the wire. A proof's path goes from the one to the other by a copy. */
public final class PackedHashes extends AbstractList<Hash> implements RandomAccess {
    private final byte[] bytes;
    private final int count;

    /** The bytes must not change from now on. */
    public PackedHashes(byte[] bytes, int count) {
        this.bytes = bytes;
        this.count = count;
    }

    public static List<Hash> joining(List<Hash> first, List<Hash> second) {
        var out = new Encoder((first.size() + second.size()) * Hash.BYTES);
        append(first, out);
        append(second, out);
        return new PackedHashes(out.buffer(), first.size() + second.size());
    }

    /** As {@link Encoder#list} does. */
    public static void encode(List<Hash> hashes, Encoder out) {
        append(hashes, out.varint(hashes.size()));
    }

    private static void append(List<Hash> hashes, Encoder out) {
        if (hashes instanceof PackedHashes packed) {
            out.raw(packed.bytes, 0, packed.count * Hash.BYTES);
        } else {
            hashes.forEach(hash -> hash.encode(out));
        }
    }

    @Override
    public Hash get(int index) {
        return Hash.at(bytes, Objects.checkIndex(index, count) * Hash.BYTES);
    }

    @Override
    public int size() {
        return count;
    }
}
