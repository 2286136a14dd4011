package coop.tidewater.lab.sim.files;

import coop.tidewater.ledger.store.MemoryStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a name stands for, and what a loss of power may leave of it. */
sealed interface Inode {
    void sync();

    void losePower(RandomGenerator random);

    /** Synced, and with nothing shared that can change. */
    Inode copy();

    /** Likewise, of the least that a loss of power would leave. */
    Inode copyOfSynced();

    /** Each folder keeps some of its unsynced changes, the oldest first, whatever other folders and its own files keep. */
    final class Folder implements Inode {
        private final List<SortedMap<String, Inode>> versions = new ArrayList<>(List.of(new TreeMap<>()));

        SortedMap<String, Inode> entries() {
            return versions.getLast();
        }

        void change(Consumer<SortedMap<String, Inode>> change) {
            var next = new TreeMap<>(entries());
            change.accept(next);
            versions.add(next);
        }

        @Override
        public void sync() {
            versions.subList(0, versions.size() - 1).clear();
        }

        @Override
        public void losePower(RandomGenerator random) {
            versions.subList(1 + random.nextInt(versions.size()), versions.size())
                    .clear();
            sync();
            entries().values().forEach(entry -> entry.losePower(random));
        }

        @Override
        public Folder copy() {
            var copy = new Folder();
            entries().forEach((name, entry) -> copy.entries().put(name, entry.copy()));
            return copy;
        }

        @Override
        public Folder copyOfSynced() {
            var copy = new Folder();
            versions.getFirst().forEach((name, entry) -> copy.entries().put(name, entry.copyOfSynced()));
            return copy;
        }
    }

    /** Unsynced bytes at its end may be cut or garbled. Synced ones that were overwritten are all old or all new, as within one sector. */
    final class Bytes implements Inode {
        private byte[] bytes = new byte[0];
        private int length;
        private int syncedLength;
        private byte @Nullable [] overwritten;

        int length() {
            return length;
        }

        int read(ByteBuffer into, int position) {
            if (position >= length) {
                return -1;
            }
            int count = Math.min(into.remaining(), length - position);
            into.put(bytes, position, count);
            return count;
        }

        void write(ByteBuffer from, int position, int count) {
            keepSyncedFrom(position);
            if (position + count > bytes.length) {
                bytes = Arrays.copyOf(bytes, 2 * (position + count));
            }
            from.get(bytes, position, count);
            length = Math.max(length, position + count);
        }

        void truncate(int newLength) {
            keepSyncedFrom(newLength);
            length = Math.min(length, newLength);
        }

        private void keepSyncedFrom(int position) {
            if (position < syncedLength && overwritten == null) {
                overwritten = Arrays.copyOf(bytes, syncedLength);
            }
        }

        @Override
        public void sync() {
            syncedLength = length;
            overwritten = null;
        }

        @Override
        public void losePower(RandomGenerator random) {
            if (overwritten != null && random.nextBoolean()) {
                bytes = overwritten;
                length = syncedLength;
            }
            if (length > syncedLength && random.nextBoolean()) {
                length = random.nextInt(syncedLength, length);
            }
            // Sectors reach the disk in any order, so a hole may have good bytes after it.
            if (length > syncedLength && random.nextBoolean()) {
                int from = random.nextInt(syncedLength, length);
                Arrays.fill(
                        bytes,
                        from,
                        random.nextInt(from, length) + 1,
                        random.nextBoolean() ? 0 : (byte) random.nextInt());
            }
            sync();
        }

        @Override
        public Bytes copy() {
            return of(bytes, length);
        }

        @Override
        public Bytes copyOfSynced() {
            return of(overwritten == null ? bytes : overwritten, syncedLength);
        }

        private static Bytes of(byte[] bytes, int length) {
            var copy = new Bytes();
            copy.write(ByteBuffer.wrap(bytes), 0, length);
            copy.sync();
            return copy;
        }
    }

    /** Stands for all the files of a database, which only native code reads. */
    record Database(MemoryStore store) implements Inode {
        @Override
        public void sync() {
            store.sync();
        }

        @Override
        public void losePower(RandomGenerator random) {
            store.losePower(random.nextInt(store.unsyncedWrites() + 1));
        }

        @Override
        public Database copy() {
            return new Database(store.copy());
        }

        @Override
        public Database copyOfSynced() {
            return new Database(store.copyOfSynced());
        }
    }
}
