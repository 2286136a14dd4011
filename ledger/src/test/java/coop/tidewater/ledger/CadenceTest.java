package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.block.Block;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CadenceTest {
    private static final int BLOCKS = 5;
    private static final int MIN_BLOCK_MILLIS = 1000;
    private static final Cadence NEW = new Cadence(1, BLOCKS, 1 << 20, 1 << 30, MIN_BLOCK_MILLIS);

    private final Town town = new Town();
    private final Ledger first = open(town.founded.copy(), NEW);

    @ParameterizedTest
    @ValueSource(ints = {1, MIN_BLOCK_MILLIS / 3, 2 * MIN_BLOCK_MILLIS})
    void ledgersOfferTheSameSnapshotAgainAfterTheSettingHasChanged(int blockMillis) {
        MemoryStore store = town.founded.copy();
        makeBlocks(3, blockMillis);
        try (Ledger before = open(store, new Cadence(1, 3, 1 << 20, 1 << 30))) {
            follow(before);
        }
        Ledger second = open(store, NEW);

        makeBlocks(10 * BLOCKS, blockMillis);
        follow(second);

        assertThat(newestSnapshotOf(second)).isEqualTo(newestSnapshotOf(first)).isGreaterThan(3);
    }

    @Test
    void aQuickerBeatBringsNoMoreCheckpoints() {
        makeBlocks(7 * BLOCKS, 1);

        // The founding's, and one if the time has passed the end of a period.
        assertThat(first.snapshots()).hasSizeLessThanOrEqualTo(2);
    }

    private Ledger open(MemoryStore store, Cadence cadence) {
        return Ledger.open(town.genesis, store, Runnable::run, cadence);
    }

    private void makeBlocks(int count, int blockMillis) {
        for (int block = 0; block < count; block++) {
            town.pass(blockMillis);
            first.certify(Town.certified(town.apply(first, List.of())));
        }
    }

    private void follow(Ledger ledger) {
        for (Block block : first.blocks(ledger.applied().height() + 1, Long.MAX_VALUE)) {
            ledger.replay(block);
            ledger.certify(block.certified());
        }
    }

    private static long newestSnapshotOf(Ledger ledger) {
        return ledger.snapshots().stream()
                .mapToLong(snapshot -> snapshot.header().height())
                .max()
                .orElseThrow();
    }
}
