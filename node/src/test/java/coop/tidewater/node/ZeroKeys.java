package coop.tidewater.node;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.event.KeylessPayload;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A thousand accounts whose keys are all zeros. */
public record ZeroKeys(Span span) implements KeyBook {
    public static final ZeroKeys BOOK = new ZeroKeys(new Span(0, 100));

    @Override
    public byte @Nullable [] keyThroughout(Span blocks, long account) {
        return account < 1_000 ? new byte[PublicKey.BYTES] : null;
    }

    /** Two of its three actions leave out their keys. */
    public CompactEvent event(Hash network, int creator, long round) {
        Signature none = Signature.of(new byte[Signature.BYTES]);
        PublicKey key = PublicKey.of(new byte[PublicKey.BYTES]);
        Payload payload = Payload.of(LongStream.of(1, 5_000, 999)
                .mapToObj(signer -> Action.create(network, signer, key, 1, 0, new Operation.Transfer(2, 1), _ -> none))
                .map(Action::toItem)
                .toList());
        Event event = Event.create(
                network, EpochId.first(network), new Slot(creator, round, 0), List.of(), 0, payload, _ -> none);
        return CompactEvent.bare(event).travellingAs(KeylessPayload.of(payload, network, this, span));
    }
}
