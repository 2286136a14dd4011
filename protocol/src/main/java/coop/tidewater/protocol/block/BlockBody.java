package coop.tidewater.protocol.block;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What a block did: the evidence that convicted nodes in it, the actions that took positions, in order, any ruling, and the holds that counted. It is
 * enough to reach the block's state without checking a signature, and to rebuild any of its receipts. It holds no post's text.
 */
public record BlockBody(List<Evidence> evidence, List<Entry> entries, Optional<Ruling> ruling, List<Hold> holds) {
    /** What one position holds. */
    public record Leaf(Transaction transaction, Outcome outcome) {
        public Hash hash() {
            return outcome.leafHash(transaction.id());
        }
    }

    public record Entry(Action action, Outcome outcome) {
        /** As a new block holds it. */
        public static Entry of(Action action, Outcome outcome) {
            return new Entry(
                    action,
                    outcome.succeeded() && action.operation() instanceof Operation.WithRows
                            ? outcome.withSaltedRows()
                            : outcome);
        }

        /** The rows of a batch that was done. Each takes a position after the action's own, even if it was skipped. */
        public List<Payment> payments() {
            return outcome.succeeded() && action.operation() instanceof Operation.WithRows batch
                    ? IntStream.range(0, batch.payments())
                            .mapToObj(place -> batch.payment(action.signer(), place))
                            .toList()
                    : List.of();
        }

        public Outcome outcomeOf(Payment row) {
            return outcome.ofRow(row.row() % RunId.BATCH_ROWS, action.id());
        }

        public void forEachLeaf(Consumer<Leaf> visitor) {
            visitor.accept(new Leaf(action, outcome));
            if (action.operation() instanceof Operation.WithRows) {
                payments().forEach(payment -> visitor.accept(new Leaf(payment, outcomeOf(payment))));
            }
        }

        public static Entry decode(Decoder in) {
            return new Entry(Action.decode(in), Outcome.decode(in));
        }

        public void encode(Encoder out) {
            outcome.encode(out.bytes(action.bareBytes()));
        }
    }

    public BlockBody(List<Evidence> evidence, List<Entry> entries) {
        this(evidence, entries, Optional.empty());
    }

    public BlockBody(List<Evidence> evidence, List<Entry> entries, Optional<Ruling> ruling) {
        this(evidence, entries, ruling, List.of());
    }

    public static BlockBody of(Block block) {
        return Decoder.whole(block.body(), BlockBody::decode);
    }

    /**
     * An event's hash does not cover its signature, and a forger can sign one event in many ways. Honest nodes may so
     * hold different proofs of one forgery, and must still make the same header: that signature is hashed as zeros.
     */
    public static Hash hashOf(byte[] body) {
        return Hash.of(unsigned(body));
    }

    /** The body as it is hashed, which is the same on every node. */
    public static byte[] unsigned(byte[] body) {
        var in = new Decoder(body);
        List<Evidence> evidence = decodeEvidence(in);
        if (evidence.isEmpty()) {
            return body;
        }
        return new Encoder(body.length)
                .list(evidence, (lie, out) -> lie.unsigned().encode(out))
                .raw(body, in.position(), in.remaining())
                .toBytes();
    }

    public static List<Evidence> decodeEvidence(Decoder in) {
        return in.list(Roster.MAX_SEATS, Evidence::decode);
    }

    /** One for each of the block's positions, in order. */
    public List<Leaf> leaves() {
        var leaves = new ArrayList<Leaf>(entries.size() + 1);
        forEachLeaf(leaves::add);
        return leaves;
    }

    public void forEachLeaf(Consumer<Leaf> visitor) {
        entries.forEach(entry -> entry.forEachLeaf(visitor));
        ruling.ifPresent(made -> visitor.accept(new Leaf(made, Outcome.DONE)));
    }

    /** Its root is the header's actions root. */
    public MerkleTree actionsTree() {
        return MerkleTree.of(leaves().stream().map(Leaf::hash).toList());
    }

    public byte[] bytes() {
        var out = new Encoder(entries.stream()
                        .mapToInt(entry -> entry.action().bareBytes().length + 8)
                        .sum()
                + 8);
        encode(out);
        return out.toBytes();
    }

    public static BlockBody decode(Decoder in) {
        return new BlockBody(
                decodeEvidence(in),
                in.list(Integer.MAX_VALUE, Entry::decode),
                in.flag() ? Optional.of(Ruling.decode(in)) : Optional.empty(),
                in.remaining() > 0 ? decodeHolds(in) : List.of());
    }

    private static List<Hold> decodeHolds(Decoder in) {
        List<Hold> holds = in.list(Hold.MAX_PER_BLOCK, Hold::decode);
        require(!holds.isEmpty(), "a body is padded");
        return holds;
    }

    public void encode(Encoder out) {
        encodeEnd(out.list(evidence, Evidence::encode).list(entries, Entry::encode));
    }

    /** The same as {@link #bytes()}, for whoever has encoded the entries already, end to end. */
    public byte[] bytes(Encoder ofEntries) {
        Encoder front = new Encoder().list(evidence, Evidence::encode).varint(entries.size());
        var end = new Encoder();
        encodeEnd(end);
        var out = new Encoder(front.size() + ofEntries.size() + end.size());
        List.of(front, ofEntries, end).forEach(part -> out.raw(part.buffer(), 0, part.size()));
        return out.buffer();
    }

    private void encodeEnd(Encoder out) {
        out.flag(ruling.isPresent());
        ruling.ifPresent(made -> out.raw(made.bytes()));
        if (!holds.isEmpty()) {
            out.list(holds, Hold::encode);
        }
    }
}
