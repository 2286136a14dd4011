package coop.tidewater.ledger;

import static coop.tidewater.ledger.blocks.ReceiptPages.PAGE_ACTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.blocks.ReceiptIndex;
import coop.tidewater.ledger.blocks.ReceiptPages;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Receipt;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldReceiptsTest {
    private static final Cadence EVERY_BLOCK = new Cadence(1, 1, 1, 1);
    private static final Operation TRANSFER = new Operation.Transfer(2, 1);

    private final PublicKey key = Town.keyOf(1).publicKey();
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

    /** A member can pick ids with any two bytes, for 65,536 signatures each. */
    @Test
    void idsThatShareTheirMarkHaveTheirPageReadOnce() {
        List<Action> alike = Stream.generate(this::withTheMarkZero).limit(8).toList();
        order(Stream.concat(alike.stream(), actions(PAGE_ACTIONS, TRANSFER).stream())
                .toList());
        var pagesRead = new AtomicInteger();
        Ledger restarted = Ledger.open(town.genesis, countingPagesIn(pagesRead), Runnable::run, EVERY_BLOCK);

        assertThat(restarted.receipt(alike.getLast().id())).isPresent();
        assertThat(pagesRead).as("the guide and one page").hasValue(2);
    }

    @Test
    void aFewLongActionsAreNotHashedAgainForNothing() {
        Receipts block = order(actions(
                PAGE_ACTIONS,
                new PaymentRun(
                                "unpaid",
                                Collections.nCopies(RunId.BATCH_ROWS, new Operation.Transfer(1L << 40, 1L << 40)))
                        .batch(0)));
        var paid = new AtomicInteger();
        open().stateHashAt(block.block().header().firstPosition(), paid::addAndGet);
        assertThat(paid).hasValueGreaterThan(10 * PAGE_ACTIONS);

        store.forgetBelow(Table.BLOCK_BODIES, Long.MAX_VALUE);
        assertThatARestartedLedgerGivesAllOf(block);
    }

    private Action withTheMarkZero() {
        long number = town.nextNumber(1);
        return LongStream.iterate(1, amount -> amount + 1)
                .mapToObj(amount -> town.unsigned(1, key, number, Action.NO_EXPIRY, new Operation.Transfer(2, amount)))
                .filter(action -> ReceiptPages.markOf(action.id()) == 0)
                .findFirst()
                .orElseThrow();
    }

    private Store countingPagesIn(AtomicInteger reads) {
        return (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (method.getName().equals("get") && arguments[0] == Table.RECEIPT_PAGES) {
                        reads.incrementAndGet();
                    }
                    return method.invoke(store, arguments);
                });
    }

    private Ledger open() {
        return Ledger.open(town.genesis, store, Runnable::run, EVERY_BLOCK);
    }

    /** The signer soon runs out of credits, so the outcomes differ. */
    private Receipts order(int count) {
        return order(actions(count, TRANSFER));
    }

    private List<Action> actions(int count, Operation operation) {
        return Stream.generate(() -> town.unsigned(1, key, town.nextNumber(1), Action.NO_EXPIRY, operation))
                .limit(count)
                .toList();
    }

    private Receipts order(List<Action> actions) {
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
