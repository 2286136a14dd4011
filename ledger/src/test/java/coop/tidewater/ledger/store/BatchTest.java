package coop.tidewater.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BatchTest {
    @Test
    void mergedRunsHaveEachKeyOnceWithItsNewestValue() {
        var random = new Random(1);
        for (int runs = 1; runs <= 40; runs++) {
            var batch = new Batch();
            var expected = new TreeMap<Long, byte[]>();
            for (int run = 0; run < runs; run++) {
                var records = new TreeMap<Long, byte[]>();
                for (int left = 1 + random.nextInt(30); left > 0; left--) {
                    var value = new byte[random.nextInt(6)];
                    random.nextBytes(value);
                    records.put(random.nextLong(60) << 56, value);
                }
                batch.add(Run.of(Table.SPACES, records));
                expected.putAll(records);
            }

            assertThat(batch.merged().getFirst()).usingRecursiveComparison().isEqualTo(Run.of(Table.SPACES, expected));
        }
    }
}
