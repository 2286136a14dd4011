package coop.tidewater.replica.history;

import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.replica.host.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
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
     * none goes merely because this ledger does not know it yet, or any more. Nor does any while the period is doubted, since it may be
     * a backup that the others need.
     *
     * @return false if it is to be called again
     */
    boolean dropOtherEditions(long number, Period.Seal seal) {
        if (awaitsAHeadOf(number)) {
            return false;
        }
        SortedMap<Hash, ShardShelf.Head> heads = shelf.headsOf(number);
        if (heads.containsKey(seal.digest())
                && !seal.isDoubtedIn(state.lineage().newest().roster())) {
            heads.entrySet()
                    .removeIf(head -> !head.getKey().equals(seal.digest()) && isOutdated(head.getValue(), seal));
            shelf.keepOnly(
                    number,
                    heads.values().stream().map(ShardShelf.Head::contents).toList());
        }
        return true;
    }

    private boolean isOutdated(ShardShelf.Head head, Period.Seal seal) {
        Committee committee = state.lineage().newest();
        return head.stamp().height() < seal.height()
                || (head.stamp().branch() < committee.branch().number() && !seal.isOlderThanARescueOf(committee));
    }

    /**
     * It cannot get the sealed edition, as on a full disk. Nobody counts on its older ones, so their parts with erased texts need not wait
     * for that. A doubted period is left to the {@link RemainsEraser}.
     */
    void dropErasedIfOutdated(long number, Period period) {
        Period.Seal seal = period.seal().orElse(null);
        if (seal == null
                || period.isDoubtedIn(state.lineage().newest().roster())
                || shelf.editionsNear(number).getOrDefault(number, Set.of()).contains(seal.digest())
                || awaitsAHeadOf(number)) {
            return;
        }
        Collection<ShardShelf.Head> heads = shelf.headsOf(number).values();
        if (heads.stream().allMatch(head -> isOutdated(head, seal))) {
            Ranges erased = Ranges.of(state.erasedIn(period.span()));
            for (ShardShelf.Head head : heads) {
                Section posts = head.contents().section(Section.Kind.POSTS);
                RemainsEraser.stripesWith(erased, head.contents()).stream().forEach(stripe -> {
                    shelf.dropPart(number, posts.nameOf(stripe / Section.STRIPES_PER_PART));
                    shelf.dropWhole(number, posts.stripe(stripe));
                });
            }
        }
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
