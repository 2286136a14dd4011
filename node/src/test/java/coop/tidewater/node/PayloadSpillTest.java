package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.node.runtime.PayloadSpill;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PayloadSpillTest {
    private static final int PAYLOAD_BYTES = payloadOf(0).sizeBytes();

    @TempDir
    Path folder;

    private final AtomicInteger readsFromTheHeap = new AtomicInteger();

    @Test
    void payloadsBeyondTheBoundLeaveTheHeapUntilPruningMakesRoom() {
        PayloadSpill spill = withRoomFor(2, folder);

        assertThat(staysOnTheHeap(spill, 1)).isTrue();
        assertThat(staysOnTheHeap(spill, 2)).isTrue();
        assertThat(staysOnTheHeap(spill, 3)).isFalse();
        spill.prunedBelow(0, 2);
        assertThat(staysOnTheHeap(spill, 4)).isTrue();
        assertThat(staysOnTheHeap(spill, 5)).isFalse();
        spill.prunedBelow(1, 0);
        assertThat(staysOnTheHeap(spill, 6)).isTrue();
    }

    /** They take two files. */
    @Test
    void theyComeBackAsTheyWereAndLeaveNothingInTheFolder() {
        PayloadSpill spill = withRoomFor(0, folder);
        List<Event> events = IntStream.range(0, 70).mapToObj(this::eventOf).toList();
        events.forEach(spill::admitted);

        for (int round : new int[] {69, 0, 1, 68}) {
            Payload spilled = events.get(round).payload();
            Payload original = payloadOf(round);
            var encoded = new Encoder();
            spilled.encode(encoded);

            assertThat(spilled.items()).isEqualTo(original.items());
            assertThat(spilled.tags()).isEqualTo(original.tags());
            assertThat(Payload.decode(new Decoder(encoded.toBytes())).hash()).isEqualTo(original.hash());
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void oneThatCannotBeWrittenStaysOnTheHeap() {
        assertThat(staysOnTheHeap(withRoomFor(0, folder.resolve("missing")), 1)).isTrue();
    }

    @Test
    void oneThatTheDiskHasAlteredIsNotUsed() {
        Payload payload = payloadOf(1);
        payload.moveTo(bytes -> {
            byte[] rotten = bytes.clone();
            rotten[100] ^= 1;
            return () -> rotten;
        });

        assertThatThrownBy(payload::items).hasMessageContaining("the disk gave back another payload");
    }

    private static PayloadSpill withRoomFor(long payloads, Path folder) {
        return new PayloadSpill(folder.resolve("spilled"), payloads * PAYLOAD_BYTES, Runnable::run);
    }

    private boolean staysOnTheHeap(PayloadSpill spill, int round) {
        Event event = eventOf(round);
        spill.admitted(event);
        readsFromTheHeap.set(0);
        assertThat(event.payload().items()).isEqualTo(payloadOf(round).items());
        return readsFromTheHeap.get() > 0;
    }

    private Event eventOf(int round) {
        Payload payload = payloadOf(round);
        payload.moveTo(bytes -> () -> {
            readsFromTheHeap.incrementAndGet();
            return bytes;
        });
        return Event.create(
                Hash.ZERO,
                EpochId.first(Hash.ZERO),
                new Slot(0, round, 0),
                List.of(),
                0,
                payload,
                _ -> Signature.of(new byte[Signature.BYTES]));
    }

    private static Payload payloadOf(int seed) {
        var random = new SplittableRandom(seed);
        return Payload.of(IntStream.range(0, 60)
                .mapToObj(_ -> {
                    var bytes = new byte[Item.MAX_BYTES];
                    random.nextBytes(bytes);
                    return new Item(bytes);
                })
                .toList());
    }
}
