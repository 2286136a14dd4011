package coop.tidewater.ledger.shards;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.roster.Roster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureCodeTest {
    private final Random random = new Random(1);

    @Test
    void xGeneratesTheField() {
        assertThat(IntStream.range(0, 65_535)
                        .map(GaloisField::exp)
                        .filter(element -> element != 0)
                        .distinct()
                        .count())
                .isEqualTo(65_535);
    }

    @Test
    void planesMultiplyAsEachSymbolWouldByItself() {
        byte[] cell = randomCells(1).getFirst();
        random.ints(50, 1, 1 << 16).forEach(factor -> {
            var product = new Symbols();
            product.addProduct(Symbols.of(cell), new Symbols.Factor(factor));
            assertThat(symbolsOf(product.bytes()).toArray())
                    .isEqualTo(symbolsOf(cell)
                            .map(symbol -> symbol == 0
                                    ? 0
                                    : GaloisField.exp(GaloisField.log(symbol) + GaloisField.log(factor)))
                            .toArray());
        });
    }

    @Test
    void everyLargeEnoughSubsetOfASmallRowGivesAllOfIt() {
        for (int shards = 1; shards <= 8; shards++) {
            for (int subset = 1; subset < 1 << shards; subset++) {
                int members = subset;
                assertRebuilds(
                        shards,
                        IntStream.range(0, shards)
                                .filter(shard -> ((members >> shard) & 1) == 1)
                                .boxed()
                                .toList());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 49, 100, 256, 300, 1000, Roster.MAX_SEATS})
    void soDoesARandomSubsetOfALargeOne(int seats) {
        var shards = new ArrayList<>(IntStream.range(0, seats).boxed().toList());
        Collections.shuffle(shards, random);
        assertRebuilds(seats, shards.subList(0, StripeLayout.forSeats(seats, 1).dataShards()));
    }

    private void assertRebuilds(int shards, List<Integer> held) {
        var code = new ErasureCode(held.size(), shards);
        List<byte[]> row = code.encode(randomCells(held.size()));
        var cells = new HashMap<Integer, byte[]>();
        held.forEach(shard -> cells.put(shard, row.get(shard)));
        IntFunction<byte[]> rebuilt = code.rebuildFrom(cells);
        assertThat(IntStream.range(0, shards))
                .as("from %s", held)
                .allMatch(shard -> Arrays.equals(rebuilt.apply(shard), row.get(shard)));
    }

    private List<byte[]> randomCells(int count) {
        return Stream.generate(() -> StripeTest.randomBytes(random, Cell.BYTES))
                .limit(count)
                .toList();
    }

    private static IntStream symbolsOf(byte[] cell) {
        return IntStream.range(0, 2048)
                .map(symbol -> IntStream.range(0, 16)
                        .map(bit -> ((cell[256 * bit + symbol / 8] >> (symbol % 8)) & 1) << bit)
                        .sum());
    }
}
