package coop.tidewater.protocol.tree;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A space's tree whose parts have different readers. A proof shows whole pages, so each part is a tree of its own, a <i>compartment</i>, and a
 * directory links to them by name. Each has a salt, so that its link confirms no guess at what it holds.
 */
final class Compartments implements TreeTop {
    /** The key of each compartment's salt. No range begins so low. */
    private static final byte[] SALT = {};

    private static final byte[] OF_MEMBERS = {0};
    private static final byte[] OF_RECORDS = {(byte) (Sorts.BALLOTS.tag() + 1)};

    private final TreeNode.Shelf shelf;
    private final Map<byte[], TreeNode> open = new TreeMap<>(Arrays::compareUnsigned);
    private TreeNode directory;

    Compartments(TreeNode.Shelf shelf, TreeNode directory) {
        this.shelf = shelf;
        this.directory = directory;
    }

    /** It takes time for each compartment, and not for each entry. */
    static Compartments dividing(TreeNode.Shelf shelf, TreeNode whole) {
        var divided = new Compartments(shelf, TreeNode.emptyDirectory(shelf));
        TreeNode rest = whole;
        for (Optional<byte[]> first = rest.firstKey(); first.isPresent(); first = rest.firstKey()) {
            byte[] name = nameOf(first.get());
            byte[] end = endOf(name);
            TreeNode upper = rest.cutAt(end);
            divided.add(name, rest.mendedAsRoot(end));
            rest = upper.mendedAsRoot(end);
        }
        rest.release();
        return divided;
    }

    /** Names are in the order of their keys. A roll, its voters, a poll and its ballots are each named by their tag and number. */
    private static byte[] nameOf(byte[] key) {
        if (isAny(key, Sorts.ROLLS, Sorts.POLLS, Sorts.VOTERS, Sorts.BALLOTS)) {
            return Arrays.copyOf(key, 2 + key[1]);
        }
        if (isAny(key, Sorts.POLL_COUNT, Sorts.BYLAWS)) {
            return Arrays.copyOf(key, 1);
        }
        return Byte.toUnsignedInt(key[0]) < Sorts.POLL_COUNT.tag() ? OF_MEMBERS : OF_RECORDS;
    }

    /** Above all keys of that compartment, and below those of the next. */
    private static byte[] endOf(byte[] name) {
        if (Arrays.equals(name, OF_MEMBERS)) {
            return new byte[] {(byte) Sorts.POLL_COUNT.tag()};
        }
        byte[] start = Arrays.equals(name, OF_RECORDS) ? new byte[0] : name;
        return new Encoder().raw(start).octet(0xFF).toBytes();
    }

    private static boolean isAny(byte[] key, Sort<?, ?>... sorts) {
        return Arrays.stream(sorts).anyMatch(sort -> sort.tag() == key[0]);
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return find(nameOf(key)).flatMap(root -> root.get(key));
    }

    /** It ends with its compartment, unless it is of rolls or of polls. */
    @Override
    public void scan(byte[] from, BiPredicate<byte[], byte[]> goesOn) {
        if (isAny(from, Sorts.ROLLS, Sorts.POLLS)) {
            directory.scan(
                    nameOf(from),
                    (name, _) -> name[0] == from[0] && find(name).orElseThrow().scan(from, goesOn));
        } else {
            find(nameOf(from)).ifPresent(root -> root.scan(from, goesOn));
        }
    }

    @Override
    public boolean set(byte[] key, byte @Nullable [] value) {
        byte[] name = nameOf(key);
        if (value != null && find(name).isEmpty()) {
            add(name, TreeNode.empty(shelf));
        }
        TreeNode root = find(name).orElse(null);
        if (root == null || !root.change(key, value)) {
            return false;
        }
        root = root.balancedAsRoot(key);
        open.put(name, root);
        if (root.isLeafOf(1)) {
            open.remove(name);
            root.release();
            link(name, null);
        }
        return true;
    }

    /** Each that has changed gets the space's present salt, which no former member knows. */
    @Override
    public void finish() {
        byte[] secret = get(Sorts.SALT.keyBytes(true)).orElseThrow();
        open.replaceAll((name, root) -> root.isChanged()
                ? salted(root, Hash.of(new Encoder().raw(secret).raw(name)))
                : root);
    }

    @Override
    public void fetchToFinish(byte[] key) {
        var _ = get(Sorts.SALT.keyBytes(true));
        var _ = find(nameOf(key)).flatMap(root -> root.get(SALT));
    }

    /** The space's salt is always there. */
    @Override
    public boolean releaseIfOnly(int entries) {
        return false;
    }

    @Override
    public PageRef write(IntSupplier freeNumbers, BiConsumer<PageRef, byte[]> put) {
        open.forEach((name, root) -> {
            if (root.isChanged()) {
                link(name, TreePage.bytesOf(root.write(freeNumbers, put)));
            }
        });
        return directory.write(freeNumbers, put);
    }

    private Optional<TreeNode> find(byte[] name) {
        return Optional.ofNullable(open.computeIfAbsent(
                name,
                _ -> directory
                        .get(name)
                        .map(link -> TreeNode.read(shelf, TreePage.linkAt(link, 0)))
                        .orElse(null)));
    }

    /** Its salt and its link are filled in later. */
    private void add(byte[] name, TreeNode root) {
        open.put(name, salted(root, Hash.ZERO));
        link(name, new byte[TreePage.LINK_BYTES]);
    }

    private static TreeNode salted(TreeNode root, Hash salt) {
        return root.change(SALT, salt.bytes()) ? root.balancedAsRoot(SALT) : root;
    }

    private void link(byte[] name, byte @Nullable [] link) {
        if (directory.change(name, link)) {
            directory = directory.balancedAsRoot(name);
        }
    }
}
