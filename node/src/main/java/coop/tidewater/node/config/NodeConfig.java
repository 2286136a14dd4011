package coop.tidewater.node.config;

import static coop.tidewater.node.config.Settings.wholeNumber;

import coop.tidewater.client.Endpoint;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.host.ReplayLimit;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One node's configuration file. deploy/node.conf describes each setting.
 *
 * @param foundingState without one, a new node fetches the state from its peers
 * @param tls the certificate for clients; without one, they are served plain HTTP
 * @param listen where peers' connections arrive, which behind a proxy is not the address in the roster
 * @param otherNodes where clients reach some other nodes, for the members' page to fall back on
 * @param dialFrom the local address of outgoing connections
 * @param detours addresses at which to dial certain peers, by id, instead of those in the roster
 * @param clockOffsetMillis is added to the system's clock
 * @param historyBytes how much is kept of the newest blocks, and of posts and lines, once the archives hold them
 * @param snapshotBlocks the most blocks between two snapshots; the same on every node
 */
public record NodeConfig(
        int id,
        Path genesisFile,
        Optional<Path> foundingState,
        Path keyFile,
        Path dataFolder,
        Address api,
        Optional<Tls> tls,
        Privacy privacy,
        Address listen,
        List<String> otherNodes,
        Optional<InetAddress> dialFrom,
        Map<Integer, Address> detours,
        int uplinkMegabits,
        boolean sharesChecking,
        int eventMillis,
        long clockOffsetMillis,
        long historyBytes,
        int snapshotBlocks) {
    public static final int DEFAULT_UPLINK_MEGABITS = 200;

    private static final long DEFAULT_HISTORY_BYTES = 20_000_000_000L;
    private static final String DETOUR = "dial.";

    /** Two PEM files. */
    public record Tls(Path certificate, Path key) {}

    public static NodeConfig read(Path file) {
        var settings = new Settings(file);
        var config = new NodeConfig(
                settings.required("id", wholeNumber(0, Seat.MAX_ID)),
                settings.path("genesis"),
                settings.optionalPath("founding-state"),
                RetiredKeys.orPresent(settings.path("keys")),
                settings.path("data"),
                settings.required("api", Address::parse),
                // TLS for clients. It hides their requests, and lets a browser keep a key that scripts cannot read.
                // It is off because it needs a certificate, and costs 0.6 ms for each new connection. Turn it on
                // wherever members reach the node over the internet. Journal 122 and 302.
                tlsIn(settings),
                privacyIn(settings),
                settings.required("listen", Address::parse),
                settings.optional("other-nodes", NodeConfig::urlsIn).orElse(List.of()),
                settings.optional("dial-from", InetAddress::ofLiteral),
                detoursIn(settings),
                settings.optional("uplink-megabits", wholeNumber(1, 1_000_000)).orElse(DEFAULT_UPLINK_MEGABITS),
                // "shared" saves 0.4 of a core at the peak. It is off because a third of the nodes could then vouch for
                // a forged payment. Turn it on if the cores cannot hold the peak. Journal 007, and bug k-71.
                settings.optional("checking", NodeConfig::isShared).orElse(false),
                // A pace of 4 ms took four nodes' p50 from 134 ms to 52, for 0.3 of a core more. It is off because a
                // pause of a quarter of a second then leaves a node behind, and a wide area gains nothing. Set it, on
                // all nodes alike, for a few nodes on one site with cores to spare. Journal 423.
                settings.optional("event-millis", wholeNumber(0, 300)).orElse(0),
                settings.optional("clock-offset-millis", Long::parseLong).orElse(0L),
                // "all" keeps every block here, so that old receipts need no archive and an audit can run them all
                // again. The gain in time was not measured. It is off because the disk then grows for ever, and
                // archives keep the past anyway. Turn it on for a node that is to be audited in full. Journal 441.
                settings.optional("history", NodeConfig::historyCalled).orElse(DEFAULT_HISTORY_BYTES),
                settings.optional("snapshot-blocks", wholeNumber(1, 1 << 20))
                        .orElse(Cadence.STANDARD.blocksPerCheckpoint()));
        settings.rejectUnread();
        if (config.keyFile().startsWith(config.dataFolder())) {
            throw new SetupException(
                    file
                            + ": keep the keys outside the data folder, or a restored one could not be told from a current one");
        }
        return config;
    }

    public long uplinkBytesPerSecond() {
        return uplinkMegabits * 1_000_000L / Byte.SIZE;
    }

    public Cadence cadence() {
        Cadence standard = Cadence.STANDARD;
        return new Cadence(
                standard.blocksPerSync(),
                snapshotBlocks,
                standard.actionsPerCheckpoint(),
                standard.bytesPerCheckpoint(),
                snapshotBlocks < standard.blocksPerCheckpoint() ? 0 : standard.minBlockMillis());
    }

    public ReplayLimit replayLimit() {
        ReplayLimit standard = ReplayLimit.STANDARD;
        return historyBytes == Ledger.KEEP_ALL_HISTORY
                ? ReplayLimit.ARCHIVE
                : new ReplayLimit(standard.actions(), 2L * snapshotBlocks, standard.stuckMillis());
    }

    public Genesis readGenesis() {
        try {
            return Genesis.fromBytes(Files.readAllBytes(genesisFile));
        } catch (IOException e) {
            throw SetupException.cannot("read the genesis " + genesisFile, e);
        } catch (MalformedException e) {
            throw new SetupException(genesisFile + " is not a genesis: " + e.getMessage(), e);
        }
    }

    private static Optional<Tls> tlsIn(Settings settings) {
        return settings.namesMatching("tls-(certificate|key)").isEmpty()
                ? Optional.empty()
                : Optional.of(new Tls(settings.path("tls-certificate"), settings.path("tls-key")));
    }

    private static Privacy privacyIn(Settings settings) {
        return new Privacy(
                // "open" lets curl and version 1's programs read without a pass. It is off because anybody could then
                // read
                // everybody's wage. Turn it on for a trial on one machine. Journal 682.
                settings.optional("reading", NodeConfig::isOpen).orElse(false),
                settings.optional(
                                "trusted-readers",
                                keys -> Stream.of(keys.split("[\\s,]+"))
                                        .map(NodeConfig::keyCalled)
                                        .collect(Collectors.toUnmodifiableSet()))
                        .orElse(Set.of()),
                settings.optional(
                                "public-addresses",
                                all -> Stream.of(all.split("[\\s,]+"))
                                        .map(NodeConfig::dialled)
                                        .toList())
                        .orElse(List.of()),
                settings.optional(
                                "secure-networks",
                                all -> Stream.of(all.split("[\\s,]+"))
                                        .map(NodeConfig::network)
                                        .reduce(Privacy.LOOPBACK, Predicate::or))
                        .orElse(Privacy.LOOPBACK));
    }

    private static Predicate<InetSocketAddress> network(String typed) {
        String[] parts = typed.split("/", 2);
        try {
            InetAddress first = InetAddress.ofLiteral(parts[0]);
            int bits = parts.length == 2 ? Integer.parseInt(parts[1]) : Byte.SIZE * first.getAddress().length;
            return new IpSubnetFilterRule(first, bits, IpFilterRuleType.ACCEPT)::matches;
        } catch (IllegalArgumentException none) {
            throw new IllegalArgumentException(
                    typed + " is neither an IP address nor a network such as 10.0.0.0/24", none);
        }
    }

    /** One that is said to have no TLS keeps that mark. */
    private static String dialled(String address) {
        return (address.startsWith("http://") ? "http://" : "")
                + Endpoint.parse(address).authority();
    }

    private static PublicKey keyCalled(String hex) {
        if (!hex.matches("\\p{XDigit}{64}")) {
            throw new IllegalArgumentException(hex + " is not a public key as 'commons key list' shows it");
        }
        return PublicKey.fromHex(hex);
    }

    private static boolean isOpen(String reading) {
        if (!reading.matches("private|open")) {
            throw new IllegalArgumentException(reading + " is not one of private and open");
        }
        return reading.equals("open");
    }

    private static Map<Integer, Address> detoursIn(Settings settings) {
        var detours = new TreeMap<Integer, Address>();
        for (String name : settings.namesMatching("dial\\.\\d{1,5}")) {
            detours.put(Integer.valueOf(name.substring(DETOUR.length())), settings.required(name, Address::parse));
        }
        return detours;
    }

    private static long historyCalled(String text) {
        if (text.equals("all")) {
            return Ledger.KEEP_ALL_HISTORY;
        }
        if (!text.matches("\\d{1,9} ?[MG]B")) {
            throw new IllegalArgumentException(text + " is neither all nor a size such as 20 GB or 500 MB");
        }
        return Long.parseLong(text.replaceAll("\\D", "")) * (text.endsWith("GB") ? 1_000_000_000 : 1_000_000);
    }

    private static List<String> urlsIn(String text) {
        List<String> urls = List.of(text.split("\\s+"));
        for (String url : urls) {
            if (!url.matches("https?://.+") || URI.create(url).getHost() == null) {
                throw new IllegalArgumentException(url + " is not a URL such as https://ledger.example.coop");
            }
        }
        return urls;
    }

    private static boolean isShared(String checking) {
        if (!checking.matches("shared|all")) {
            throw new IllegalArgumentException(checking + " is not one of shared and all");
        }
        return checking.equals("shared");
    }

    public NodeConfig withKeyFile(Path other) {
        return new NodeConfig(
                id,
                genesisFile,
                foundingState,
                other,
                dataFolder,
                api,
                tls,
                privacy,
                listen,
                otherNodes,
                dialFrom,
                detours,
                uplinkMegabits,
                sharesChecking,
                eventMillis,
                clockOffsetMillis,
                historyBytes,
                snapshotBlocks);
    }
}
