package coop.tidewater.ledger.shards;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decodes a stripe from cells of several versions of it, which differ in a few bytes, though no version has enough cells by itself.
 *
 * <p>The code is linear, and mixes only the bytes of one <em>column</em>: those at the same offset in the {@link Symbols planes} of a row. So
 * each byte of a cell is an equation in its column's unknown bytes, and Gaussian elimination finds all that they determine. Nothing here
 * can tell whether that is true, so the caller must check it.
 */
public final class MixedStripe {
    /** The variant of a byte that is known to be zero. */
    public static final int ZERO = -1;

    private static final int COLUMNS = Cell.BYTES / GaloisField.BITS;

    /** @param variantAt by offset in the stripe. Two versions have the same byte wherever they have the same variant */
    public record Version(List<Cell> cells, IntUnaryOperator variantAt) {}

    /** @param place among the bytes of a column */
    private record Unknown(int place, int variant) {}

    /** Says that those unknowns add up to these bytes, one for each of some columns that have the same variants. */
    private record Equation(BitSet unknowns, byte[] sums) {
        void add(Equation other) {
            unknowns.xor(other.unknowns);
            for (int column = 0; column < sums.length; column++) {
                sums[column] ^= other.sums[column];
            }
        }
    }

    private final StripeLayout layout;
    private final List<Version> versions;
    private final ErasureCode code;
    private final Map<Integer, List<Symbols.Factor>> factorsByShard = new HashMap<>();
    private final byte[] bytes;

    private MixedStripe(StripeLayout layout, List<Version> versions) {
        this.layout = layout;
        this.versions = versions;
        this.code = new ErasureCode(layout.dataShards(), layout.shards());
        this.bytes = new byte[layout.bytes()];
    }

    /**
     * @param versions where they contradict each other, the earlier are believed
     * @return each byte in that variant which the fewest of them determine, or else zero
     */
    public static byte[] decode(StripeLayout layout, List<Version> versions) {
        var stripe = new MixedStripe(layout, versions);
        IntStream.range(0, layout.rows()).forEach(stripe::decodeRow);
        return stripe.bytes;
    }

    private void decodeRow(int row) {
        IntStream.range(0, COLUMNS)
                .boxed()
                .collect(Collectors.groupingBy(column -> versions.stream()
                        .map(version -> variantsIn(version, row, column))
                        .toList()))
                .forEach((variants, columns) -> decodeColumns(row, columns, variants));
    }

    private List<Integer> variantsIn(Version version, int row, int column) {
        return IntStream.range(0, layout.dataShards() * GaloisField.BITS)
                .map(place -> offsetOf(row, column, place))
                .mapToObj(offset -> offset < bytes.length ? version.variantAt.applyAsInt(offset) : ZERO)
                .toList();
    }

    private int offsetOf(int row, int column, int place) {
        return place / GaloisField.BITS * layout.shardBytes()
                + row * Cell.BYTES
                + place % GaloisField.BITS * COLUMNS
                + column;
    }

    /** @param variants by version and place */
    private void decodeColumns(int row, List<Integer> columns, List<List<Integer>> variants) {
        var numbers = new LinkedHashMap<Unknown, Integer>();
        var byPivot = new HashMap<Integer, Equation>();
        var foundPlaces = new HashSet<Integer>();
        for (int version = 0; version < versions.size(); version++) {
            List<Integer> own = variants.get(version);
            int[] unknownAt = IntStream.range(0, own.size())
                    .map(place -> own.get(place) == ZERO
                            ? ZERO
                            : numbers.computeIfAbsent(new Unknown(place, own.get(place)), _ -> numbers.size()))
                    .toArray();
            for (Cell cell : versions.get(version).cells) {
                for (int plane = 0; plane < GaloisField.BITS && cell.row() == row; plane++) {
                    eliminate(equationOf(cell, plane, columns, unknownAt), byPivot);
                }
            }
            numbers.forEach((unknown, number) -> {
                Equation solved = byPivot.get(number);
                if (solved != null && solved.unknowns.cardinality() == 1 && foundPlaces.add(unknown.place)) {
                    for (int index = 0; index < columns.size(); index++) {
                        bytes[offsetOf(row, columns.get(index), unknown.place)] = solved.sums[index];
                    }
                }
            });
        }
    }

    private Equation equationOf(Cell cell, int plane, List<Integer> columns, int[] unknownAt) {
        List<Symbols.Factor> factors = factorsByShard.computeIfAbsent(cell.shard(), code::factorsOf);
        var equation = new Equation(new BitSet(), new byte[columns.size()]);
        for (int place = 0; place < unknownAt.length; place++) {
            if (unknownAt[place] != ZERO
                    && factors.get(place / GaloisField.BITS).adds(place % GaloisField.BITS, plane)) {
                equation.unknowns.set(unknownAt[place]);
            }
        }
        for (int index = 0; index < columns.size(); index++) {
            equation.sums[index] = cell.bytes()[plane * COLUMNS + columns.get(index)];
        }
        return equation;
    }

    /** No equation that is kept has another's pivot. */
    private static void eliminate(Equation equation, Map<Integer, Equation> byPivot) {
        for (int unknown : equation.unknowns.stream().toArray()) {
            if (byPivot.get(unknown) instanceof Equation earlier) {
                equation.add(earlier);
            }
        }
        int pivot = equation.unknowns.nextSetBit(0);
        if (pivot >= 0) {
            byPivot.values().stream().filter(other -> other.unknowns.get(pivot)).forEach(other -> other.add(equation));
            byPivot.put(pivot, equation);
        }
    }
}
