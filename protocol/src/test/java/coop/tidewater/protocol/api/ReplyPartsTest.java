package coop.tidewater.protocol.api;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;

/** What a lying node may try with parts. */
class ReplyPartsTest {
    private static final byte[] FULL = new byte[Frame.Part.MAX_BYTES];

    private final ReplyParts parts = new ReplyParts(2 * FULL.length);

    @Test
    void aReplyCannotGrowForEver() {
        var _ = parts.take(new Frame.Part(1, false, FULL), null);
        var _ = parts.take(new Frame.Part(1, false, FULL), null);

        assertThatExceptionOfType(MalformedException.class)
                .isThrownBy(() -> parts.take(new Frame.Part(1, false, FULL), null));
    }

    @Test
    void twoRepliesCannotBeMixed() {
        var _ = parts.take(new Frame.Part(1, false, FULL), null);

        assertThatExceptionOfType(MalformedException.class)
                .isThrownBy(() -> parts.take(new Frame.Part(2, false, FULL), null));
    }

    @Test
    void aPartThatBringsNothingIsRefused() {
        var out = new Encoder();
        new Frame.Part(1, false, new byte[0]).encode(out);

        assertThatExceptionOfType(MalformedException.class)
                .isThrownBy(() -> Frame.decode(new Decoder(out.toBytes()), null));
    }
}
