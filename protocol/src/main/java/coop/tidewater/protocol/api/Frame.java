package coop.tidewater.protocol.api;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A piece of what a node sends a client. Whatever a response needs for its check comes before it in the stream, so a
 * client verifies as it reads, and never has to ask back.
 */
public sealed interface Frame {
    void encode(Encoder out);

    /** @param anchor that of the stream's last {@link At} frame */
    static Frame decode(Decoder in, @Nullable Anchor anchor) {
        int kind = in.octet();
        return switch (kind) {
            case 1 -> new Founding(Genesis.decode(in));
            case 2 -> new NextEpoch(EpochEdit.decode(in));
            case 3 -> new At(Anchor.decode(in));
            case 4 -> new Reply(in.varint(), Response.decode(in, anchor));
            case 5 -> new Taken(in.varint());
            case 6 ->
                new Delta(
                        in.varint(),
                        in.varint(ReplyDeltas.LAST_KIND),
                        in.varint(ReplyDeltas.MAX_BYTES),
                        in.varint(ReplyDeltas.MAX_BYTES),
                        in.bytes(ReplyDeltas.MAX_BYTES));
            case 7 -> Part.decode(in);
            case 8 -> JointReceipts.decode(in);
            default -> throw new MalformedException("there is no frame of kind " + kind);
        };
    }

    record Founding(Genesis genesis) implements Frame {
        @Override
        public void encode(Encoder out) {
            genesis.encode(out.octet(1));
        }
    }

    record NextEpoch(EpochEdit edit) implements Frame {
        @Override
        public void encode(Encoder out) {
            edit.encode(out.octet(2));
        }
    }

    /** Names the block that the proofs after it hang from. */
    record At(Anchor anchor) implements Frame {
        @Override
        public void encode(Encoder out) {
            anchor.encode(out.octet(3));
        }
    }

    /** The node says that it has taken an action, and will reply later. It is only a sign of life, and proves nothing. */
    record Taken(long tag) implements Frame {
        @Override
        public void encode(Encoder out) {
            out.octet(5).varint(tag);
        }
    }

    /** A reply whose response shares so many bytes, at either end, with the last of its kind: see {@link ReplyDeltas}. */
    record Delta(long tag, int kind, int sameStart, int sameEnd, byte[] middle) implements Frame {
        @Override
        public void encode(Encoder out) {
            begin(tag, kind, sameStart, sameEnd, out).bytes(middle);
        }

        static Encoder begin(long tag, int kind, int sameStart, int sameEnd, Encoder out) {
            return out.octet(6).varint(tag).varint(kind).varint(sameStart).varint(sameEnd);
        }
    }

    /** Some of a long reply's response: see {@link ReplyParts}. */
    record Part(long tag, boolean isLast, byte[] bytes) implements Frame {
        public static final int MAX_BYTES = 32 << 10;

        private static Part decode(Decoder in) {
            var part = new Part(in.varint(), in.flag(), in.bytes(MAX_BYTES));
            MalformedException.require(part.isLast || part.bytes.length == MAX_BYTES, "only the last part is short");
            return part;
        }

        @Override
        public void encode(Encoder out) {
            out.octet(7).varint(tag).flag(isLast).bytes(bytes);
        }
    }

    /** The receipts of several actions that were sent on this stream, in order of position in the last named block. The client knows their ids. */
    record JointReceipts(List<Placed> placed, List<Hash> paths) implements Frame {
        static final int MAX_RECEIPTS = 1_024;

        /** @param skipped how many of the block's positions lie between the one before and this */
        public record Placed(long tag, int skipped, Outcome outcome) {}

        static JointReceipts of(List<Long> tags, List<Inclusion> inclusions, BlockHeader block) {
            long[] indices = inclusions.stream()
                    .mapToLong(each -> each.position() - block.firstPosition())
                    .toArray();
            return new JointReceipts(
                    IntStream.range(0, indices.length)
                            .mapToObj(i -> new Placed(
                                    tags.get(i),
                                    (int) (i == 0 ? indices[0] : indices[i] - indices[i - 1] - 1),
                                    inclusions.get(i).outcome()))
                            .toList(),
                    JointPaths.join(
                            indices,
                            block.actionCount(),
                            inclusions.stream().map(Inclusion::path).toList()));
        }

        public List<Reply> split(CertifiedHeader block, LongFunction<Hash> idOfTag) {
            BlockHeader header = block.header();
            var indices = new long[placed.size()];
            Arrays.setAll(indices, i -> (i == 0 ? 0 : indices[i - 1] + 1) + placed.get(i).skipped);
            MalformedException.require(
                    indices.length > 0 && indices[indices.length - 1] < header.actionCount(),
                    "a receipt lies outside its block");
            List<Hash> ids =
                    placed.stream().map(each -> idOfTag.apply(each.tag)).toList();
            List<Hash> leaves = IntStream.range(0, indices.length)
                    .mapToObj(i -> placed.get(i).outcome.leafHash(ids.get(i)))
                    .toList();
            List<List<Hash>> own = JointPaths.split(indices, header.actionCount(), leaves, paths);
            return IntStream.range(0, indices.length)
                    .mapToObj(i -> {
                        var inclusion = new Inclusion(
                                ids.get(i),
                                header.firstPosition() + indices[i],
                                placed.get(i).outcome,
                                List.copyOf(own.get(i)));
                        return new Reply(placed.get(i).tag, new Response.Receipted(new Receipt(inclusion, block)));
                    })
                    .toList();
        }

        private static JointReceipts decode(Decoder in) {
            return new JointReceipts(
                    in.list(
                            MAX_RECEIPTS,
                            from -> new Placed(from.varint(), from.varint(Integer.MAX_VALUE), Outcome.decode(from))),
                    in.list(MAX_RECEIPTS * Integer.SIZE, Hash::decode));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(8)
                    .list(
                            placed,
                            (each, into) ->
                                    each.outcome.encode(into.varint(each.tag).varint(each.skipped)))
                    .list(paths, Hash::encode);
        }
    }

    record Reply(long tag, Response response) implements Frame {
        @Override
        public void encode(Encoder out) {
            response.encode(begin(tag, out));
        }

        static Encoder begin(long tag, Encoder out) {
            return out.octet(4).varint(tag);
        }
    }
}
