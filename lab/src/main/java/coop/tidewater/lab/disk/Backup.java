package coop.tidewater.lab.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * A copy of a node's folder as it was at one instant. The node need be frozen only while its files are linked and measured: it
 * only ever appends, so their beginnings can be copied afterwards.
 */
public final class Backup {
    /** RocksDB's tables, which are the bulk. One that was complete never changes, and one that was not is never read. */
    private static final String UNCHANGING_SUFFIX = ".sst";

    private final Path folder;
    private final Path copy;
    private final Map<Path, Long> lengthsToCopy = new HashMap<>();

    /** Nothing may write the folder meanwhile. */
    public Backup(Path folder) throws IOException {
        this.folder = folder;
        this.copy = Files.createTempDirectory(folder.resolve("..").toRealPath(), "backup-");
        link(folder, copy);
    }

    /** Parts the copy from the files that the node goes on writing. */
    public void finish() throws IOException {
        for (var file : lengthsToCopy.entrySet()) {
            try (FileChannel live = FileChannel.open(file.getKey())) {
                Files.delete(file.getKey());
                try (FileChannel own = FileChannel.open(file.getKey(), CREATE_NEW, WRITE)) {
                    own.transferFrom(live, 0, file.getValue());
                }
            }
        }
    }

    /** Puts the copy in the folder's place, once. */
    public void restore() throws IOException {
        Folders.delete(folder);
        Files.move(copy, folder);
    }

    private void link(Path from, Path to) throws IOException {
        for (Path entry : Folders.entriesOf(from)) {
            Path twin = to.resolve(entry.getFileName());
            try {
                if (Files.isDirectory(entry)) {
                    link(entry, Files.createDirectory(twin));
                } else if (!Files.createLink(twin, entry).toString().endsWith(UNCHANGING_SUFFIX)) {
                    lengthsToCopy.put(twin, Files.size(twin));
                }
            } catch (NoSuchFileException justDeleted) {
                // The node was frozen in the middle of deleting it.
            }
        }
    }
}
