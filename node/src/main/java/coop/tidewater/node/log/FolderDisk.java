package coop.tidewater.node.log;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The real {@link Disk}. */
public final class FolderDisk implements Disk, Closeable {
    private static final String SUFFIX = ".events";

    private final Path folder;
    private @Nullable FileChannel open;
    private long openFile;

    /** Of the open file. */
    private long unsyncedBytes;

    public FolderDisk(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        syncFolder(folder.toAbsolutePath().resolve(".."));
    }

    /** Makes the creation and deletion of a folder's files durable. */
    public static void syncFolder(Path folder) throws IOException {
        try (var channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }

    /** For a file in a folder that may be new too. */
    public static void syncWithItsFolder(Path file) throws IOException {
        Path folder = file.toAbsolutePath().resolveSibling(".");
        for (Path each : List.of(file, folder, folder.resolve(".."))) {
            syncFolder(each);
        }
    }

    @Override
    public List<Long> files() throws IOException {
        try (var files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("\\d{12}\\" + SUFFIX))
                    .map(name -> Long.parseLong(name.replace(SUFFIX, "")))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public byte[] read(long file) throws IOException {
        return Files.readAllBytes(pathOf(file));
    }

    @Override
    public void create(long file) throws IOException {
        Files.createFile(pathOf(file));
        syncFolder(folder);
    }

    @Override
    public void append(long file, byte[] bytes, int length) throws IOException {
        FileChannel channel = channelOf(file);
        for (var rest = ByteBuffer.wrap(bytes, 0, length); rest.hasRemaining(); ) {
            unsyncedBytes += channel.write(rest);
        }
    }

    @Override
    public void sync(long file) throws IOException {
        FileChannel channel = channelOf(file);
        long bytes = unsyncedBytes;
        unsyncedBytes = 0;
        try {
            channel.force(false);
        } catch (IOException failure) {
            // Linux goes on giving those bytes from its cache, and no later sync writes them.
            try {
                channel.truncate(channel.size() - bytes);
            } catch (IOException too) {
                failure.addSuppressed(too);
            }
            throw failure;
        }
    }

    @Override
    public void truncate(long file, int length) throws IOException {
        channelOf(file).truncate(length).force(true);
        unsyncedBytes = 0;
    }

    @Override
    public void delete(long file) throws IOException {
        if (file == openFile) {
            close();
        }
        Files.delete(pathOf(file));
        syncFolder(folder);
    }

    @Override
    public String nameOf(long file) {
        return pathOf(file).toString();
    }

    @Override
    public void close() throws IOException {
        if (open != null) {
            open.close();
            open = null;
        }
    }

    private FileChannel channelOf(long file) throws IOException {
        if (open == null || file != openFile) {
            close();
            open = FileChannel.open(pathOf(file), APPEND);
            openFile = file;
            unsyncedBytes = 0;
        }
        return open;
    }

    private Path pathOf(long file) {
        return folder.resolve(String.format(Locale.ROOT, "%012d%s", file, SUFFIX));
    }
}
