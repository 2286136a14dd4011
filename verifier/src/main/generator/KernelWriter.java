import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes the arithmetic behind each kind of Field into the folder given. The JIT keeps vectors in registers only while they are local
 * variables of one method, so each limb needs a name of its own. KernelsTest proves the result right for every input.
 */
abstract class KernelWriter {
    /** The names of two limbs whose product is a term of some column. */
    record Term(String left, String right) {}

    /** Only vectors of so many lanes are transposed. */
    private static final int WIDE = 8;

    final int limbs;

    private final String name;
    private final String element;
    private final String vector;
    private final String species;
    private final StringBuilder out = new StringBuilder();

    KernelWriter(String name, int limbs, String element, String vector, String species) {
        this.name = name;
        this.limbs = limbs;
        this.element = element;
        this.vector = vector;
        this.species = species;
    }

    public static void main(String[] arguments) throws IOException {
        Path folder = Files.createDirectories(Path.of(arguments[0], "coop/tidewater/verifier"));
        for (KernelWriter writer : List.of(new LongKernelWriter(), new DoubleKernelWriter())) {
            Path file = folder.resolve(writer.name + ".java");
            String source = writer.source();
            // A newer file would have all the modules after this one compiled again.
            if (!Files.exists(file) || !Files.readString(file).equals(source)) {
                Files.writeString(file, source);
            }
        }
    }

    /** Loads a limb of a factor. */
    abstract void loadFactor(String factor, int limb);

    /** Defines w + limb: that limb as it counts in a term that passes 2^255, which is 19 in the field. */
    abstract void wrap(String factor, int limb);

    /** Defines d + limb: twice that limb of a. */
    abstract void twice(int limb);

    /** Sums each column, carries, and stores the limbs at {@code out}. */
    abstract void sumAndStore(List<List<Term>> columns);

    private String source() {
        out.append("""
                package coop.tidewater.verifier;

                import jdk.incubator.vector.*;

                /** Written by KernelWriter. */
                final class %1$s {
                    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
                    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
                    static final int LANES = DOUBLES.length();

                    private %1$s() {}

                """.formatted(name));
        multiply();
        square();
        limbwise("add", "int out", "a#.add(b#).intoArray(m, out + # * LANES)");
        limbwise("subtract", "int out", "a#.sub(b#).intoArray(m, out + # * LANES)");
        limbwise(
                "sumAndDifference",
                "int sum, int difference",
                "a#.add(b#).intoArray(m, sum + # * LANES)",
                "a#.sub(b#).intoArray(m, difference + # * LANES)");
        copy();
        transpose();
        return out.append("}\n").toString().replace(" + 0 * LANES", "");
    }

    private void multiply() {
        begin("multiply", "int out, int a, int b");
        List<List<Term>> columns = emptyColumns();
        for (int i = 0; i < limbs; i++) {
            loadFactor("a", i);
            loadFactor("b", i);
            if (i > 0) {
                wrap("b", i);
            }
            for (int j = 0; j < limbs; j++) {
                columns.get((i + j) % limbs).add(new Term("a" + i, (i + j < limbs ? "b" : "w") + j));
            }
        }
        sumAndStore(columns);
        end();
    }

    private void square() {
        begin("square", "int out, int a");
        List<List<Term>> columns = emptyColumns();
        for (int i = 0; i < limbs; i++) {
            loadFactor("a", i);
            if (2 * i >= limbs) {
                wrap("a", i);
            }
            if (i < limbs - 1) {
                twice(i);
            }
            for (int j = i; j < limbs; j++) {
                columns.get((i + j) % limbs).add(new Term((i == j ? "a" : "d") + i, (i + j < limbs ? "a" : "w") + j));
            }
        }
        sumAndStore(columns);
        end();
    }

    private List<List<Term>> emptyColumns() {
        return IntStream.range(0, limbs).<List<Term>>mapToObj(_ -> new ArrayList<>()).toList();
    }

    /** Unrolled, so that it is too long to be inlined, and never uses up a caller's budget in the JIT. */
    private void limbwise(String kernel, String results, String... statements) {
        begin(kernel, results + ", int a, int b");
        for (int limb = 0; limb < limbs; limb++) {
            load("a", limb);
            load("b", limb);
            for (String statement : statements) {
                statement(statement.replace("#", Integer.toString(limb)));
            }
        }
        end();
    }

    /** One element, between a lane and the shelf. The last limb and the first go first, which settles all the bounds checks. */
    private void copy() {
        List<Integer> order = IntStream.range(-1, limbs - 1).mapToObj(i -> Math.floorMod(i, limbs)).toList();
        begin("shelve", "int place, int lane");
        order.forEach(limb -> statement("m[place + %1$d] = m[lane + %1$d * LANES]", limb));
        end();
        begin("fetch", "int lane, int place");
        order.forEach(limb -> statement("m[lane + %1$d * LANES] = m[place + %1$d]", limb));
        end();
    }

    /** Eight elements from the shelf become a register, by three rounds of permutations. Each is read with what follows it. */
    private void transpose() {
        begin("fetchEight", "int out, int shelf, int[] places, int from, int flip");
        for (int row = 0; row < WIDE; row++) {
            statement(
                    "var r%d_%d = %s.fromArray(%s, m, shelf + (places[from + %d] ^ flip) * %d)",
                    WIDE, row, vector, species, row, limbs);
        }
        for (int step = WIDE / 2; step > 0; step /= 2) {
            for (String half : List.of("LOW", "HIGH")) {
                statement("var %s%d = %s.fromArray(%s, %1$s_%2$d, 0)", half, step, vector, species);
            }
            for (int row = 0; row < WIDE && row / step * step < limbs; row++) {
                statement(
                        "var r%1$d_%2$d = %3$s%1$d.selectFrom(r%4$d_%5$d, r%4$d_%6$d)",
                        step, row, (row & step) == 0 ? "LOW" : "HIGH", 2 * step, row & ~step, row | step);
            }
        }
        for (int limb = 0; limb < limbs; limb++) {
            store("r1_" + limb, limb);
        }
        end();
        for (int step : List.of(WIDE / 2, WIDE / 4, WIDE / 8)) {
            permutation("LOW", step, lane -> lane & ~step);
            permutation("HIGH", step, lane -> lane | step);
        }
    }

    private void permutation(String half, int step, IntUnaryOperator source) {
        String lanes = IntStream.range(0, WIDE)
                .mapToObj(lane -> Integer.toString(((lane & step) == 0 ? 0 : WIDE) + source.applyAsInt(lane)))
                .collect(Collectors.joining(", "));
        line("    private static final %s[] %s_%d = {%s};", element, half, step, lanes);
    }

    final void load(String factor, int limb) {
        statement("var %1$s%2$d = %3$s.fromArray(%4$s, m, %1$s + %2$d * LANES)", factor, limb, vector, species);
    }

    final void store(String value, int limb) {
        statement("%s.intoArray(m, out + %d * LANES)", value, limb);
    }

    final void statement(String format, Object... values) {
        line("        " + format + ";", values);
    }

    private void begin(String kernel, String parameters) {
        line("    static void %s(%s[] m, %s) {", kernel, element, parameters);
    }

    private void end() {
        line("    }\n");
    }

    private void line(String format, Object... values) {
        out.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
