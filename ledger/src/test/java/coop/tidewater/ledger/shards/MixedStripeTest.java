package coop.tidewater.ledger.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Version N of a stripe has zeros in place of its first N texts. */
class MixedStripeTest {
    private static final int TEXT_BYTES = 300;
    private static final int BYTES_BETWEEN_TEXTS = 1_700;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"4, 3, 4", "7, 2, 7", "16, 1, 8", "300, 1, 4"})
    void theShardsOfASupermajorityGiveAllThatNoVersionHasErased(int seats, int rows, int versions) {
        int dataShards = StripeLayout.dataShardsOf(seats);
        var layout = new StripeLayout(seats, dataShards, dataShards * rows * Cell.BYTES - 100);
        byte[] original = randomBytes(layout);
        List<Integer> shards = IntStream.range(0, seats).boxed().collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(shards, random);
        List<Integer> left = shards.subList(0, 2 * seats / 3 + 1);

        byte[] decoded = MixedStripe.decode(
                layout,
                IntStream.range(0, versions)
                        .mapToObj(number -> version(
                                layout,
                                original,
                                number,
                                left.stream()
                                        .filter(shard -> shard % versions == number)
                                        .toList()))
                        .toList());

        assertThat(blanked(decoded, versions - 1)).isEqualTo(blanked(original, versions - 1));
    }

    @Test
    void oneParityShardDoesIfTheDataIsOlder() {
        var layout = new StripeLayout(4, 2, 2 * Cell.BYTES);
        byte[] original = randomBytes(layout);

        assertThat(MixedStripe.decode(
                        layout,
                        List.of(version(layout, original, 0, List.of(0)), version(layout, original, 2, List.of(3)))))
                .isEqualTo(original);
    }

    /** The older parity also holds a text that nobody else has, in the same columns as the lost shard's bytes. */
    @Test
    void whatTheShardsDoNotDetermineIsZeroAndNeverAnythingElse() {
        var layout = new StripeLayout(4, 2, 2 * Cell.BYTES);
        byte[] original = randomBytes(layout);

        byte[] decoded = MixedStripe.decode(
                layout, List.of(version(layout, original, 1, List.of(0)), version(layout, original, 0, List.of(3))));

        assertThat(blanked(decoded, 1)).isNotEqualTo(blanked(original, 1));
        assertThat(IntStream.range(0, original.length)).allMatch(at -> decoded[at] == 0 || decoded[at] == original[at]);
    }

    private byte[] randomBytes(StripeLayout layout) {
        var bytes = new byte[layout.bytes()];
        random.nextBytes(bytes);
        return bytes;
    }

    private static MixedStripe.Version version(StripeLayout layout, byte[] original, int number, List<Integer> shards) {
        return new MixedStripe.Version(
                StripeEncoder.encode(layout, blanked(original, number), shards).shards().stream()
                        .flatMap(shard -> IntStream.range(0, layout.rows()).mapToObj(shard::cell))
                        .toList(),
                offset -> offset / BYTES_BETWEEN_TEXTS < number && offset % BYTES_BETWEEN_TEXTS < TEXT_BYTES
                        ? MixedStripe.ZERO
                        : 0);
    }

    private static byte[] blanked(byte[] bytes, int texts) {
        byte[] copy = bytes.clone();
        for (int start = 0; start < texts * BYTES_BETWEEN_TEXTS; start += BYTES_BETWEEN_TEXTS) {
            Arrays.fill(copy, start, start + TEXT_BYTES, (byte) 0);
        }
        return copy;
    }
}
