package coop.tidewater.lab.liar;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Tells and alters the answers to a node that is catching up, which a {@link Middleman} sees only as slices. */
public final class Answers {
    private Answers() {}

    public static boolean isTo(Class<? extends Message.Request> kind, Message message) {
        return message instanceof Message.Slice slice && kind.isInstance(slice.request());
    }

    /** Whether it is an answer with some bytes, all in one slice. Only such are altered here. */
    public static boolean isWhole(Message message) {
        return message instanceof Message.Slice slice
                && slice.number() == 0
                && slice.isLast()
                && slice.bytes().length > 0;
    }

    public static Message.Slice withBytes(Message.Slice slice, byte[] bytes) {
        return new Message.Slice(slice.request(), slice.number(), slice.isLast(), bytes);
    }

    /** A block that is altered to nothing is refused. */
    public static Message alterBlock(Message message, Function<Block, Optional<Block>> alter) {
        Class<? extends Message.Request> kind =
                isTo(Message.AskSkipped.class, message) ? Message.AskSkipped.class : Message.AskBlock.class;
        return alter(message, kind, Block::decode, block -> {
            var out = new Encoder();
            alter.apply(block).ifPresent(altered -> altered.encode(out));
            return out.toBytes();
        });
    }

    public static Message alterOffer(Message message, UnaryOperator<Message.Offer> alter) {
        return alter(message, Message.AskOffer.class, Message.Offer::decode, alter.andThen(Message.Offer::bytes));
    }

    public static Message alterEpochs(Message message, UnaryOperator<List<EpochChange>> alter) {
        return alter(
                message,
                Message.AskEpochs.class,
                Message.AskEpochs::decodeAnswer,
                alter.andThen(changes ->
                        new Encoder().list(changes, EpochChange::encode).toBytes()));
    }

    private static <T> Message alter(
            Message message,
            Class<? extends Message.Request> kind,
            Function<Decoder, T> decode,
            Function<T, byte[]> alter) {
        return message instanceof Message.Slice slice && isTo(kind, slice) && isWhole(slice)
                ? withBytes(slice, alter.apply(Decoder.whole(slice.bytes(), decode)))
                : message;
    }
}
