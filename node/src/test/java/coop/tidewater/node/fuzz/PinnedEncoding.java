package coop.tidewater.node.fuzz;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Bytes that a release wrote for one type, and a hash of what they meant to it. The hash covers each field's name and value, but for
 * those that are absent or zero. So a type may gain a kind or an optional field, and keep its pin.
 */
record PinnedEncoding(String type, String meaning, List<String> samples) {
    private static final Path FILE = Path.of("../migrate/fixtures/encodings.tsv");
    private static final HexFormat HEX = HexFormat.of();
    private static final int TRIES = 300;
    private static final int SAMPLES = 4;
    private static final int USUAL_BYTES = 120;

    /** Run it in node/ at each release. It pins the types that have no pin yet, and pins anew those that it is given by name. */
    public static void main(String[] renamed) throws IOException {
        SortedMap<String, PinnedEncoding> pins = read();
        for (WireType type : WireType.all().toList()) {
            if (!pins.containsKey(type.name()) || List.of(renamed).contains(type.name())) {
                List<String> samples = pins.containsKey(type.name()) ? pins.get(type.name()).samples : samplesOf(type);
                pins.put(type.name(), new PinnedEncoding(type.name(), meaningOf(type, samples), samples));
            }
        }
        Files.write(
                FILE,
                pins.values().stream()
                        .map(pin -> String.join("\t", pin.type, pin.meaning, String.join(",", pin.samples)))
                        .toList());
    }

    static SortedMap<String, PinnedEncoding> read() throws IOException {
        var pins = new TreeMap<String, PinnedEncoding>();
        for (String line : Files.readAllLines(FILE)) {
            String[] cells = line.split("\t", -1);
            pins.put(cells[0], new PinnedEncoding(cells[0], cells[1], List.of(cells[2].split(",", -1))));
        }
        return pins;
    }

    /** The longest that are short, since they use the most fields. */
    private static List<String> samplesOf(WireType type) {
        var values = new RandomValues(type.name().hashCode());
        var found = new TreeSet<>(Comparator.comparingInt((String hex) -> Math.abs(hex.length() - 2 * USUAL_BYTES))
                .thenComparingInt(String::hashCode));
        for (int left = TRIES; left > 0; left--) {
            try {
                found.add(encoded(type, type.readBack(values.of(type.type()))));
            } catch (RandomValues.Unfit | IllegalArgumentException | MalformedException refused) {
                // Another value may fit.
            }
        }
        return found.stream()
                .limit(found.first().length() > 8 * USUAL_BYTES ? 1 : SAMPLES)
                .toList();
    }

    static Object decoded(WireType type, String sample) {
        return Decoder.whole(HEX.parseHex(sample), type.decode());
    }

    static String encoded(WireType type, Object value) {
        var out = new Encoder();
        type.encode().accept(value, out);
        return HEX.formatHex(out.toBytes());
    }

    static String meaningOf(WireType type, List<String> samples) {
        var out = new Encoder();
        fieldsOf("", samples.stream().map(sample -> decoded(type, sample)).toList())
                .sorted()
                .forEach(out::text);
        return HEX.toHexDigits(Hash.of(out).first());
    }

    private static Stream<String> fieldsOf(String path, Object value) {
        return switch (value) {
            case Record whole ->
                Stream.of(whole.getClass().getRecordComponents())
                        .flatMap(part -> fieldsOf(path + "." + part.getName(), valueOf(part, whole)));
            case Optional<?> maybe -> maybe.stream().flatMap(found -> fieldsOf(path, found));
            case OptionalLong maybe -> maybe.stream().mapToObj(found -> path + "=" + found);
            case OptionalInt maybe -> maybe.stream().mapToObj(found -> path + "=" + found);
            case Map<?, ?> map -> fieldsOf(path, List.of(map.keySet(), map.values()));
            case Collection<?> several -> {
                List<?> all = List.copyOf(several);
                yield IntStream.range(0, all.size()).boxed().flatMap(i -> fieldsOf(path + "/" + i, all.get(i)));
            }
            case byte[] bytes -> fieldsOf(path, HEX.formatHex(bytes));
            case Number _, Boolean _, String _, Enum<?> _, BitSet _ ->
                Stream.of(value.toString())
                        .filter(text -> !List.of("0", "false", "").contains(text))
                        .map(text -> path + "=" + text);
            default -> WireType.of(value.getClass()).stream().flatMap(type -> fieldsOf(path, encoded(type, value)));
        };
    }

    private static Object valueOf(RecordComponent part, Record whole) {
        try {
            var field = whole.getClass().getDeclaredField(part.getName());
            field.setAccessible(true);
            Object value = field.get(whole);
            return value == null ? Optional.empty() : value;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(part.getName(), e);
        }
    }
}
