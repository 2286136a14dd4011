package coop.tidewater.node.signatures;

import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsPublicKey;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Seat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Checks BLS signatures, and remembers the last good ones, so that one thread can spare another the millisecond. Any thread may use it. */
public final class GoodPairings {
    /** More than the low tickets of all the rounds that a graph takes. */
    private static final int REMEMBERED = 2_048;

    private record Claim(List<BlsPublicKey> keys, Hash message) {}

    private final SequencedMap<BlsSignature, Claim> good = new LinkedHashMap<>();

    /** Whether just these seats signed the message. */
    public boolean holds(List<Seat> signers, Hash message, BlsSignature signature) {
        Claim claim = claimOf(signers, message);
        if (isKnown(claim, signature)) {
            return true;
        }
        boolean holds = Bls.verifies(claim.keys, message, signature);
        if (holds) {
            remember(claim, signature);
        }
        return holds;
    }

    boolean isKnown(List<Seat> signers, Hash message, BlsSignature signature) {
        return isKnown(claimOf(signers, message), signature);
    }

    private static Claim claimOf(List<Seat> signers, Hash message) {
        return new Claim(signers.stream().map(Seat::blockKey).toList(), message);
    }

    private synchronized boolean isKnown(Claim claim, BlsSignature signature) {
        return claim.equals(good.get(signature));
    }

    private synchronized void remember(Claim claim, BlsSignature signature) {
        good.put(signature, claim);
        if (good.size() > REMEMBERED) {
            good.pollFirstEntry();
        }
    }
}
