package coop.tidewater.replica.mempool;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeenCacheTest {
    private static final int PEAK_PER_SECOND = 40_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final SeenCache sightings = new SeenCache();

    @Test
    void atThePeakAnItemIsStillKnownAtItsClientsSecondRetry() {
        seePeak(20);
        List<Item> old = items(1_000);
        sightings.note(Payload.of(old));

        seePeak(4);

        assertThat(old).allMatch(sightings::contain);
        assertThat(items(1_000)).noneMatch(sightings::contain);
    }

    @Test
    void growingForgetsNothing() {
        List<Item> first = items(100);
        sightings.note(Payload.of(first));

        for (int event = 0; event < 20; event++) {
            sightings.note(Payload.of(items(10)));
        }
        sightings.note(Payload.of(items(800)));

        assertThat(first).allMatch(sightings::contain);
    }

    /** An action that passes for seen leaves the backlog free of charge, and is then sent again ahead of everybody. */
    @Test
    void aSignerThatReusesItsNonceDoesNotPassForSeen() {
        List<Item> actions = items(100);
        actions.forEach(action -> Arrays.fill(action.bytes(), 0, Signature.BYTES / 2, (byte) 7));

        sightings.note(Payload.of(actions.subList(0, 1)));

        assertThat(actions.subList(1, actions.size())).noneMatch(sightings::contain);
    }

    private void seePeak(int seconds) {
        for (int event = 0; event < seconds * PEAK_PER_SECOND / 100; event++) {
            sightings.note(Payload.of(items(100)));
        }
    }

    private List<Item> items(int count) {
        return Stream.generate(() -> new byte[Signature.BYTES])
                .limit(count)
                .map(bytes -> {
                    random.nextBytes(bytes);
                    return new Item(bytes);
                })
                .toList();
    }
}
