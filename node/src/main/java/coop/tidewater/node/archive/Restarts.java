package coop.tidewater.node.archive;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.client.Verifier;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.state.Reach;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * A rescue may give up certified blocks, and the pages that they filled. Its restart then takes the first one's height. So at each restart
 * an archive goes back, once, to what came before, and follows the network again from there.
 */
final class Restarts {
    private static final System.Logger LOG = System.getLogger(Restarts.class.getName());

    private final ArchiveStore store;
    private final Verifier verifier;
    private final CheckedArchive own;

    /** The archive has gone back at every restart among so many changes of roster. */
    private int passedChanges;

    Restarts(ArchiveStore store, Verifier verifier) {
        this.store = store;
        this.verifier = verifier;
        this.own = new CheckedArchive(store, verifier);
    }

    /** The first that is known, and at which the archive has still to go back. */
    synchronized Optional<BlockHeader> due() {
        if (passedChanges < verifier.rosterCount() - 1) {
            List<EpochChange> changes =
                    verifier.lineage(verifier.rosterCount() - 1L).changes();
            for (; passedChanges < changes.size(); passedChanges++) {
                EpochChange change = changes.get(passedChanges);
                if (change.isRestart() && !isStored(markOf(change.lastBlock().header()))) {
                    return Optional.of(change.lastBlock().header());
                }
            }
        }
        return Optional.empty();
    }

    /** The last step of going back. All before it may be done again after a crash. */
    void markPassed(BlockHeader restart) {
        store.put(markOf(restart), restart.hash(verifier.network()).bytes());
    }

    private static String markOf(BlockHeader restart) {
        return String.format(Locale.ROOT, "restarts/%09d/passed-%d", restart.epoch(), restart.height());
    }

    /** A file with a bad sector is there. Of a store that fails it is not known, and that is thrown. */
    private boolean isStored(String name) {
        return store.size(name).isPresent() || store.range(name, 0, 1).isPresent();
    }

    /**
     * Gives the part of that reach which the restart cannot have changed. Nothing else may write to the store meanwhile.
     *
     * @param released as of the restart, or later
     */
    Reach clearFrom(BlockHeader restart, Reach held, Reach released) {
        boolean hasGivenUp = hasGivenUpBlocks(Segment.numberOf(restart.height()));
        if (hasGivenUp) {
            setAsideBlocks(restart, released.height());
        }
        for (long epoch = verifier.rosterCount() - 1L; isStored(CheckedArchive.epochName(epoch)); epoch++) {
            store.delete(CheckedArchive.epochName(epoch));
        }
        if (Curator.attempt(own::waived).isEmpty()) {
            store.delete(CheckedArchive.WAIVER);
        }
        return new Reach(
                Math.min(held.height(), Segment.numberOf(restart.height()) * Segment.BLOCKS),
                Math.min(held.pages(), clearPagesFrom(restart, held.pages(), released.pages(), hasGivenUp)));
    }

    private boolean hasGivenUpBlocks(long segment) {
        return bytesOf(segment).stream()
                .flatMap(bytes -> Segment.remainsOf(bytes).stream())
                .anyMatch(block -> verifier.isGivenUp(block.header()));
    }

    private Optional<byte[]> bytesOf(long segment) {
        return Curator.attempt(() -> store.get(Segment.nameOf(segment)).orElseThrow());
    }

    /**
     * They may be the only record of the lost receipts. If they hold the end of an epoch, the later ones may pass for blocks of the new
     * roster. So the segments after the restart's are deleted unless they are released, the last one first in case of a crash.
     */
    private void setAsideBlocks(BlockHeader restart, long releasedHeight) {
        long first = Segment.numberOf(restart.height());
        long last = first;
        while (isStored(Segment.nameOf(last + 1))) {
            last++;
        }
        for (long segment = last; segment >= first; segment--) {
            String name = Segment.nameOf(segment);
            boolean isToGo = segment > first && Segment.firstHeightOf(segment) > releasedHeight;
            if (isToGo || hasGivenUpBlocks(segment)) {
                String copy = String.format(Locale.ROOT, "restarts/%09d/%s", restart.epoch(), name);
                bytesOf(segment).ifPresent(bytes -> {
                    store.put(copy, bytes);
                    LOG.log(WARNING, name + " has blocks that a rescue has given up. It is kept as " + copy);
                    if (isToGo) {
                        store.delete(name);
                    }
                });
            }
        }
    }

    /**
     * Gives a number of pages that were full before the restart. A later one may not be full yet, so that no node could replace it when
     * one of its posts is erased. It is deleted unless it proves itself, or is released: then it is full, and may be the only copy.
     */
    private long clearPagesFrom(BlockHeader restart, long heldPages, long releasedPages, boolean hasGivenUp) {
        long end = heldPages;
        while (LongStream.range(end, end + Archiver.PAGES_AT_ONCE)
                .anyMatch(page -> isStored(ArchivedPosts.pageName(page)))) {
            end++;
        }
        for (; end > 0; end--) {
            long page = end - 1;
            Optional<Long> provedHeight = Curator.attempt(
                    () -> own.page(page).answer().anchor().header().height());
            if (provedHeight.filter(height -> height < restart.height()).isPresent()) {
                break;
            }
            if ((hasGivenUp || provedHeight.isEmpty()) && page >= releasedPages) {
                store.delete(ArchivedPosts.pageName(page));
            }
        }
        return end;
    }
}
