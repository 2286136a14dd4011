package coop.tidewater.replica.wire;

import java.util.List;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Item;
import static coop.tidewater.replica.Tuning.CURRENT_LAG_BLOCKS;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.event.KeyBook.Span;
import coop.tidewater.protocol.event.KeylessPayload;

/**
 * Which peers are pushed an event {@linkplain KeylessPayload without its keys}: those whose ledgers have reached the span that it names.
 * A peer that claims a false height loses only its own copy. What is pulled or passed on always has its keys.
 */
public record KeyOmission(KeyBook keys, Span span) {
    /** A peer's ledger may be this far behind the height that its replica claims. */
    private static final int SLACK_BLOCKS = CURRENT_LAG_BLOCKS / 4;

    /** The span is so short that a peer in it takes no snapshot, during which it would know no keys. */
    public static KeyOmission of(KeyBook keys, long networkHeight) {
        return new KeyOmission(
                keys,
                keys.span().within(recent(Math.max(networkHeight, keys.span().lastHeight()))));
    }

    private static Span recent(long height) {
        return new Span(height - CURRENT_LAG_BLOCKS, height);
    }

    public boolean suits(long peerHeight) {
        return peerHeight >= span.firstHeight() + SLACK_BLOCKS;
    }

    /** For the peers that this {@linkplain #suits suits}. */
    public KeylessPayload appliedTo(List<Item> items, Hash network) {
        return KeylessPayload.of(Payload.of(items), network, suits(span.lastHeight()) ? keys : KeyBook.NONE, sound());
    }

    private Span sound() {
        return span.isEmpty() ? new Span(0, 0) : span;
    }

    /** A node that lags, or has just loaded its state, leaves nothing out. */
    public CompactEvent appliedTo(Event own, Hash network) {
        CompactEvent event = CompactEvent.bare(own);
        return own.payload().isEmpty() || !suits(span.lastHeight())
                ? event
                : event.travellingAs(KeylessPayload.of(own.payload(), network, keys, span));
    }
}
