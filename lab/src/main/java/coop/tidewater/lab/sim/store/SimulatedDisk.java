package coop.tidewater.lab.sim.store;

import coop.tidewater.node.log.Disk;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A disk in memory that does the worst that {@link Disk} allows: at a loss of power, unsynced bytes are cut or garbled. */
final class SimulatedDisk implements Disk {
    private static final class File {
        final Encoder bytes = new Encoder();
        int syncedBytes;

        void keep(int length) {
            byte[] old = bytes.toBytes();
            bytes.clear().raw(old, 0, length);
            syncedBytes = length;
        }
    }

    private final RandomGenerator random;
    private final TreeMap<Long, File> files = new TreeMap<>();
    private long changesUntilDeath = Long.MAX_VALUE;

    SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** After this many more changes the process dies, which it sees as an exception. */
    void dieAfter(long changes) {
        changesUntilDeath = changes;
    }

    /** True if anything was unsynced. */
    boolean losePower() {
        boolean wasUnsynced = false;
        for (File file : files.values()) {
            int synced = file.syncedBytes;
            int written = file.bytes.size();
            if (written > synced) {
                wasUnsynced = true;
                file.keep(random.nextBoolean() ? written : random.nextInt(synced, written));
                garble(file.bytes, synced);
            }
        }
        return wasUnsynced;
    }

    /** The other disk gets what is synced on this one. */
    void copyTo(SimulatedDisk other) {
        files.forEach((number, file) -> {
            var copy = new File();
            copy.bytes.raw(file.bytes.buffer(), 0, file.syncedBytes);
            copy.syncedBytes = file.syncedBytes;
            other.files.put(number, copy);
        });
    }

    /** Sectors reach the disk in any order, so a hole may have good bytes after it. */
    private void garble(Encoder bytes, int fromOffset) {
        if (bytes.size() > fromOffset && random.nextBoolean()) {
            int from = random.nextInt(fromOffset, bytes.size());
            int to = random.nextInt(from, bytes.size()) + 1;
            Arrays.fill(bytes.buffer(), from, to, random.nextBoolean() ? 0 : (byte) random.nextInt());
        }
    }

    @Override
    public List<Long> files() {
        return List.copyOf(files.keySet());
    }

    @Override
    public byte[] read(long file) {
        return file(file).bytes.toBytes();
    }

    @Override
    public void create(long file) throws IOException {
        change();
        files.put(file, new File());
    }

    @Override
    public void append(long file, byte[] bytes, int length) throws IOException {
        boolean diesPartWay = changesUntilDeath == 0;
        file(file).bytes.raw(bytes, 0, diesPartWay ? random.nextInt(length + 1) : length);
        change();
    }

    @Override
    public void sync(long file) throws IOException {
        change();
        file(file).syncedBytes = file(file).bytes.size();
    }

    @Override
    public void truncate(long file, int length) throws IOException {
        change();
        file(file).keep(length);
    }

    @Override
    public void delete(long file) throws IOException {
        change();
        files.remove(file);
    }

    private void change() throws IOException {
        if (changesUntilDeath-- <= 0) {
            throw new IOException("the process has died");
        }
    }

    private File file(long number) {
        return Objects.requireNonNull(files.get(number));
    }
}
