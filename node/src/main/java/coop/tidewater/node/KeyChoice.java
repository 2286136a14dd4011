package coop.tidewater.node;

import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.RetiredKeys;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Which keys a node runs with between the making of new ones and the vote on them. Its ledger may not have heard of that vote, and peers
 * answer only the keys that are seated. So a node that stays cut off tries each in turn.
 */
final class KeyChoice {
    private static final long FIRST_PATIENCE_MILLIS = 10_000;
    private static final long PATIENCE_MILLIS = 60_000;

    private final NodeConfig config;
    private Path chosen;
    private long patienceMillis = FIRST_PATIENCE_MILLIS;
    private long lookMillis = Long.MAX_VALUE;

    KeyChoice(NodeConfig config) {
        this.config = config;
        this.chosen = config.keyFile();
    }

    NodeConfig config() {
        return Files.exists(chosen) ? config.withKeyFile(chosen) : config;
    }

    /** Whether the node is to start again, with the {@link #config} that it gives from now on. */
    boolean changes(NodeKeys running, Roster roster, int peers, long nowMillis) {
        boolean isSeated = running.haveASeatIn(roster);
        if (isSeated && peers > roster.tolerated()) {
            lookMillis = Long.MAX_VALUE;
            patienceMillis = FIRST_PATIENCE_MILLIS;
            return false;
        }
        lookMillis = Math.min(lookMillis, nowMillis + (isSeated ? PATIENCE_MILLIS : patienceMillis));
        if (nowMillis < lookMillis) {
            return false;
        }
        lookMillis = Long.MAX_VALUE;
        Optional<Path> other = isSeated
                ? Optional.of(config.keyFile()).filter(file -> !file.equals(chosen))
                : seatedIn(roster).filter(file -> file.equals(config.keyFile()) || peers <= roster.tolerated());
        other.ifPresent(file -> {
            chosen = file;
            patienceMillis = PATIENCE_MILLIS;
        });
        return other.isPresent();
    }

    private Optional<Path> seatedIn(Roster roster) {
        try {
            return new RetiredKeys(config.keyFile()).seatedIn(roster);
        } catch (IOException | SetupException perhapsBeingWritten) {
            return Optional.empty();
        }
    }
}
