package coop.tidewater.protocol.api;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.UsedNumbers;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A node's answer to one {@link Request}. */
public sealed interface Response
        permits Response.Proved,
                Response.StateHash,
                Response.Blocks,
                Response.Headers,
                Response.Lines,
                Response.Status,
                Problem {
    void encode(Encoder out);

    /** @param anchor the block that the stream last named */
    static Response decode(Decoder in, @Nullable Anchor anchor) {
        int kind = in.octet();
        return switch (kind) {
            case 0 -> Problem.decode(in);
            case 1 -> new Receipted(new Receipt(Inclusion.decode(in), certified(named(anchor))));
            case 2 -> new Closed(new Answer(StateProof.decode(in), named(anchor)));
            case 3 -> new Value(new Answer(StateProof.decode(in), named(anchor)));
            case 4 -> new StateHash(Hash.decode(in));
            case 5 -> new Blocks(in.list(Integer.MAX_VALUE, Block::decode));
            case 6 -> Status.decode(in);
            case 20 -> new Lines(LinePage.decode(in));
            case 21 -> Entry.decode(in, certified(named(anchor)));
            case 22 -> new Earlier(named(anchor));
            case 23 -> new Headers(in.list(Headers.MAX_COUNT, BlockHeader::decode));
            default -> throw new MalformedException("there is no response of kind " + kind);
        };
    }

    private static Anchor named(@Nullable Anchor anchor) {
        if (anchor == null) {
            throw new MalformedException("a proof comes before any block is named");
        }
        return anchor;
    }

    private static CertifiedHeader certified(Anchor anchor) {
        return anchor.certified().orElseThrow(() -> new MalformedException("a receipt's block has no certificate"));
    }

    /** A response that hangs from a block. Its encoding leaves the block out, since many responses share one. */
    sealed interface Proved extends Response {
        Anchor anchor();
    }

    record Receipted(Receipt receipt) implements Proved {
        @Override
        public Anchor anchor() {
            return Anchor.of(receipt.block());
        }

        @Override
        public void encode(Encoder out) {
            receipt.inclusion().encode(out.octet(1));
        }
    }

    /** The signer's account shows that the action can take no position from now on: its number is used, or it has expired. */
    record Closed(Answer signer) implements Proved {
        @Override
        public Anchor anchor() {
            return signer.anchor();
        }

        /** What it proves. No final standing depends on the version. */
        public Standing standingOf(Action action, Lineage lineage) {
            BlockHeader block = anchor().header();
            return Standing.of(action, accountOf(action), block.timeMillis(), lineage.historiesAfter(block));
        }

        /** In words, for one that this node has made or checked. */
        public Problem asProblem(Action action) {
            return switch (accountOf(action).map(NumberedAccount::use).orElse(UsedNumbers.Use.FREE)) {
                case USED -> Problem.of(Standing.NUMBER_USED, action);
                case RETIRED -> Problem.of(Standing.NUMBER_RETIRED, action);
                case FREE ->
                    action.hasExpiredAt(anchor().header().timeMillis())
                            ? Problem.of(Standing.EXPIRED, action)
                            : Problem.ENDED_BY_A_RESCUE;
            };
        }

        private Optional<NumberedAccount> accountOf(Action action) {
            return signer.open(new Query.OfNumber(action.signer(), action.number()));
        }

        @Override
        public void encode(Encoder out) {
            signer.proof().encode(out.octet(2));
        }
    }

    record Value(Answer answer) implements Proved {
        @Override
        public Anchor anchor() {
            return answer.anchor();
        }

        @Override
        public void encode(Encoder out) {
            answer.proof().encode(out.octet(3));
        }
    }

    /** What a position holds, with its receipt. */
    record Entry(Transaction transaction, Receipt receipt) implements Proved {
        static Entry decode(Decoder in, CertifiedHeader block) {
            return new Entry(Transaction.of(in.bytes(Item.MAX_BYTES)), new Receipt(Inclusion.decode(in), block));
        }

        @Override
        public Anchor anchor() {
            return Anchor.of(receipt.block());
        }

        @Override
        public void encode(Encoder out) {
            receipt.inclusion().encode(out.octet(21).bytes(transaction.bytes()));
        }
    }

    /** Those that follow a block. Each names the hash of the one before, so they need no certificates. */
    record Headers(List<BlockHeader> headers) implements Response {
        public static final int MAX_COUNT = 1024;

        @Override
        public void encode(Encoder out) {
            out.octet(23).list(headers, BlockHeader::encode);
        }
    }

    /** It is checked against the chain that was asked for, and so needs no block. */
    record Lines(LinePage page) implements Response {
        @Override
        public void encode(Encoder out) {
            page.encode(out.octet(20));
        }
    }

    /**
     * In place of lines that a vote has let go: a block at or after the chain's last line, from before the time that was asked for. Block time
     * never falls, so none of those lines is needed.
     */
    record Earlier(Anchor anchor) implements Proved {
        public boolean answers(Request.Lines request) {
            return !request.end().isEmpty()
                    && request.end().position() <= anchor.header().position()
                    && anchor.header().timeMillis() < request.fromMillis();
        }

        @Override
        public void encode(Encoder out) {
            out.octet(22);
        }
    }

    /** Only this node's word: it is for comparing nodes. */
    record StateHash(Hash hash) implements Response {
        @Override
        public void encode(Encoder out) {
            hash.encode(out.octet(4));
        }
    }

    record Blocks(List<Block> blocks) implements Response {
        @Override
        public void encode(Encoder out) {
            out.octet(5).list(blocks, Block::encode);
        }
    }

    /** Only this node's word. The epoch, height and position are those of its newest certified block. */
    record Status(Hash network, NodeStatus node, long epoch, long height, long position, long pendingActions)
            implements Response {
        static Status decode(Decoder in) {
            return new Status(
                    Hash.decode(in), NodeStatus.decode(in), in.varint(), in.varint(), in.varint(), in.varint());
        }

        @Override
        public void encode(Encoder out) {
            network.encode(out.octet(6));
            node.encode(out);
            out.varint(epoch).varint(height).varint(position).varint(pendingActions);
        }
    }
}
