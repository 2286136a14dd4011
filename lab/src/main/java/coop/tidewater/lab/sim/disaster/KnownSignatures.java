package coop.tidewater.lab.sim.disaster;

import coop.tidewater.protocol.crypto.BlsPublicKey;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.host.Signer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The shares of one run, their sums, and the signatures that any node has verified. None of those needs another pairing, and pairings would
 * take most of a run.
 */
final class KnownSignatures {
    private record Signed(BlsPublicKey key, Hash message) {}

    private final Map<BlsShare, Signed> shares = new HashMap<>();
    private final Map<BlsSignature, Set<Signed>> sums = new HashMap<>();

    Signer around(Signer real, BlsPublicKey key) {
        return new Signer() {
            @Override
            public BlsSignature signBlock(Hash ticket) {
                return real.signBlock(ticket);
            }

            @Override
            public BlsShare signShare(Hash block) {
                BlsShare share = real.signShare(block);
                shares.put(share, new Signed(key, block));
                return share;
            }

            @Override
            public Optional<BlsSignature> aggregate(List<BlsShare> added) {
                Optional<BlsSignature> sum = real.aggregate(added);
                Set<Signed> terms = added.stream()
                        .filter(shares::containsKey)
                        .map(shares::get)
                        .collect(Collectors.toSet());
                sum.filter(_ -> terms.size() == added.size()).ifPresent(known -> sums.put(known, terms));
                return sum;
            }

            @Override
            public boolean isBlockSignedBy(List<Seat> signers, Hash block, BlsSignature sum) {
                Set<Signed> claimed = signers.stream()
                        .map(seat -> new Signed(seat.blockKey(), block))
                        .collect(Collectors.toSet());
                if (!sums.containsKey(sum) && real.isBlockSignedBy(signers, block, sum)) {
                    sums.put(sum, claimed);
                }
                return claimed.size() == signers.size() && claimed.equals(sums.get(sum));
            }

            @Override
            public boolean holds(Seat seat) {
                return real.holds(seat);
            }

            @Override
            public boolean hasGivenUp(long epoch) {
                return real.hasGivenUp(epoch);
            }

            @Override
            public Signature signEvent(Hash event) {
                return real.signEvent(event);
            }

            @Override
            public boolean isEventSignedBy(Seat creator, Hash event, Signature signature) {
                return real.isEventSignedBy(creator, event, signature);
            }
        };
    }
}
