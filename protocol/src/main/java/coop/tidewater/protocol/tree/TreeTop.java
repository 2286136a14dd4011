package coop.tidewater.protocol.tree;

import coop.tidewater.protocol.state.PageRef;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What an {@link OwnerTree}'s top page heads: one B+-tree, or {@link Compartments}. */
sealed interface TreeTop permits TreeTop.Undivided, Compartments {
    Optional<byte[]> get(byte[] key);

    void scan(byte[] from, BiPredicate<byte[], byte[]> goesOn);

    /** Sets an entry, or with no value removes it, and says whether that changed anything. */
    boolean set(byte[] key, byte @Nullable [] value);

    /** Comes after the rules' last change, and before the pages are numbered. */
    default void finish() {}

    /** Reads the pages that {@link #finish} needs after a change of that key. */
    default void fetchToFinish(byte[] key) {}

    /** Gives up its last page, if it has only so many entries. */
    boolean releaseIfOnly(int entries);

    PageRef write(IntSupplier freeNumbers, BiConsumer<PageRef, byte[]> put);

    final class Undivided implements TreeTop {
        TreeNode root;

        Undivided(TreeNode root) {
            this.root = root;
        }

        @Override
        public Optional<byte[]> get(byte[] key) {
            return root.get(key);
        }

        @Override
        public void scan(byte[] from, BiPredicate<byte[], byte[]> goesOn) {
            root.scan(from, goesOn);
        }

        @Override
        public boolean set(byte[] key, byte @Nullable [] value) {
            boolean isChanged = root.change(key, value);
            if (isChanged) {
                root = root.balancedAsRoot(key);
            }
            return isChanged;
        }

        @Override
        public boolean releaseIfOnly(int entries) {
            boolean isSpent = root.isLeafOf(entries);
            if (isSpent) {
                root.release();
            }
            return isSpent;
        }

        @Override
        public PageRef write(IntSupplier freeNumbers, BiConsumer<PageRef, byte[]> put) {
            return root.write(freeNumbers, put);
        }
    }
}
