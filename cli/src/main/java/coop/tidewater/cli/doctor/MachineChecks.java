package coop.tidewater.cli.doctor;

import coop.tidewater.ledger.tree.MemoryBudget;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.rocksdb.RocksDB;

/** What the doctor can tell without the network. None of it disturbs a node that is running. */
public record MachineChecks(NodeConfig config) {
    private static final int FULL_LOAD_CORES = 4;

    /** What a machine of 8 GB has left beside its kernel. */
    private static final long FULL_LOAD_BYTES = 7_500_000_000L;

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
            return Finding.warn(
                    "there is no " + seat
                            + "; no peer will answer until it is admitted or, after a double signature, given new keys by 'commons roster rekey'");
        }
        if (keys.holds(roster.seat(creator))) {
            return Finding.ok("they hold " + seat);
        }
        Optional<Path> former = new RetiredKeys(config.keyFile()).seatedIn(roster);
        if (former.isPresent()) {
            return Finding.warn("they await 'commons roster rekey' or the vote on 'roster replace', and "
                    + former.get().getFileName() + " holds " + seat + " until then. Keep both files");
        }
        String text = "they are not those of " + seat + ", so no peer will answer. Put the seated "
                + config.keyFile().getFileName() + " back, or seat new ones with 'commons roster rekey'";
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

    /** This command's own limit, which a service's may be below. */
    public static Finding resources(MemoryBudget memory, int cores) {
        if (memory.shortage().isPresent()) {
            return Finding.fail(memory.shortage().get());
        }
        String text = String.format(
                Locale.ROOT,
                "%d cores and %.1f GB of memory, of which the heap takes %.1f GB",
                cores,
                memory.limitBytes() / 1e9,
                memory.heapBytes() / 1e9);
        return cores < FULL_LOAD_CORES || memory.limitBytes() < FULL_LOAD_BYTES
                ? Finding.warn(text + "; a large network needs " + FULL_LOAD_CORES + " cores and 8 GB")
                : Finding.ok(text);
    }

    /** @param allowed the system's list of the algorithms that any program may choose */
    public static Finding congestionControl(Path allowed) throws IOException {
        if (!Files.exists(allowed)) {
            return Finding.ok("this system does not say which congestion control it offers");
        }
        try (var names = Files.newBufferedReader(allowed)) {
            return List.of(names.readAllAsString().strip().split(" ")).contains("bbr")
                    ? Finding.ok("links to peers use BBR")
                    : Finding.warn(
                            "BBR is not offered, so catching up is slower on long links: run 'modprobe tcp_bbr'");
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
