package coop.tidewater.replica.history;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.replica.host.Clock;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gets released history back whole where the ledger lacks it, as after a new disk. The stripes lie beside this seat's shards, and go with
 * their edition. So one seat is enough to give all others their shards again, however often the disks were replaced before.
 *
 * <p>It does so only while all history is within the operator's limit, and nothing waits for it.
 */
final class Copier {
    private static final int PERIODS_PER_TICK = 32;
    private static final int PERIODS_AT_ONCE = 4;

    /** 2 Mbit/s, or the default limit in a day. */
    private static final int BYTES_PER_MILLI = 256;

    private final Stripes stripes;
    private final SealingView state;
    private final ShardShelf shelf;
    private final Clock clock;

    // Both are of periods.
    private final BitSet unchecked = new BitSet();
    private final BitSet underWay = new BitSet();

    private int measured;
    private long measuredBytes;
    private int next;
    private long dropped;
    private long dueMillis;

    Copier(Stripes stripes, Clock clock) {
        this.stripes = stripes;
        this.state = stripes.state();
        this.shelf = stripes.shelf();
        this.clock = clock;
    }

    /** It may have a new edition, or have rotted. */
    void checkAgain(long period) {
        unchecked.set((int) period, period < measured);
    }

    /** The store may be another. */
    void checkAllAgain() {
        unchecked.set(0, measured);
    }

    /** How many periods it has yet to look at or to fetch. */
    long uncopied(Periods periods) {
        return isOverTheLimit()
                ? 0
                : periods.sealing().settled() - measured + unchecked.cardinality() + underWay.cardinality();
    }

    private boolean isOverTheLimit() {
        return measuredBytes >= state.maxHistoryBytes();
    }

    /** Only while this seat has its own shards. */
    void tick(Periods periods) {
        measure(periods);
        if (isOverTheLimit()) {
            if (underWay.isEmpty()
                    && dropped < periods.sealing().periods()
                    && shelf.dropWholeNear(dropped, PERIODS_PER_TICK)) {
                dropped += ShardShelf.PERIODS_PER_FOLDER;
            }
            return;
        }
        for (int left = PERIODS_PER_TICK;
                left > 0 && measured == periods.sealing().settled() && mayBeginOne();
                left--) {
            int number = unchecked.nextSetBit(unchecked.length() > next ? next : 0);
            next = number + 1;
            unchecked.clear(number);
            if (!state.hasWhole(periods.get(number).span())) {
                sealedEdition(number).ifPresent(this::copy);
            }
        }
    }

    private boolean mayBeginOne() {
        return !unchecked.isEmpty()
                && underWay.cardinality() < PERIODS_AT_ONCE
                && dueMillis < clock.nowMillis() + Reconciler.TICK_MILLIS;
    }

    private void measure(Periods periods) {
        long end = Math.min(periods.sealing().settled(), (long) measured + PERIODS_PER_TICK);
        for (; measured < end && !isOverTheLimit(); measured++) {
            measuredBytes += sealedEdition(measured).map(Copier::bytesOf).orElse(0L);
            unchecked.set(measured);
        }
    }

    /** As they are stored. */
    private static long bytesOf(Contents edition) {
        return edition.stripes()
                .mapToLong(stripe ->
                        (long) stripe.layout().dataShards() * stripe.layout().storedBytes())
                .sum();
    }

    private Optional<Contents> sealedEdition(long number) {
        return state.periods()
                .get(number)
                .seal()
                .flatMap(seal -> shelf.head(number, seal.digest()))
                .map(ShardShelf.Head::contents);
    }

    private void copy(Contents edition) {
        int number = (int) edition.period();
        Hash digest = edition.claim().digest();
        dueMillis = Math.max(dueMillis, clock.nowMillis()) + bytesOf(edition) / BYTES_PER_MILLI;
        underWay.set(number);
        CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        for (Section section : edition.sections()) {
            for (int stripe : IntStream.range(0, section.roots().size()).toArray()) {
                steps = steps.thenCompose(_ -> copy(number, digest, section, stripe));
            }
        }
        steps.whenComplete((_, failure) -> {
            underWay.clear(number);
            if (failure != null) {
                checkAgain(number);
                dueMillis = Math.max(dueMillis, clock.nowMillis() + STALL_MILLIS);
            }
        });
    }

    private CompletableFuture<Void> copy(long number, Hash digest, Section section, int stripe) {
        if (shelf.hasWhole(number, section.stripe(stripe))) {
            return CompletableFuture.allOf();
        }
        shelf.requireRoomForWhole();
        return stripes.whole(number, section, stripe).thenAccept(all -> {
            // An edition that was replaced meanwhile may have an erased text.
            if (state.periods().get(number).seal().orElseThrow().digest().equals(digest)) {
                shelf.putWhole(number, section.stripe(stripe), all);
            }
        });
    }
}
