package coop.tidewater.replica.history;

import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.shards.StripeLayout;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Ranges;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the names in this seat's store against the sealed periods, a folder at a time, and again and again. It reads a head only where parts seem to be missing. */
final class ShelfSurvey {
    private static final int FOLDERS_PER_STEP_AT_FIRST = 64;
    private static final int STEPS_PER_FOLDER_LATER = 5;

    /** A ledger that gains more between two steps may have passed editions that opened and closed. */
    private static final int MAX_BLOCKS_PER_STEP = 256;

    /** A start looks at the lengths of so many periods' files, and at all if one of them was cut short. */
    private static final int PERIODS_MEASURED = 1024;

    private final int self;
    private final ShardShelf shelf;
    private final DoubtedTurns turns;

    // All are of periods. The unsettled need work, which may be only to say that they are held.
    private final BitSet unsettled = new BitSet();
    private final BitSet lacking = new BitSet();
    private final BitSet lost = new BitSet();
    private final BitSet doubted = new BitSet();

    /** The lost, and the doubted that it has tried in vain. */
    private final BitSet putOff = new BitSet();

    /** It has another edition than the sealed one, which may be a backup. */
    private final BitSet backedUp = new BitSet();

    private final BitSet unimported = new BitSet();

    /** The lacking, and new ones that it has not seen in the store yet. */
    private final BitSet unheld = new BitSet();

    /** Those of which the ledger counts it as a holder, or that were sealed before it began. A slow seat is always a little behind with the others. */
    private final BitSet owed = new BitSet();

    /** Their shards are awaited too: it is not slow, but its disk takes nothing. */
    private final BitSet refused = new BitSet();

    /** Settled since it began, even if this seat has no place in them, or has to keep two editions. */
    private final BitSet seen = new BitSet();

    /** By folder, how many of its sealed periods have each margin. */
    private final Map<Long, Map<Integer, Long>> margins = new HashMap<>();

    private @Nullable BlockHeader last;
    private long beganHeight;
    private long next;
    private boolean hasSeenAll;

    /** It has seen all at least once since anything made it doubt its store. A change of roster does not. */
    private boolean knowsItsStore;

    private boolean hasFoundAShortPart;
    private long count;
    private long steps;

    ShelfSurvey(int self, ShardShelf shelf, DoubtedTurns turns) {
        this.self = self;
        this.turns = turns;
        this.shelf = shelf;
    }

    void beginAgain() {
        last = null;
        knowsItsStore = false;
    }

    void goOn(Periods periods, BlockHeader certified, Roster roster, Set<Integer> failing) {
        if (last == null
                || last.nextEpoch() != certified.nextEpoch()
                || certified.height() - last.height() > MAX_BLOCKS_PER_STEP) {
            beganHeight = certified.height();
            next = 0;
            hasSeenAll = false;
            seen.clear();
        }
        last = certified;
        long known = count;
        count = periods.sealing().periods();
        if (hasSeenAll) {
            unsettled.set((int) Math.min(known, count), (int) count);
            unheld.set((int) Math.min(known, count), (int) count);
        }
        Stream.concat(periods.sealing().open().stream(), turns.placed().stream())
                .filter(number -> number < count)
                .forEach(number -> noticeDoubt(number.intValue(), periods.get(number), roster));
        int folders = hasSeenAll ? (steps++ % STEPS_PER_FOLDER_LATER == 0 ? 1 : 0) : FOLDERS_PER_STEP_AT_FIRST;
        for (; folders > 0; folders--) {
            look(periods, roster, failing);
            next += ShardShelf.PERIODS_PER_FOLDER;
            if (next >= count) {
                next = 0;
                hasSeenAll = true;
                knowsItsStore = last != null;
                return;
            }
        }
    }

    private void look(Periods periods, Roster roster, Set<Integer> failing) {
        ShardShelf.Listing stored = count == 0 ? new ShardShelf.Listing(Map.of(), Map.of()) : shelf.listNear(next);
        var ofFolder = new HashMap<Integer, Long>();
        var sound = new HashMap<Ranges, Integer>();
        for (int number = (int) next; number < Math.min(count, next + ShardShelf.PERIODS_PER_FOLDER); number++) {
            Period period = periods.get(number);
            Period.Seal seal = period.seal().orElse(null);
            unimported.set(
                    number,
                    seal == null
                            && !period.isLetGo()
                            && number < periods.sealing().imports().end());
            Set<Hash> editions = stored.editions().getOrDefault((long) number, Set.of());
            if (seal == null) {
                // An edition that was given up may have left a text behind that is erased by now.
                unsettled.set(number, period.failures() > 0);
                // What is to be imported rests on archives, and what is let go on nothing.
                unheld.set(number, !period.isLetGo() && !unimported.get(number));
                continue;
            }
            boolean isHolder = seal.holders().contains(self);
            owed.set(number, isHolder || seal.height() <= beganHeight);
            backedUp.set(number, editions.size() > (editions.contains(seal.digest()) ? 1 : 0));
            noticeDoubt(number, period, roster);
            if (!editions.contains(seal.digest())
                    || (isHolder && lacksAPart(number, period, stored.parts().getOrDefault((long) number, Set.of())))) {
                if (isHolder && hasSeenAll && !lacking.get(number)) {
                    // The other folders may be gone too.
                    beginAgain();
                }
                lacks(number);
            } else if (!seen.get(number) && (editions.size() > 1 || !isHolder)) {
                unsettled.set(number);
            }
            // A seat also keeps the head of a period in which it had no place.
            unheld.set(number, lacking.get(number) || !(isHolder || seen.get(number)));
            int holders = sound.computeIfAbsent(
                    seal.holders(),
                    seats -> Period.seated(seats, roster)
                            - (int) failing.stream().filter(seats::contains).count());
            ofFolder.merge(
                    lost.get(number)
                            ? -1
                            : holders - StripeLayout.dataShardsOf(seal.claim().shards()),
                    1L,
                    Long::sum);
        }
        margins.put(next, ofFolder);
    }

    private void noticeDoubt(int number, Period period, Roster roster) {
        boolean isDoubted = period.isDoubtedIn(roster);
        if (doubted.get(number) && !isDoubted) {
            lost.clear(number);
            putOff.clear(number);
            unsettled.set(number);
        }
        doubted.set(number, isDoubted);
        turns.notice(number, period.open().filter(_ -> isDoubted), backedUp.get(number), roster);
    }

    /** The head is read only if there are fewer parts than sections, since a year has half a million heads. */
    private boolean lacksAPart(long number, Period period, Set<Hash> parts) {
        Period.Span span = period.span();
        int sections = (span.hasBlocks() ? 2 : 0)
                + (span.through().pages() > span.after().pages() ? 1 : 0)
                + (span.hasLines() ? 1 : 0);
        boolean isMeasured =
                !knowsItsStore && (hasFoundAShortPart || number % Math.ceilDiv(count, PERIODS_MEASURED) == 0);
        if (isMeasured
                && shelf.storedHead(number, period.seal().orElseThrow().digest())
                        .filter(head -> shelf.hasPartsInFull(head.contents()))
                        .isEmpty()) {
            if (!hasFoundAShortPart) {
                hasFoundAShortPart = true;
                beginAgain();
            }
            return true;
        }
        return parts.size() < sections
                && shelf.storedHead(number, period.seal().orElseThrow().digest())
                        .filter(head -> parts.containsAll(head.contents().parts()))
                        .isEmpty();
    }

    /**
     * First those with a backup, which helps only once they are doubted. Then the newest, since the ledger keeps its whole copy of them
     * meanwhile. Those that are put off are tried again apart.
     */
    LongStream unsettled() {
        var waiting = (BitSet) unsettled.clone();
        waiting.andNot(putOff);
        var first = (BitSet) waiting.clone();
        first.and(backedUp);
        first.andNot(doubted);
        waiting.andNot(first);
        return LongStream.concat(newestFirst(first), newestFirst(waiting));
    }

    private LongStream newestFirst(BitSet periods) {
        return IntStream.iterate(
                        periods.previousSetBit((int) count - 1),
                        number -> number >= 0,
                        number -> periods.previousSetBit(number - 1))
                .asLongStream();
    }

    boolean hasBackupOf(long period) {
        return backedUp.get((int) period);
    }

    boolean hasSeenAll() {
        return hasSeenAll;
    }

    /** Those of which this seat may lack its shards, or too many seats do. A whole copy may be all that they can be coded from again. */
    BitSet atRisk() {
        var periods = (BitSet) unheld.clone();
        periods.or(doubted);
        return periods;
    }

    /** The next one after that, going round, which too many seats doubt. */
    OptionalLong doubtedAfter(long period) {
        return nextIn(doubted, period);
    }

    /** Likewise, which it has put off. */
    OptionalLong putOffAfter(long period) {
        return nextIn(putOff, period);
    }

    private static OptionalLong nextIn(BitSet periods, long after) {
        return LongStream.of(periods.nextSetBit((int) after + 1), periods.nextSetBit(0))
                .filter(number -> number >= 0)
                .findFirst();
    }

    boolean isLacking(long period) {
        return lacking.get((int) period);
    }

    boolean isDoubted(long period) {
        return doubted.get((int) period);
    }

    boolean isLost(long period) {
        return lost.get((int) period);
    }

    /** Its store has just failed to give a shard of that period's seal. */
    void lacks(long period) {
        lacking.set((int) period);
        unheld.set((int) period);
        unsettled.set((int) period);
    }

    void owes(long period) {
        owed.set((int) period);
    }

    void cannotStore(long period) {
        refused.set((int) period);
    }

    void lost(long period) {
        lost.set((int) period);
    }

    void putOff(long period) {
        putOff.set((int) period);
    }

    void holds(long period) {
        // Whatever hid this one may have hidden the others. The doubted have their turns for that.
        if (isLost(period)) {
            lost.and(doubted);
            putOff.and(doubted);
        }
        lacking.clear((int) period);
        lost.clear((int) period);
        putOff.clear((int) period);
        refused.clear((int) period);
    }

    /** Until it is looked at again. */
    void passOver(long period) {
        unsettled.clear((int) period);
    }

    void settled(long period) {
        unsettled.set((int) period, isLacking(period));
        unheld.set((int) period, isLacking(period));
        seen.set((int) period);
    }

    Optional<String> awaited() {
        var awaited = (BitSet) owed.clone();
        awaited.or(refused);
        awaited.and(lacking);
        awaited.andNot(lost);
        return knowsItsStore
                ? Optional.of("its shards of " + awaited.cardinality() + " periods of history")
                        .filter(_ -> !awaited.isEmpty())
                : HistoryHealth.UNKNOWN.awaited();
    }

    HistoryHealth health(Set<Integer> failing, long uncopied) {
        var byMargin = new TreeMap<Integer, Long>();
        margins.values()
                .forEach(folder -> folder.forEach((margin, periods) -> byMargin.merge(margin, periods, Long::sum)));
        return new HistoryHealth(
                awaited(),
                count - byMargin.values().stream().mapToLong(Long::longValue).sum(),
                unimported.cardinality(),
                lacking.cardinality(),
                lost.cardinality(),
                uncopied,
                failing,
                byMargin);
    }
}
