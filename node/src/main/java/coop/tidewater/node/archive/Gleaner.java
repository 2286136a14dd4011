package coop.tidewater.node.archive;

import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import java.util.ArrayList;
import java.util.function.Supplier;

/** Keeps trying for what a vote has let go, and an {@link Archiver} has had to leave out. */
final class Gleaner {
    private final Curator curator;
    private final Bookkeeper bookkeeper;
    private final ArchiveThreads threads;
    private final Supplier<Reach> held;

    /** The lookout's. At a start it does not know which nodes were missed, or are new. */
    private boolean owesAHurriedRound = true;

    Gleaner(Curator curator, Bookkeeper bookkeeper, ArchiveThreads threads, Supplier<Reach> held) {
        this.curator = curator;
        this.bookkeeper = bookkeeper;
        this.threads = threads;
        this.held = held;
    }

    void glean(int restFactor) {
        Reach end = held.get();
        Reach waived = curator.waived();
        if (waived.equals(Reach.NOTHING)) {
            return;
        }
        for (long segment : threads.inTurn(segmentsWithin(end, waived))) {
            threads.paced(restFactor, () -> {
                if (curator.lacksAnyOf(segment)) {
                    curator.fetchSegment(segment);
                }
            });
        }
        gleanPages(Math.min(end.pages(), waived.pages()), restFactor);
        bookkeeper.fillGaps();
    }

    private static long segmentsWithin(Reach held, Reach waived) {
        return Math.min(held.height() / Segment.BLOCKS, Math.ceilDiv(waived.height(), Segment.BLOCKS));
    }

    /** A node may drop what is waived at its next checkpoint, and one round of gleaning can take days. */
    void lookOut(Runnable readGovernance) {
        boolean isDue = curator.hasAMissedNodeReturned();
        if (!isDue && !(owesAHurriedRound && held.get().covers(curator.waived()))) {
            return;
        }
        owesAHurriedRound = true;
        readGovernance.run();
        Reach end = held.get();
        Reach waived = curator.waived();
        for (long segment = 0; segment < segmentsWithin(end, waived) && !threads.isStopping(); ) {
            segment = curator.fetchIfKept(segment);
        }
        gleanPages(Math.min(end.pages(), waived.pages()), 0);
        bookkeeper.fillGapsAfresh();
        owesAHurriedRound = !end.covers(waived);
    }

    private void gleanPages(long pages, int restFactor) {
        for (long volume : threads.inTurn(Math.ceilDiv(pages, Post.PAGES_PER_VOLUME))) {
            long first = volume * Post.PAGES_PER_VOLUME;
            var gained = new ArrayList<Long>();
            for (long place : threads.inTurn(Math.min(pages - first, Post.PAGES_PER_VOLUME))) {
                long page = first + place;
                threads.paced(restFactor, () -> {
                    if (!curator.pages().hasPage(page)
                            && curator.pages().keepPage(page, curator.pages().erasuresOf(page))) {
                        gained.add(page);
                    }
                });
            }
            if (!gained.isEmpty() && volume < held.get().volumes()) {
                curator.pages().keepRoots(volume);
            }
        }
    }
}
