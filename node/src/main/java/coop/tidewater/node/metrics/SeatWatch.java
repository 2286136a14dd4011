package coop.tidewater.node.metrics;

import coop.tidewater.node.api.SeatHealth;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Times each seat's signatures of blocks, so that an operator can see who is late or does not sign. It is told of them on the
 * replica's thread, checks none, and decides nothing.
 */
public final class SeatWatch {
    /** A signature that comes later than this after its block was certified counts as missed. */
    static final long PATIENCE_MILLIS = 5_000;

    /** The findings are of the blocks of one such period. */
    static final long PERIOD_MILLIS = 10_000;

    /** Bounds what a liar can make it keep, and what a node keeps that certifies many blocks at once. */
    private static final int MAX_BLOCKS = 128;

    private static final Comparator<SeatHealth> SLOWEST_FIRST = Comparator.comparing(SeatHealth::isSlow)
            .thenComparingDouble(SeatHealth::missedShare)
            .thenComparingLong(SeatHealth::latenessMillis)
            .reversed();

    private static final class Signing {
        static final long UNSIGNED = Long.MAX_VALUE;

        /** No map, since thousands of signatures come in a second. */
        long[] millisBySeat = {};

        long certifiedMillis = Long.MAX_VALUE;

        void add(int seat, long millis) {
            int known = millisBySeat.length;
            if (seat >= known) {
                millisBySeat = Arrays.copyOf(millisBySeat, 2 * seat + 1);
                Arrays.fill(millisBySeat, known, millisBySeat.length, UNSIGNED);
            }
            millisBySeat[seat] = Math.min(millisBySeat[seat], millis);
        }
    }

    private final int self;
    private final LongSupplier nowMillis;
    private final TreeMap<Long, Signing> blocks = new TreeMap<>();
    private final Map<Integer, LongSummaryStatistics> lateness = new HashMap<>();
    private List<Integer> seats = List.of();
    private long certifiedHeight;
    private long periodEndMillis;
    private int blocksInPeriod;
    private volatile List<SeatHealth> findings = List.of();

    public SeatWatch(int self, LongSupplier nowMillis) {
        this.self = self;
        this.nowMillis = nowMillis;
        periodEndMillis = nowMillis.getAsLong() + PERIOD_MILLIS;
    }

    public void follow(Roster roster) {
        follow(roster.seats().stream().map(Seat::id).toList());
    }

    public void follow(List<Integer> seated) {
        seats = seated;
    }

    public void signedHere(long height) {
        signed(self, height);
    }

    public void signed(int seat, long height) {
        boolean isNext = height > certifiedHeight && height - certifiedHeight <= MAX_BLOCKS;
        Signing block = isNext ? blocks.computeIfAbsent(height, _ -> new Signing()) : blocks.get(height);
        if (block != null) {
            block.add(seat, nowMillis.getAsLong());
        }
    }

    public void certified(long height) {
        long now = nowMillis.getAsLong();
        long before = Math.min(certifiedHeight, height);
        certifiedHeight = height;
        blocks.subMap(before, false, height, true)
                .values()
                .forEach(block -> block.certifiedMillis = Math.min(block.certifiedMillis, now));
        while (!blocks.isEmpty()
                && (blocks.firstEntry().getValue().certifiedMillis <= now - PATIENCE_MILLIS
                        || blocks.firstKey() < height - MAX_BLOCKS)) {
            judge(blocks.pollFirstEntry().getValue().millisBySeat);
        }
        if (now >= periodEndMillis) {
            findings = blocksInPeriod == 0
                    ? List.of()
                    : seats.stream().map(this::healthOf).sorted(SLOWEST_FIRST).toList();
            lateness.clear();
            blocksInPeriod = 0;
            periodEndMillis = now + PERIOD_MILLIS;
        }
    }

    /** More than a third includes an honest seat, so liars cannot make others seem late by being early. */
    private void judge(long[] millisBySeat) {
        long[] sorted = millisBySeat.clone();
        Arrays.sort(sorted);
        int third = (seats.size() - 1) / 3;
        if (third < sorted.length && sorted[third] != Signing.UNSIGNED) {
            blocksInPeriod++;
            for (int seat = 0; seat < millisBySeat.length; seat++) {
                if (millisBySeat[seat] != Signing.UNSIGNED) {
                    latenessOf(seat).accept(Math.max(0, millisBySeat[seat] - sorted[third]));
                }
            }
        }
    }

    private LongSummaryStatistics latenessOf(int seat) {
        return lateness.computeIfAbsent(seat, _ -> new LongSummaryStatistics());
    }

    private SeatHealth healthOf(int seat) {
        LongSummaryStatistics signatures = latenessOf(seat);
        return new SeatHealth(
                seat, Math.round(signatures.getAverage()), 1 - (double) signatures.getCount() / blocksInPeriod);
    }

    /** Of the last period in which blocks were certified, the slowest seat first. Any thread may ask. */
    public List<SeatHealth> findings() {
        return findings;
    }
}
