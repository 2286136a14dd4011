package coop.tidewater.node.rescue;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The good signatures on one block, by creator number. */
record GoodShares(BlockHeader header, Roster roster, SortedMap<Integer, BlsSignature> byCreator) {
    /** @param byId not checked yet */
    static GoodShares of(BlockHeader header, Committee signers, Map<Integer, BlsSignature> byId) {
        Roster roster = signers.roster();
        var good = new TreeMap<Integer, BlsSignature>();
        for (Seat seat : roster.seats()) {
            BlsSignature share = byId.get(seat.id());
            if (share != null && Bls.verifies(List.of(seat.blockKey()), signers.shareMessage(header), share)) {
                good.put(roster.creatorOf(seat.id()), share);
            }
        }
        return new GoodShares(header, roster, good);
    }

    /** Empty if they are too few. */
    Optional<CertifiedHeader> certified() {
        if (byCreator.size() < roster.supermajority()) {
            return Optional.empty();
        }
        var signers = new BitSet();
        byCreator.keySet().forEach(signers::set);
        BlsSignature sum = Bls.aggregate(List.copyOf(byCreator.values())).orElseThrow();
        return Optional.of(new CertifiedHeader(header, new Certificate(signers, sum)));
    }

    String tally() {
        return "%d have signed, and %d are needed".formatted(byCreator.size(), roster.supermajority());
    }
}
