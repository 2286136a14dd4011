package coop.tidewater.protocol.tree;

import coop.tidewater.protocol.state.PageRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A page of an {@link OwnerTree} that has been read or made, with those of its children that have. Where pages split is a rule of the ledger. */
final class TreeNode {
    /** Each change writes a page of each level again, so they are small. */
    static final int FULL_BYTES = 1 << 10;

    private static final int THIN_BYTES = FULL_BYTES / 4;
    private static final int UNNUMBERED = -1;

    /** What the nodes of one tree share. */
    static final class Shelf {
        final Function<PageRef, byte[]> source;
        /** The numbers of the pages that have gone. */
        final Deque<Integer> freed = new ArrayDeque<>(1);

        int unnumbered;

        Shelf(Function<PageRef, byte[]> source) {
            this.source = source;
        }
    }

    private final Shelf shelf;
    private final int number;
    private final List<@Nullable TreeNode> children;
    private TreePage page;
    private boolean isChanged;

    private TreeNode(Shelf shelf, int number, TreePage page, List<@Nullable TreeNode> children) {
        this.shelf = shelf;
        this.number = number;
        this.page = page;
        this.children = new ArrayList<>(children);
        this.isChanged = number == UNNUMBERED;
        shelf.unnumbered += isChanged ? 1 : 0;
    }

    static TreeNode read(Shelf shelf, PageRef ref) {
        TreePage page = TreePage.of(shelf.source.apply(ref));
        return new TreeNode(shelf, ref.page(), page, Collections.nCopies(page.isLeaf() ? 0 : page.count(), null));
    }

    static TreeNode empty(Shelf shelf) {
        return new TreeNode(shelf, UNNUMBERED, TreePage.EMPTY, List.of());
    }

    static TreeNode emptyDirectory(Shelf shelf) {
        return new TreeNode(shelf, UNNUMBERED, TreePage.EMPTY_DIRECTORY, List.of());
    }

    boolean isOfADirectory() {
        return page.isOfADirectory();
    }

    boolean isChanged() {
        return isChanged;
    }

    Optional<byte[]> firstKey() {
        if (!page.isLeaf()) {
            return child(0).firstKey();
        }
        return page.count() == 0 ? Optional.empty() : Optional.of(page.key(0));
    }

    boolean isLeafOf(int entries) {
        return page.isLeaf() && page.count() == entries;
    }

    Optional<byte[]> get(byte[] key) {
        int item = page.floor(key);
        if (!page.isLeaf()) {
            return child(Math.max(0, item)).get(key);
        }
        return page.hasAt(item, key) ? Optional.of(page.value(item)) : Optional.empty();
    }

    /** False once the visitor has said so. */
    boolean scan(byte[] from, BiPredicate<byte[], byte[]> goesOn) {
        int floor = page.floor(from);
        int first = page.isLeaf() && !page.hasAt(floor, from) ? floor + 1 : Math.max(0, floor);
        for (int item = first; item < page.count(); item++) {
            if (!(page.isLeaf()
                    ? goesOn.test(page.key(item), page.value(item))
                    : child(item).scan(from, goesOn))) {
                return false;
            }
        }
        return true;
    }

    /** Sets an entry, or with no value removes it, and says whether that changed anything. This page may then be too large or too small. */
    boolean change(byte[] key, byte @Nullable [] value) {
        int item = page.floor(key);
        if (!page.isLeaf()) {
            if (!child(item).change(key, value)) {
                return false;
            }
            balance(item, key, value == null);
        } else if (page.hasAt(item, key)) {
            if (Arrays.equals(page.value(item), value)) {
                return false;
            }
            page = value == null ? page.without(item) : page.with(item, 1, key, value);
        } else if (value == null) {
            return false;
        } else {
            page = page.with(item + 1, 0, key, value);
        }
        isChanged = true;
        return true;
    }

    /** The root, after this one has had that key changed. */
    TreeNode balancedAsRoot(byte[] key) {
        if (isTooLarge()) {
            var parent = new TreeNode(shelf, UNNUMBERED, page.parent(), Collections.singletonList(this));
            parent.split(0, key);
            return parent;
        }
        if (page.isLeaf() || page.count() > 1) {
            return this;
        }
        release();
        child(0).isChanged = true;
        return child(0).balancedAsRoot(key);
    }

    /** Moves the entries from that key on into a new tree, by changing one page of each level. Both must then be {@link #mendedAsRoot}. */
    TreeNode cutAt(byte[] key) {
        int item = page.floor(key);
        TreePage whole = page;
        isChanged = true;
        if (whole.isLeaf()) {
            int cut = whole.hasAt(item, key) ? item : item + 1;
            page = whole.part(0, cut);
            return new TreeNode(shelf, UNNUMBERED, whole.part(cut, whole.count()), List.of());
        }
        TreeNode first = child(item).cutAt(key);
        List<@Nullable TreeNode> moved = children.subList(item + 1, whole.count());
        var upper = new TreeNode(
                shelf, UNNUMBERED, whole.part(item + 1, whole.count()).withLink(0, new byte[0]), moved);
        upper.children.addFirst(first);
        moved.clear();
        page = whole.part(0, item + 1);
        return upper;
    }

    /** The root, once the thin and empty pages along a cut have joined their neighbours. */
    TreeNode mendedAsRoot(byte[] cut) {
        TreeNode root = balancedAsRoot(cut);
        for (TreeNode node = root; !node.page.isLeaf(); node = node.child(node.page.floor(cut))) {
            node.balance(node.page.floor(cut), cut, true);
            node.isChanged = true;
        }
        return root.balancedAsRoot(cut);
    }

    private void balance(int item, byte[] key, boolean isRemoval) {
        if (isRemoval && child(item).page.bytes().length < THIN_BYTES && page.count() > 1) {
            int left = Math.max(0, item - 1);
            child(left).absorb(child(left + 1));
            children.remove(left + 1);
            page = page.without(left + 1);
            split(left, key);
        } else {
            split(item, key);
        }
    }

    private void absorb(TreeNode next) {
        page = page.followedBy(next.page);
        children.addAll(next.children);
        isChanged = true;
        next.release();
    }

    /** Until each part fits. Keys that come in order would leave every leaf half empty, so one that ends its leaf takes only the last eighth along. */
    private void split(int item, byte[] changedKey) {
        TreeNode lower = child(item);
        if (!lower.isTooLarge()) {
            return;
        }
        TreePage whole = lower.page;
        int last = whole.count() - 1;
        int cut = whole.isLeaf() && whole.hasAt(last, changedKey) ? last - last / 8 : whole.middle();
        List<@Nullable TreeNode> moved = whole.isLeaf() ? lower.children : lower.children.subList(cut, whole.count());
        children.add(item + 1, new TreeNode(shelf, UNNUMBERED, whole.part(cut, whole.count()), moved));
        moved.clear();
        lower.page = whole.part(0, cut);
        byte[] bound = whole.key(cut);
        page = page.withLink(
                item + 1,
                whole.isLeaf() ? Arrays.copyOf(bound, Arrays.mismatch(whole.key(cut - 1), bound) + 1) : bound);
        split(item + 1, changedKey);
        split(item, changedKey);
    }

    private boolean isTooLarge() {
        return page.bytes().length > FULL_BYTES && page.count() > 1;
    }

    void release() {
        if (number == UNNUMBERED) {
            shelf.unnumbered--;
        } else {
            shelf.freed.add(number);
        }
    }

    /** Numbers, hashes and hands over each changed page, children first. */
    PageRef write(IntSupplier freeNumbers, BiConsumer<PageRef, byte[]> put) {
        TreePage whole = page.isLeaf() ? page : page.copy();
        for (int item = 0; item < children.size(); item++) {
            TreeNode child = children.get(item);
            if (child != null && child.isChanged) {
                whole.setLink(item, child.write(freeNumbers, put));
            }
        }
        var ref = new PageRef(number == UNNUMBERED ? freeNumbers.getAsInt() : number, TreePage.hashOf(whole.bytes()));
        put.accept(ref, whole.bytes());
        return ref;
    }

    private TreeNode child(int item) {
        TreeNode child = children.get(item);
        if (child == null) {
            child = read(shelf, page.link(item));
            children.set(item, child);
        }
        return child;
    }
}
