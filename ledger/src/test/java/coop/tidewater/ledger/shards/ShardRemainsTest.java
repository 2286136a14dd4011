package coop.tidewater.ledger.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardRemainsTest {
    private final StripeLayout layout = StripeLayout.forSeats(4, 8 * Cell.BYTES);
    private final StripeEncoder.Encoded encoded = StripeEncoder.encode(layout, randomBytes(), List.of(3));
    private final byte[] whole = encoded.shards().getFirst().bytes(layout);

    @Test
    void theCellsThatAreLeftKeepTheirProofsThroughSeveralStrikes() {
        byte[] left = without(3, without(1, whole));

        assertThat(remainsIn(left).cells(_ -> true))
                .allMatch(encoded.stripe()::has)
                .extracting(Cell::row)
                .containsExactly(0, 2);
        assertThat(encoded.stripe().shardIn(left, 0, 3)).isEmpty();
        assertThat(without(1, left)).isEqualTo(left);
        assertThat(without(0, without(2, left))).hasSameSizeAs(whole).containsOnly(0);
    }

    @Test
    void damageIsNotTakenForAStrike() {
        byte[] left = without(1, whole);
        left[2 * Cell.BYTES]++;

        assertThat(ShardRemains.in(encoded.stripe(), left, 0, 3)).isEmpty();
    }

    private byte[] without(int struck, byte[] stored) {
        return remainsIn(stored).bytesWithout(row -> row == struck);
    }

    private ShardRemains remainsIn(byte[] stored) {
        return ShardRemains.in(encoded.stripe(), stored, 0, 3).orElseThrow();
    }

    private byte[] randomBytes() {
        var bytes = new byte[layout.bytes()];
        new Random(1).nextBytes(bytes);
        return bytes;
    }
}
