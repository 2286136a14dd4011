package coop.tidewater.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A folder that can lose power. The process that writes it runs under {@code note-syncs.c}, which notes every sync. Losing power
 * then cuts each file back to its length at its last sync, and gives each folder the entries that it had at its own last sync, so
 * that unsynced creations, renamings and deletions are undone. It does not undo writes in place: a node only ever appends.
 */
public final class VolatileDisk {
    private static final String SYNCED = "synced";
    private static final String LISTING = "listing";

    private final Path folder;
    private final Path listings;
    private final Path shim;

    /** Takes all that the folder holds now as synced. */
    public VolatileDisk(Path folder, Path shim) throws IOException {
        this(folder.toRealPath(), folder.toRealPath().resolveSibling(folder.getFileName() + "-listings"), shim);
        syncAll();
    }

    private VolatileDisk(Path folder, Path listings, Path shim) {
        this.folder = folder;
        this.listings = listings;
        this.shim = shim;
    }

    /** For tools in other languages: {@code build-shim FOLDER}, or {@code sync-all|lose-power FOLDER LISTINGS SHIM}. */
    public static void main(String[] words) throws IOException, InterruptedException {
        if (words[0].equals("build-shim")) {
            System.out.println(buildShim(Path.of(words[1])));
            return;
        }
        var disk = new VolatileDisk(Path.of(words[1]), Path.of(words[2]), Path.of(words[3]));
        switch (words[0]) {
            case "sync-all" -> disk.syncAll();
            case "lose-power" ->
                System.out.println(disk.losePower().values().stream().reduce(0L, Long::sum));
            default -> throw new IllegalArgumentException("there is no command called " + words[0]);
        }
    }

    /** Compiles the library that notes syncs into that folder, or says why this machine cannot emulate a power loss. */
    public static Path buildShim(Path folder) throws IOException, InterruptedException {
        try {
            Path shim = Shims.build("note-syncs", folder);
            note(shim, SYNCED, "0");
            return shim;
        } catch (IOException impossible) {
            throw new IOException(
                    "power_loss on one machine needs Linux, a C compiler called cc, and extended attributes in %s: %s"
                            .formatted(folder, impossible.getMessage()),
                    impossible);
        }
    }

    /** What to put before the command that writes the folder. */
    public List<String> commandPrefix() {
        return List.of("env", "LD_PRELOAD=" + shim, "COMMONS_DISK=" + folder, "COMMONS_LISTINGS=" + listings);
    }

    /** Takes all that the folder holds now as synced. No process may be writing it. */
    public void syncAll() throws IOException {
        Folders.delete(listings);
        Files.createDirectory(listings);
        list(Files.createDirectories(folder));
    }

    /** Discards all that was not synced, and returns the bytes that were cut from each file. No process may be writing them. */
    public Map<Path, Long> losePower() throws IOException {
        Path listing = Path.of(noted(folder, LISTING, ""));
        Folders.delete(folder);
        Map<Path, Long> lostBytes = new TreeMap<>();
        restore(listing, folder, lostBytes);
        syncAll();
        return lostBytes;
    }

    private Path list(Path synced) throws IOException {
        Path listing = Files.createTempDirectory(listings, "");
        note(synced, LISTING, listing.toString());
        for (Path entry : Folders.entriesOf(synced)) {
            Path link = listing.resolve(entry.getFileName());
            if (Files.isDirectory(entry)) {
                Files.createSymbolicLink(link, list(entry));
            } else {
                note(Files.createLink(link, entry), SYNCED, String.valueOf(Files.size(entry)));
            }
        }
        return listing;
    }

    private void restore(Path listing, Path restored, Map<Path, Long> lostBytes) throws IOException {
        Files.createDirectory(restored);
        for (Path link : Folders.entriesOf(listing)) {
            Path entry = restored.resolve(link.getFileName());
            if (Files.isDirectory(link)) {
                restore(link, entry, lostBytes);
            } else {
                long cutBytes = cutBack(Files.createLink(entry, link));
                if (cutBytes > 0) {
                    lostBytes.put(folder.relativize(entry), cutBytes);
                }
            }
        }
    }

    private static long cutBack(Path file) throws IOException {
        long syncedBytes = Long.parseLong(noted(file, SYNCED, "0"));
        long lostBytes = Math.max(0, Files.size(file) - syncedBytes);
        if (lostBytes > 0) {
            try (FileChannel channel = FileChannel.open(file, WRITE)) {
                channel.truncate(syncedBytes);
            }
        }
        return lostBytes;
    }

    private static void note(Path path, String name, String value) throws IOException {
        notesOn(path).write(name, UTF_8.encode(value));
    }

    private static String noted(Path path, String name, String otherwise) throws IOException {
        UserDefinedFileAttributeView notes = notesOn(path);
        if (!notes.list().contains(name)) {
            return otherwise;
        }
        ByteBuffer value = ByteBuffer.allocate(notes.size(name));
        notes.read(name, value);
        return new String(value.array(), UTF_8);
    }

    private static UserDefinedFileAttributeView notesOn(Path path) {
        return Files.getFileAttributeView(path, UserDefinedFileAttributeView.class);
    }
}
