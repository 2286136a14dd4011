package coop.tidewater.lab.sim;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fills an event with junk in every round, and says nothing else. */
record JunkCarrier(
        Insider self, int honestSeats, int junkBytes, Function<Hash, Item> nextItem, AtomicReference<EventRef> newest)
        implements Middleman {
    static Function<Hash, Item> paymentsBy(long account, LongSupplier serials) {
        return network -> StandInSigner.withAnotherSignature(
                StandInSigner.sign(network, account, 0, new Operation.Transfer(1, 1)), serials.getAsLong());
    }

    private Payload junk() {
        var items = new ArrayList<Item>();
        for (int bytes = 0; ; ) {
            Item item = nextItem.apply(self.network());
            bytes += item.encodedBytes();
            if (bytes > junkBytes) {
                return Payload.of(items);
            }
            items.add(item);
        }
    }

    @Override
    public void outgoing(int peer, Message message, Channel links) {}

    @Override
    public boolean gagsReplica() {
        return true;
    }

    @Override
    public void logged(Event model) {
        if (self.clock().nowMillis() > 4_000 && model.creator() == 0) {
            List<EventRef> parents = Stream.concat(
                            Stream.ofNullable(newest.get()),
                            model.parents().stream().filter(parent -> !self.isOwn(parent)))
                    .toList();
            Event event = self.sign(new Slot(self.self(), model.round(), 0), parents, 0, junk());
            IntStream.range(0, honestSeats).forEach(honest -> self.send(honest, CompactEvent.whole(event)));
            newest.set(event.ref());
        }
    }
}
