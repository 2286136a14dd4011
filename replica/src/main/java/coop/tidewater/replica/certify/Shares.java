package coop.tidewater.replica.certify;

import static coop.tidewater.replica.Tuning.BLOCKS_AHEAD;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Offence.Role;
import coop.tidewater.replica.peers.Peers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the seats' signatures on blocks, singly and in whole certificates, and adds them up. */
final class Shares {
    private final SignatureChecks signatures;
    private final Peers peers;
    private final Counters counters;
    private final Map<Long, Map<Integer, BlsShare>> byHeight = new HashMap<>();

    /** Peers' certificates for blocks that this node has none for, by height. Each has been checked. */
    private final NavigableMap<Long, CertifiedHeader> passedOn = new TreeMap<>();

    Shares(SignatureChecks signatures, Peers peers, Counters counters) {
        this.signatures = signatures;
        this.peers = peers;
        this.counters = counters;
    }

    void add(long height, int signer, BlsShare share) {
        if (!peers.reputation().isSuspect(signer, Role.SIGNER)) {
            byHeight.computeIfAbsent(
                            height, _ -> HashMap.newHashMap(peers.seated().size() + 1))
                    .putIfAbsent(signer, share);
        }
    }

    /** It may come before this node has made the block. A forger is heard no more, so each block costs one check. */
    void receive(int peer, CertifiedHeader block, long certifiedHeight, Lineage lineage) {
        BlockHeader header = block.header();
        if (!isAhead(header.height(), certifiedHeight)
                || header.epoch() != lineage.id().number()
                || passedOn.containsKey(header.height())
                || peers.reputation().isSuspect(peer, Role.SIGNER)) {
            return;
        }
        if (signatures.isCertified(block, lineage)) {
            passedOn.put(header.height(), block);
        } else {
            peers.reputation().report(peer, Offence.BAD_SHARE);
            counters.add(Mark.CERTIFICATES_FORGED);
        }
    }

    static boolean isAhead(long height, long certifiedHeight) {
        return height > certifiedHeight && height <= certifiedHeight + BLOCKS_AHEAD;
    }

    @Nullable
    CertifiedHeader passedOn(long height) {
        return passedOn.get(height);
    }

    /** Of shares that are not checked. */
    int countAt(long height) {
        return byHeight.getOrDefault(height, Map.of()).size();
    }

    boolean hasOneOf(int signer, long height) {
        return byHeight.getOrDefault(height, Map.of()).containsKey(signer);
    }

    void forget(long height) {
        byHeight.keySet().removeIf(other -> other <= height);
        passedOn.headMap(height, true).clear();
    }

    void forgetPassedOn() {
        passedOn.clear();
    }

    /** Of just so many seats. Checks only the sum of the shares, since that costs as much as checking one. */
    Optional<Certificate> sum(long height, Hash block, Roster roster, int needed) {
        Map<Integer, BlsShare> shares = byHeight.getOrDefault(height, Map.of());
        while (shares.size() >= needed) {
            shares.keySet().removeIf(signer -> roster.creatorOf(signer) < 0);
            List<Seat> signers = roster.seats().stream()
                    .filter(seat -> shares.containsKey(seat.id()))
                    .limit(needed)
                    .toList();
            if (signers.size() < needed) {
                break;
            }
            Optional<BlsSignature> sum = verifiedSum(signers, shares, block);
            if (sum.isPresent()) {
                var creators = new BitSet();
                signers.forEach(seat -> creators.set(roster.creatorOf(seat.id())));
                return Optional.of(new Certificate(creators, sum.get()));
            }
            findSpoilers(signers, shares, block);
        }
        return Optional.empty();
    }

    /** Given shares whose sum is wrong, halves them until the wrong ones stand alone. It finds at least one. */
    private void findSpoilers(List<Seat> signers, Map<Integer, BlsShare> shares, Hash block) {
        if (signers.size() == 1) {
            int spoiler = signers.getFirst().id();
            peers.reputation().report(spoiler, Offence.BAD_SHARE);
            byHeight.values().forEach(others -> others.remove(spoiler));
            counters.add(Mark.SHARES_SPOILED);
            return;
        }
        List<Seat> left = signers.subList(0, signers.size() / 2);
        List<Seat> right = signers.subList(left.size(), signers.size());
        boolean isLeftWrong = verifiedSum(left, shares, block).isEmpty();
        if (isLeftWrong) {
            findSpoilers(left, shares, block);
        }
        if (!isLeftWrong || verifiedSum(right, shares, block).isEmpty()) {
            findSpoilers(right, shares, block);
        }
    }

    private Optional<BlsSignature> verifiedSum(List<Seat> signers, Map<Integer, BlsShare> shares, Hash block) {
        var chosen = new ArrayList<BlsShare>(signers.size());
        signers.forEach(seat -> chosen.add(shares.get(seat.id())));
        return signatures
                .signer()
                .aggregate(chosen)
                .filter(sum -> signatures.signer().isBlockSignedBy(signers, block, sum));
    }
}
