package coop.tidewater.node.config;

import static coop.tidewater.node.config.Settings.wholeNumber;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One node's configuration file. docs/OPERATING.md describes each setting.
 *
 * @param listen where peers' connections arrive, which behind a proxy is not the address in the roster
 * @param dialFrom the local address of outgoing connections
 * @param detours addresses at which to dial certain peers, by id, instead of those in the roster
 * @param clockOffsetMillis is added to the system's clock
 */
public record NodeConfig(
        int id,
        Path genesisFile,
        Path foundingState,
        Path keyFile,
        Path dataFolder,
        Address api,
        Address listen,
        Optional<InetAddress> dialFrom,
        Map<Integer, Address> detours,
        int uplinkMegabits,
        boolean sharesChecking,
        int clockOffsetMillis) {
    public static final int DEFAULT_UPLINK_MEGABITS = 200;

    private static final String DETOUR = "dial.";

    public static NodeConfig read(Path file) {
        var settings = new Settings(file);
        var config = new NodeConfig(
                settings.required("id", wholeNumber(0, Seat.MAX_ID)),
                settings.path("genesis"),
                settings.path("founding-state"),
                settings.path("keys"),
                settings.path("data"),
                settings.required("api", Address::parse),
                settings.required("listen", Address::parse),
                settings.optional("dial-from", InetAddress::ofLiteral),
                detoursIn(settings),
                settings.optional("uplink-megabits", wholeNumber(1, 1_000_000)).orElse(DEFAULT_UPLINK_MEGABITS),
                settings.optional("checking", NodeConfig::isShared).orElse(true),
                settings.optional("clock-offset-millis", wholeNumber(Integer.MIN_VALUE, Integer.MAX_VALUE))
                        .orElse(0));
        settings.rejectUnread();
        return config;
    }

    public long uplinkBytesPerSecond() {
        return uplinkMegabits * 1_000_000L / Byte.SIZE;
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

    private static Map<Integer, Address> detoursIn(Settings settings) {
        var detours = new TreeMap<Integer, Address>();
        for (String name : settings.namesMatching("dial\\.\\d{1,5}")) {
            detours.put(Integer.valueOf(name.substring(DETOUR.length())), settings.required(name, Address::parse));
        }
        return detours;
    }

    private static boolean isShared(String checking) {
        if (!checking.matches("shared|all")) {
            throw new IllegalArgumentException(checking + " is not one of shared and all");
        }
        return checking.equals("shared");
    }
}
