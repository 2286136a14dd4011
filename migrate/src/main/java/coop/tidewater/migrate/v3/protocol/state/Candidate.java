package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * All that a co-op hands over to get a seat. The proof of possession shows that it holds the secret of its block key;
 * without it, a key could be crafted to cancel the others' and certify blocks alone.
 */
public record Candidate(Seat seat, BlsSignature possession) {
    public boolean possessesItsBlockKey() {
        return Bls.isPossessed(seat.blockKey(), possession);
    }

    public static Candidate decode(Decoder in) {
        return new Candidate(Seat.decode(in), BlsSignature.decode(in));
    }

    public void encode(Encoder out) {
        seat.encode(out);
        possession.encode(out);
    }
}
