package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.BlockToReplay;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BeyondTheFaultModelTest {
    private final Town town = new Town();
    private final Ledger ledger = open(town.founded.copy());

    @Test
    void aFetchedBlockThatGaveAReceiptOutlastsALossOfPower() {
        Hash payment = pay().actionId(0);
        MemoryStore disk = town.founded.copy();
        Ledger follower = open(disk);
        for (Block block : ledger.blocks(1, Long.MAX_VALUE)) {
            follower.replay(block);
            follower.certify(block.certified());
        }
        var _ = follower.receipt(payment).orElseThrow();

        disk.losePower();

        assertThat(open(disk).receipt(payment)).isPresent();
    }

    /** Its node has no events for it, so the later rounds in its log would hang from nothing. */
    @Test
    void soDoesOneWithoutActionsAndTheLedgerSaysSo() {
        town.order(ledger);
        Block empty = ledger.blocks(1, 0).getFirst();
        MemoryStore disk = town.founded.copy();
        Ledger follower = open(disk);
        follower.replay(empty);
        follower.certify(empty.certified());

        assertThat(follower.durable().header()).isEqualTo(empty.header());
        disk.losePower();
        assertThat(open(disk).certified().header()).isEqualTo(empty.header());
    }

    @Test
    void soDoTheTextsThatItsNodeHadInItsOwnLog() {
        MemoryStore disk = town.founded.copy();
        Ledger signer = open(disk);
        var waiting = stoppingAtTheFirstReceipt(signer);
        var posts = new ArrayList<Long>();
        for (byte height = 1; height <= 3; height++) {
            Action post = town.action(1, Operation.Publish.of(Town.COMMONS, new byte[] {height}));
            posts.add(town.order(ledger, post).outcome(0).created().orElseThrow());
            Block block = ledger.blocks(height, 0).getFirst();
            Event logged = town.event(ledger.committee(), 0, 0, post.toItem());
            signer.begin(new BlockToReplay(block, List.of(logged))).finish();
            waiting.add(block.certified());
        }
        assertThatThrownBy(waiting::certifyAll).isInstanceOf(CancellationException.class);

        disk.losePower();

        Ledger reopened = open(disk);
        assertThat(posts)
                .extracting(post -> (int) Town.read(reopened, new Query.OfPost(post))
                        .orElseThrow()
                        .text()[0])
                .containsExactly(1, 2, 3);
    }

    @Test
    void fetchedBlocksShareOneSync() {
        List<Hash> payments = Stream.generate(() -> pay().actionId(0)).limit(5).toList();
        MemoryStore disk = town.founded.copy();
        Ledger follower = open(disk);
        var waiting = stoppingAtTheFirstReceipt(follower);
        for (Block block : ledger.blocks(1, Long.MAX_VALUE)) {
            follower.replay(block);
            waiting.add(block.certified());
        }

        assertThatThrownBy(waiting::certifyAll).isInstanceOf(CancellationException.class);
        assertThat(open(disk.copyOfSynced()).certified().header())
                .isEqualTo(ledger.certified().header());
        waiting.certifyAll();

        assertThat(payments).allMatch(payment -> follower.receipt(payment).isPresent());
        disk.losePower();
        Ledger reopened = open(disk);
        assertThat(payments).allMatch(payment -> reopened.receipt(payment).isPresent());
    }

    /** A limit in the guarantees: proofs of expiry are out, and an earlier block would make them false. */
    @Test
    void blockTimeThatRanAheadStandsStillUntilTheClocksCatchUp() {
        long aheadMillis = Duration.ofDays(400).toMillis();
        town.pass(aheadMillis);
        long reachedMillis = pay().block().header().timeMillis();

        town.pass(1000 - aheadMillis);
        assertThat(pay().block().header().timeMillis()).isEqualTo(reachedMillis);

        town.pass(aheadMillis);
        assertThat(pay().block().header().timeMillis()).isEqualTo(town.nowMillis());
    }

    private static CertificateQueue stoppingAtTheFirstReceipt(Ledger follower) {
        Consumer<Receipts> stop = receipts -> {
            if (receipts.block().header().height() == 1) {
                throw new CancellationException();
            }
        };
        return new CertificateQueue(follower, stop, () -> {});
    }

    private Ledger open(MemoryStore disk) {
        return Ledger.open(town.genesis, disk, Runnable::run, Cadence.STANDARD);
    }

    private Receipts pay() {
        return town.order(ledger, town.action(1, new Operation.Transfer(1, 1)));
    }
}
