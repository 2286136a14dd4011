package coop.tidewater.protocol.block;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * What a block did: the evidence that convicted nodes in it, then the actions that took its positions, in order. It is
 * enough to reach the block's state without checking a signature, and to rebuild any of its receipts.
 */
public record BlockBody(List<Evidence> evidence, List<Entry> entries) {
    public record Entry(Action action, Outcome outcome) {
        public Hash leafHash() {
            return outcome.leafHash(action.id());
        }

        static Entry decode(Decoder in) {
            return new Entry(Action.decode(in), Outcome.decode(in));
        }

        void encode(Encoder out) {
            action.encode(out);
            outcome.encode(out);
        }
    }

    public static BlockBody of(Block block) {
        return Decoder.whole(block.body(), BlockBody::decode);
    }

    /**
     * An event's hash does not cover its signature, and a forger can sign one event in many ways. Honest nodes may so
     * hold different proofs of one forgery, and must still make the same header: that signature is hashed as zeros.
     */
    public static Hash hashOf(byte[] body) {
        var in = new Decoder(body);
        List<Evidence> evidence = decodeEvidence(in);
        if (evidence.isEmpty()) {
            return Hash.of(body);
        }
        return Hash.of(new Encoder(body.length)
                .list(evidence, (lie, out) -> unsigned(lie).encode(out))
                .raw(body, in.position(), in.remaining()));
    }

    private static Evidence unsigned(Evidence lie) {
        return lie instanceof Evidence.Forgery(SignedHeader event, Payload payload)
                ? new Evidence.Forgery(
                        new SignedHeader(event.header(), Signature.of(new byte[Signature.BYTES])), payload)
                : lie;
    }

    static List<Evidence> decodeEvidence(Decoder in) {
        return in.list(Roster.MAX_SEATS, Evidence::decode);
    }

    /** Its root is the header's actions root. */
    public MerkleTree actionsTree() {
        return MerkleTree.of(entries.stream().map(Entry::leafHash).toList());
    }

    public byte[] bytes() {
        var out = new Encoder(entries.stream()
                        .mapToInt(entry -> entry.action().bytes().length + 8)
                        .sum()
                + 8);
        encode(out);
        return out.toBytes();
    }

    public static BlockBody decode(Decoder in) {
        return new BlockBody(decodeEvidence(in), in.list(Integer.MAX_VALUE, Entry::decode));
    }

    public void encode(Encoder out) {
        out.list(evidence, Evidence::encode).list(entries, Entry::encode);
    }
}
