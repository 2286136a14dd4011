package coop.tidewater.node.archive;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.client.Verifier;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.ledger.archive.UnreadableException;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.state.Reach;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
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

    /** Without a progress that lists them, only the marks say at which restarts it has gone back. */
    private final boolean goesByMarks;

    /** Those of the history that the store holds. */
    private final List<RestartPoint> passed;

    Restarts(ArchiveStore store, Verifier verifier, Optional<List<RestartPoint>> saved) {
        this.store = store;
        this.verifier = verifier;
        this.own = new CheckedArchive(store, verifier);
        this.goesByMarks = saved.isEmpty();
        this.passed = new ArrayList<>(saved.orElse(List.of()));
    }

    /** The first that is known, and at which the archive has still to go back. */
    synchronized Optional<BlockHeader> due() {
        for (BlockHeader restart : known()) {
            if (!passed.contains(pointOf(restart))) {
                if (!goesByMarks || !isMarked(restart)) {
                    return Optional.of(restart);
                }
                passed.add(pointOf(restart));
            }
        }
        return Optional.empty();
    }

    /** The newest known epoch, unless the store may hold blocks of another history than that epoch's. */
    Optional<EpochId> epochHeld() {
        return verifier.lineage().map(Lineage::id).filter(_ -> due().isEmpty());
    }

    synchronized List<RestartPoint> passed() {
        return List.copyOf(passed);
    }

    /** The restart's own height; or that of an earlier rescue which the archive followed, and which has itself been given up. */
    synchronized long firstHeightInDoubt(BlockHeader restart) {
        return abandoned().stream().mapToLong(RestartPoint::height).reduce(restart.height(), Math::min);
    }

    /** All that comes before it may be done again after a crash. */
    synchronized void markPassed(BlockHeader restart) {
        store.put(markOf(restart), restart.hash(verifier.network()).bytes());
        passed.removeAll(abandoned());
        passed.add(pointOf(restart));
    }

    private List<RestartPoint> abandoned() {
        List<RestartPoint> known = known().stream().map(this::pointOf).toList();
        return passed.stream().filter(point -> !known.contains(point)).toList();
    }

    private List<BlockHeader> known() {
        return verifier.lineage().stream()
                .flatMap(lineage -> lineage.changes().stream())
                .filter(EpochChange::isRestart)
                .map(change -> change.lastBlock().header())
                .toList();
    }

    private RestartPoint pointOf(BlockHeader restart) {
        return new RestartPoint(EpochId.after(restart, verifier.network()), restart.height());
    }

    private boolean isMarked(BlockHeader restart) {
        try {
            return store.get(markOf(restart))
                    .filter(mark ->
                            Arrays.equals(mark, restart.hash(verifier.network()).bytes()))
                    .isPresent();
        } catch (UnreadableException badSector) {
            return false;
        }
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
        long height = firstHeightInDoubt(restart);
        boolean hasGivenUp = height < restart.height() || hasGivenUpBlocks(Segment.numberOf(height));
        if (hasGivenUp) {
            setAsideBlocks(restart, height, released.height());
        }
        for (long epoch = verifier.rosterCount() - 1L; isStored(CheckedArchive.epochName(epoch)); epoch++) {
            store.delete(CheckedArchive.epochName(epoch));
        }
        if (Curator.attempt(own::waived).isEmpty()) {
            store.delete(CheckedArchive.WAIVER);
        }
        return new Reach(
                Math.min(held.height(), Segment.numberOf(height) * Segment.BLOCKS),
                Math.min(held.pages(), clearPagesFrom(height, held.pages(), released.pages(), hasGivenUp)));
    }

    private boolean hasGivenUpBlocks(long segment) {
        return bytesOf(segment).stream()
                .flatMap(bytes -> Segment.remainsOf(bytes).stream())
                .anyMatch(block -> verifier.isGivenUp(block.header()));
    }

    /** Empty if it is missing or has a bad sector. A store that fails has said neither, so that is thrown, and going back is done again. */
    private Optional<byte[]> bytesOf(long segment) {
        try {
            return store.get(Segment.nameOf(segment));
        } catch (UnreadableException badSector) {
            LOG.log(
                    WARNING,
                    Segment.nameOf(segment) + " cannot be read, so no given-up block of it is kept: " + badSector);
            return Optional.empty();
        }
    }

    /** Those that were taken, and whose segment was not whole yet. */
    void setAsideUnsealed(BlockHeader restart, Collection<Block> unsealed) {
        unsealed.stream()
                .collect(Collectors.groupingBy(
                        block -> Segment.numberOf(block.header().height())))
                .forEach((segment, blocks) -> {
                    if (blocks.stream().anyMatch(block -> verifier.isGivenUp(block.header()))) {
                        setAside(restart, segment, Segment.bytesOf(blocks));
                    }
                });
    }

    private void setAside(BlockHeader restart, long segment, byte[] bytes) {
        String name = Segment.nameOf(segment);
        String copy = String.format(Locale.ROOT, "restarts/%09d/%s", restart.epoch(), name);
        store.put(copy, bytes);
        LOG.log(WARNING, name + " has blocks that a rescue has given up. It is kept as " + copy);
    }

    /**
     * They may be the only record of the lost receipts. If they hold the end of an epoch, the later ones may pass for blocks of the new
     * roster. So the segments after the restart's are deleted unless they are released, the last one first in case of a crash.
     */
    private void setAsideBlocks(BlockHeader restart, long height, long releasedHeight) {
        long first = Segment.numberOf(height);
        long last = first;
        while (isStored(Segment.nameOf(last + 1))) {
            last++;
        }
        for (long segment = last; segment >= first; segment--) {
            String name = Segment.nameOf(segment);
            boolean isToGo = segment > first && Segment.firstHeightOf(segment) > releasedHeight;
            if (isToGo || height < restart.height() || hasGivenUpBlocks(segment)) {
                Optional<byte[]> bytes = bytesOf(segment);
                if (bytes.isPresent()) {
                    setAside(restart, segment, bytes.get());
                    if (isToGo) {
                        store.delete(name);
                    }
                }
            }
        }
    }

    /**
     * Gives a number of pages that were full before the restart. A later one may not be full yet, so that no node could replace it when
     * one of its posts is erased. It is deleted unless it proves itself, or is released: then it is full, and may be the only copy.
     */
    private long clearPagesFrom(long height, long heldPages, long releasedPages, boolean hasGivenUp) {
        long end = heldPages;
        while (LongStream.range(end, end + Archiver.PAGES_AT_ONCE)
                .anyMatch(page -> isStored(ArchivedPosts.pageName(page)))) {
            end++;
        }
        for (; end > 0; end--) {
            long page = end - 1;
            Optional<Long> provedHeight = Curator.attempt(
                    () -> own.page(page).answer().anchor().header().height());
            if (provedHeight.filter(proved -> proved < height).isPresent()) {
                break;
            }
            if ((hasGivenUp || provedHeight.isEmpty()) && page >= releasedPages) {
                store.delete(ArchivedPosts.pageName(page));
            }
        }
        return end;
    }
}
