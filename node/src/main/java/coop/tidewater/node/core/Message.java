package coop.tidewater.node.core;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** All that one node says to another. Events travel as {@link Sketch}es. None of it is a vote. */
public sealed interface Message
        permits Sketch,
                Vouch,
                Message.Pull,
                Message.Status,
                Message.Echo,
                Message.Parcel,
                Message.Declined,
                Message.Share,
                Message.Fetch,
                Message.Blocks {
    int BARE_EVENT = 1;
    int WHOLE_EVENT = 2;
    int PULL = 3;
    int STATUS = 4;
    int ECHO = 5;
    int PARCEL = 6;
    int DECLINED = 7;
    int SHARE = 8;
    int FETCH = 9;
    int BLOCKS = 10;
    int VOUCH = 11;

    /** Writes the kind, then the fields. */
    void encode(Encoder out);

    static Message decode(Decoder in, Hash network) {
        return switch (in.octet()) {
            case BARE_EVENT -> Sketch.decode(in, network, false);
            case WHOLE_EVENT -> Sketch.decode(in, network, true);
            case VOUCH -> Vouch.decode(in);
            case PULL -> new Pull(in.varint(), in.list(Pull.MAX_WANTS, Want::decode));
            case STATUS -> Status.decode(in);
            case ECHO -> new Echo(in.varint());
            case PARCEL -> new Parcel(in.varint(), in.list(Parcel.MAX_ITEMS, Item::decode));
            case DECLINED -> new Declined(in.varint());
            case SHARE -> new Share(in.varint(), in.varint(), BlsSignature.decode(in));
            case FETCH -> new Fetch(in.varint(), in.varint());
            case BLOCKS -> new Blocks(in.list(Blocks.MAX_BLOCKS, Block::decode));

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
    record Pull(long epoch, List<Want> wants) implements Message {
        static final int MAX_WANTS = 256;

        @Override
        public void encode(Encoder out) {
            out.octet(PULL).varint(epoch).list(wants, Want::encode);
        }
    }

    /**
     * Where the sender stands. It goes to a peer on connecting and now and then after, and is the safety net under
     * pushing: whatever was lost shows up among the tips.
     *
     * @param round the highest that the sender holds or has ever signed in this epoch
     * @param tips the newest slot that it holds of each creator
     * @param yourNewest the newest event that it has seen of the receiver's own
     */
    record Status(
            long epoch,
            long certifiedHeight,
            long round,
            long[] tips,
            Optional<SignedHeader> yourNewest,
            long sentMillis)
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
            out.varint(sentMillis);
        }
    }

    /** Answers a {@link Status}, so that its sender learns the round trip. */
    record Echo(long sentMillis) implements Message {
        @Override
        public void encode(Encoder out) {
            out.octet(ECHO).varint(sentMillis);
        }
    }

    /** Items that the sender has no room for in its own events, for the receiver to carry in its next. */
    record Parcel(long number, List<Item> items) implements Message {
        static final int MAX_ITEMS = 1024;

        long sizeBytes() {
            return items.stream().mapToLong(Item::encodedBytes).sum();
        }

        @Override
        public void encode(Encoder out) {
            out.octet(PARCEL).varint(number).list(items, Item::encode);
        }
    }

    /** The receiver of that {@link Parcel} has no room either. */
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

    /** Asks for certified blocks. Those below {@code bodiesFromHeight} come with an empty body. */
    record Fetch(long fromHeight, long bodiesFromHeight) implements Message {
        @Override
        public void encode(Encoder out) {
            out.octet(FETCH).varint(fromHeight).varint(bodiesFromHeight);
        }
    }

    /** Consecutive blocks in answer to a {@link Fetch}: as many as fit the limits, and at least one if there is one. */
    record Blocks(List<Block> blocks) implements Message {
        public static final int MAX_BLOCKS = 128;
        public static final int TARGET_BYTES = 2 << 20;

        @Override
        public void encode(Encoder out) {
            out.octet(BLOCKS).list(blocks, Block::encode);
        }
    }
}
