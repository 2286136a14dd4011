package coop.tidewater.protocol.wire;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;

/** A list that stays as it was encoded, and decodes an element whenever that is asked for. Any thread may read it. */
final class PackedList<T> extends AbstractList<T> implements RandomAccess {
    private final byte[] bytes;

    /** Where each element begins, and then where the last ends. */
    private final char[] starts;

    private final Function<Decoder, T> decode;

    PackedList(byte[] bytes, char[] starts, Function<Decoder, T> decode) {
        this.bytes = bytes;
        this.starts = starts;
        this.decode = decode;
    }

    @Override
    public T get(int index) {
        int start = starts[Objects.checkIndex(index, size())];
        return decode.apply(new Decoder(bytes, start, starts[index + 1] - start));
    }

    @Override
    public int size() {
        return starts.length - 1;
    }
}
