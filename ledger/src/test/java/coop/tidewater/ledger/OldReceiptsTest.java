package coop.tidewater.ledger;

import static coop.tidewater.ledger.ReceiptPages.PAGE_ACTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Receipt;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldReceiptsTest {
    private static final Cadence EVERY_BLOCK = new Cadence(1, 1, 1, 1);

    private final Town town = new Town();
    private final MemoryStore store = town.founded.copy();
    private final Ledger ledger = open();

    /** In the longest block some ids share their two bytes in the guide. */
    @ParameterizedTest
    @ValueSource(ints = {PAGE_ACTIONS + 1, 2 * PAGE_ACTIONS, 2 * PAGE_ACTIONS + 1, 6 * PAGE_ACTIONS + 3})
    void aLongBlocksReceiptsAreGivenAgainWithoutItsBody(int actions) {
        Receipts block = order(actions);
        store.forgetBelow(Table.BLOCK_BODIES, Long.MAX_VALUE);

        assertThatARestartedLedgerGivesAllOf(block);
    }

    @Test
    void aBlockWithoutItsPagesStillGivesItsReceipts() {
        Receipts block = order(PAGE_ACTIONS + 1);
        store.forgetBelow(Table.RECEIPT_PAGES, Long.MAX_VALUE);

        assertThatARestartedLedgerGivesAllOf(block);
    }

    @Test
    void evenAnArchiveKeepsPagesOnlyWhileTheIndexLeadsToThem() {
        long guide =
                ReceiptPages.firstKeyOf(order(PAGE_ACTIONS + 1).block().header().height());
        IntStream.range(1, ReceiptIndex.SEGMENTS).forEach(_ -> order(1));
        assertThat(store.get(Table.RECEIPT_PAGES, guide)).isPresent();

        order(1);
        order(1);
        assertThat(store.get(Table.RECEIPT_PAGES, guide)).isEmpty();
    }

    private Ledger open() {
        return Ledger.open(town.genesis, store, Runnable::run, EVERY_BLOCK);
    }

    /** The signer soon runs out of credits, so the outcomes differ. */
    private Receipts order(int count) {
        PublicKey key = Town.keyOf(1).publicKey();
        List<Action> actions = IntStream.range(0, count)
                .mapToObj(
                        _ -> town.unsigned(1, key, town.nextNumber(1), Action.NO_EXPIRY, new Operation.Transfer(2, 1)))
                .toList();
        return ledger.certify(Town.certified(town.applyUnchecked(ledger, actions)));
    }

    private void assertThatARestartedLedgerGivesAllOf(Receipts block) {
        Ledger restarted = open();
        for (int index = 0; index < block.size(); index++) {
            Receipt again = restarted.receipt(block.actionId(index)).orElseThrow();
            assertThat(again).isEqualTo(block.receipt(index));
            assertThat(again.inclusion().isIn(block.block().header())).isTrue();
        }
    }
}
