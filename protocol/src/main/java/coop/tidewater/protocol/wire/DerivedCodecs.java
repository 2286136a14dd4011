package coop.tidewater.protocol.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Makes a {@link Codec} from a record's components. Reflection runs once, when it is made. */
final class DerivedCodecs {
    private static final MethodType UNARY = MethodType.methodType(Object.class, Object.class);
    private static final MethodType BINARY = MethodType.methodType(Object.class, Object.class, Object.class);

    private record Component(MethodHandle accessor, Codec<Object> codec) {}

    private DerivedCodecs() {}

    static Codec<Object> ofRecord(Class<?> type) {
        RecordComponent[] declared = type.getRecordComponents();
        Class<?>[] types = Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new);
        var components = new ArrayList<Component>();
        MethodHandle constructor;
        try {
            var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            for (RecordComponent component : declared) {
                components.add(new Component(
                        lookup.unreflect(component.getAccessor()).asType(UNARY),
                        of(component.getAnnotatedType(), type.getSimpleName() + "." + component.getName())));
            }
            constructor = lookup.findConstructor(type, MethodType.methodType(void.class, types))
                    .asSpreader(Object[].class, types.length)
                    .asType(UNARY);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(type.getName(), e);
        }
        return new Codec<>(
                (value, out) -> {
                    for (Component component : components) {
                        component.codec.encode(call(component.accessor, value), out);
                    }
                },
                in -> {
                    var values = new Object[components.size()];
                    for (int i = 0; i < values.length; i++) {
                        values[i] = components.get(i).codec.decode(in);
                    }
                    return call(constructor, values);
                });
    }

    private static Codec<Object> of(AnnotatedType declared, String name) {
        var type = (Class<?>)
                (declared.getType() instanceof ParameterizedType generic ? generic.getRawType() : declared.getType());
        if (type == long.class || type == Long.class) {
            return ofLong(limitOn(declared).orElse(Long.MAX_VALUE), name);
        } else if (type == int.class || type == Integer.class) {
            int max = requiredLimit(declared, name);
            return new Codec<>((value, out) -> out.varint(within((int) value, max, name)), in -> in.varint(max));
        } else if (type == boolean.class || type == Boolean.class) {
            return new Codec<>((value, out) -> out.flag((boolean) value), Decoder::flag);
        } else if (type == String.class) {
            int max = requiredLimit(declared, name);
            return new Codec<>(
                    (value, out) -> writeBytes(((String) value).getBytes(StandardCharsets.UTF_8), max, name, out),
                    in -> in.text(max));
        } else if (type == byte[].class) {
            int max = requiredLimit(((AnnotatedArrayType) declared).getAnnotatedGenericComponentType(), name);
            return new Codec<>((value, out) -> writeBytes((byte[]) value, max, name, out), in -> in.bytes(max));
        } else if (type == List.class) {
            return ofList(ofElements(declared, name), requiredLimit(declared, name), name);
        } else if (type == Optional.class) {
            return ofOptional(ofElements(declared, name));
        } else if (type == OptionalLong.class) {
            return ofOptionalLong(ofLong(limitOn(declared).orElse(Long.MAX_VALUE), name));
        }
        return ownCodecOf(type).orElseGet(() -> ofEnumOrRecord(type, name));
    }

    private static Codec<Object> ofLong(long max, String name) {
        return new Codec<>((value, out) -> out.varint(within((long) value, max, name)), in -> {
            long value = in.varint();
            if (value > max) {
                throw new MalformedException(value + " is over the limit of " + max);
            }
            return value;
        });
    }

    private static Codec<Object> ofElements(AnnotatedType declared, String name) {
        return of(((AnnotatedParameterizedType) declared).getAnnotatedActualTypeArguments()[0], name);
    }

    private static Codec<Object> ofList(Codec<Object> element, int max, String name) {
        return new Codec<>(
                (value, out) -> {
                    var list = (List<?>) value;
                    within(list.size(), max, name);
                    out.list(list, element::encode);
                },
                in -> in.list(max, element::decode));
    }

    private static Codec<Object> ofOptional(Codec<Object> element) {
        return new Codec<>(
                (value, out) -> {
                    var optional = (Optional<?>) value;
                    out.flag(optional.isPresent());
                    optional.ifPresent(present -> element.encode(present, out));
                },
                in -> in.flag() ? Optional.of(element.decode(in)) : Optional.empty());
    }

    private static Codec<Object> ofOptionalLong(Codec<Object> element) {
        return new Codec<>(
                (value, out) -> {
                    var optional = (OptionalLong) value;
                    out.flag(optional.isPresent());
                    optional.ifPresent(present -> element.encode(present, out));
                },
                in -> in.flag() ? OptionalLong.of((long) element.decode(in)) : OptionalLong.empty());
    }

    private static Codec<Object> ofEnumOrRecord(Class<?> type, String name) {
        if (type.isEnum()) {
            Object[] constants = type.getEnumConstants();
            return new Codec<>((value, out) -> out.choice((Enum<?>) value), in -> in.choice(constants));
        } else if (type.isRecord()) {
            return ofRecord(type);
        }
        throw new IllegalArgumentException(name + " has no encoding: " + type.getSimpleName());
    }

    private static Optional<Codec<Object>> ownCodecOf(Class<?> type) {
        MethodHandle writer;
        MethodHandle reader;
        try {
            if (type.getModule() != DerivedCodecs.class.getModule()) {
                return Optional.empty();
            }
            var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            writer = lookup.findVirtual(type, "encode", MethodType.methodType(void.class, Encoder.class))
                    .asType(BINARY);
            reader = lookup.findStatic(type, "decode", MethodType.methodType(type, Decoder.class))
                    .asType(UNARY);
        } catch (NoSuchMethodException e) {
            return Optional.empty();
        } catch (IllegalAccessException e) {
            throw new LinkageError(type.getName(), e);
        }
        return Optional.of(new Codec<>((value, out) -> call(writer, value, out), in -> call(reader, in)));
    }

    private static OptionalLong limitOn(AnnotatedType declared) {
        Max max = declared.getAnnotation(Max.class);
        return max == null ? OptionalLong.empty() : OptionalLong.of(max.value());
    }

    private static int requiredLimit(AnnotatedType declared, String name) {
        return Math.toIntExact(limitOn(declared).orElseThrow(() -> new IllegalArgumentException(name + " needs @Max")));
    }

    private static void writeBytes(byte[] bytes, int max, String name, Encoder out) {
        within(bytes.length, max, name);
        out.bytes(bytes);
    }

    private static long within(long size, long max, String name) {
        if (size > max) {
            throw new IllegalArgumentException("%s is over its limit: %d of %d".formatted(name, size, max));
        }
        return size;
    }

    private static Object call(MethodHandle method, Object argument) {
        try {
            return (Object) method.invokeExact(argument);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static void call(MethodHandle method, Object target, Object argument) {
        try {
            Object _ = (Object) method.invokeExact(target, argument);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
