package coop.tidewater.ledger.snapshot;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * A block's body for a node that holds the events of its round: the same, but with each action's {@linkplain Item#tag tag} in the
 * action's place. That is an eighth of a {@link LeanBody}, and tells the node which actions were good without a check of their signatures.
 */
public final class BodyOutline {
    private BodyOutline() {}

    public static byte[] of(byte[] body) {
        try {
            return rewrite(
                    body,
                    body.length / 8,
                    (in, out) -> out.fixed64(Item.decode(in).tag()));
        } catch (MalformedException damaged) {
            return new byte[0]; // The peer will ask for the body, and see that.
        }
    }

    /** Empty unless that gives the body which the header names. The peer may be honest even so: a forgery can have a good action's tag. */
    public static Optional<byte[]> fill(Block outline, List<Event> events) {
        Map<Long, Item> byTag = new HashMap<>();
        int bytes = outline.body().length;
        for (Event event : events) {
            event.payload().items().forEach(item -> byTag.putIfAbsent(item.tag(), item));
            bytes += event.payload().sizeBytes();
        }
        try {
            byte[] body = rewrite(outline.body(), bytes, (in, out) -> {
                // Each only once, so that it cannot grow beyond the events.
                Item item = byTag.remove(in.fixed64());
                if (item == null) {
                    throw new MalformedException("no such action");
                }
                out.bytes(Action.of(item.bytes()).bareBytes());
            });
            return Optional.of(body).filter(_ -> new Block(outline.certified(), body).hasItsBody());
        } catch (MalformedException useless) {
            return Optional.empty();
        }
    }

    private static byte[] rewrite(byte[] from, int likelyBytes, BiConsumer<Decoder, Encoder> eachAction) {
        var in = new Decoder(from);
        BlockBody.decodeEvidence(in);
        long entries = in.varint();
        var out = new Encoder(likelyBytes).raw(from, 0, in.position());
        for (; entries > 0; entries--) {
            eachAction.accept(in, out);
            int start = in.position();
            Outcome.decode(in);
            out.raw(from, start, in.position() - start);
        }
        return out.raw(from, in.position(), in.remaining()).toBytes();
    }
}
