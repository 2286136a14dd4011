package coop.tidewater.node.archive;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import coop.tidewater.ledger.archive.ArchiveStore;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/** An archive in a folder, with a file for each object. */
public record FolderStore(Path folder) implements ArchiveStore {
    private static final int SECTOR_BYTES = 4096;

    @Override
    public Optional<byte[]> range(String name, long offset, int length) {
        try (FileChannel file = FileChannel.open(folder.resolve(name))) {
            var bytes = ByteBuffer.allocate(Math.clamp(file.size() - offset, 0, length));
            try {
                read(file, offset, bytes);
            } catch (IOException e) {
                readAroundBadSectors(file, offset, bytes, e);
            }
            return Optional.of(bytes.array());
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        } catch (IOException e) {
            throw failure("read", name, e);
        }
    }

    private static void read(FileChannel file, long offset, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            if (file.read(bytes, offset + bytes.position()) < 0) {
                throw new EOFException("it has become shorter");
            }
        }
    }

    /**
     * What cannot be read is left as zeros, so it is found and mended like any other damage. But a disk that fails as a whole, or for a
     * moment, has damaged nothing. So the folder must take a write before the second try, and after it.
     */
    private void readAroundBadSectors(FileChannel file, long offset, ByteBuffer bytes, IOException first)
            throws IOException {
        if (!file.isOpen() || first instanceof EOFException || !takesAWrite()) {
            throw first;
        }
        for (int done = 0; done < bytes.capacity(); ) {
            int length = (int) Math.min(bytes.capacity() - done, SECTOR_BYTES - (offset + done) % SECTOR_BYTES);
            try {
                read(file, offset + done, bytes.slice(done, length));
            } catch (IOException badSector) {
                Arrays.fill(bytes.array(), done, done + length, (byte) 0);
            }
            done += length;
        }
        if (!file.isOpen() || !takesAWrite()) {
            throw first;
        }
    }

    private boolean takesAWrite() {
        try (FileChannel probe =
                FileChannel.open(folder.resolve("probe-" + UUID.randomUUID()), CREATE_NEW, WRITE, DELETE_ON_CLOSE)) {
            probe.write(ByteBuffer.allocate(1));
            probe.force(true);
            return true;
        } catch (IOException failing) {
            return false;
        }
    }

    @Override
    public OptionalLong size(String name) {
        File file = folder.resolve(name).toFile();
        return file.isFile() ? OptionalLong.of(file.length()) : OptionalLong.empty();
    }

    /** A draft that a crash leaves behind is written over when the object next is. */
    @Override
    public void put(String name, byte[] bytes) {
        Path path = folder.resolve(name).toAbsolutePath();
        Path draft = path.resolveSibling(path.getFileName() + ".part");
        try {
            create(parentOf(path));
            Files.write(draft, bytes);
            sync(draft);
            Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
            sync(parentOf(path));
        } catch (IOException e) {
            throw failure("write", name, e);
        }
    }

    @Override
    public void delete(String name) {
        try {
            Path path = folder.resolve(name).toAbsolutePath();
            if (Files.deleteIfExists(path)) {
                sync(parentOf(path));
            }
        } catch (IOException e) {
            throw failure("delete", name, e);
        }
    }

    private static synchronized void create(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            create(parentOf(directory));
            Files.createDirectories(directory);
            sync(parentOf(directory));
        }
    }

    private static Path parentOf(Path absolute) {
        return Objects.requireNonNull(absolute.getParent());
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            file.force(true);
        }
    }

    private UncheckedIOException failure(String verb, String name, IOException cause) {
        String why = "cannot " + verb + " " + folder.resolve(name) + ": " + cause.getMessage();
        return new UncheckedIOException(why, new IOException(why, cause));
    }
}
