package coop.tidewater.node;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.ledger.Applied;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.Receipts;
import coop.tidewater.node.log.LogWriter;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.roster.Roster;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The ledger's one writer. It works in the order asked; the replica slows down when too much is uncertified. */
final class Applier {
    private static final int DEPTH = Rules.STANDARD.depth();

    private final Executor thread;
    private final Ledger ledger;
    private final SignaturePool signatures;
    private final LogWriter log;
    private final ReplicaLoop loop;
    private final Consumer<Receipts> receipts;
    private long trimmedHeight;

    Applier(
            Executor thread,
            Ledger ledger,
            SignaturePool signatures,
            LogWriter log,
            ReplicaLoop loop,
            Consumer<Receipts> receipts) {
        this.thread = thread;
        this.ledger = ledger;
        this.signatures = signatures;
        this.log = log;
        this.loop = loop;
        this.receipts = receipts;
    }

    void apply(Roster roster, OrderedRound round) {
        thread.execute(() -> ledger.apply(
                        roster.epoch(), round.round(), round.timeMillis(), signatures.finish(round.events(), roster))
                .ifPresent(this::report));
    }

    void replay(Block block) {
        thread.execute(() -> {
            // A node that follows blocks has better uses for its cores than checking what they already settle.
            signatures.forgetBelow(block.header().epoch(), block.header().round());
            report(ledger.replay(block));
        });
    }

    void certify(CertifiedHeader certified) {
        thread.execute(() -> {
            receipts.accept(ledger.certify(certified));
            signatures.forgetBelow(certified.header().nextEpoch(), floorAfter(certified.header()));
            trimLog();
        });
    }

    private void report(Applied applied) {
        loop.post(replica -> replica.applied(applied.header(), applied.nextRoster()));
    }

    /** After a loss of power the graph starts again from the durable block, so the log keeps all above that floor. */
    private void trimLog() {
        BlockHeader durable = ledger.durable().header();
        if (durable.height() > trimmedHeight) {
            trimmedHeight = durable.height();
            log.trim(durable.nextEpoch(), floorAfter(durable));
        }
    }

    private static long floorAfter(BlockHeader certified) {
        return certified.nextRound() - 1 - DEPTH;
    }
}
