package coop.tidewater.cli.doctor;

import coop.tidewater.node.api.http.ApiTls;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.RetiredKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.rocksdb.RocksDB;

/** What the doctor can tell without the network. None of it disturbs a node that is running. */
public record MachineChecks(NodeConfig config) {
    private static final long GIGABYTE = 1_000_000_000;
    private static final long MIN_FREE_BYTES = GIGABYTE;
    private static final long ROOMY_FREE_BYTES = 20 * GIGABYTE;
    private static final int SYNCS = 9;
    /** Each event waits for one. */
    private static final Duration SLOW_SYNC = Duration.ofMillis(20);

    private static final Duration RENEW_WITHIN = Duration.ofDays(14);

    public Finding libraries() {
        RocksDB.loadLibrary();
        BlsSecretKey.generate().sign(Hash.ZERO);
        return SigningKey.isAccelerated()
                ? Finding.ok("RocksDB, blst and Corretto load")
                : Finding.warn("Corretto does not load here, so signatures will cost twice as much");
    }

    public Finding keys(Roster roster, boolean isCurrent) throws IOException {
        NodeKeys keys = NodeKeys.read(config.keyFile());
        if (Files.getPosixFilePermissions(config.keyFile()).contains(PosixFilePermission.OTHERS_READ)) {
            return Finding.fail("everyone on this machine can read them: chmod 600 " + config.keyFile());
        }
        String seat = "seat " + config.id() + " in epoch " + roster.epoch();
        int creator = roster.creatorOf(config.id());
        if (creator < 0) {
            return Finding.warn("there is no " + seat + "; no peer will answer until it is admitted");
        }
        if (keys.holds(roster.seat(creator))) {
            return Finding.ok("they hold " + seat);
        }
        Optional<Path> former = new RetiredKeys(config.keyFile()).seatedIn(roster);
        if (former.isPresent()) {
            return Finding.warn("they await the vote on 'commons roster replace', and "
                    + former.get().getFileName() + " holds " + seat + " until then. Keep both files");
        }
        String text = "they are not those of " + seat + ", so no peer will answer. Put the seated "
                + config.keyFile().getFileName() + " back, or have 'commons roster replace' approved";
        return isCurrent ? Finding.fail(text) : Finding.warn(text);
    }

    public Finding data(Genesis genesis) throws IOException {
        Path folder = config.dataFolder();
        if (!DataFolder.isClaimed(folder)) {
            return Finding.ok("there is none yet");
        }
        if (DataFolder.isInUse(folder)) {
            return Finding.ok("in use; stop the node to have it checked");
        }
        try (DataFolder data = DataFolder.open(folder, genesis.hash(), config.id())) {
            return data.awaitsTheMove(genesis) && DataFolder.hasLedger(folder)
                    ? Finding.warn(
                            "it is this node's, and of version 1. This release runs it only once the network has moved: see CHANGELOG.md")
                    : Finding.ok("it is this node's, and this release speaks its version");
        }
    }

    /** A copy that is damaged is set aside at the start. One that is not there may be a mistake in its path, so a new ledger waits for it. */
    public Finding founding() throws IOException {
        Optional<Path> state = config.foundingState();
        if (state.isEmpty() || Files.isDirectory(state.get())) {
            return Finding.ok(
                    state.isEmpty()
                            ? "none: a new ledger is fetched from the peers"
                            : "a new ledger begins from " + state.get());
        }
        String text = "there is no " + state.get()
                + ", so the node cannot start on an empty disk. Put it back, or take out the setting 'founding-state'";
        return DataFolder.hasLedger(config.dataFolder()) ? Finding.warn(text) : Finding.fail(text);
    }

    public Finding disk() throws IOException {
        Path folder = config.dataFolder();
        while (!Files.exists(folder)) {
            folder = Objects.requireNonNull(folder.getParent());
        }
        long freeBytes = Files.getFileStore(folder).getUsableSpace();
        Duration sync = medianSync(folder);
        String text = String.format(
                Locale.ROOT,
                "%.1f GB free, and a sync takes %.1f ms",
                (double) freeBytes / GIGABYTE,
                sync.toNanos() / 1e6);
        if (freeBytes < MIN_FREE_BYTES) {
            return Finding.fail(text + "; make room, or lower the setting 'history'");
        }
        return freeBytes < ROOMY_FREE_BYTES || sync.compareTo(SLOW_SYNC) > 0
                ? Finding.warn(text + "; a node does best with " + ROOMY_FREE_BYTES / GIGABYTE
                        + " GB to spare and syncs under " + SLOW_SYNC.toMillis() + " ms")
                : Finding.ok(text);
    }

    private static Duration medianSync(Path folder) throws IOException {
        Path probe = Files.createTempFile(folder, "doctor", null);
        try (var file = FileChannel.open(probe, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
            var nanos = new long[SYNCS];
            for (int i = 0; i < SYNCS; i++) {
                long startNanos = System.nanoTime();
                file.write(ByteBuffer.allocate(4096));
                file.force(false);
                nanos[i] = System.nanoTime() - startNanos;
            }
            Arrays.sort(nanos);
            return Duration.ofNanos(nanos[SYNCS / 2]);
        }
    }

    public Finding ports() throws IOException {
        if (DataFolder.isInUse(config.dataFolder())) {
            return Finding.ok(
                    "the node is running, with clients on " + config.api() + " and peers on " + config.listen());
        }
        for (Address address : List.of(config.api(), config.listen())) {
            try (var socket = new ServerSocket()) {
                socket.bind(address.resolve());
            } catch (IOException e) {
                return Finding.fail("cannot listen on " + address + ": " + e.getMessage());
            }
        }
        return Finding.ok("the node is not running, and " + config.api() + " and " + config.listen() + " are free");
    }

    public Finding certificate() throws IOException, GeneralSecurityException {
        if (config.tls().isEmpty()) {
            return Finding.ok(
                    config.privacy().isOpen()
                            ? "none: clients use plain HTTP, or a proxy of yours"
                            : "none: members can read their accounts only through a proxy of yours, or from secure-networks");
        }
        var _ = new ApiTls(config.tls().get());
        try (var pem = Files.newInputStream(config.tls().get().certificate())) {
            var certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
            certificate.checkValidity();
            Instant end = certificate.getNotAfter().toInstant();
            return end.isBefore(Instant.now().plus(RENEW_WITHIN))
                    ? Finding.warn("it expires soon, at " + end)
                    : Finding.ok("it is valid until " + end);
        }
    }
}
