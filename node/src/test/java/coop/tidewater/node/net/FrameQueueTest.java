package coop.tidewater.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FrameQueueTest {
    private static final int UNIT_BYTES = 1 << 10;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final FrameQueue queue = new FrameQueue(channel, 4);

    @Test
    void gossipOvertakesADownloadButGetsOnlyHalfOfTheLink() {
        "ABC".chars().forEach(name -> queue.addSlice(frame(name, 2)));
        "12345".chars().forEach(name -> queue.add(frame(name, 1)));

        assertThat(sent()).isEqualTo("12AA34BB5CC");
    }

    @Test
    void noSliceOvertakesTheBeginningOfItsSession() {
        queue.add(frame('1', 9));
        assertThat(sent()).hasSize(9);
        queue.addSlice(frame('A', 1));
        queue.clear();
        queue.add(frame('r', 1));
        queue.addSlice(frame('B', 1));

        assertThat(sent()).isEqualTo("rB");
    }

    private static byte[] frame(int name, int units) {
        var frame = new byte[units * UNIT_BYTES];
        Arrays.fill(frame, (byte) name);
        return frame;
    }

    private String sent() {
        queue.flush();
        var names = new StringBuilder();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            while (bytes.isReadable()) {
                names.append((char) bytes.readByte());
                bytes.skipBytes(UNIT_BYTES - 1);
            }
            bytes.release();
        }
        return names.toString();
    }
}
