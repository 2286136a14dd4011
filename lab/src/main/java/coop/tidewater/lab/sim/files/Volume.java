package coop.tidewater.lab.sim.files;

import coop.tidewater.ledger.store.MemoryStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One machine's disk in memory, which {@link java.nio.file.Files} works on. It can fill up, lose power, and have its user die at any change. */
public final class Volume {
    private final RandomGenerator random;
    private final Inode.Folder root = new Inode.Folder();
    private final VolumeFileSystem files = new VolumeFileSystem(this);
    private long changesUntilDeath = Long.MAX_VALUE;
    private boolean isFull;

    /** A file or folder as it was at one moment, or its absence. */
    public static final class Backup {
        public static final Backup NOTHING = new Backup(null);

        private final @Nullable Inode contents;

        private Backup(@Nullable Inode contents) {
            this.contents = contents;
        }
    }

    public Volume(RandomGenerator random) {
        this.random = random;
    }

    public Path path(String path) {
        return files.getPath(path);
    }

    /** The change after so many more fails, as do all later ones until the next {@link #revive}. */
    public void dieAfter(long changes) {
        changesUntilDeath = Math.min(changesUntilDeath, changes);
    }

    public boolean hasDied() {
        return changesUntilDeath < 0;
    }

    public void revive() {
        changesUntilDeath = Long.MAX_VALUE;
    }

    public void losePower() {
        root.losePower(random);
    }

    public void setFull(boolean isFull) {
        this.isFull = isFull;
    }

    public long freeBytes() {
        return isFull ? 0 : Long.MAX_VALUE;
    }

    public Backup backUp(Path path) {
        Inode found = find(path);
        return new Backup(found == null ? null : found.copy());
    }

    /** The least that a loss of power would leave of it, if its own name is durable. */
    public Backup backUpSynced(Path path) {
        Inode found = find(path);
        return new Backup(found == null ? null : found.copyOfSynced());
    }

    /** Durably, in place of whatever is there. */
    public void restore(Path path, Backup backup) throws IOException {
        Inode contents = backup.contents;
        Inode.Folder parent = parentOf(path);
        parent.change(entries -> entries.compute(nameOf(path), (_, _) -> contents == null ? null : contents.copy()));
        parent.sync();
    }

    /** The database that this file stands for. A new one is durable at once, with its folder. */
    public MemoryStore database(Path file, Supplier<MemoryStore> ifNew) throws IOException {
        if (find(file) instanceof Inode.Database(MemoryStore store)) {
            return store;
        }
        beforeGrowing();
        restore(file, new Backup(new Inode.Database(ifNew.get())));
        parentOf(file.resolveSibling(".")).sync();
        return database(file, ifNew);
    }

    public void beforeChange() throws IOException {
        if (changesUntilDeath-- <= 0) {
            throw new IOException("the process has died");
        }
    }

    public void beforeGrowing() throws IOException {
        beforeChange();
        if (isFull) {
            throw new IOException("No space left on device");
        }
    }

    /** How many of the bytes of a write arrive. */
    int fitting(int bytes) {
        return hasDied() || isFull ? 0 : changesUntilDeath == 0 ? random.nextInt(bytes + 1) : bytes;
    }

    @Nullable
    Inode find(Path path) {
        Inode at = root;
        for (Path name : path.toAbsolutePath().normalize()) {
            at = at instanceof Inode.Folder folder ? folder.entries().get(name.toString()) : null;
        }
        return at;
    }

    Inode get(Path path) throws IOException {
        Inode found = find(path);
        if (found == null) {
            throw new NoSuchFileException(path.toString());
        }
        return found;
    }

    Inode.Folder folder(Path path) throws IOException {
        if (get(path) instanceof Inode.Folder folder) {
            return folder;
        }
        throw new NotDirectoryException(path.toString());
    }

    Inode.Folder parentOf(Path path) throws IOException {
        return folder(path.normalize().resolveSibling("."));
    }

    static String nameOf(Path path) {
        return String.valueOf(path.normalize().getFileName());
    }
}
