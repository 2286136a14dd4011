package coop.tidewater.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.crypto.Hash;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CodecTest {
    private static final Hash HASH = Hash.decode(new Decoder(new byte[32]));

    private record Part(@Max(9) int count, boolean isLast) {
        Part {
            MalformedException.require(count != 7, "seven is refused");
        }
    }

    private record Whole(
            @Max(1000) long amount,
            @Max(4) String text,
            @Max(2) List<@Max(1) String> marks,
            Optional<Part> part,
            OptionalLong month,
            DayOfWeek day,
            Hash hash) {
        static final Codec<Whole> CODEC = Codec.of(Whole.class);
    }

    private record Blob(@Max(2) byte[] bytes) {}

    private record Unlimited(String text) {}

    private record Foreign(Instant time) {}

    private static Whole whole(long amount, String text, String... marks) {
        return new Whole(
                amount,
                text,
                List.of(marks),
                Optional.of(new Part(9, true)),
                OptionalLong.empty(),
                DayOfWeek.TUESDAY,
                HASH);
    }

    private static byte[] byHand(long amount, String text, String... marks) {
        var out = new Encoder().varint(amount).text(text).list(List.of(marks), (mark, to) -> to.text(mark));
        HASH.encode(out.flag(true).varint(9).flag(true).flag(false).varint(1));
        return out.toBytes();
    }

    private static <T> byte[] encoded(Codec<T> codec, T value) {
        var out = new Encoder();
        codec.encode(value, out);
        return out.toBytes();
    }

    private static void assertRefusedBothWays(String component, long amount, String text, String... marks) {
        assertThatThrownBy(() -> encoded(Whole.CODEC, whole(amount, text, marks)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("Whole." + component);
        assertThatThrownBy(() -> Decoder.whole(byHand(amount, text, marks), Whole.CODEC::decode))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void itWritesAndReadsWhatAHandWrittenCodecDoes() {
        byte[] bytes = byHand(1000, "éé", "a", "");
        assertThat(encoded(Whole.CODEC, whole(1000, "éé", "a", ""))).isEqualTo(bytes);
        assertThat(Decoder.whole(bytes, Whole.CODEC::decode)).isEqualTo(whole(1000, "éé", "a", ""));
    }

    @Test
    void aLimitBindsTheEncoderAndTheDecoder() {
        assertRefusedBothWays("amount", 1001, "");
        assertRefusedBothWays("text", 0, "ééa");
        assertRefusedBothWays("marks", 0, "", "a", "b", "c");
        assertRefusedBothWays("marks", 0, "", "ab");
    }

    @Test
    void andThatOfAnArray() {
        Codec<Blob> codec = Codec.of(Blob.class);
        assertThat(Decoder.whole(encoded(codec, new Blob(new byte[] {5, 6})), codec::decode)
                        .bytes())
                .containsExactly(5, 6);
        assertThatThrownBy(() -> encoded(codec, new Blob(new byte[3]))).hasMessageContaining("Blob.bytes");
        assertThatThrownBy(() -> Decoder.whole(new byte[] {3, 0, 0, 0}, codec::decode))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void aRecordsOwnChecksStillRun() {
        assertThatThrownBy(() -> Decoder.whole(new byte[] {7, 0}, Codec.of(Part.class)::decode))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("seven");
    }

    @Test
    void aComponentWithoutALimitOrAnEncodingIsNamed() {
        assertThatThrownBy(() -> Codec.of(Unlimited.class)).hasMessage("Unlimited.text needs @Max");
        assertThatThrownBy(() -> Codec.of(Foreign.class)).hasMessageStartingWith("Foreign.time has no encoding");
    }

    @Test
    void damagedBytesAreRefusedOrAreTheOneEncodingOfTheirValue() {
        var random = new SplittableRandom(1);
        int accepted = 0;
        for (int i = 0; i < 20_000; i++) {
            byte[] bytes = byHand(300, "ab", "c");
            bytes[random.nextInt(14)] = (byte) random.nextInt(256);
            Whole read;
            try {
                read = Decoder.whole(bytes, Whole.CODEC::decode);
            } catch (MalformedException e) {
                continue;
            }
            assertThat(encoded(Whole.CODEC, read)).isEqualTo(bytes);
            accepted++;
        }
        assertThat(accepted).isBetween(1_000, 19_000);
    }
}
