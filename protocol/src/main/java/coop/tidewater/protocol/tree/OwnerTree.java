package coop.tidewater.protocol.tree;

import coop.tidewater.protocol.state.PageRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One owner's Merkle B+-tree. It asks its source only for the pages that it needs, each once. So those pages are the proof of whatever
 * was read: of a key, of its absence, or of a whole range. Changes stay in memory until it is {@linkplain #seal sealed}.
 */
public final class OwnerTree {
    /** The free page numbers are entries of the tree itself, so that no churn can use the numbers up. */
    private static final byte[] SPARES = {0};

    private final TreeNode.Shelf shelf;
    private final Optional<TreeRoot> stored;
    private @Nullable TreeTop root;
    private boolean isChanged;
    private int numbers;
    private int spares;

    /** @param source gives only bytes that have the hash asked for */
    public OwnerTree(Optional<TreeRoot> stored, Function<PageRef, byte[]> source) {
        this.shelf = new TreeNode.Shelf(source);
        this.stored = stored;
        this.numbers = stored.map(TreeRoot::numbers).orElse(0);
        this.spares = stored.map(TreeRoot::spares).orElse(0);
    }

    public <K, V> Entries<K, V> entries(Sort<K, V> sort) {
        return new Entries<>(sort, this);
    }

    public Optional<byte[]> get(byte[] key) {
        return root().get(key);
    }

    /** Visits the entries from that key on, in order, for as long as the visitor says. */
    public void scan(byte[] from, BiPredicate<byte[], byte[]> goesOn) {
        root().scan(from, goesOn);
    }

    /** @param value null removes the entry */
    void set(byte[] key, byte @Nullable [] value) {
        isChanged |= root().set(key, value);
    }

    /** Reads what a change of that key needs besides its own path. */
    public void fetchToChange(byte[] key) {
        root().fetchToFinish(key);
    }

    /** Puts it into {@link Compartments}, and says whether it was not before. Only for a space that has a {@linkplain Sorts#SALT salt}. */
    public boolean divide() {
        if (!(root() instanceof TreeTop.Undivided whole)) {
            return false;
        }
        root = Compartments.dividing(shelf, whole.root);
        isChanged = true;
        return true;
    }

    public boolean isChanged() {
        return isChanged;
    }

    /** Hands over what has changed, and gives the root unless no entry is left. The tree cannot be used afterwards. */
    public Optional<TreeRoot> seal(BiConsumer<PageRef, byte[]> put, IntConsumer delete) {
        if (!isChanged) {
            return stored;
        }
        root().finish();
        while (shelf.unnumbered > shelf.freed.size() && spares > 0) {
            takeSpare();
        }
        while (shelf.freed.size() > shelf.unnumbered) {
            int number = shelf.freed.removeLast();
            delete.accept(number);
            set(
                    ByteBuffer.allocate(1 + Integer.BYTES)
                            .put(SPARES)
                            .putInt(number)
                            .array(),
                    new byte[0]);
            spares++;
        }
        if (root().releaseIfOnly(spares)) {
            shelf.freed.forEach(delete::accept);
            return Optional.empty();
        }
        PageRef top = root().write(() -> shelf.freed.isEmpty() ? numbers++ : shelf.freed.removeLast(), put);
        return Optional.of(new TreeRoot(top, numbers, spares));
    }

    private void takeSpare() {
        var lowest = new ArrayList<byte[]>();
        scan(SPARES, (key, _) -> !lowest.add(key));
        set(lowest.getFirst(), null);
        shelf.freed.add(ByteBuffer.wrap(lowest.getFirst()).getInt(SPARES.length));
        spares--;
    }

    private TreeTop root() {
        if (root == null) {
            TreeNode top =
                    stored.isPresent() ? TreeNode.read(shelf, stored.get().page()) : TreeNode.empty(shelf);
            root = top.isOfADirectory() ? new Compartments(shelf, top) : new TreeTop.Undivided(top);
        }
        return root;
    }
}
