package coop.tidewater.replica.wire;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.event.KeyBook.Span;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.peers.SendQueue;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyOmissionTest {
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final Event EVENT = Event.create(
            Hash.ZERO,
            EpochId.first(Hash.ZERO),
            new Slot(0, 0, 0),
            List.of(),
            0,
            Payload.of(Collections.nCopies(
                    20,
                    Action.sign(Hash.ZERO, 7, KEY, 1, new Operation.Transfer(1, 1))
                            .toItem())),
            hash -> KEY.sign(hash.bytes()));

    private record Book(Span span) implements KeyBook {
        @Override
        public byte[] keyThroughout(Span blocks, long account) {
            return KEY.publicKey().bytes();
        }
    }

    @Test
    void onlyAPeerThatIsWellInsideTheSpanGoesWithoutKeys() {
        KeyOmission omission = KeyOmission.of(new Book(new Span(0, 1_000)), 1_000);
        var heights = new long[] {-1, 940, 960, 1_010};
        var omits = new HashMap<Integer, Boolean>();
        var links = (Effects) Proxy.newProxyInstance(
                Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, _, arguments) -> {
                    for (int peer : (int[]) arguments[0]) {
                        omits.put(peer, ((CompactEvent) arguments[1]).omitsKeys());
                    }
                    return null;
                });
        var queue = new SendQueue(links, new TestNode(4));
        queue.link().configure(25_000_000);

        CompactEvent event = omission.appliedTo(EVENT, Hash.ZERO);
        List<CompactEvent> copies = java.util.Arrays.stream(heights)
                .mapToObj(height -> omission.suits(height) ? event : event.withKeys())
                .toList();
        queue.weigh(copies);
        queue.push(new int[] {0, 1, 2, 3}, new int[0], copies::get, null);

        assertThat(omits).isEqualTo(Map.of(0, false, 1, false, 2, true, 3, true));
        assertThat(queue.wireBytesPerPayloadByte()).isBetween(0.8, 0.87);
    }

    @Test
    void aNodeThatLagsOrHasJustLoadedItsStateLeavesNothingOut() {
        assertThat(List.of(new Book(new Span(0, 940)), new Book(new Span(995, 1_000)), KeyBook.NONE))
                .noneMatch(keys ->
                        KeyOmission.of(keys, 1_000).appliedTo(EVENT, Hash.ZERO).omitsKeys());
    }
}
