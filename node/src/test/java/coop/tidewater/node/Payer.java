package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;

/** Keeps a window of payments in flight at every node, whatever happens to it, and then checks the receipts. */
final class Payer {
    private static final int WINDOW_PER_NODE = 50;
    private static final int PAUSE_MILLIS = 10;

    private final TestNetwork network;
    private final List<Semaphore> windows = new ArrayList<>();
    private final List<Semaphore> receiptCounts = new ArrayList<>();
    private final List<CompletableFuture<Receipt>> payments = new ArrayList<>();
    private final Thread thread;

    Payer(TestNetwork network) {
        this.network = network;
        for (int id = 0; id < network.genesis.roster().size(); id++) {
            windows.add(new Semaphore(WINDOW_PER_NODE));
            receiptCounts.add(new Semaphore(0));
        }
        thread = Thread.ofPlatform().daemon().start(this::pay);
    }

    private void pay() {
        try {
            while (true) {
                for (int id = 0; id < windows.size(); id++) {
                    payThrough(id);
                }
                Thread.sleep(PAUSE_MILLIS);
            }
        } catch (InterruptedException stopped) {
            // That is how it ends.
        }
    }

    private void payThrough(int id) {
        if (windows.get(id).tryAcquire()) {
            Action payment = network.nextPayment();
            payments.add(network.insist(id, node -> node.submit(payment)).thenApply(receipt -> {
                windows.get(id).release();
                receiptCounts.get(id).release();
                return receipt;
            }));
        }
    }

    /** Waits for more receipts than were in flight, so that some are for payments made after this call. */
    void awaitReceiptsFrom(int... ids) throws InterruptedException {
        receiptCounts.forEach(Semaphore::drainPermits);
        for (int id : ids) {
            receiptCounts.get(id).acquire(2 * WINDOW_PER_NODE);
        }
    }

    /** Every payment has one position of its own, the others are those of stalls, and every node agrees on all of them and on the result. */
    void stopAndCheck() throws InterruptedException {
        thread.interrupt();
        thread.join();
        List<Inclusion> given = payments.stream()
                .map(CompletableFuture::join)
                .map(Receipt::inclusion)
                .toList();
        long count = given.size();
        var positions = new TreeSet<>(given.stream().map(Inclusion::position).toList());
        assertThat(positions).hasSameSizeAs(given);
        long last = positions.isEmpty() ? 0 : positions.last();
        var others = new TreeSet<>(LongStream.rangeClosed(1, last).boxed().toList());
        others.removeAll(positions);
        assertAreOfStalls(others);

        var stateHashes = new HashSet<Hash>();
        for (int id = 0; id < windows.size(); id++) {
            var payee = network.insist(id, node -> node.read(new Query.OfAccount(TestNetwork.PAYEE), last));
            assertThat(payee.join().value().orElseThrow().balance()).isEqualTo(count);
            stateHashes.add(network.insist(id, node -> node.stateHashAt(last)).join());
            for (int from = 0; from < count; from += WINDOW_PER_NODE) {
                assertRemembers(id, given.subList(from, Math.min(given.size(), from + WINDOW_PER_NODE)));
            }
        }
        assertThat(stateHashes).hasSize(1);
    }

    private void assertAreOfStalls(TreeSet<Long> positions) {
        for (long height = 1; !positions.isEmpty(); ) {
            long from = height;
            for (Block block : network.insist(0, node -> node.blocks(from)).join()) {
                BlockHeader header = block.header();
                if (!positions.isEmpty() && positions.first() <= header.position()) {
                    assertThat(positions.pollFirst()).isEqualTo(header.position());
                    assertThat(BlockBody.of(block).ruling()).contains(Ruling.ofUpkeep(header.height()));
                    assertThat(header.endsEpoch()).isFalse();
                }
                height = header.height() + 1;
            }
        }
    }

    private void assertRemembers(int id, List<Inclusion> given) {
        List<CompletableFuture<Receipt>> again = given.stream()
                .map(inclusion -> network.insist(id, node -> node.receipt(inclusion.actionId())))
                .toList();
        assertThat(again.stream().map(receipt -> receipt.join().inclusion()).toList())
                .isEqualTo(given);
    }
}
