package coop.tidewater.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Numbers are read and written eight bytes at a time. That is compared with doing it byte by byte. */
class VarintTest {
    private final Random random = new Random(1);

    @Test
    void everyLengthIsWrittenAndReadWhateverRoomIsLeft() {
        for (int bits = 0; bits < Long.SIZE - 1; bits++) {
            for (long value : new long[] {(1L << bits) - 1, 1L << bits, random.nextLong(1L << bits) | 1L << bits}) {
                for (int room = 0; room < 12; room++) {
                    Encoder out = new Encoder(room).varint(value);

                    assertThat(out.toBytes()).isEqualTo(plainly(value));
                    assertThat(read(out.buffer(), out.size())).contains(value);
                }
            }
        }
    }

    @Test
    void onlyTheShortestFormIsReadAndNothingBeyondTheEnd() {
        byte[] telling = {0, 1, 0x7f, (byte) 0x80, (byte) 0x80, (byte) 0x81, (byte) 0xff, (byte) 0xff, (byte) 0xd5};
        for (int i = 0; i < 50_000; i++) {
            var input = new byte[12];
            for (int place = 0; place < input.length; place++) {
                input[place] = telling[random.nextInt(telling.length)];
            }
            int length = random.nextInt(input.length);

            read(input, length)
                    .ifPresent(value -> assertThat(Arrays.copyOf(input, length)).startsWith(plainly(value)));
        }
    }

    private static Optional<Long> read(byte[] input, int length) {
        var in = new Decoder(input, 0, length);
        try {
            long value = in.varint();
            assertThat(in.position()).isEqualTo(plainly(value).length);
            return Optional.of(value);
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    private static byte[] plainly(long value) {
        var bytes = new ByteArrayOutputStream();
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            bytes.write((int) rest | 0x80);
        }
        bytes.write((int) rest);
        return bytes.toByteArray();
    }
}
