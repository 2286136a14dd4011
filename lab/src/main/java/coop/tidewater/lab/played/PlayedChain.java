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
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.ShareLot;
import java.util.BitSet;
import java.util.List;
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

    /** Every action was checked once, by the door that it came in at. */
    void ordered(OrderedRound round) {
        applier.execute(() -> {
            List<CheckedEvent> events = round.events().stream()
                    .map(event -> CheckedEvent.of(event, committee, _ -> true))
                    .toList();
            BlockHeader header = ledger.apply(
                            roster.epoch(), round.round(), round.timeMillis(), round.judgeMillis(), events)
                    .orElseThrow()
                    .header();
            signer.after(journeyMillis, () -> sign(header));
        });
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
        applier.after(journeyMillis, () -> certified.accept(ledger.certify(block)));
    }
}
