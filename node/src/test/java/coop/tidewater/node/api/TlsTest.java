package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class TlsTest {
    private ScriptedNode node;
    private TestCertificate certificate;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        certificate = new TestCertificate(folder);
        node = new ScriptedNode(8, Optional.of(certificate.files), ApiBudget.withAnyUplink());
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void aSecondVisitResumesTheSession(String protocol) throws Exception {
        SSLContext device = certificate.newDevice(protocol);

        for (int visit = 0; visit < 2; visit++) {
            try (RawClient client = TestCertificate.secure(RawClient.from(0, 0, node.api.address()), device)) {
                assertThat(client.get("/v1/status").status()).isEqualTo(200);
                assertThat(client.get("/").status()).isEqualTo(200);
            }
        }

        assertThat(certificate.timesShown).as("full handshakes").hasValue(1);
    }

    @Test
    void whatIsNotTlsIsHungUpOn() throws IOException {
        try (RawClient client = RawClient.from(0, 0, node.api.address())) {
            assertThat(client.get("/v1/status").status()).isZero();
        }
    }
}
