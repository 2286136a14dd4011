package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.Slot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Each creator's newest event among an event's ancestors, if that is in the event's round or the one before. */
final class Newest {
    private static final int RANKS_PER_ROUND = Slot.MAX_INDEX + 1;
    private static final int POSITION_BITS = 16;
    private static final int LAST_POSITION = (1 << POSITION_BITS) - 1;

    /** Slots in brief: 0 for none, then the indexes of the round before, then those of the event's own round. */
    private final short[] ranks;

    private final @Nullable Outlook[] outlooks;

    /** Takes, for each creator, the highest slot that any parent has for it. A tie goes to the earlier parent. */
    Newest(long round, List<View> parents, int rosterSize) {
        int[] bids = new int[rosterSize];
        for (int position = 0; position < parents.size(); position++) {
            View parent = parents.get(position);
            int handicap = parent.round() == round ? 0 : RANKS_PER_ROUND << POSITION_BITS;
            raise(bids, parent.newest().ranks, LAST_POSITION - position - handicap);
        }
        ranks = new short[rosterSize];
        outlooks = new Outlook[rosterSize];
        for (int creator = 0; creator < rosterSize; creator++) {
            ranks[creator] = (short) (bids[creator] >> POSITION_BITS);
            if (ranks[creator] > 0) {
                View winner = parents.get(LAST_POSITION - (bids[creator] & LAST_POSITION));
                outlooks[creator] = winner.newest().outlooks[creator];
            }
        }
    }

    /** The one loop that runs parents × roster times. It has no branch, so the compiler makes it vector code. */
    private static void raise(int[] bids, short[] ranks, int offset) {
        for (int creator = 0; creator < bids.length; creator++) {
            bids[creator] = Math.max(bids[creator], (ranks[creator] << POSITION_BITS) + offset);
        }
    }

    /** The event itself stands for its own creator. */
    void setOwn(Slot slot, Outlook outlook) {
        ranks[slot.creator()] = (short) (1 + RANKS_PER_ROUND + slot.index());
        outlooks[slot.creator()] = outlook;
    }

    /** What the newest events of all creators but one endorse among the witnesses of a round. */
    List<Witnesses> endorsements(long witnessRound, int exceptCreator) {
        var endorsements = new ArrayList<Witnesses>(outlooks.length);
        for (int creator = 0; creator < outlooks.length; creator++) {
            Outlook outlook = outlooks[creator];
            if (creator != exceptCreator && outlook != null && outlook.covers(witnessRound)) {
                endorsements.add(outlook.of(witnessRound).endorsed());
            }
        }
        return endorsements;
    }
}
