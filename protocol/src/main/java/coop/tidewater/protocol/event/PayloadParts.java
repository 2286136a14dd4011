package coop.tidewater.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * What has come over one link of a payload that travels in parts. Each says how many items go before it. The parts prove nothing: the
 * event's signature is checked over all of them, once they are joined. They serve for one event, and never exceed a payload's size.
 */
public final class PayloadParts {
    private static final int BROKEN = -1;

    private Encoder items = new Encoder(0);
    private int count;

    /**
     * @throws UnknownKeyException if the book lacks a key that it leaves out
     * @throws LostPartException if the parts before it are not all here
     */
    public void add(int itemsBefore, KeylessPayload part, Hash network, KeyBook keys) {
        add(itemsBefore, part.reader(), network, keys);
    }

    private void add(int itemsBefore, Decoder part, Hash network, KeyBook keys) {
        if (itemsBefore == 0) {
            forget();
        }
        boolean follows = itemsBefore == count;
        count = BROKEN;
        if (!follows) {
            throw new LostPartException();
        }
        count = itemsBefore + KeylessPayload.restoreOnto(items, part, network, keys);
    }

    /** Reads the last part, and fails like {@link #add}. */
    public Payload finish(int itemsBefore, Decoder part, Hash network, KeyBook keys) {
        add(itemsBefore, part, network, keys);
        var payload = new Payload(items.toBytes(), count);
        forget();
        return payload;
    }

    public void forget() {
        items = new Encoder(0);
        count = 0;
    }
}
