package coop.tidewater.node.rescue;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Blocks far below the restart, which a survivor's event log still decides, and which the other survivors have skipped by a snapshot. Their
 * certificates are lost, so the seats sign them again. Each leads by its hash to a certified block, so nobody signs anything new, and no
 * plan needs to name them.
 */
record RemadeBlocks(StoppedNode node, RescueFolder folder) {
    private static final String DECIDED = "decided";
    private static final String LATER = "later";
    private static final String RESIGNED = "resigned";

    private record Share(Hash block, BlsSignature signature) {
        static Share decode(Decoder in) {
            return new Share(Hash.decode(in), BlsSignature.decode(in));
        }

        void encode(Encoder out) {
            block.encode(out);
            signature.encode(out);
        }
    }

    /** Tells what this node's log decides beyond its ledger. That copy of the ledger is used up. */
    void offer(Engine copy) throws IOException {
        List<BlockHeader> decided =
                copy instanceof LiveEngine && copy.canApply() ? copy.applyUntilARuleFails(node.logged()) : List.of();
        folder.post(node.id(), DECIDED, decided, BlockHeader::encode);
    }

    /** Where this ledger has skipped such blocks, it gives the certificate of the one that follows them. */
    void vouch(Engine engine) throws IOException {
        var later = new LinkedHashSet<CertifiedHeader>();
        if (engine instanceof LiveEngine(Ledger ledger)) {
            long newest = ledger.certified().header().height();
            for (List<BlockHeader> decided :
                    folder.posted(DECIDED, BlockHeader::decode).values()) {
                decided.reversed().stream()
                        .mapToLong(BlockHeader::height)
                        .filter(height ->
                                height <= newest && engine.block(height).isEmpty())
                        .findFirst()
                        .ifPresent(skipped -> ledger.vault()
                                .history()
                                .certifiedHeader(skipped)
                                .or(() -> ledger.vault().history().certifiedHeader(skipped + 1))
                                .ifPresent(later::add));
            }
        }
        folder.post(node.id(), LATER, List.copyOf(later), CertifiedHeader::encode);
    }

    void sign(Lineage lineage, BlockHeader restart) throws IOException {
        List<Share> shares = proved(lineage, restart).stream()
                .map(header -> new Share(
                        node.hashOf(header),
                        node.keys().blockKey().sign(signersOf(header, lineage).shareMessage(header))))
                .toList();
        folder.post(node.id(), RESIGNED, shares, Share::encode);
    }

    /** Those that are offered, and are or precede a certified block of the history that the restart ends. */
    private Set<BlockHeader> proved(Lineage lineage, BlockHeader restart) throws IOException {
        var offered = new HashMap<Hash, BlockHeader>();
        folder.posted(DECIDED, BlockHeader::decode)
                .values()
                .forEach(decided -> decided.forEach(header -> offered.put(node.hashOf(header), header)));
        var proved = new LinkedHashSet<BlockHeader>();
        for (List<CertifiedHeader> some :
                folder.posted(LATER, CertifiedHeader::decode).values()) {
            for (CertifiedHeader later : some) {
                BlockHeader next = offered.getOrDefault(
                        node.hashOf(later.header()), offered.get(later.header().previous()));
                if (later.header().height() < restart.height() && !proved.contains(next) && lineage.certifies(later)) {
                    while (next != null && proved.add(next)) {
                        next = offered.get(next.previous());
                    }
                }
            }
        }
        return proved;
    }

    /** Takes in those that follow the ledger's newest block, as far as they are signed. */
    void takeIn(StoppedLedger ledger, Remains remains, BlockHeader restart, Consumer<String> say) throws IOException {
        var byPrevious = new HashMap<Hash, BlockHeader>();
        proved(remains.lineage(), restart).forEach(header -> byPrevious.put(header.previous(), header));
        if (byPrevious.isEmpty() || !ledger.engine().canApply()) {
            return;
        }
        var shares = new HashMap<Hash, Map<Integer, BlsSignature>>();
        folder.posted(RESIGNED, Share::decode)
                .forEach((id, own) -> own.forEach(share -> shares.computeIfAbsent(share.block, _ -> new HashMap<>())
                        .put(id, share.signature)));
        var signed = new ArrayList<CertifiedHeader>();
        for (BlockHeader last = ledger.engine().applied(); byPrevious.containsKey(node.hashOf(last)); ) {
            last = Objects.requireNonNull(byPrevious.get(node.hashOf(last)));
            Optional<CertifiedHeader> next = GoodShares.of(
                            last, signersOf(last, remains.lineage()), shares.getOrDefault(node.hashOf(last), Map.of()))
                    .certified();
            if (next.isEmpty()) {
                break;
            }
            signed.add(next.get());
        }
        if (!signed.isEmpty()) {
            long lastHeight = signed.getLast().header().height();
            int made = ledger.engine()
                    .applyDecided(remains.events(), newest -> newest.height() >= lastHeight)
                    .size();
            signed.subList(0, made).forEach(ledger::certify);
            if (made > 0) {
                say.accept("Made %d earlier blocks again, which other nodes have skipped.".formatted(made));
            }
        }
    }

    private static Committee signersOf(BlockHeader header, Lineage lineage) {
        return lineage.committee(header.epoch()).orElseThrow();
    }
}
