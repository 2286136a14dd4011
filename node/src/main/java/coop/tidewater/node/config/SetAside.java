package coop.tidewater.node.config;

import static coop.tidewater.node.config.FlatFolders.filesIn;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.TornLog;
import coop.tidewater.node.log.FolderDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** What a node keeps in its {@link DataFolder} for inspection: damaged ledgers and logs, and the evidence of a divergence. */
public final class SetAside {
    private static final String DAMAGED_LEDGER = "ledger-damaged";
    private static final String UNREADABLE = "UNREADABLE";
    private static final String ACCOUNT = "account.txt";
    private static final Pattern SET_ASIDE = Pattern.compile(
            DAMAGED_LEDGER + "|" + DataFolder.VERSION_1_EVENTS + "|(ledger-damaged|events-damaged|evidence)-\\d+");

    private final DataFolder data;
    private final Path folder;

    SetAside(DataFolder data, Path folder) {
        this.data = data;
        this.folder = folder;
    }

    /** Keeps a damaged log for inspection, under the name that is returned. */
    public Path setEventsAside() throws IOException {
        return moveAside(data.events(), unused("events-damaged-"));
    }

    public boolean hasDamagedLedger() {
        return data.has(DAMAGED_LEDGER);
    }

    /**
     * Keeps the ledger for inspection, and leaves the node without one. An earlier one stays too, since it may hold the last copy of something.
     * The event log and the record of what the key has signed have checksums of their own, so the node still trusts them.
     */
    public Path setLedgerAside() throws IOException {
        Path aside = folder.resolve(DAMAGED_LEDGER);
        if (hasDamagedLedger()) {
            Files.move(aside, unused(DAMAGED_LEDGER + "-"));
        }
        moveAside(data.ledger(), aside);
        FolderDisk.syncFolder(folder);
        return aside;
    }

    /** The same for one that may be read again some day. */
    public Path setUnreadableLedgerAside() throws IOException {
        Files.write(data.ledger().resolve(UNREADABLE), new byte[0]);
        return setLedgerAside();
    }

    /**
     * A file may become readable again, and earlier releases took a {@link TornLog} for damage. Such a ledger is the node's again, unless it
     * has got another state since.
     */
    void takeBackSoundLedger() throws IOException {
        for (Path aside : filesIn(folder)) {
            if (String.valueOf(aside.getFileName()).startsWith(DAMAGED_LEDGER) && isToBeTakenBack(aside)) {
                data.replaceLedgerBy(aside);
                TornLog.mend(data.ledger());
                break;
            }
        }
        Files.deleteIfExists(data.ledger().resolve(UNREADABLE));
    }

    /** What was set aside may lie on bad sectors, and must not keep the node from starting. */
    private boolean isToBeTakenBack(Path aside) {
        try {
            if (!(Files.exists(aside.resolve(UNREADABLE)) || TornLog.isOnlyFaultIn(aside))
                    || RocksStore.hasCheckpoint(data.ledger())) {
                return false;
            }
            RocksStore.requireSound(aside);
            return true;
        } catch (StoreException unreadable) {
            return false;
        }
    }

    /** Keeps an account of what went wrong, with the events that the node had ordered, in the folder that is returned. */
    public Path keepEvidence(String account) throws IOException {
        Path evidence = Files.createDirectories(unused("evidence-"));
        Files.writeString(evidence.resolve(ACCOUNT), account + "\n", CREATE, WRITE, SYNC);
        for (Path segment : filesIn(data.events())) {
            FlatFolders.share(segment, evidence.resolve(segment.getFileName()));
        }
        return evidence;
    }

    /** Named for the time. */
    private Path unused(String prefix) {
        long millis = System.currentTimeMillis();
        while (data.has(prefix + millis)) {
            millis++;
        }
        return folder.resolve(prefix + millis);
    }

    private static Path moveAside(Path from, Path to) throws IOException {
        return Files.move(Files.setLastModifiedTime(from, FileTime.from(Instant.now())), to);
    }

    /** Deletes the events and the ledger that were set aside before that time, and gives their folders, which stay as a record. */
    public List<Path> emptySetAside(Instant before) throws IOException {
        var emptied = new ArrayList<Path>();
        for (Path aside : filesIn(folder)) {
            if (SET_ASIDE.matcher(String.valueOf(aside.getFileName())).matches()
                    && Files.getLastModifiedTime(aside).toInstant().isBefore(before)) {
                List<Path> files = filesIn(aside).stream()
                        .filter(file -> !file.endsWith(ACCOUNT))
                        .toList();
                for (Path file : files) {
                    Files.delete(file);
                }
                if (!files.isEmpty()) {
                    emptied.add(aside);
                }
            }
        }
        return emptied;
    }
}
