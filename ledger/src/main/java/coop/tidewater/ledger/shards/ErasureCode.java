package coop.tidewater.ledger.shards;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A systematic Reed-Solomon code for one row of cells: any {@code dataShards} of them give all.
 *
 * <p>The cells are values of one polynomial, whose degree is below the power of two that holds the data. The data stand at the first points,
 * zeros fill the rest of that power, and the parity follows. Encoding is the additive Fourier transform of Lin, Chung and Han. Rebuilding is
 * Lagrange's formula, so a test of the one against the other checks both.
 */
final class ErasureCode {
    /** One step of a transform, on a run of {@code 2 * half} points. */
    private record Butterfly(int start, int half, Symbols.Factor twiddle) {}

    private static final byte[] ZEROS = new byte[Cell.BYTES];

    private final int dataShards;
    private final int shards;
    private final int transformSize;

    /** From coefficients to values, for each run of {@code transformSize} points that has been needed. */
    private final Map<Integer, List<Butterfly>> transforms = new HashMap<>();

    // Row after row is transformed in these, which so stay in the processor's cache.
    private Symbols[] coefficients = {};
    private Symbols[] values = {};

    ErasureCode(int dataShards, int shards) {
        this.dataShards = dataShards;
        this.shards = shards;
        this.transformSize = Integer.highestOneBit(2 * dataShards - 1);
    }

    /** The data cells, followed by their parity. */
    List<byte[]> encode(List<byte[]> data) {
        if (coefficients.length == 0) {
            coefficients = Stream.generate(Symbols::new).limit(transformSize).toArray(Symbols[]::new);
            values = Stream.generate(Symbols::new).limit(transformSize).toArray(Symbols[]::new);
        }
        interpolate(data);
        var row = new ArrayList<>(data);
        while (row.size() < shards) {
            evaluateFrom(pointOf(row.size()));
            Arrays.stream(values).limit(shards - row.size()).map(Symbols::bytes).forEach(row::add);
        }
        return row;
    }

    private void interpolate(List<byte[]> data) {
        for (int point = 0; point < transformSize; point++) {
            coefficients[point].set(point < dataShards ? data.get(point) : ZEROS);
        }
        for (Butterfly step : transformAt(0).reversed()) {
            for (int low = step.start; low < step.start + step.half; low++) {
                coefficients[low + step.half].add(coefficients[low]);
                coefficients[low].addProduct(coefficients[low + step.half], step.twiddle);
            }
        }
    }

    private void evaluateFrom(int firstPoint) {
        for (int point = 0; point < transformSize; point++) {
            values[point].set(coefficients[point]);
        }
        for (Butterfly step : transformAt(firstPoint)) {
            for (int low = step.start; low < step.start + step.half; low++) {
                values[low].addProduct(values[low + step.half], step.twiddle);
                values[low + step.half].add(values[low]);
            }
        }
    }

    /** It leaves out the steps that lead only to points beyond the last shard's. */
    private List<Butterfly> transformAt(int firstPoint) {
        return transforms.computeIfAbsent(firstPoint, _ -> {
            var steps = new ArrayList<Butterfly>();
            int wanted = Math.min(transformSize, pointOf(shards) - firstPoint);
            for (int half = transformSize / 2; half > 0; half /= 2) {
                for (int start = 0; start < wanted; start += 2 * half) {
                    steps.add(new Butterfly(start, half, new Symbols.Factor(vanishingBelow(half, firstPoint + start))));
                }
            }
            return steps;
        });
    }

    /** The value, at a point, of the polynomial that is 0 at all points below {@code bound} and 1 there. */
    private static int vanishingBelow(int bound, int point) {
        return point < bound
                ? 0
                : GaloisField.exp(IntStream.range(0, bound)
                        .map(root -> GaloisField.log(point ^ root) - GaloisField.log(bound ^ root))
                        .sum());
    }

    /** @return the cell of any shard, from exactly {@code dataShards} cells of its row */
    IntFunction<byte[]> rebuildFrom(Map<Integer, byte[]> cells) {
        List<Integer> held = List.copyOf(cells.keySet());
        List<Symbols> values = held.stream()
                .map(shard -> Symbols.of(Objects.requireNonNull(cells.get(shard))))
                .toList();
        IntFunction<List<Symbols.Factor>> factors = factorsFrom(held);
        return shard -> Objects.requireNonNullElseGet(cells.get(shard), () -> {
            List<Symbols.Factor> ofShard = factors.apply(shard);
            var sum = new Symbols();
            for (int known = 0; known < dataShards; known++) {
                sum.addProduct(values.get(known), ofShard.get(known));
            }
            return sum.bytes();
        });
    }

    /** That shard's cell is the sum of the data cells, each times its factor. */
    List<Symbols.Factor> factorsOf(int shard) {
        List<Integer> data = IntStream.range(0, dataShards).boxed().toList();
        return shard < dataShards
                ? data.stream()
                        .map(other -> new Symbols.Factor(other == shard ? 1 : 0))
                        .toList()
                : factorsFrom(data).apply(shard);
    }

    /** @return for any other shard, the factors of the held ones' cells */
    private IntFunction<List<Symbols.Factor>> factorsFrom(List<Integer> held) {
        int[] points = IntStream.concat(
                        held.stream().mapToInt(this::pointOf), IntStream.range(dataShards, transformSize))
                .toArray();
        int[] logDenominators = Arrays.stream(points, 0, dataShards)
                .map(point -> logOfDistances(point, points))
                .toArray();
        return shard -> {
            int wanted = pointOf(shard);
            int logOfAll = logOfDistances(wanted, points);
            return IntStream.range(0, dataShards)
                    .map(known -> logOfAll - GaloisField.log(wanted ^ points[known]) - logDenominators[known])
                    .mapToObj(logWeight -> new Symbols.Factor(GaloisField.exp(logWeight)))
                    .toList();
        };
    }

    /** Of the product of a point's differences from the others. */
    private static int logOfDistances(int point, int[] points) {
        int sum = 0;
        for (int other : points) {
            sum += other == point ? 0 : GaloisField.log(point ^ other);
        }
        return sum;
    }

    private int pointOf(int shard) {
        return shard < dataShards ? shard : shard - dataShards + transformSize;
    }
}
