package coop.tidewater.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What an event carries: {@link Item}s, kept as the one array of bytes in which they travel. */
public final class Payload {
    public static final int MAX_BYTES = 1 << 20;
    public static final Payload EMPTY = of(List.of());

    private volatile Supplier<byte[]> store;
    private final int sizeBytes;
    private final int count;
    private final Hash hash;

    /** Read while the bytes are in the processor's cache, which spares the replica's thread a miss for each item. Null if most are too short for one. */
    private final long @Nullable [] tags;

    /** A bit for each item's first byte, by its lowest six bits. */
    private final long kinds;

    Payload(byte[] bytes, int count) {
        this.store = () -> bytes;
        this.sizeBytes = bytes.length;
        this.count = count;
        this.hash = treeOver(bytes).root();
        this.tags = count <= bytes.length / Signature.BYTES ? tagsIn(bytes, count) : null;
        this.kinds = kindsIn(bytes);
    }

    private static long[] tagsIn(byte[] bytes, int count) {
        var tags = new long[count];
        var in = new Decoder(bytes);
        for (int i = 0; i < count; i++) {
            int length = in.varint(bytes.length);
            tags[i] = Item.tagOf(bytes, in.skip(length), length);
        }
        return tags;
    }

    private static long kindsIn(byte[] bytes) {
        long kinds = 0;
        for (var in = new Decoder(bytes); in.remaining() > 0; ) {
            int length = in.varint(bytes.length);
            kinds |= length > 0 ? 1L << in.peek(0) : 0;
            in.skip(length);
        }
        return kinds;
    }

    /** Lets go of its bytes. Whenever they are needed, they are read back from where the function has put them, and checked. */
    public void moveTo(Function<byte[], Supplier<byte[]>> elsewhere) {
        Hash checksum = Hash.of(store.get());
        Supplier<byte[]> moved = elsewhere.apply(store.get());
        store = () -> {
            byte[] bytes = moved.get();
            if (!Hash.of(bytes).equals(checksum)) {
                throw new IllegalStateException("the disk gave back another payload than " + hash);
            }
            return bytes;
        };
    }

    /**
     * Each item is a leaf, and a post in its bare form, so that evidence can show one without any text, which may be erased one day. An item that is shorter than
     * a signature is a forgery itself. All after it are one leaf, or a few bytes could cost any number of hashes.
     */
    private static MerkleTree treeOver(byte[] bytes) {
        var leaves = new ArrayList<Hash>();
        boolean isSound = true;
        for (var in = new Decoder(bytes); in.remaining() > 0; ) {
            int start = in.position();
            int length = isSound ? in.varint(bytes.length) : in.remaining();
            int offset = in.skip(length);
            Optional<Item> post = isSound ? PostItem.bare(bytes, offset, length) : Optional.empty();
            leaves.add(
                    post.isPresent()
                            ? Excerpt.leafOfPost(post.get())
                            : Merkle.leafHash(bytes, start, offset + length - start));
            isSound = length >= Signature.BYTES;
        }
        return MerkleTree.of(leaves);
    }

    /** @param index of the first forged item, or of one before it */
    public Excerpt excerpt(int index) {
        byte[] bytes = store.get();
        MerkleTree tree = treeOver(bytes);
        var in = new Decoder(bytes);
        for (int before = 0; before < index; before++) {
            in.skip(in.varint(Item.MAX_BYTES));
        }
        Item item = Item.decode(in);
        Optional<Item> post = PostItem.bare(item.bytes(), 0, item.bytes().length);
        return new Excerpt(index, tree.size(), tree.path(index), post.isPresent(), post.orElse(item));
    }

    public static Payload of(List<Item> items) {
        var out = new Encoder(items.stream().mapToInt(Item::encodedBytes).sum());
        items.forEach(item -> item.encode(out));
        return new Payload(out.toBytes(), items.size());
    }

    public static Payload decode(Decoder in) {
        byte[] bytes = in.bytes(MAX_BYTES);
        int count = 0;
        for (var items = new Decoder(bytes); items.remaining() > 0; count++) {
            items.skip(items.varint(Item.MAX_BYTES));
        }
        return new Payload(bytes, count);
    }

    public void encode(Encoder out) {
        out.bytes(store.get());
    }

    /** Copies the items out, afresh at each call. */
    public List<Item> items() {
        var items = new ArrayList<Item>(count);
        for (var in = new Decoder(store.get()); in.remaining() > 0; ) {
            items.add(Item.decode(in));
        }
        return items;
    }

    /** Each item's {@link Item#tag()}. Not a copy: never change it. */
    public long[] tags() {
        return tags == null ? tagsIn(store.get(), count) : tags;
    }

    /** How many of its items begin with this byte. */
    public int countOfKind(int kind) {
        if ((kinds & (1L << kind)) == 0) {
            return 0;
        }
        int found = 0;
        for (var in = new Decoder(store.get()); in.remaining() > 0; ) {
            int length = in.varint(Item.MAX_BYTES);
            found += length > 0 && in.peek(0) == kind ? 1 : 0;
            in.skip(length);
        }
        return found;
    }

    public int count() {
        return count;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    public int sizeBytes() {
        return sizeBytes;
    }

    public Hash hash() {
        return hash;
    }
}
