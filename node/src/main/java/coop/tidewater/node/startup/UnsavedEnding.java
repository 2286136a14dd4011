package coop.tidewater.node.startup;

import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The last blocks of version 1, as this node's log decides them. Every node that had their certificates may have halted before it saved
 * those, so their signers gather them again. Each signs only what the old release would have signed from the same disk.
 */
final class UnsavedEnding {
    private record Place(long height, int creator) {}

    private final V1Ledger ledger;
    private final Committee signers;
    private final List<BlockHeader> decided;

    /** Each seat's first for a block. */
    private final Map<Place, BlsShare> heard = new ConcurrentHashMap<>();

    private final Map<Place, Optional<BlsSignature>> checked = new ConcurrentHashMap<>();

    /** @param decided all that the ledger has applied and not certified */
    UnsavedEnding(V1Ledger ledger, Committee signers, List<BlockHeader> decided) {
        this.ledger = ledger;
        this.signers = signers;
        this.decided = decided;
    }

    /** Its last certified blocks too, since a peer's ledger may end earlier. */
    List<Message.Share> sign(int self, BlsSecretKey key) {
        long certified = ledger.certified().header().height();
        Stream<BlockHeader> earlier = LongStream.rangeClosed(
                        Math.max(1, certified - MissedEnding.MAX_BLOCKS), certified)
                .mapToObj(ledger::block)
                .flatMap(Optional::stream)
                .map(Block::header)
                .filter(header -> header.epoch() == signers.id().number());
        List<Message.Share> shares = Stream.concat(earlier, decided.stream())
                .map(header ->
                        new Message.Share(header.height(), certified, 0, key.signShare(signers.shareMessage(header))))
                .toList();
        shares.forEach(share -> hear(self, share));
        return shares;
    }

    /** For any thread. */
    void hear(int seat, Message.Share share) {
        int creator = signers.roster().creatorOf(seat);
        if (creator >= 0
                && decided.getFirst().height() <= share.height()
                && share.height() <= decided.getLast().height()) {
            heard.putIfAbsent(new Place(share.height(), creator), share.signature());
        }
    }

    /** Takes the ledger to the end, if every block has its supermajority. */
    boolean triesCertifying() {
        var certified = new ArrayList<CertifiedHeader>();
        for (BlockHeader header : decided) {
            var shares = new TreeMap<Integer, BlsSignature>();
            var creators = new BitSet();
            for (int creator = 0; creator < signers.roster().size(); creator++) {
                var place = new Place(header.height(), creator);
                if (heard.containsKey(place)) {
                    checked.computeIfAbsent(place, _ -> check(place, header))
                            .ifPresent(share -> shares.put(place.creator, share));
                }
            }
            if (shares.size() < signers.roster().supermajority()) {
                return false;
            }
            shares.keySet().forEach(creators::set);
            certified.add(new CertifiedHeader(
                    header,
                    new Certificate(
                            creators,
                            Bls.aggregate(List.copyOf(shares.values())).orElseThrow())));
        }
        certified.forEach(ledger::certify);
        return true;
    }

    private Optional<BlsSignature> check(Place place, BlockHeader header) {
        return Bls.aggregateShares(List.of(heard.get(place)))
                .filter(share -> Bls.verifies(
                        List.of(signers.roster().seat(place.creator).blockKey()), signers.shareMessage(header), share));
    }
}
