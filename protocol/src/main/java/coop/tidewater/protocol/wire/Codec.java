package coop.tidewater.protocol.wire;

import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A format's encoder and decoder, derived from one declaration so that they cannot disagree, and a limit binds both.
 *
 * <pre>{@code
 * record Note(long author, @Max(140) String text, @Max(8) List<Hash> replies) {
 *     static final Codec<Note> CODEC = Codec.of(Note.class);
 * }
 * }</pre>
 *
 * <p>The components follow each other in their order, so changing that order changes the format.
 *
 * <pre>
 * long, int                a varint. An int needs a limit
 * boolean, an enum         a flag, a choice
 * String, byte[], List     a count, then the bytes or elements. Each needs a limit
 * Optional, OptionalLong   a flag, then the value if there is one
 * any other type           by its own encode(Encoder) and static decode(Decoder), or else as a record of these
 * </pre>
 */
public final class Codec<T> {
    private final BiConsumer<T, Encoder> writer;
    private final Function<Decoder, T> reader;

    Codec(BiConsumer<T, Encoder> writer, Function<Decoder, T> reader) {
        this.writer = writer;
        this.reader = reader;
    }

    /** @throws IllegalArgumentException if a component has no encoding, or lacks its limit */
    public static <T extends Record> Codec<T> of(Class<T> type) {
        Codec<Object> derived = DerivedCodecs.ofRecord(type);
        return new Codec<>(derived::encode, in -> type.cast(derived.decode(in)));
    }

    /** @throws IllegalArgumentException if the value is past a limit, so that nobody could decode it */
    public void encode(T value, Encoder out) {
        writer.accept(value, out);
    }

    public T decode(Decoder in) {
        return reader.apply(in);
    }
}
