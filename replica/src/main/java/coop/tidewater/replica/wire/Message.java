package coop.tidewater.replica.wire;

import coop.tidewater.ledger.snapshot.Donor;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** All that one node says to another. Events travel as {@link CompactEvent}s. None of it is a vote. */
public sealed interface Message
        permits CompactEvent,
                Vouch,
                Message.Pull,
                Message.Parents,
                Message.Inventory,
                Message.ForkAlert,
                Message.Status,
                Message.Echo,
                Message.ForwardBatch,
                Message.Declined,
                Message.Share,
                Message.Certified,
                Message.Slice,
                Message.Request {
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
    int ASK_BLOCK = 9;
    int VOUCH = 11;
    int FORK_ALERT = 12;
    int CERTIFIED = 13;
    int INVENTORY = 14;
    int PARENTS = 15;
    int ASK_OFFER = 20;
    int ASK_EPOCHS = 22;
    int ASK_PIECE = 24;
    int SLICE = 26;

    /** Writes the kind, then the fields. */
    void encode(Encoder out);

    /** Near enough for sharing out a link: most messages are a small packet. */
    default long sizeBytes() {
        return PACKET_BYTES;
    }

    static Message decode(Decoder in, Hash network) {
        int kind = in.octet();
        return switch (kind) {
            case BARE_EVENT -> CompactEvent.decode(in, network, false);
            case WHOLE_EVENT -> CompactEvent.decode(in, network, true);
            case VOUCH -> Vouch.decode(in);
            case FORK_ALERT -> new ForkAlert(ForkProof.decode(in));
            case PULL -> new Pull(in.varint(), in.list(Pull.MAX_WANTS, EventRequest::decode));
            case PARENTS -> new Parents(EventRef.decode(in), in.list(Roster.MAX_SEATS, Hash::decode));
            case INVENTORY -> new Inventory(in.varint(), decodeTips(in));
            case STATUS -> Status.decode(in);
            case ECHO -> new Echo(in.varint());
            case FORWARD_BATCH ->
                new ForwardBatch(in.varint(), in.list(ForwardBatch.MAX_ITEMS, Item::decode), in.flag());
            case DECLINED -> new Declined(in.varint());
            case SHARE -> new Share(in.varint(), in.varint(), BlsSignature.decode(in));
            case CERTIFIED -> new Certified(CertifiedHeader.decode(in));
            case SLICE ->
                new Slice(
                        Request.decode(in.octet(), in),
                        in.varint(Integer.MAX_VALUE),
                        in.flag(),
                        in.bytes(Slice.MAX_BYTES));
            default -> Request.decode(kind, in);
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

    /** The hashes of an event's parents, for a peer that holds it bare and cannot tell which events its slots mean. */
    record Parents(EventRef child, List<Hash> hashes) implements Message {
        @Override
        public long sizeBytes() {
            return PACKET_BYTES + (long) hashes.size() * Hash.BYTES;
        }

        @Override
        public void encode(Encoder out) {
            child.encode(out.octet(PARENTS));
            out.list(hashes, Hash::encode);
        }
    }

    /** The newest slot of each creator that has reached the sender. The receiver sends what should have come by now. */
    record Inventory(long epoch, long[] slots) implements Message {
        @Override
        public void encode(Encoder out) {
            encodeTips(slots, out.octet(INVENTORY).varint(epoch));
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
     * @param votesFirst whether it wants events pushed however far behind its ledger is
     * @param token to be sent back in an {@link Echo}
     */
    record Status(
            long epoch,
            long certifiedHeight,
            long round,
            long[] tips,
            Optional<SignedHeader> yourNewest,
            boolean votesFirst,
            long token)
            implements Message {
        static Status decode(Decoder in) {
            return new Status(
                    in.varint(),
                    in.varint(),
                    in.varint() - 1,
                    decodeTips(in),
                    in.flag() ? Optional.of(SignedHeader.decode(in)) : Optional.empty(),
                    in.flag(),
                    in.varint());
        }

        @Override
        public void encode(Encoder out) {
            encodeTips(
                    tips,
                    out.octet(STATUS).varint(epoch).varint(certifiedHeight).varint(round + 1));
            out.flag(yourNewest.isPresent());
            yourNewest.ifPresent(newest -> newest.encode(out));
            out.flag(votesFirst).varint(token);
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

    /** A question about the ledger, from a node that is catching up. Its answer has no bytes if the peer does not hold the thing. */
    sealed interface Request extends Message {
        /** It reads the disk, so the replica leaves this to {@code Effects.serve}. */
        byte[] answerFrom(Donor ledger);

        private static Request decode(int kind, Decoder in) {
            return switch (kind) {
                case ASK_BLOCK -> new AskBlock(in.varint(), in.flag());
                case ASK_OFFER -> new AskOffer();
                case ASK_EPOCHS -> new AskEpochs(in.varint());
                case ASK_PIECE -> new AskPiece(PieceId.decode(in));
                default -> throw new MalformedException("unknown kind of message");
            };
        }
    }

    /**
     * A part of the answer to a request. At the peak one block takes a tenth of a second to upload. Sent whole, it would hold
     * up its sender's next event for that long, and with it a network that has no node to spare.
     */
    record Slice(Request request, int number, boolean isLast, byte[] bytes) implements Message {
        public static final int MAX_BYTES = 64 << 10;

        public static List<Slice> of(Request request, byte[] answer) {
            int count = Math.max(1, Math.ceilDiv(answer.length, MAX_BYTES));
            return IntStream.range(0, count)
                    .mapToObj(i -> new Slice(
                            request,
                            i,
                            i == count - 1,
                            Arrays.copyOfRange(answer, i * MAX_BYTES, Math.min(answer.length, (i + 1) * MAX_BYTES))))
                    .toList();
        }

        public static byte[] join(List<Slice> slices) {
            var answer = ByteBuffer.allocate(
                    slices.stream().mapToInt(slice -> slice.bytes.length).sum());
            slices.forEach(slice -> answer.put(slice.bytes));
            return answer.array();
        }

        @Override
        public long sizeBytes() {
            return (long) PACKET_BYTES + bytes.length;
        }

        @Override
        public void encode(Encoder out) {
            request.encode(out.octet(SLICE));
            out.varint(number).flag(isLast).bytes(bytes);
        }
    }

    /** Asks for a certified {@link Block}. A node that has made the block itself needs only the certificate. */
    record AskBlock(long height, boolean withBody) implements Request {
        @Override
        public byte[] answerFrom(Donor ledger) {
            var out = new Encoder();
            for (Block block : ledger.blocks(height, 1, Block.MAX_BODY_BYTES)) {
                (withBody ? block : new Block(block.certified(), new byte[0])).encode(out);
            }
            return out.toBytes();
        }

        @Override
        public void encode(Encoder out) {
            out.octet(ASK_BLOCK).varint(height).flag(withBody);
        }
    }

    record AskOffer() implements Request {
        @Override
        public byte[] answerFrom(Donor ledger) {
            List<Anchor> held = ledger.snapshots();
            long oldestHeight =
                    held.isEmpty() ? Long.MAX_VALUE : held.getLast().header().height();
            return new Offer(held.stream().limit(Offer.MAX_SNAPSHOTS).toList(), oldestHeight).bytes();
        }

        @Override
        public void encode(Encoder out) {
            out.octet(ASK_OFFER);
        }
    }

    /** The newest snapshots that a peer serves, and the height of the oldest that it still does. It fits in one slice. */
    record Offer(List<Anchor> newest, long oldestHeight) {
        static final int MAX_SNAPSHOTS = 3;

        public static Offer decode(Decoder in) {
            List<Anchor> newest = in.list(MAX_SNAPSHOTS, Anchor::decode);
            MalformedException.require(
                    newest.stream().map(Anchor::header).distinct().count() == newest.size(),
                    "a snapshot is offered twice");
            return new Offer(newest, in.varint());
        }

        public byte[] bytes() {
            return new Encoder()
                    .list(newest, Anchor::encode)
                    .varint(oldestHeight)
                    .toBytes();
        }
    }

    /** Asks for the next few changes of roster. */
    record AskEpochs(long fromEpoch) implements Request {
        private static final int MAX_CHANGES = 8;

        public static List<EpochChange> decodeAnswer(Decoder in) {
            return in.list(MAX_CHANGES, EpochChange::decode);
        }

        @Override
        public byte[] answerFrom(Donor ledger) {
            List<EpochChange> changes = ledger.epochChanges(fromEpoch, MAX_CHANGES);
            return changes.isEmpty()
                    ? new byte[0]
                    : new Encoder().list(changes, EpochChange::encode).toBytes();
        }

        @Override
        public void encode(Encoder out) {
            out.octet(ASK_EPOCHS).varint(fromEpoch);
        }
    }

    /** Asks for a chunk of a snapshot. */
    record AskPiece(PieceId id) implements Request {
        @Override
        public byte[] answerFrom(Donor ledger) {
            return ledger.piece(id).orElse(new byte[0]);
        }

        @Override
        public void encode(Encoder out) {
            id.encode(out.octet(ASK_PIECE));
        }
    }
}
