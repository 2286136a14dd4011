package coop.tidewater.replica.history;

import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.replica.host.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.LongStream;

/** Deletes the editions that this seat no longer needs, and with them the texts that are erased since. */
final class EditionSweeper {
    /** An edition whose head cannot be read may be one to keep. But it may hold an erased text, so it goes after this. */
    private static final int UNREADABLE_PATIENCE_MILLIS = 600_000;

    private final SealingView state;
    private final ShardShelf shelf;
    private final Clock clock;

    /** By period. */
    private final Map<Long, Long> unreadableSinceMillis = new HashMap<>();

    EditionSweeper(SealingView state, ShardShelf shelf, Clock clock) {
        this.state = state;
        this.shelf = shelf;
        this.clock = clock;
    }

    /** While so, none of that period's files may be deleted. */
    boolean awaitsAHeadOf(long number) {
        if (!shelf.canReadHeadsOf(number)
                && clock.nowMillis() - unreadableSinceMillis.computeIfAbsent(number, _ -> clock.nowMillis())
                        < UNREADABLE_PATIENCE_MILLIS) {
            return true;
        }
        unreadableSinceMillis.remove(number);
        return false;
    }

    /**
     * It holds the sealed edition. Any other goes only if that was sealed after it was begun, or after a rescue that it is older than. So
     * none goes merely because this ledger does not know it yet, or any more.
     *
     * @return false if it is to be called again
     */
    boolean dropOtherEditions(long number, Period.Seal seal) {
        if (awaitsAHeadOf(number)) {
            return false;
        }
        Committee committee = state.lineage().newest();
        SortedMap<Hash, ShardShelf.Head> heads = shelf.headsOf(number);
        if (heads.containsKey(seal.digest())) {
            heads.entrySet()
                    .removeIf(head -> !head.getKey().equals(seal.digest())
                            && (head.getValue().stamp().height() < seal.height()
                                    || (head.getValue().stamp().branch()
                                                    < committee.branch().number()
                                            && !seal.isOlderThanARescueOf(committee))));
            shelf.keepOnly(
                    number,
                    heads.values().stream().map(ShardShelf.Head::contents).toList());
        }
        return true;
    }

    /**
     * A period may never seal, and then no seal takes the old editions away. One with a text that the open edition leaves out cannot be
     * that edition or any later one, so it goes, and with it the parts that never got their head.
     */
    void dropErasedIfUnsealed(long number) {
        // The erasures are read first, so that none which comes in between is taken for an early one.
        long[] erased = state.erasedIn(state.periods().get(number).span()).toArray();
        Period period = state.periods().get(number);
        Ranges late = period.open().map(Period.Edition::lateErasures).orElse(Ranges.NONE);
        Ranges blanked = Ranges.of(LongStream.of(erased).filter(post -> !late.contains(post)));
        if (period.seal().isEmpty() && !blanked.isEmpty()) {
            SortedMap<Hash, ShardShelf.Head> heads = shelf.headsOf(number);
            heads.values()
                    .removeIf(head -> !blanked.stream().allMatch(head.contents().blanked()::contains));
            shelf.keepOnly(
                    number,
                    heads.values().stream().map(ShardShelf.Head::contents).toList());
        }
    }
}
