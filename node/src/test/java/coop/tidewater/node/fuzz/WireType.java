package coop.tidewater.node.fuzz;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.Salt;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Something that has an encoder and a decoder. They are found by reflection, so that no new one is forgotten. */
record WireType(String name, Type type, BiConsumer<Object, Encoder> encode, Function<Decoder, ?> decode) {
    /** The block that a connection has named last, which its replies leave out. */
    static final Anchor ANCHOR = Specimens.LEDGER.certified();

    private static final Map<Class<?>, Optional<WireType>> BY_CLASS = new ConcurrentHashMap<>();
    private static final List<String> MODULES = List.of("protocol", "ledger", "replica");

    /** A sealed type comes once for each of its kinds. */
    static Stream<WireType> all() {
        return Stream.concat(
                MODULES.stream()
                        .flatMap(WireType::classesIn)
                        .filter(type ->
                                !isAKind(type) && type != Salt.class) // An account reads its salt with its card.
                        .flatMap(type -> of(type).stream()
                                .flatMap(whole -> whole.byKind(type).distinct())),
                Stream.of(Sorts.class.getFields()).flatMap(WireType::ofSort));
    }

    /** Of a sealed type that has a decoder. Its own may leave the tag to that. */
    private static boolean isAKind(Class<?> type) {
        return Stream.of(type.getInterfaces())
                .anyMatch(whole -> whole.isSealed() && (ownOf(whole).isPresent() || isAKind(whole)));
    }

    static Optional<WireType> of(Class<?> type) {
        return isAKind(type)
                ? Stream.of(type.getInterfaces())
                        .flatMap(whole -> of(whole).stream())
                        .findFirst()
                : ownOf(type);
    }

    Object readBack(Object value) {
        var out = new Encoder();
        encode.accept(value, out);
        return Decoder.whole(out.toBytes(), decode);
    }

    private static Optional<WireType> ownOf(Class<?> type) {
        return BY_CLASS.computeIfAbsent(type, WireType::lookUp);
    }

    private static Optional<WireType> lookUp(Class<?> type) {
        return method(type, "encode", Encoder.class)
                .flatMap(encode -> decoderOf(type)
                        .map(decode ->
                                new WireType(nameOf(type), type, (value, out) -> call(encode, value, out), decode)));
    }

    private static Optional<Function<Decoder, ?>> decoderOf(Class<?> type) {
        if (type == Roles.class) {
            return Optional.of(in -> Roles.decode(in, false));
        }
        return method(type, "decode", Decoder.class)
                .<Function<Decoder, ?>>map(decode -> in -> call(decode, null, in))
                .or(() -> method(type, "decode", Decoder.class, Hash.class)
                        .map(decode -> in -> call(decode, null, in, Specimens.NETWORK)))
                .or(() -> method(type, "decode", Decoder.class, Anchor.class)
                        .map(decode -> in -> call(decode, null, in, ANCHOR)));
    }

    private Stream<WireType> byKind(Class<?> kind) {
        return kind.isSealed() && !kind.isEnum()
                ? Stream.of(kind.getPermittedSubclasses()).flatMap(this::byKind)
                : Stream.of(new WireType(nameOf(kind), kind, encode, decode));
    }

    private static Stream<WireType> ofSort(Field field) {
        Sort<?, ?> sort;
        try {
            sort = (Sort<?, ?>) field.get(null);
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.getName(), e);
        }
        Type[] types = ((ParameterizedType) field.getGenericType()).getActualTypeArguments();
        return Stream.of(
                        ofFormat(field.getName() + " key", types[0], sort.keys()),
                        ofFormat(field.getName() + " value", types[1], sort.values()))
                .filter(part -> part.type != Boolean.class); // It is only there.
    }

    @SuppressWarnings("unchecked") // The type is that of the format's field.
    private static <T> WireType ofFormat(String name, Type type, Sort.Format<T> format) {
        return new WireType(name, type, (value, out) -> format.encode().accept((T) value, out), format.decode());
    }

    private static Stream<Class<?>> classesIn(String module) {
        Path sources = Path.of("..", module, "src", "main", "java");
        try (Stream<Path> files = Files.walk(sources)) {
            return files
                    .map(file -> sources.relativize(file).toString())
                    .filter(name -> name.endsWith(".java") && !name.contains("-"))
                    .sorted()
                    .toList()
                    .stream()
                    .flatMap(name -> withNested(load(name.replace(".java", "").replace('/', '.'))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Class<?> load(String name) {
        try {
            return Class.forName(name, false, WireType.class.getClassLoader());
        } catch (ClassNotFoundException e) {
            throw new LinkageError(name, e);
        }
    }

    private static Stream<Class<?>> withNested(Class<?> type) {
        return Stream.concat(
                Stream.of(type), Stream.of(type.getDeclaredClasses()).flatMap(WireType::withNested));
    }

    private static String nameOf(Class<?> type) {
        return type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    }

    private static Optional<Method> method(Class<?> type, String name, Class<?>... parameters) {
        Optional<Method> found = Stream.concat(Stream.of(type.getDeclaredMethods()), Stream.of(type.getMethods()))
                .filter(method ->
                        method.getName().equals(name) && Arrays.equals(method.getParameterTypes(), parameters))
                .findFirst();
        found.ifPresent(method -> method.setAccessible(true));
        return found;
    }

    private static Object call(Method method, Object target, Object... arguments) {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause() instanceof RuntimeException thrown ? thrown : new IllegalStateException(e);
        } catch (IllegalAccessException e) {
            throw new LinkageError(method.getName(), e);
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
