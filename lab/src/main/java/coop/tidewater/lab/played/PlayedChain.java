package coop.tidewater.lab.played;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.ShareLot;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** The one ledger that all played nodes share. Each of them signs every block, and sends its share to the real node. */
final class PlayedChain {
    /** The shared graph hears of every event at once. A real node learns the same about one journey later. */
    private static final int MEAN_JOURNEY_MILLIS = 45;

    private final Ledger ledger;
    private final Committee committee;
    private final Roster roster;
    private final List<PlayedNode> nodes;
    private final int journeyMillis;
    private final Worker applier;
    private final Worker signer;
    private final Consumer<Receipts> certified;
    private final Queue<CertifiedHeader> certificates = new ConcurrentLinkedQueue<>();

    PlayedChain(
            Ledger ledger,
            List<PlayedNode> nodes,
            boolean wide,
            Worker applier,
            Worker signer,
            Consumer<Receipts> certified) {
        this.ledger = ledger;
        this.committee = ledger.committee();
        this.roster = ledger.roster();
        this.nodes = nodes;
        this.journeyMillis = wide ? MEAN_JOURNEY_MILLIS : 0;
        this.applier = applier;
        this.signer = signer;
        this.certified = certified;
    }

    /**
     * Every action was checked once, by the door that it came in at. As in a real node, other threads decode the actions and fetch their
     * pages, or this ledger would be slower than the one that is measured.
     */
    void ordered(OrderedRound round) {
        CompletableFuture<List<CheckedEvent>> prepared = CompletableFuture.supplyAsync(
                () -> round.events().parallelStream().map(this::prepare).toList());
        applier.execute(() -> {
            certifyWaiting();
            List<CheckedEvent> events = prepared.join();
            BlockHeader header = ledger.apply(
                            roster.epoch(), round.round(), round.timeMillis(), round.judgeMillis(), events)
                    .orElseThrow()
                    .header();
            signer.after(journeyMillis, () -> sign(header));
        });
    }

    private CheckedEvent prepare(Event event) {
        CheckedEvent checked = CheckedEvent.of(event, committee, _ -> true);
        ledger.prefetchOf(checked).ifPresent(Runnable::run);
        return checked;
    }

    /** Clients are waiting, so these go ahead of the rounds that wait too. */
    private void certifyWaiting() {
        for (CertifiedHeader block = certificates.poll(); block != null; block = certificates.poll()) {
            certified.accept(ledger.certify(block));
        }
    }

    private void sign(BlockHeader header) {
        Hash hash = committee.shareMessage(header);
        long certifiedHeight = ledger.certified().header().height();
        List<BlsShare> shares = nodes.parallelStream()
                .map(node -> {
                    BlsShare share = node.keys.blockKey().signShare(hash);
                    var message = new Message.Share(header.height(), certifiedHeight, 0, share);
                    if (ShareLot.collects(PlayedNodes.REAL_NODE, header.height(), roster.size())) {
                        node.send(message);
                    } else {
                        node.sendWithTheNext(message);
                    }
                    return share;
                })
                .toList();
        var signers = new BitSet();
        nodes.subList(0, roster.supermajority()).forEach(node -> signers.set(node.id));
        var certificate = new Certificate(
                signers,
                Bls.aggregateShares(shares.subList(0, roster.supermajority())).orElseThrow());
        var block = new CertifiedHeader(header, certificate);
        nodes.stream()
                .filter(node -> node.id % Tuning.PEERS_PER_COLLECTORS_NEIGHBOUR == 0)
                .filter(node -> ShareLot.collects(node.id, header.height(), roster.size()))
                .forEach(node -> node.send(new Message.Certified(block)));
        signer.after(journeyMillis, () -> {
            certificates.add(block);
            applier.execute(this::certifyWaiting);
        });
    }
}
