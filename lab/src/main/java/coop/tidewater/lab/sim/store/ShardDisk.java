package coop.tidewater.lab.sim.store;

import coop.tidewater.ledger.archive.ListableStore;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.archive.UnreadableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A seat's folder of shards, which can fill up and rot. */
public final class ShardDisk implements ListableStore {
    private final MemoryArchive files = new MemoryArchive();
    private boolean isFull;
    private long capacityBytes = Long.MAX_VALUE;
    private boolean hasRotted;
    private Predicate<String> isUnreadable = _ -> false;
    private Consumer<String> whenMissed = _ -> {};

    public ShardDisk copy() {
        var copy = new ShardDisk();
        files.names().forEach(name -> copy.files.put(name, files.get(name).orElseThrow()));
        copy.hasRotted = hasRotted;
        return copy;
    }

    public void setFull(boolean full) {
        isFull = full;
    }

    /** Only {@link #freeBytes} goes by it. */
    public void setCapacity(long bytes) {
        capacityBytes = bytes;
    }

    public long usedBytes() {
        return files.names().stream()
                .mapToLong(name -> files.size(name).orElse(0))
                .sum();
    }

    @Override
    public long freeBytes() {
        return capacityBytes == Long.MAX_VALUE ? capacityBytes : capacityBytes - usedBytes();
    }

    /** Reading such files gives an error, though they are sound. */
    public void setUnreadable(Predicate<String> names) {
        isUnreadable = names;
    }

    /** It is told the name of each file that a read has not found, just afterwards. */
    public void whenMissed(Consumer<String> listener) {
        whenMissed = listener;
    }

    /** About every third file has a bit flipped, is cut short or is gone. */
    public void rot(RandomGenerator random) {
        hasRotted = true;
        for (String name : files.names()) {
            byte[] bytes = files.get(name).orElseThrow();
            switch (bytes.length == 0 ? 0 : random.nextInt(9)) {
                case 0 -> files.delete(name);
                case 1 -> files.put(name, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
                case 2 -> {
                    bytes[random.nextInt(bytes.length)] ^= 1;
                    files.put(name, bytes);
                }
                default -> {}
            }
        }
    }

    public boolean hasRotted() {
        return hasRotted;
    }

    public List<String> names() {
        return files.names();
    }

    @Override
    public List<String> namesIn(String folder) {
        return files.namesIn(folder);
    }

    @Override
    public void put(String name, byte[] bytes) {
        if (isFull) {
            throw new UncheckedIOException(new IOException("No space left on device"));
        }
        files.put(name, bytes.clone());
    }

    @Override
    public OptionalLong size(String name) {
        return files.size(name);
    }

    @Override
    public void delete(String name) {
        files.delete(name);
    }

    @Override
    public Optional<byte[]> range(String name, long offset, int length) {
        if (isUnreadable.test(name) && files.size(name).isPresent()) {
            throw new UnreadableException("cannot read " + name, new IOException("Input/output error"));
        }
        Optional<byte[]> read = files.range(name, offset, length);
        if (read.isEmpty()) {
            whenMissed.accept(name);
        }
        return read;
    }
}
