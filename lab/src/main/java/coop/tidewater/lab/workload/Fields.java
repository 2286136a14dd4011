package coop.tidewater.lab.workload;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** One JSON object, read strictly: a field that is missing, mistyped, out of range or never asked for is an error. */
final class Fields {
    private final JsonNode object;
    private final String path;
    private final Set<String> asked = new HashSet<>();

    private Fields(JsonNode object, String path) {
        this.object = object;
        this.path = path;
    }

    static <T> T read(JsonNode object, String path, Function<Fields, T> reader) {
        if (!object.isObject()) {
            throw new WorkloadException((path.isEmpty() ? "a workload" : path) + " must be a JSON object");
        }
        Fields fields = new Fields(object, path);
        T value = reader.apply(fields);
        for (String name : object.propertyNames()) {
            if (!fields.asked.contains(name)) {
                throw fields.error(name, "is not a known field");
            }
        }
        return value;
    }

    static String spelling(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    boolean has(String name) {
        return object.has(name);
    }

    <T> T object(String name, Function<Fields, T> reader) {
        return read(get(name), pathOf(name), reader);
    }

    <T> List<T> list(String name, Function<Fields, T> reader) {
        JsonNode array = get(name);
        require(array.isArray(), name, "must be a list");
        List<T> values = new ArrayList<>();
        for (JsonNode element : array) {
            values.add(read(element, pathOf(name) + "[" + values.size() + "]", reader));
        }
        return List.copyOf(values);
    }

    String text(String name) {
        require(get(name).isString(), name, "must be a string");
        return get(name).stringValue();
    }

    /** A flag that may be left out. */
    boolean isTrue(String name) {
        require(!has(name) || get(name).isBoolean(), name, "must be true or false");
        return has(name) && get(name).booleanValue();
    }

    <E extends Enum<E>> E choice(String name, E[] choices) {
        List<String> spellings = Arrays.stream(choices).map(Fields::spelling).toList();
        int index = spellings.indexOf(text(name));
        require(index >= 0, name, "must be one of " + spellings);
        return choices[index];
    }

    BigDecimal exact(String name) {
        require(get(name).isNumber(), name, "must be a number");
        return get(name).decimalValue();
    }

    double number(String name) {
        double value = exact(name).doubleValue();
        require(Double.isFinite(value), name, "is too large");
        return value;
    }

    double atLeastZero(String name) {
        require(number(name) >= 0, name, "must not be negative");
        return number(name);
    }

    double positive(String name) {
        require(number(name) > 0, name, "must be above 0");
        return number(name);
    }

    double probability(String name) {
        require(number(name) >= 0 && number(name) <= 1, name, "must be from 0 to 1");
        return number(name);
    }

    double probabilityOrZero(String name) {
        return has(name) ? probability(name) : 0;
    }

    long integer(String name) {
        try {
            return exact(name).longValueExact();
        } catch (ArithmeticException notWhole) {
            throw error(name, "must be a whole number of at most 64 bits");
        }
    }

    int count(String name) {
        long value = integer(name);
        require(value >= 1 && value <= Integer.MAX_VALUE, name, "must be from 1 to " + Integer.MAX_VALUE);
        return (int) value;
    }

    JsonNode get(String name) {
        require(has(name), name, "is missing");
        asked.add(name);
        return object.get(name);
    }

    void require(boolean holds, String name, String complaint) {
        if (!holds) {
            throw error(name, complaint);
        }
    }

    WorkloadException error(String name, String complaint) {
        return new WorkloadException(pathOf(name) + " " + complaint);
    }

    private String pathOf(String name) {
        return path.isEmpty() ? name : path + "." + name;
    }
}
