package coop.tidewater.lab.liar;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.wire.Encoder;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Makes records of any type from the parts of true ones and from extreme numbers. It goes by reflection, so a new kind of message
 * or a new field is covered unasked.
 */
final class Distorter {
    /** The parts do not make a value. */
    static final class Unmade extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unmade() {
            super(null, null, false, false);
        }
    }

    private static final int REMEMBERED = 16;
    private static final int[] EDGE_BITS = {0, 1, 4, 8, 12, 16, 24, 31, 32, 39, 40, 55, 62, 63, 63, 63};
    private static final int[] LENGTHS = {0, 1, 1, 2, 3, 8, 200, 256, 1024, 4096};

    private final RandomGenerator random;

    /** Numbers go by the name of their field, so that an epoch is mostly the right one, and all else by its class. */
    private final Map<Object, List<Object>> seen = new HashMap<>();

    Distorter(RandomGenerator random) {
        this.random = random;
    }

    void learn(Object value) {
        learn(value, "");
    }

    private void learn(Object value, String name) {
        switch (value) {
            case List<?> list -> list.stream().limit(2).forEach(element -> learn(element, name));
            case Optional<?> optional -> optional.ifPresent(present -> learn(present, name));
            default -> {
                List<Object> alike =
                        seen.computeIfAbsent(value instanceof Long ? name : value.getClass(), _ -> new ArrayList<>());
                alike.add(value);
                alike.subList(0, Math.max(0, alike.size() - REMEMBERED)).clear();
                if (value instanceof Record) {
                    Stream.of(value.getClass().getRecordComponents())
                            .forEach(field -> learn(read(field, value), field.getName()));
                }
            }
        }
    }

    <T> T invent(Class<T> type) {
        return type.cast(invent(type, ""));
    }

    /** The same but for one part. */
    <T> T distort(T value, Class<T> type) {
        return type.cast(distort(value, type, ""));
    }

    private Object invent(Type type, String name) {
        if (type instanceof ParameterizedType generic) {
            Type element = generic.getActualTypeArguments()[0];
            if (generic.getRawType().equals(Optional.class)) {
                return random.nextBoolean() ? Optional.empty() : Optional.of(invent(element, name));
            }
            List<Object> few = Stream.generate(() -> invent(element, name))
                    .limit(random.nextInt(1, 4))
                    .toList();
            return Stream.generate(() -> any(few)).limit(length()).toList();
        }
        var plain = (Class<?>) type;
        List<Object> alike = seen.getOrDefault(plain == long.class || plain == Long.class ? name : plain, List.of());
        return !alike.isEmpty() && random.nextInt(4) > 0 ? any(alike) : makeUp(plain, alike);
    }

    private Object makeUp(Class<?> type, List<Object> alike) {
        if (type.isEnum()) {
            return any(List.of(type.getEnumConstants()));
        }
        if (type.isSealed()) {
            return invent(any(List.of(type.getPermittedSubclasses())), "");
        }
        if (type.isRecord()) {
            return construct(
                    type,
                    Stream.of(type.getRecordComponents())
                            .map(field -> invent(field.getGenericType(), field.getName()))
                            .toArray());
        }
        return switch (type.getSimpleName()) {
            case "long", "Long" -> extreme();
            case "int", "Integer" -> random.nextBoolean() ? random.nextInt(5) : (int) (extreme() & Integer.MAX_VALUE);
            case "boolean" -> random.nextBoolean();
            case "OptionalLong" -> random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(extreme());
            case "BitSet" -> bits();
            case "long[]" ->
                LongStream.generate(this::slot)
                        .limit(random.nextInt(4))
                        .sorted()
                        .toArray();
            case "byte[]" -> new Encoder().varint(extreme()).toBytes();
            default -> any(alike);
        };
    }

    private Object distort(Object value, Type type, String name) {
        return switch (value) {
            case Long _ when name.equals("packedSlot") -> slot();
            case Long number -> random.nextInt(4) == 0 ? number + random.nextInt(-2, 3) : extreme();
            case byte[] bytes -> distort(bytes);
            // A simulated member's signature would still hold for the altered action.
            case Item _ -> makeUp(Item.class, List.of());
            case Optional<?> optional
            when optional.isPresent() -> optional.map(present -> distort(present, present.getClass(), name));
            case List<?> list
            when !list.isEmpty() -> {
                Object element = any(list);
                yield random.nextBoolean()
                        ? Collections.nCopies(length(), element)
                        : list.stream()
                                .map(each -> each.equals(element) ? distort(each, each.getClass(), name) : each)
                                .toList();
            }
            case Record whole when whole.getClass().getRecordComponents().length > 0 -> distortAField(whole);
            default -> type instanceof Class<?> plain ? makeUp(plain, List.of(value)) : invent(type, name);
        };
    }

    private Object distortAField(Record whole) {
        RecordComponent[] fields = whole.getClass().getRecordComponents();
        Object[] parts = Stream.of(fields).map(field -> read(field, whole)).toArray();
        int chosen = random.nextInt(fields.length);
        parts[chosen] = distort(parts[chosen], fields[chosen].getGenericType(), fields[chosen].getName());
        return construct(whole.getClass(), parts);
    }

    /** Puts an extreme number in the place of whatever number begins somewhere in them, most often near their start. */
    byte[] distort(byte[] bytes) {
        int start = random.nextInt(1 + (random.nextBoolean() ? bytes.length : Math.min(bytes.length, 8)));
        int end = IntStream.range(start, bytes.length)
                .filter(at -> bytes[at] >= 0)
                .map(at -> at + 1)
                .findFirst()
                .orElse(bytes.length);
        return new Encoder()
                .raw(Arrays.copyOf(bytes, start))
                .varint(extreme())
                .raw(bytes, end, bytes.length - end)
                .toBytes();
    }

    /** At or just below a power of two. */
    long extreme() {
        long power = 1L << EDGE_BITS[random.nextInt(EDGE_BITS.length)];
        return power == Long.MIN_VALUE
                ? Long.MAX_VALUE - random.nextInt(2) * random.nextInt(300)
                : Math.max(0, power - random.nextInt(3));
    }

    long slot() {
        long nearRound = seen.containsKey("packedSlot") ? Slot.roundOf((long) any(seen.get("packedSlot"))) : 0;
        long round = random.nextBoolean() ? extreme() : nearRound + random.nextLong(-60, 260);
        return Slot.pack(
                random.nextInt(4) > 0 ? random.nextInt(5) : (int) (extreme() & Slot.MAX_CREATOR),
                Math.clamp(round, 0, Slot.MAX_ROUND),
                random.nextInt(4) > 0 ? 0 : (int) (extreme() & Slot.MAX_INDEX));
    }

    private BitSet bits() {
        var bits = new BitSet();
        int end = length();
        bits.set(random.nextInt(end + 1), end);
        return bits;
    }

    private int length() {
        return LENGTHS[random.nextInt(LENGTHS.length)];
    }

    private <T> T any(List<T> choices) {
        if (choices.isEmpty()) {
            throw new Unmade();
        }
        return choices.get(random.nextInt(choices.size()));
    }

    private static Object read(RecordComponent field, Object whole) {
        try {
            return field.getAccessor().invoke(whole);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(field.toString(), e);
        }
    }

    private static Object construct(Class<?> type, Object[] parts) {
        Class<?>[] types = Stream.of(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        try {
            return type.getConstructor(types).newInstance(parts);
        } catch (InvocationTargetException refused) {
            throw new Unmade();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(type.toString(), e);
        }
    }
}
