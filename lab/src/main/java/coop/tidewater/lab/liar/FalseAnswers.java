package coop.tidewater.lab.liar;

import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * While its folder has the file {@code false-answers}, a {@link LyingNode} alters every block, piece and shard that it serves. That leaves no proof,
 * so it keeps its seat, which a {@link Forger} loses within seconds. It counts the altered slices of history in {@code false-answers.count}.
 */
final class FalseAnswers {
    private static final String FILE = "false-answers";

    private final AtomicLong slicesOfHistory = new AtomicLong();
    private volatile boolean isOrdered;

    void follow(NodeFolder node) throws IOException {
        isOrdered = Files.exists(node.path().resolve(FILE));
        if (isOrdered) {
            Files.move(
                    Files.writeString(node.path().resolve(FILE + ".new"), slicesOfHistory + "\n"),
                    node.path().resolve(FILE + ".count"),
                    StandardCopyOption.ATOMIC_MOVE);
        }
    }

    Message inPlaceOf(Message truth, RandomGenerator random) {
        if (!isOrdered || !(truth instanceof Message.Slice slice) || slice.bytes().length == 0) {
            return truth;
        }
        if (slice.request() instanceof Message.AskHistory) {
            slicesOfHistory.incrementAndGet();
        }
        byte[] bytes = slice.bytes().clone();
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return Answers.withBytes(slice, bytes);
    }
}
