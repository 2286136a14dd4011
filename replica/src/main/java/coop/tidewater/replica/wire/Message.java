package coop.tidewater.replica.wire;

import coop.tidewater.ledger.snapshot.Donor;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** All that one node says to another. Events travel as {@link CompactEvent}s. None of it is a vote. */
public sealed interface Message
        permits CompactEvent,
                Vouch,
                Message.Pull,
                Message.ForkAlert,
                Message.Status,
                Message.Echo,
                Message.ForwardBatch,
                Message.Declined,
                Message.Share,
                Message.Certified,
                Message.Slice,
                Message.Request,
                Message.Answer {
    /** What a message takes on the wire beside its bulk, with the headers of TLS and TCP. */
    int PACKET_BYTES = 200;

    int BARE_EVENT = 1;
    int WHOLE_EVENT = 2;
    int PULL = 3;
    int STATUS = 4;
    int ECHO = 5;
    int FORWARD_BATCH = 6;
    int DECLINED = 7;
    int SHARE = 8;
    int FETCH = 9;
    int BLOCKS = 10;
    int VOUCH = 11;
    int FORK_ALERT = 12;
    int CERTIFIED = 13;
    int ASK_OFFER = 20;
    int OFFER = 21;
    int ASK_EPOCHS = 22;
    int EPOCHS = 23;
    int ASK_PIECE = 24;
    int PIECE = 25;
    int SLICE = 26;

    /** Writes the kind, then the fields. */
    void encode(Encoder out);

    /** Near enough for sharing out a link: most messages are a small packet. */
    default long sizeBytes() {
        return PACKET_BYTES;
    }

    static Message decode(Decoder in, Hash network) {
        return switch (in.octet()) {
            case BARE_EVENT -> CompactEvent.decode(in, network, false);
            case WHOLE_EVENT -> CompactEvent.decode(in, network, true);
            case VOUCH -> Vouch.decode(in);
            case FORK_ALERT -> new ForkAlert(ForkProof.decode(in));
            case PULL -> new Pull(in.varint(), in.list(Pull.MAX_WANTS, EventRequest::decode));
            case STATUS -> Status.decode(in);
            case ECHO -> new Echo(in.varint());
            case FORWARD_BATCH ->
                new ForwardBatch(in.varint(), in.list(ForwardBatch.MAX_ITEMS, Item::decode), in.flag());
            case DECLINED -> new Declined(in.varint());
            case SHARE -> new Share(in.varint(), in.varint(), BlsSignature.decode(in));
            case CERTIFIED -> new Certified(CertifiedHeader.decode(in));
            case FETCH -> new Fetch(in.varint(), in.varint(), in.varint(Blocks.MAX_BLOCKS));
            case BLOCKS -> new Blocks(in.list(Blocks.MAX_BLOCKS, Block::decode));

            case SLICE -> new Slice(in.varint(), in.bytes(Slice.MAX_BYTES));
            case ASK_OFFER -> new AskOffer();
            case OFFER -> new Offer(in.list(Offer.MAX_SNAPSHOTS, Anchor::decode), in.varint());
            case ASK_EPOCHS -> new AskEpochs(in.varint());
            case EPOCHS -> new Epochs(in.list(Epochs.MAX_CHANGES, EpochChange::decode));
            case ASK_PIECE -> new AskPiece(PieceId.decode(in));
            case PIECE -> new Piece(PieceId.decode(in), in.bytes(Integer.MAX_VALUE));
            default -> throw new MalformedException("unknown kind of message");
        };
    }

    private static long[] decodeTips(Decoder in) {
        return SlotCodec.decode(in, in.varint());
    }

    private static void encodeTips(long[] tips, Encoder out) {
        long topRound = Arrays.stream(tips).map(Slot::roundOf).max().orElse(0);
        SlotCodec.encode(tips, topRound, out.varint(topRound));
    }

    /** Asks for missing events. A peer that lacks one says nothing. */
    record Pull(long epoch, List<EventRequest> wants) implements Message {
        public static final int MAX_WANTS = 256;

        @Override
        public void encode(Encoder out) {
            out.octet(PULL).varint(epoch).list(wants, EventRequest::encode);
        }
    }

    /** The receiver keeps choosing parents of a creator that has forked. */
    record ForkAlert(ForkProof proof) implements Message {
        @Override
        public void encode(Encoder out) {
            proof.encode(out.octet(FORK_ALERT));
        }
    }

    /**
     * Where the sender stands. It goes to a peer on connecting and now and then after, and is the safety net under
     * pushing: whatever was lost shows up among the tips.
     *
     * @param round the highest that the sender holds or has ever signed in this epoch
     * @param tips the newest slot that it holds of each creator
     * @param yourNewest the newest event that it has seen of the receiver's own
     * @param token to be sent back in an {@link Echo}
     */
    record Status(
            long epoch, long certifiedHeight, long round, long[] tips, Optional<SignedHeader> yourNewest, long token)
            implements Message {
        static Status decode(Decoder in) {
            return new Status(
                    in.varint(),
                    in.varint(),
                    in.varint() - 1,
                    decodeTips(in),
                    in.flag() ? Optional.of(SignedHeader.decode(in)) : Optional.empty(),
                    in.varint());
        }

        @Override
        public void encode(Encoder out) {
            encodeTips(
                    tips,
                    out.octet(STATUS).varint(epoch).varint(certifiedHeight).varint(round + 1));
            out.flag(yourNewest.isPresent());
            yourNewest.ifPresent(newest -> newest.encode(out));
            out.varint(token);
        }
    }

    /** Answers a {@link Status}, so that its sender learns the round trip. */
    record Echo(long token) implements Message {
        @Override
        public void encode(Encoder out) {
            out.octet(ECHO).varint(token);
        }
    }

    /**
     * Items for the receiver to carry in its next event.
     *
     * @param insists even those that it has seen in an event already
     */
    record ForwardBatch(long number, List<Item> items, boolean insists) implements Message {
        public static final int MAX_ITEMS = 1024;

        /** No more is added to a batch of this size. */
        public static final int FULL_BYTES = 64 << 10;

        public ForwardBatch(long number, List<Item> items) {
            this(number, items, false);
        }

        @Override
        public long sizeBytes() {
            return PACKET_BYTES + items.stream().mapToLong(Item::encodedBytes).sum();
        }

        @Override
        public void encode(Encoder out) {
            out.octet(FORWARD_BATCH).varint(number).list(items, Item::encode).flag(insists);
        }
    }

    /** The receiver of that {@link ForwardBatch} has no room either. */
    record Declined(long number) implements Message {
        @Override
        public void encode(Encoder out) {
            out.octet(DECLINED).varint(number);
        }
    }

    /** The sender's signature on the block at {@code height}. It attests to a result and decides nothing. */
    record Share(long height, long certifiedHeight, BlsSignature signature) implements Message {
        @Override
        public void encode(Encoder out) {
            signature.encode(out.octet(SHARE).varint(height).varint(certifiedHeight));
        }
    }

    /** A certificate that the sender has just come by, for a near peer whose last share may be held up by a lost packet. */
    record Certified(CertifiedHeader block) implements Message {
        @Override
        public void encode(Encoder out) {
            block.encode(out.octet(CERTIFIED));
        }
    }

    /** A question about the ledger, from a node that is catching up. It gets one answer, even if that is empty, unless a later one replaces it. */
    sealed interface Request extends Message {
        /** It reads the disk, so the replica leaves this to {@code Effects.serve}. */
        Answer answerFrom(Donor ledger);
    }

    sealed interface Answer extends Message {}

    /** Asks for certified blocks. Those below {@code bodiesFromHeight} come with an empty body. */
    record Fetch(long fromHeight, long bodiesFromHeight, int count) implements Request {
        @Override
        public Blocks answerFrom(Donor ledger) {
            return new Blocks(ledger.blocks(fromHeight, count, Blocks.TARGET_BYTES).stream()
                    .map(block -> block.header().height() < bodiesFromHeight
                            ? new Block(block.certified(), new byte[0])
                            : block)
                    .toList());
        }

        @Override
        public void encode(Encoder out) {
            out.octet(FETCH).varint(fromHeight).varint(bodiesFromHeight).varint(count);
        }
    }

    /** Consecutive blocks in answer to a {@link Fetch}: as many as fit the limits, and at least one if there is one. */
    record Blocks(List<Block> blocks) implements Answer {
        public static final int MAX_BLOCKS = 128;
        public static final int TARGET_BYTES = 1 << 20;

        @Override
        public long sizeBytes() {
            return PACKET_BYTES
                    + blocks.stream()
                            .mapToLong(block -> PACKET_BYTES + block.body().length)
                            .sum();
        }

        @Override
        public void encode(Encoder out) {
            out.octet(BLOCKS).list(blocks, Block::encode);
        }
    }

    /** The next part of the body of a block, ahead of the {@link Blocks} that holds its header. */
    record Slice(long height, byte[] bytes) implements Message {
        public static final int MAX_BYTES = 64 << 10;

        @Override
        public long sizeBytes() {
            return (long) PACKET_BYTES + bytes.length;
        }

        @Override
        public void encode(Encoder out) {
            out.octet(SLICE).varint(height).bytes(bytes);
        }
    }

    record AskOffer() implements Request {
        @Override
        public Offer answerFrom(Donor ledger) {
            List<Anchor> held = ledger.snapshots();
            return new Offer(
                    held.stream().limit(Offer.MAX_SNAPSHOTS).toList(),
                    held.isEmpty() ? Long.MAX_VALUE : held.getLast().header().height());
        }

        @Override
        public void encode(Encoder out) {
            out.octet(ASK_OFFER);
        }
    }

    /** The newest snapshots that the sender serves, and the height of the oldest that it still does. */
    record Offer(List<Anchor> newest, long oldestHeight) implements Answer {
        static final int MAX_SNAPSHOTS = 3;

        @Override
        public long sizeBytes() {
            return PACKET_BYTES + (long) newest.size() * PACKET_BYTES;
        }

        @Override
        public void encode(Encoder out) {
            out.octet(OFFER).list(newest, Anchor::encode).varint(oldestHeight);
        }
    }

    record AskEpochs(long fromEpoch) implements Request {
        @Override
        public Epochs answerFrom(Donor ledger) {
            return new Epochs(ledger.epochChanges(fromEpoch, Epochs.MAX_CHANGES));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(ASK_EPOCHS).varint(fromEpoch);
        }
    }

    record Epochs(List<EpochChange> changes) implements Answer {
        static final int MAX_CHANGES = 8;

        @Override
        public long sizeBytes() {
            return PACKET_BYTES
                    + changes.stream()
                            .mapToLong(change -> (long) change.next().size() * PACKET_BYTES)
                            .sum();
        }

        @Override
        public void encode(Encoder out) {
            out.octet(EPOCHS).list(changes, EpochChange::encode);
        }
    }

    record AskPiece(PieceId id) implements Request {
        @Override
        public Piece answerFrom(Donor ledger) {
            return new Piece(id, ledger.piece(id).orElse(new byte[0]));
        }

        @Override
        public void encode(Encoder out) {
            id.encode(out.octet(ASK_PIECE));
        }
    }

    /** A piece of a snapshot, or no bytes if the sender does not hold it. */
    record Piece(PieceId id, byte[] bytes) implements Answer {
        @Override
        public long sizeBytes() {
            return (long) PACKET_BYTES + bytes.length;
        }

        @Override
        public void encode(Encoder out) {
            id.encode(out.octet(PIECE));
            out.bytes(bytes);
        }
    }
}
