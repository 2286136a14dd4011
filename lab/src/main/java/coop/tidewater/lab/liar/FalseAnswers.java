package coop.tidewater.lab.liar;

import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.util.random.RandomGenerator;

/**
 * While its folder has the file {@code false-answers}, a {@link LyingNode} alters every block, piece and shard that it serves. That leaves no proof,
 * so it keeps its seat, which a {@link Forger} loses within seconds. It counts the altered slices of history in {@code false-answers.count}.
 */
final class FalseAnswers {
    private final CountedSwitch order = new CountedSwitch("false-answers");

    void follow(NodeFolder node) throws IOException {
        order.follow(node);
    }

    Message inPlaceOf(Message truth, RandomGenerator random) {
        if (!order.isOn() || !(truth instanceof Message.Slice slice) || slice.bytes().length == 0) {
            return truth;
        }
        if (slice.request() instanceof Message.AskHistory) {
            order.countUse();
        }
        byte[] bytes = slice.bytes().clone();
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return Answers.withBytes(slice, bytes);
    }
}
