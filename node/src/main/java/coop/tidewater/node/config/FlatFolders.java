package coop.tidewater.node.config;

import coop.tidewater.node.log.FolderDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Folders that hold only files, as a ledger's and an event log's do. One that does not exist counts as empty. */
final class FlatFolders {
    private FlatFolders() {}

    /** {@link Files#exists} says no to a file that the disk has only failed to look up. */
    static boolean exists(Path path) throws IOException {
        try {
            path.getFileSystem().provider().checkAccess(path);
            return true;
        } catch (NoSuchFileException absent) {
            return false;
        }
    }

    static List<Path> filesIn(Path folder) throws IOException {
        if (!exists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }

    static Path delete(Path folder) throws IOException {
        for (Path file : filesIn(folder)) {
            Files.delete(file);
        }
        Files.deleteIfExists(folder);
        return folder;
    }

    static boolean isTable(Path file) {
        return file.toString().endsWith(".sst");
    }

    /** RocksDB never changes a table's file, so those are shared where they can be. */
    static Path copyLedger(Path ledger, Path copy) throws IOException {
        Files.createDirectories(copy);
        for (Path file : filesIn(ledger)) {
            Path twin = copy.resolve(file.getFileName());
            if (isTable(file)) {
                share(file, twin);
            } else {
                Files.copy(file, twin);
            }
        }
        return copy;
    }

    static Path copy(Path folder, Path copy) throws IOException {
        Files.createDirectories(copy);
        for (Path file : filesIn(folder)) {
            Files.copy(file, copy.resolve(String.valueOf(file.getFileName())));
        }
        return copy;
    }

    /** Takes no room, where the file can have a second name. */
    static void share(Path file, Path twin) throws IOException {
        try {
            Files.createLink(twin, file);
        } catch (IOException | UnsupportedOperationException cannotLink) {
            Files.copy(file, twin);
        }
    }

    /** Gives a folder another name in the same parent. After a loss of power it has one of the two, and all of its contents. */
    static void renameDurably(Path from, Path to) throws IOException {
        for (Path file : filesIn(from)) {
            FolderDisk.syncFolder(file);
        }
        FolderDisk.syncFolder(from);
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        FolderDisk.syncFolder(to.resolveSibling("."));
    }
}
