package coop.tidewater.migrate.v1.protocol.proof;

import coop.tidewater.migrate.v1.protocol.event.Excerpt;
import coop.tidewater.migrate.v1.protocol.event.ForkProof;
import coop.tidewater.migrate.v1.protocol.event.SignedHeader;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;

/**
 * Proof that a node lied, which anyone can check with the roster of its epoch. Each kind needs the node's own signature
 * on something that an honest node never signs, so an honest node cannot be framed.
 */
public sealed interface Evidence {

    /** The liar's index in that epoch's roster. */
    int creator();

    void encode(Encoder out);

    static Evidence decode(Decoder in) {
        int kind = in.octet();
        return switch (kind) {
            case 1 -> new Fork(ForkProof.decode(in));
            case 2 -> new Forgery(SignedHeader.decode(in), Excerpt.decode(in));
            default -> throw new MalformedException("there is no evidence of kind " + kind);
        };
    }

    record Fork(ForkProof proof) implements Evidence {

        @Override
        public int creator() {
            return proof.creator();
        }

        @Override
        public void encode(Encoder out) {
            proof.encode(out.octet(1));
        }
    }

    /** An event that holds a {@linkplain CheckedItem.Forged forged} item. */
    record Forgery(SignedHeader event, Excerpt excerpt) implements Evidence {

        @Override
        public int creator() {
            return event.header().slot().creator();
        }

        @Override
        public void encode(Encoder out) {
            event.encode(out.octet(2));
            excerpt.encode(out);
        }
    }
}
