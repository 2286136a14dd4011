package coop.tidewater.node.config;

import static coop.tidewater.node.config.FlatFolders.delete;
import static coop.tidewater.node.config.FlatFolders.filesIn;
import static coop.tidewater.node.config.FlatFolders.renameDurably;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import coop.tidewater.ledger.archive.Checksum;
import coop.tidewater.ledger.store.TornLog;
import coop.tidewater.ledger.store.UnwrittenSectors;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.migrate.V1Log;
import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A node's data, locked against a second process and tied to one seat of one network. */
public final class DataFolder implements Closeable {
    private static final String LOCK = "lock";
    private static final String OWNER = "owner";
    private static final String EVENTS = "events";
    private static final String LEDGER = "ledger";
    static final String VERSION_1_EVENTS = "events-v1";
    private static final String SCRATCH = "scratch";
    private static final String SCRATCH_COPY = "scratch-copy";
    private static final String NEXT_LEDGER = "ledger-next";
    private static final String VERSION = "version";
    private static final String FIRST_OPEN_EPOCH = "first-open-epoch";
    private static final String FOUNDED = "founded";
    private static final String RESTORED = "restored";

    /** Closing any channel to a file drops the whole process's lock on it, so a second one must not even be opened. */
    private static final Set<Path> LOCKED_IN_THIS_PROCESS = ConcurrentHashMap.newKeySet();

    private final Path folder;
    private final FileChannel lock;

    private DataFolder(Path folder, FileChannel lock) {
        this.folder = folder;
        this.lock = lock;
    }

    public static DataFolder open(Path folder, Hash network, int id) {
        try {
            DataFolder data = lock(Files.createDirectories(folder).toRealPath());
            try {
                data.claim("node " + id + " of network " + network);
                data.takeNextLedger();
            } catch (IOException | SetupException e) {
                data.close();
                throw e;
            }
            return data;
        } catch (IOException e) {
            throw SetupException.cannot("use the data folder " + folder, e);
        }
    }

    /** For a command that writes in a node's folder. Root could, but the node's own user could not change what it leaves. */
    public static void requireOwnedByThisUser(Path folder) throws IOException {
        Path nearest = folder.toAbsolutePath();
        while (!Files.exists(nearest)) {
            nearest = nearest.resolve("..").normalize();
        }
        if ("root".equals(System.getProperty("user.name"))
                && !Files.getAttribute(nearest, "unix:uid").equals(0)) {
            String owner = Files.getOwner(nearest).getName();
            throw new SetupException("the folder " + nearest + " belongs to the user " + owner
                    + ". Run this as that user: sudo -u " + owner + " ...");
        }
    }

    /** Whether it is some node's already. Opening any other makes it so. */
    public static boolean isClaimed(Path folder) {
        return Files.exists(folder.resolve(OWNER)) || Files.exists(folder.resolve(EVENTS));
    }

    /** A start that failed may have left a ledger without any table. */
    public static boolean hasLedger(Path folder) throws IOException {
        return filesIn(folder.resolve(LEDGER)).stream().anyMatch(FlatFolders::isTable);
    }

    /** Whether a node is running on it. */
    public static boolean isInUse(Path folder) throws IOException {
        if (!Files.exists(folder.resolve(LOCK))) {
            return false;
        }
        try (DataFolder _ = lock(folder.toRealPath())) {
            return false;
        } catch (SetupException locked) {
            return true;
        }
    }

    private static DataFolder lock(Path folder) throws IOException {
        if (LOCKED_IN_THIS_PROCESS.add(folder)) {
            FileChannel file = null;
            boolean isLocked = false;
            try {
                file = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
                isLocked = file.tryLock() != null;
                if (isLocked) {
                    return new DataFolder(folder, file);
                }
            } finally {
                if (!isLocked) {
                    unlock(folder, file);
                }
            }
        }
        throw new SetupException("the data folder " + folder + " is locked: another node is running on it");
    }

    private void claim(String owner) throws IOException {
        if (!isClaimed(folder)) {
            write(OWNER, owner + "\n");
            FolderDisk.syncFolder(folder.resolve(".."));
        }
        // Another node's log holds some of this one's events, and would pass for the last that it signed.
        if (!has(OWNER)) {
            throw new SetupException("the data folder " + folder
                    + " has events but no owner file: put that file back, or start with an empty folder");
        }
        String found = read(OWNER);
        if (!found.equals(owner)) {
            throw new SetupException("the data folder " + folder + " belongs to " + found + ", not to " + owner);
        }
        Version.adviceFor(version()).ifPresent(advice -> {
            throw new SetupException(advice);
        });
    }

    /** The highest version of the protocol that the node has reached. */
    public int version() throws IOException {
        try {
            return has(VERSION)
                    ? Settings.wholeNumber(Version.FIRST, Integer.MAX_VALUE).apply(read(VERSION))
                    : Version.FIRST;
        } catch (IllegalArgumentException | CharacterCodingException damaged) {
            throw new SetupException(folder.resolve(VERSION)
                    + " is damaged. If no newer release than this has run on the folder, delete it");
        }
    }

    /** Whether its node has yet to learn that the network has left a retired version. Until then the folder is the old release's. */
    public boolean awaitsTheMove(Genesis genesis) throws IOException {
        return Version.isRetired(genesis.roster().version()) && Version.isRetired(version());
    }

    /** To be called before anything is done under that version of the protocol. */
    public void raiseVersion(int version) throws IOException {
        if (version > version()) {
            write(VERSION, version + "\n");
        }
    }

    /** Those before it are known to have ended, though the ledger may not have come so far. What is forgotten here is learnt again. */
    public long firstOpenEpoch() throws IOException {
        try {
            return has(FIRST_OPEN_EPOCH)
                    ? Decoder.whole(
                            Checksum.removed(Files.readAllBytes(folder.resolve(FIRST_OPEN_EPOCH))), Decoder::varint)
                    : 0;
        } catch (MalformedException damaged) {
            return 0;
        }
    }

    public void raiseFirstOpenEpoch(long epoch) throws IOException {
        if (epoch > firstOpenEpoch()) {
            write(FIRST_OPEN_EPOCH, Checksum.added(new Encoder().varint(epoch).toBytes()));
        }
    }

    /**
     * Makes what version 1 has left here fit for this release, and does nothing if there is none. The ledger's newest blocks are run on a
     * copy, so the folder is as it was unless they lead to the certified root. Cut short at any moment, it is simply done again.
     */
    public void carryOver(Genesis genesis) throws IOException {
        carryOver(genesis, _ -> true);
    }

    /** Takes the copy further under version 1's rules, before it becomes the folder's ledger. */
    public interface Continuation {
        /** False to drop the copy, and leave the folder as it is. */
        boolean accepts(V1Ledger copy) throws IOException;
    }

    /** Says whether the ledger is this release's now. */
    public boolean carryOver(Genesis genesis, Continuation goOn) throws IOException {
        if (V1Ledger.isIn(ledger())) {
            Path copy = copyLedgerToScratch();
            try {
                try (V1Ledger old = V1Ledger.open(genesis, copy)) {
                    if (!goOn.accepts(old)) {
                        return false;
                    }
                }
                raiseVersion(Version.oldest());
                renameDurably(copy, folder.resolve(NEXT_LEDGER));
            } finally {
                delete(copy);
            }
            takeNextLedger();
        }
        if (V1Log.isIn(events())) {
            Path kept = folder.resolve(VERSION_1_EVENTS);
            if (V1Log.isIn(kept)) {
                throw new SetupException(
                        events() + " and " + kept + " both hold a log of version 1, as if a backup had been"
                                + " copied over this folder. Restore it into an empty one");
            }
            raiseVersion(Version.oldest());
            renameDurably(Files.setLastModifiedTime(events(), FileTime.from(Instant.now())), kept);
        }
        return true;
    }

    /** A ledger gets that name only when it is whole and durable, and from then on it is the node's. */
    private void takeNextLedger() throws IOException {
        if (has(NEXT_LEDGER)) {
            delete(ledger());
            renameDurably(folder.resolve(NEXT_LEDGER), ledger());
        }
    }

    /** Where version 1's event log is, if there is one: before it is carried over, or after. */
    public Path version1Events() throws IOException {
        return V1Log.isIn(events()) ? events() : folder.resolve(VERSION_1_EVENTS);
    }

    public Path events() {
        return eventsIn(folder);
    }

    /** Such a file loses its name as soon as it is open. */
    public Path spilledPayloads() {
        return folder.resolve("spilled-payloads");
    }

    /** This seat's shards of history. It may be a link to a cheaper disk. */
    public Path shards() {
        return shardsIn(folder);
    }

    static Path shardsIn(Path folder) {
        return folder.resolve("shards");
    }

    static Path eventsIn(Path folder) {
        return folder.resolve(EVENTS);
    }

    public Path ledger() {
        return ledgerIn(folder);
    }

    public static Path ledgerIn(Path folder) {
        return folder.resolve(LEDGER);
    }

    /** What the folder says of its own event log. The marks are version 1's files, which that release must read until it has moved. */
    public enum Origin {
        /** The log lacks own events because the network, or the key, is new. */
        NEW,
        /** The log speaks for itself. Without an own event it may be a wiped one. */
        CONTINUED,
        /** The log may lack events that the node has signed. */
        RESTORED;

        /** Whether nothing speaks against taking it that the log holds the last thing that the node signed. */
        public boolean remembers(boolean holdsOwnEvent) {
            return this == NEW || (this == CONTINUED && holdsOwnEvent);
        }
    }

    public Origin origin() {
        if (has(RESTORED)) {
            return Origin.RESTORED;
        }
        return has(FOUNDED) ? Origin.NEW : Origin.CONTINUED;
    }

    /** The mark of a restored folder prevails and goes last, so a crash leaves the old origin or the new. */
    public void declare(Origin origin) throws IOException {
        switch (origin) {
            case RESTORED -> write(RESTORED, "This folder may lack events that the node has signed.\n");
            case NEW -> {
                write(FOUNDED, "This node has signed nothing yet.\n");
                remove(RESTORED);
            }
            case CONTINUED -> {
                remove(FOUNDED);
                remove(RESTORED);
            }
        }
    }

    public SetAside aside() {
        return new SetAside(this, folder);
    }

    void replaceLedgerBy(Path other) throws IOException {
        renameDurably(other, folder.resolve(NEXT_LEDGER));
        takeNextLedger();
    }

    /** To be called before the ledger is read, so that no torn write passes for damage. */
    public void mendTornLedger() throws IOException {
        UnwrittenSectors.mend(ledger());
        aside().takeBackSoundLedger();
    }

    /** A place for the ledger that an audit founds, with nothing in it. Any copy of the ledger is deleted too. */
    public Path clearScratch() throws IOException {
        delete(folder.resolve(SCRATCH_COPY));
        return delete(folder.resolve(SCRATCH));
    }

    /** The copy shares no file with the ledger, since others can write to it. It has that name only once it is whole. */
    public void lendLedger(Path copy) throws IOException {
        Path draft = FlatFolders.copy(ledger(), delete(copy.resolveSibling(copy.getFileName() + ".new")));
        Files.move(draft, delete(copy), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Copies another node's ledger into the {@linkplain #clearScratch scratch folder}. */
    public Path borrowLedger(Path lent) throws IOException {
        Path copy = FlatFolders.copy(lent, clearScratch());
        UnwrittenSectors.mend(copy);
        TornLog.mend(copy);
        return copy;
    }

    /** In place of the node's own, which is deleted. */
    public void keepBorrowedLedger() throws IOException {
        replaceLedgerBy(folder.resolve(SCRATCH));
    }

    /** A copy of the ledger, which shares its large files. */
    public Path copyLedgerToScratch() throws IOException {
        Path copy = FlatFolders.copyLedger(ledger(), delete(folder.resolve(SCRATCH_COPY)));
        UnwrittenSectors.mend(copy);
        TornLog.mend(copy);
        return copy;
    }

    /** Leaves the reason for a halt where it outlasts the process. */
    public void recordHalt(String reason) throws IOException {
        write("halted", reason + "\n");
    }

    /** What a rescue keeps between its steps. */
    public enum RescueFile {
        NOTES("rescue-notes"),
        ENDORSED("rescue-endorsed-2"),
        LOCK("rescue-lock");

        private final String fileName;

        RescueFile(String fileName) {
            this.fileName = fileName;
        }
    }

    public Optional<byte[]> read(RescueFile file) throws IOException {
        Path path = folder.resolve(file.fileName);
        try {
            return has(file.fileName) ? Optional.of(Checksum.removed(Files.readAllBytes(path))) : Optional.empty();
        } catch (MalformedException damaged) {
            throw new SetupException(path + " is damaged. Delete it, and offer again."
                    + " If this node has endorsed a plan for the present epoch before, tell the other operators");
        }
    }

    public void write(RescueFile file, byte[] contents) throws IOException {
        write(file.fileName, Checksum.added(contents));
    }

    public long writtenMillis(RescueFile file) throws IOException {
        return Files.getLastModifiedTime(folder.resolve(file.fileName)).toMillis();
    }

    public void remove(RescueFile file) throws IOException {
        remove(file.fileName);
    }

    private void remove(String name) throws IOException {
        if (Files.deleteIfExists(folder.resolve(name))) {
            FolderDisk.syncFolder(folder);
        }
    }

    boolean has(String name) {
        try {
            return FlatFolders.exists(folder.resolve(name));
        } catch (IOException e) {
            throw SetupException.cannot("look for " + folder.resolve(name), e);
        }
    }

    private String read(String name) throws IOException {
        return Files.readString(folder.resolve(name)).strip();
    }

    private void write(String name, String text) throws IOException {
        write(name, text.getBytes(UTF_8));
    }

    private void write(String name, byte[] contents) throws IOException {
        Path draft = folder.resolve(name + ".new");
        Files.deleteIfExists(draft);
        Files.write(draft, contents, CREATE, WRITE, SYNC);
        Files.move(draft, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        FolderDisk.syncFolder(folder);
    }

    @Override
    public void close() throws IOException {
        unlock(folder, lock);
    }

    private static void unlock(Path folder, @Nullable FileChannel file) throws IOException {
        if (file != null) {
            file.close();
        }
        LOCKED_IN_THIS_PROCESS.remove(folder);
    }
}
