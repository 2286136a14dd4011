package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.TreeRoot;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/** A node's whole answer to a {@link Query}. Check the anchor, then {@link #open} it. */
public record Answer(StateProof proof, Anchor anchor) {
    /** The position that the answer reflects. */
    public long position() {
        return anchor.header().position();
    }

    public <T> Optional<T> open(Query<T> query) {
        return query.open(proof, anchor.header());
    }

    /** The root that an answer from within that account's tree was proved from. */
    public Optional<TreeRoot> treeOf(long account) {
        return new ProofReader(proof, anchor.header()).account(account).flatMap(Account::tree);
    }

    public static Answer decode(Decoder in) {
        return new Answer(StateProof.decode(in), Anchor.decode(in));
    }

    public void encode(Encoder out) {
        proof.encode(out);
        anchor.encode(out);
    }
}
