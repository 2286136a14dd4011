package coop.tidewater.protocol.tree;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A page of an {@link OwnerTree}: its level, then keys and values in order of key. It is the unit of storage, hashing and proof, and never
 * changes. Above level 0 a value is a link to a child, and its key the lowest that the child may hold.
 */
public final class TreePage {
    public static final int MAX_KEY_BYTES = 127;
    public static final int MAX_VALUE_BYTES = 8 << 10;
    public static final int MAX_BYTES = MAX_VALUE_BYTES + MAX_KEY_BYTES + 4;

    static final TreePage EMPTY = new TreePage(new byte[1], new int[] {1});

    /** The level of a directory's leaves, whose values link to {@link Compartments}. No other tree grows so high. */
    private static final int DIRECTORY_LEVEL = 16;

    static final TreePage EMPTY_DIRECTORY = new TreePage(new byte[] {DIRECTORY_LEVEL}, EMPTY.starts);

    private static final int MAX_LEVEL = 32;
    static final int LINK_BYTES = Integer.BYTES + Hash.BYTES;

    private final byte[] bytes;
    /** Where each item begins, and then where the last ends. */
    private final int[] starts;

    private TreePage(byte[] bytes, int[] starts) {
        this.bytes = bytes;
        this.starts = starts;
    }

    public static Hash hashOf(byte[] page) {
        return Hash.of(page);
    }

    public static List<PageRef> childrenOf(byte[] bytes) {
        TreePage page = new Decoder(bytes).octet() == 0 ? EMPTY : of(bytes);
        return IntStream.range(0, page.count()).mapToObj(page::link).toList();
    }

    static TreePage of(byte[] bytes) {
        var in = new Decoder(bytes);
        boolean isLeaf = in.varint(MAX_LEVEL) == 0;
        var starts = new int[bytes.length / (isLeaf ? 6 : LINK_BYTES) + 2];
        int count = 0;
        int at = in.position();
        for (; at < bytes.length; count++) {
            starts = count + 1 < starts.length ? starts : Arrays.copyOf(starts, 2 * starts.length);
            starts[count] = at;
            at = endOfItem(bytes, at, isLeaf);
        }
        require(at == bytes.length, "a page ends within a value");
        require(isLeaf || count > 0, "a page above the leaves has no link");
        starts[count] = bytes.length;
        return new TreePage(bytes, Arrays.copyOf(starts, count + 1));
    }

    private static int endOfItem(byte[] bytes, int start, boolean isLeaf) {
        int lengthAt = start + 1 + bytes[start];
        require(lengthAt > start && lengthAt < bytes.length, "a key is too long");
        int valueBytes = bytes[lengthAt];
        require(isLeaf || valueBytes == LINK_BYTES, "a link is a page's number and its hash");
        return valueBytes < 0 ? endOfLongValue(bytes, lengthAt) : lengthAt + 1 + valueBytes;
    }

    private static int endOfLongValue(byte[] bytes, int lengthAt) {
        var in = new Decoder(bytes, lengthAt, bytes.length - lengthAt);
        return in.varint(MAX_VALUE_BYTES) + in.position();
    }

    /** A new root, with one link that is yet to be filled in. */
    TreePage parent() {
        return new TreePage(new byte[] {(byte) (bytes[0] + 1)}, EMPTY.starts).withLink(0, new byte[0]);
    }

    /** Not a copy. */
    byte[] bytes() {
        return bytes;
    }

    boolean isLeaf() {
        return bytes[0] == 0 || bytes[0] == DIRECTORY_LEVEL;
    }

    boolean isOfADirectory() {
        return bytes[0] >= DIRECTORY_LEVEL;
    }

    int count() {
        return starts.length - 1;
    }

    byte[] key(int item) {
        return Arrays.copyOfRange(bytes, starts[item] + 1, keyEnd(item));
    }

    byte[] value(int item) {
        int lengthAt = keyEnd(item);
        return Arrays.copyOfRange(bytes, lengthAt + (bytes[lengthAt] < 0 ? 2 : 1), starts[item + 1]);
    }

    PageRef link(int item) {
        return linkAt(bytes, starts[item + 1] - LINK_BYTES);
    }

    static byte[] bytesOf(PageRef link) {
        return ByteBuffer.allocate(LINK_BYTES)
                .putInt(link.page())
                .put(link.hash().bytes())
                .array();
    }

    static PageRef linkAt(byte[] bytes, int start) {
        return new PageRef(
                ByteBuffer.wrap(bytes).getInt(start),
                Hash.decode(new Decoder(bytes, start + Integer.BYTES, Hash.BYTES)));
    }

    /** The last item whose key is at most this one, or -1. */
    int floor(byte[] key) {
        int low = 0;
        int high = count() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            if (compare(middle, key) <= 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return high;
    }

    boolean hasAt(int item, byte[] key) {
        return item >= 0 && compare(item, key) == 0;
    }

    private int compare(int item, byte[] key) {
        return Arrays.compareUnsigned(bytes, starts[item] + 1, keyEnd(item), key, 0, key.length);
    }

    private int keyEnd(int item) {
        return starts[item] + 1 + bytes[starts[item]];
    }

    /** The first item that begins in the upper half of the bytes, or else the last. */
    int middle() {
        int found = Arrays.binarySearch(starts, bytes.length / 2);
        return Math.clamp(found < 0 ? -found - 1 : found, 1, count() - 1);
    }

    /** With one item in the place of so many. */
    TreePage with(int item, int replaced, byte[] key, byte[] value) {
        require(key.length <= MAX_KEY_BYTES && value.length <= MAX_VALUE_BYTES, "an entry is too long for a page");
        int addedBytes = 1 + key.length + Encoder.varintBytes(value.length) + value.length;
        int restAt = starts[item + replaced];
        int shift = starts[item] + addedBytes - restAt;
        var out = new Encoder(bytes.length + shift)
                .raw(bytes, 0, starts[item])
                .bytes(key)
                .bytes(value);
        int[] moved = Arrays.copyOf(starts, starts.length + 1 - replaced);
        for (int later = item + 1; later < moved.length; later++) {
            moved[later] = starts[later - 1 + replaced] + shift;
        }
        return new TreePage(out.raw(bytes, restAt, bytes.length - restAt).buffer(), moved);
    }

    TreePage withLink(int item, byte[] key) {
        return with(item, 0, key, new byte[LINK_BYTES]);
    }

    /** A copy, to be finished with {@link #setLink}. */
    TreePage copy() {
        return new TreePage(bytes.clone(), starts);
    }

    void setLink(int item, PageRef link) {
        System.arraycopy(bytesOf(link), 0, bytes, starts[item + 1] - LINK_BYTES, LINK_BYTES);
    }

    TreePage without(int item) {
        return part(0, item).followedBy(part(item + 1, count()));
    }

    TreePage part(int from, int until) {
        byte[] kept = Arrays.copyOfRange(bytes, starts[from] - 1, starts[until]);
        kept[0] = bytes[0];
        var moved = new int[until - from + 1];
        Arrays.setAll(moved, item -> starts[from + item] - starts[from] + 1);
        return new TreePage(kept, moved);
    }

    TreePage followedBy(TreePage next) {
        byte[] both = Arrays.copyOf(bytes, bytes.length + next.bytes.length - 1);
        System.arraycopy(next.bytes, 1, both, bytes.length, next.bytes.length - 1);
        var moved = new int[count() + next.starts.length];
        Arrays.setAll(moved, item -> item < count() ? starts[item] : next.starts[item - count()] + bytes.length - 1);
        return new TreePage(both, moved);
    }
}
