package coop.tidewater.lab.sim.store;

import coop.tidewater.ledger.snapshot.Arrears.Unlined;
import coop.tidewater.ledger.snapshot.Delivery;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;

/** Which blocks' lines a node of a large simulation lacks. The chains that it fetches are as long as if no account had two lines. */
public final class StandInLines {
    public static final int CHAIN_BYTES = 37;

    private static final int LINES_PER_ACTION = 2;
    private static final int MAX_STRETCH_ACTIONS = 1 << 13;

    private final LongToIntFunction actionsAt;
    private final NavigableSet<Long> lacking = new TreeSet<>();

    StandInLines(LongToIntFunction actionsAt) {
        this.actionsAt = actionsAt;
    }

    void skip(long firstHeight, long lastHeight) {
        LongStream.rangeClosed(firstHeight, lastHeight).forEach(lacking::add);
    }

    void copy(StandInLines other) {
        lacking.addAll(other.lacking);
    }

    Optional<Unlined> next() {
        return endingBy(Long.MAX_VALUE).map(stretch -> stretch.followedBy(this::endingBy));
    }

    private Optional<Unlined> endingBy(long height) {
        return Optional.ofNullable(lacking.floor(height)).map(last -> {
            long first = last;
            while (lacking.contains(first - 1) && actionsIn(first - 1, last) <= MAX_STRETCH_ACTIONS) {
                first--;
            }
            return new Unlined(first, last, lacking.size());
        });
    }

    Optional<byte[]> chainsBefore(long firstHeight, long lastHeight) {
        return lacking.subSet(firstHeight, lastHeight + 1).isEmpty()
                ? Optional.of(chains(firstHeight, lastHeight))
                : Optional.empty();
    }

    Delivery keep(long firstHeight, long lastHeight, byte[] chains) {
        if (lacking.isEmpty() || lacking.last() != lastHeight) {
            return Delivery.SURPLUS;
        }
        if (!Arrays.equals(chains, chains(firstHeight, lastHeight))) {
            return Delivery.FORGED;
        }
        lacking.tailSet(firstHeight).clear();
        return Delivery.KEPT;
    }

    private byte[] chains(long firstHeight, long lastHeight) {
        return new byte[1 + actionsIn(firstHeight, lastHeight) * LINES_PER_ACTION * CHAIN_BYTES];
    }

    private int actionsIn(long firstHeight, long lastHeight) {
        return LongStream.rangeClosed(firstHeight, lastHeight)
                .mapToInt(actionsAt)
                .sum();
    }
}
