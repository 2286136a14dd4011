package coop.tidewater.ledger.history;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ListableStore;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.state.Reach;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/** A ledger's certified state and whole copy, as coding needs them. Any thread may use it. It throws while there is no state. */
public interface SealingView {
    BlockHeader certified();

    Lineage lineage();

    Periods periods();

    Reach released();

    /** As {@link ShardPlacement#ownersIn} the present lineage. */
    List<Integer> ownersOf(ShardPlacement placement);

    /** The erased posts on those pages. */
    LongStream erasedIn(Period.Span span);

    /**
     * The ledger is to drop none of its whole copy of those periods, whatever its limit, and nothing beyond that reach.
     *
     * @return whether those periods hold back anything within it
     */
    boolean keepWhole(BitSet periods, Reach released);

    /** The last skipped block whose lines the ledger is asking its peers about, or 0. */
    long awaitedLinesHeight();

    /** The operator's limit on whole copies of released history. */
    long maxHistoryBytes();

    /** Whether the ledger has its whole copy of that period. It reads little of it. */
    boolean hasWhole(Period.Span span);

    /** @param archives for what is released and not on this disk. The store is for drafts, and it rests before each read */
    WholeCopy wholeCopy(ArchiveSource archives, ListableStore store, Runnable rest);
}
