package coop.tidewater.node.archive;

import coop.tidewater.ledger.archive.ListableStore;
import coop.tidewater.ledger.archive.UnreadableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** An archive in a folder, with a file for each object. */
public record FolderStore(Path folder) implements ListableStore {
    @Override
    public Optional<byte[]> range(String name, long offset, int length) {
        try (FileChannel file = FileChannel.open(folder.resolve(name))) {
            var bytes = ByteBuffer.allocate(Math.clamp(file.size() - offset, 0, length));
            while (bytes.hasRemaining()) {
                if (file.read(bytes, offset + bytes.position()) < 0) {
                    throw new IOException("it has become shorter");
                }
            }
            return Optional.of(bytes.array());
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        } catch (IOException e) {
            String why = describe("read", name, e);
            throw new UnreadableException(why, new IOException(why, e));
        }
    }

    @Override
    public OptionalLong size(String name) {
        Path file = folder.resolve(name);
        try {
            return Files.isRegularFile(file) ? OptionalLong.of(Files.size(file)) : OptionalLong.empty();
        } catch (IOException gone) {
            return OptionalLong.empty();
        }
    }

    @Override
    public List<String> namesIn(String inner) {
        try (Stream<Path> files = Files.list(folder.resolve(inner))) {
            return files.map(file -> inner + "/" + file.getFileName()).sorted().toList();
        } catch (NoSuchFileException absent) {
            return List.of();
        } catch (IOException e) {
            throw failure("list", inner, e);
        }
    }

    @Override
    public long freeBytes() {
        try {
            return Files.getFileStore(folder).getUsableSpace();
        } catch (IOException | UnsupportedOperationException unknown) {
            return ListableStore.super.freeBytes();
        }
    }

    /** A draft that a crash leaves behind is written over when the object next is. */
    @Override
    public void put(String name, byte[] bytes) {
        write(name, bytes, true);
    }

    /** It looks once the draft is written. If the folder's disk comes back after that, the draft is gone, and the write fails. */
    @Override
    public void putIfAbsent(String name, byte[] bytes) {
        write(name, bytes, false);
    }

    private void write(String name, byte[] bytes, boolean replaces) {
        Path path = folder.resolve(name).toAbsolutePath();
        Path draft = path.resolveSibling(path.getFileName() + ".part");
        try {
            create(parentOf(path));
            Files.write(draft, bytes);
            sync(draft);
            if (replaces || Files.notExists(path) || Files.size(path) == 0) {
                Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
            } else {
                Files.delete(draft);
            }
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
        String why = describe(verb, name, cause);
        return new UncheckedIOException(why, new IOException(why, cause));
    }

    private String describe(String verb, String name, IOException cause) {
        return "cannot " + verb + " " + folder.resolve(name) + ": " + cause.getMessage();
    }
}
