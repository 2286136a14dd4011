package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.runtime.QueuedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StuckLogTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void aNodeWhoseLogIsNeverReadGivesReceipts(@TempDir Path folder) throws Exception {
        try (var network = new TestNetwork(folder, 4)) {
            Process unread = new ProcessBuilder(network.node(0).command(384, 2)).start();
            Process filler = fill(Path.of("/proc/" + unread.pid() + "/fd/2"));
            try {
                network.start(1, 2);
                var payment = network.nextPayment();

                assertThat(network.insist(0, node -> node.submit(payment)).get().outcome())
                        .isNotNull();
                assertThat(filler.isAlive()).as("the pipe is full").isTrue();
            } finally {
                filler.destroyForcibly().waitFor();
                unread.destroyForcibly().waitFor();
            }
        }
    }

    private static Process fill(Path pipe) throws IOException {
        assertThat(Files.isWritable(pipe)).isTrue();
        return new ProcessBuilder("head", "-c", "10000000", "/dev/zero")
                .redirectOutput(ProcessBuilder.Redirect.appendTo(pipe.toFile()))
                .start();
    }

    @Test
    void linesThatFindNoRoomAreCountedAndTheRestKeepTheirOrder() throws InterruptedException {
        var reading = new CompletableFuture<Void>();
        BlockingQueue<String> written = new LinkedBlockingQueue<>();
        Logger log = Logger.getAnonymousLogger();
        log.setUseParentHandlers(false);
        log.addHandler(new StreamHandler() {
            @Override
            public synchronized void publish(LogRecord line) {
                written.add(line.getMessage());
                reading.join();
            }
        });
        QueuedLog.install(log);
        log.info("the last that is read");
        written.take();
        long droppedBefore = QueuedLog.droppedLines();

        for (int line = 0; line < QueuedLog.MAX_WAITING_LINES + 7; line++) {
            log.info("line " + line);
        }
        reading.complete(null);

        for (int line = 0; line < QueuedLog.MAX_WAITING_LINES; line++) {
            assertThat(written.take()).isEqualTo("line " + line);
        }
        assertThat(written.take()).startsWith("7 lines were dropped");
        assertThat(QueuedLog.droppedLines() - droppedBefore).isEqualTo(7);
    }
}
