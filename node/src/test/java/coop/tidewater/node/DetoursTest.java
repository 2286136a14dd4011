package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DetoursTest {
    /** The call to a founder shows that the node has started, and dials. No founder answers it. */
    @Test
    void aNodeWithAnEmptyDiskCallsALaterSeatThatItIsToldOf(@TempDir Path folder) throws IOException {
        try (var founder = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                var later = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                var network = new TestNetwork(
                        folder,
                        4,
                        Map.of(
                                "dial.0", "127.0.0.1:" + founder.getLocalPort(),
                                "dial.4", "127.0.0.1:" + later.getLocalPort()))) {
            network.wipe(3);
            network.start(3);
            founder.setSoTimeout(300_000);
            founder.accept().close();

            later.setSoTimeout(15_000);
            assertThatNoException().isThrownBy(() -> later.accept().close());
        }
    }
}
