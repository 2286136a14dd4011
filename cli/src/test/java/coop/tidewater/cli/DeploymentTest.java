package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.tidewater.cli.doctor.DiskChecks;
import coop.tidewater.node.config.Disks;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.math.BigInteger;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds the files in deploy/, TLS and the doctor to a running node. */
@Timeout(300)
class DeploymentTest {
    private static final Path DEPLOY = Path.of("../deploy");

    private SmallNetwork network;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @Test
    void theAlertsTheDashboardAndTheManualNameOnlyRealMetrics() throws IOException {
        network.succeeds("pay bob 1 --as alice");
        network.succeeds("roster issue bob 1 --as operator0");
        network.succeeds("balance bob --node " + network.config().api());
        get("/v1/receipts/" + Hash.ZERO); // A counter with labels is not shown until it has counted.
        Set<String> real = metricsIn(get("/metrics").replaceAll("(?m)^#.*", ""));
        for (String file : List.of("alerts.yml", "dashboard.json", "../docs/OPERATING.md")) {
            assertThat(metricsIn(Files.readString(DEPLOY.resolve(file))))
                    .as(file)
                    .isNotEmpty()
                    .isSubsetOf(real);
        }
        assertThat(get("/health")).contains("serving");
        assertThat(get("/ready")).contains("serving");
    }

    /** A ledger shares files with its founding state. So that stays damaged when a node has mended itself. */
    @Test
    void anAuditNamesADamagedFoundingStateAndChecksTheLedgerWithoutIt() throws IOException {
        network.stopFirst();
        try (Stream<Path> files = Files.list(network.config().foundingState().orElseThrow())) {
            Path accounts = files.filter(file -> file.getFileName().toString().startsWith("accounts"))
                    .findAny()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(accounts);
            bytes[20] ^= 1;
            Files.delete(accounts);
            Files.write(accounts, bytes);
        }

        assertThat(network.succeeds("audit " + network.files.configFile()))
                .contains("is damaged: put it back from the backup", "Nothing differs");
    }

    /** The manifest's last record has a sound head, and then a sector that was never written. */
    @Test
    void auditAndPruneTakeALedgerThatALossOfPowerHasTorn() throws IOException {
        network.stopFirst();
        Path ledger = network.config().dataFolder().resolve("ledger");
        Path manifest =
                ledger.resolve(Files.readString(ledger.resolve("CURRENT")).strip());
        var record = new byte[3 * 512];
        Arrays.fill(record, 0, 2 * 512 - (int) (Files.size(manifest) % 512), (byte) 1);
        ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN).putShort(4, (short) (record.length - 7));
        byte[] torn = Files.readAllBytes(Files.write(manifest, record, StandardOpenOption.APPEND));

        assertThat(network.succeeds("audit " + network.files.configFile())).contains("Nothing differs");
        assertThat(manifest).hasBinaryContent(torn);
        network.succeeds("prune " + network.files.configFile());
    }

    private static Set<String> metricsIn(String text) {
        return Pattern.compile("\\b(commons|jvm|process)_\\w+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toSet());
    }

    private String get(String path) throws IOException {
        var page = (HttpURLConnection)
                URI.create("http://" + network.config().api() + path).toURL().openConnection();
        try (var body = page.getResponseCode() == 200 ? page.getInputStream() : page.getErrorStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }

    @Test
    void theCommentedConfigurationHasRealSettingsAndTrueDefaults() throws IOException {
        String commented = Files.readString(DEPLOY.resolve("node.conf"));
        Path file = network.folder.resolve("example.conf");
        NodeConfig plain = NodeConfig.read(Files.writeString(file, commented));
        assertThat(NodeConfig.read(Files.writeString(file, commented.replaceAll("(?m)^#(?=\\w)", ""))))
                .usingRecursiveComparison()
                .ignoringFields("tls", "otherNodes", "dialFrom", "detours")
                .isEqualTo(plain);
    }

    @Test
    void overTlsTheCommandsCheckTheCertificateAndARenewalNeedsNoRestart() throws Exception {
        network.stopFirst();
        Path certificate = enableTls();
        network.startFirst();
        int port = network.config().api().port();
        network.succeeds("connect " + network.wallet().network().id() + " https://localhost:" + port);

        assertThat(network.fails("status")).contains("certification path");
        Files.copy(certificate, network.wallet().trustedFile());
        network.succeeds("pay bob 5 --as alice");
        assertThat(network.succeeds("statement bob")).contains(",received,0-98,,5,");
        assertThat(network.fails("status --node https://127.0.0.1:" + port)).contains("alternative names");
        assertThat(network.fails("status --node 127.0.0.1:" + port)).contains("connect again with https://");
        assertThat(network.succeeds("doctor " + network.files.configFile()))
                .contains("it expires soon")
                .doesNotContain("it does not answer", "start the node to have them checked");

        certify(Duration.ofDays(90));
        network.fails("status");
        Files.copy(certificate, network.wallet().trustedFile(), StandardCopyOption.REPLACE_EXISTING);
        network.succeeds("status");
    }

    @Test
    void theCommandsBesideANodeChangeOverToItsTls() throws Exception {
        Files.createSymbolicLink(network.wallet().path().resolve("node"), network.files.path());
        network.succeeds("connect " + network.wallet().network().id() + " "
                + network.config().api());
        network.stopFirst();
        enableTls();
        network.startFirst();
        network.succeeds("pay bob 5 --as alice");
        assertThat(network.succeeds("status"))
                .contains("https://" + network.config().api());

        certify(Duration.ofDays(90));
        network.succeeds("status");
    }

    @Test
    void theManualsBackupHasAllThatANodeNeeds() throws Exception {
        network.stopFirst();
        enableTls();
        Path coop = network.folder.resolve("coop0");
        Files.createDirectories(coop.resolve("keys"));
        Files.createDirectories(coop.resolve("founded"));
        Files.createFile(coop.resolve("descriptor"));
        Files.move(network.files.path(), coop.resolve("node"));
        String backUp = Files.readAllLines(Path.of("../docs/OPERATING.md")).stream()
                .filter(line -> line.matches("(tls_files|back_up)\\(\\).*"))
                .collect(Collectors.joining("\n"));
        Process shell = new ProcessBuilder("bash", "-ec", backUp + "; back_up 0; rm -r coop0; tar -xf coop0.tar")
                .directory(network.folder.toFile())
                .start();
        assertThat(shell.waitFor()).isZero();
        Files.move(coop.resolve("node"), network.files.path());
        assertThat(network.files.path()).isDirectoryNotContaining("glob:**{.signed,data}");

        network.startFirst();
        Files.createSymbolicLink(network.wallet().path().resolve("node"), network.files.path());
        network.succeeds("balance bob --timeout 120 --node " + network.config().api());

        network.stopFirst();
        Files.delete(network.files.path().resolve("tls.pem"));
        assertThatThrownBy(network::startFirst).hasStackTraceContaining("tls.pem is missing");
    }

    /** To the node, a command that is slow to start looks the same. */
    @Test
    void aNodeIsNotCalledDeadBecauseTheFirstHandshakeTookLong() throws Exception {
        try (var slow = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            threads.submit(() -> {
                try (Socket _ = slow.accept();
                        Socket client = slow.accept();
                        var node = new Socket(
                                InetAddress.getLoopbackAddress(),
                                network.config().api().port())) {
                    threads.submit(() -> node.getInputStream().transferTo(client.getOutputStream()));
                    return client.getInputStream().transferTo(node.getOutputStream());
                }
            });
            try {
                assertThat(network.succeeds("status --node 127.0.0.1:" + slow.getLocalPort()))
                        .contains("is serving");
            } finally {
                threads.shutdownNow();
            }
        }
    }

    private Path enableTls() throws Exception {
        Files.writeString(
                network.files.configFile(),
                "tls-certificate = tls.pem\ntls-key = tls.key\n",
                StandardOpenOption.APPEND);
        return certify(Duration.ofDays(3));
    }

    private Path certify(Duration lifetime) throws Exception {
        var keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        var name = new X500Name("CN=test");
        Instant now = Instant.now();
        byte[] certificate = new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(now.minusSeconds(60)),
                        Date.from(now.plus(lifetime)),
                        name,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.dNSName, "localhost")))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
                .getEncoded();
        writePem("tls.key", "PRIVATE KEY", keys.getPrivate().getEncoded());
        return writePem("tls.pem", "CERTIFICATE", certificate);
    }

    private Path writePem(String file, String kind, byte[] bytes) throws IOException {
        return Files.writeString(
                network.files.path().resolve(file),
                "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                        .formatted(kind, Base64.getMimeEncoder().encodeToString(bytes)));
    }

    @Test
    void aDiskOfShardsIsCheckedAndMeasuredByItself() throws IOException {
        Path other = Path.of("/dev/shm");
        assumeTrue(Files.isWritable(other) && !Files.getFileStore(other).equals(Files.getFileStore(network.folder)));
        network.stopFirst();
        Path shards = network.config().dataFolder().resolve("shards");
        if (Files.exists(shards)) {
            Files.move(shards, network.folder.resolve("former-shards"));
        }
        Path disk = Files.createTempDirectory(other, "shards");
        Files.createSymbolicLink(shards, disk);
        String doctor = "doctor " + network.files.configFile();
        try {
            network.startFirst();
            assertThat(get("/metrics"))
                    .contains("commons_disk_free_bytes{folder=\"data\"}", "commons_disk_free_bytes{folder=\"shards\"}")
                    .contains("commons_disk_writable{folder=\"shards\"} 1")
                    .doesNotContain("commons_disk_free_bytes{folder=\"ledger\"}");
            assertThat(DiskChecks.worthALine(Disks.of(network.config())))
                    .map(Disks.Folder::name)
                    .containsExactly("data", "shards");
        } finally {
            Files.delete(shards);
            Files.createSymbolicLink(shards, other.resolve("not-mounted/shards"));
            try (Stream<Path> files = Files.walk(disk)) {
                files.sorted(Comparator.reverseOrder())
                        .forEach(file -> file.toFile().delete());
            }
        }

        assertThat(get("/metrics"))
                .contains("commons_disk_writable{folder=\"shards\"} 0", "commons_disk_free_bytes{folder=\"shards\"} 0");
        assertThat(network.fails(doctor)).containsPattern("FAIL +disk +cannot write in .*shards");
    }

    @Test
    void theDoctorNamesWhatIsWrong() throws IOException {
        String doctor = "doctor " + network.files.configFile();
        network.succeeds("pay bob 1 --as alice");
        assertThat(network.succeeds(doctor))
                .contains(
                        "the node is running",
                        "they hold seat 0",
                        "the newest block",
                        "3 of 3 take calls",
                        "can lose 1 more",
                        "GB of memory",
                        "no path to a peer was found to lose long packets",
                        network.config().listen().port() + " answers");

        Path config = network.files.configFile();
        Files.writeString(
                config,
                Files.readString(config).replaceAll("(?m)^clock-offset-millis.*", "")
                        + "clock-offset-millis = -600000\n");
        assertThat(network.succeeds(doctor)).contains("behind the newest block; turn on NTP");

        network.close();
        Files.setPosixFilePermissions(network.files.keyFile(), PosixFilePermissions.fromString("rw-r--r--"));
        Files.writeString(network.config().dataFolder().resolve("version"), "99\n");
        try (var _ = new ServerSocket(network.config().listen().port())) {
            assertThat(network.fails(doctor))
                    .contains(
                            "cannot listen on " + network.config().listen(),
                            "chmod 600",
                            "Install a release",
                            "no node answered",
                            "0 of 3 take calls");
        }
    }
}
