package coop.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.runtime.LogLimiter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;

class LogLimiterTest {
    private long nowMillis;

    @Test
    void aFloodInOneLoggerIsCutShortAndHidesNothingOfAnother() {
        var text = new ByteArrayOutputStream();
        var handler = new StreamHandler(text, new SimpleFormatter());
        Logger root = Logger.getLogger("limited");
        root.setUseParentHandlers(false);
        root.addHandler(handler);
        LogLimiter.install(root, () -> nowMillis);
        Logger library = Logger.getLogger("limited.library");
        Logger links = Logger.getLogger("limited.links");

        for (int call = 0; call < 5_000; call++) {
            library.log(Level.WARNING, "a stranger's doing", new IOException());
            links.info("a liar's doing");
        }
        Logger.getLogger("limited.node").severe("halted");
        nowMillis += 1_000;
        links.info("a second later");
        handler.flush();

        String log = text.toString(UTF_8);
        assertThat(log.lines().filter(line -> line.endsWith("a stranger's doing")))
                .hasSize(100);
        assertThat(log.lines().filter(line -> line.endsWith("a liar's doing"))).hasSize(2_000);
        assertThat(log).contains("halted", "a second later");
    }
}
