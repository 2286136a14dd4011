package coop.tidewater.node.startup;

import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.RetiredKeys;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Which keys a node runs with between the making of new ones and their seating. Its ledger may not have heard of that, and peers answer only
 * the keys that are seated. So a node that stays cut off tries each in turn. But only a process that has itself held the seat goes back to
 * retired keys, unless its configuration names them: after a start, they may be running on another machine.
 */
public final class KeyChoice {
    private static final long FIRST_PATIENCE_MILLIS = 10_000;
    private static final long MAX_PATIENCE_MILLIS = 240_000;

    /** Far shorter, or nodes that need each other might never be on their seated keys together. */
    private static final long MAX_UNSEATED_MILLIS = 20_000;

    private final NodeConfig config;
    private Path chosen;

    /** The latest last. */
    private final List<Path> tried = new ArrayList<>();

    private boolean hasHeldTheSeat;
    private long patienceMillis = FIRST_PATIENCE_MILLIS;
    private long linkedSinceMillis = Long.MAX_VALUE;
    private long lookMillis = Long.MAX_VALUE;

    public KeyChoice(NodeConfig config) {
        this.config = config;
        this.chosen = config.keyFile();
    }

    public NodeConfig config() {
        return config.withKeyFile(RetiredKeys.orPresent(chosen));
    }

    /** Whether the node is to start again, with the {@link #config} that it gives from now on. */
    public boolean changes(NodeKeys running, Roster roster, int peers, long nowMillis) {
        boolean isSeated = running.haveASeatIn(roster);
        if (isSeated && peers > roster.tolerated()) {
            linkedSinceMillis = Math.min(linkedSinceMillis, nowMillis);
            // Peers that have lost their way link to any key, for a few seconds each time.
            if (nowMillis - linkedSinceMillis >= FIRST_PATIENCE_MILLIS) {
                lookMillis = Long.MAX_VALUE;
                patienceMillis = FIRST_PATIENCE_MILLIS;
            }
            hasHeldTheSeat = true;
            return false;
        }
        linkedSinceMillis = Long.MAX_VALUE;
        long waitMillis = isSeated ? patienceMillis : Math.min(patienceMillis, MAX_UNSEATED_MILLIS);
        lookMillis = Math.min(lookMillis, nowMillis + waitMillis);
        if (nowMillis < lookMillis) {
            return false;
        }
        lookMillis = Long.MAX_VALUE;
        Optional<Path> other = otherThan(running, roster, peers);
        other.ifPresent(file -> {
            chosen = file;
            tried.remove(file);
            tried.add(file);
            patienceMillis = Math.min(2 * patienceMillis, MAX_PATIENCE_MILLIS);
        });
        return other.isPresent();
    }

    private Optional<Path> otherThan(NodeKeys running, Roster roster, int peers) {
        try {
            boolean isSeated = running.haveASeatIn(roster);
            Path present = RetiredKeys.presentBeside(config.keyFile());
            if (NodeKeys.read(present).haveASeatIn(roster)) {
                return isSeated ? Optional.empty() : Optional.of(present);
            }
            List<Path> named = List.of(present, RetiredKeys.orPresent(config.keyFile()));
            List<Path> others = (hasHeldTheSeat ? new RetiredKeys(present).all() : named)
                    .stream()
                            .filter(file -> !NodeKeys.read(file)
                                    .nodeKey()
                                    .publicKey()
                                    .equals(running.nodeKey().publicKey()))
                            .toList();
            if (others.isEmpty() || peers > roster.tolerated()) {
                return Optional.empty();
            }
            // A ledger that was lost may know of no seat for any of them.
            return others.stream()
                    .filter(file -> NodeKeys.read(file).haveASeatIn(roster))
                    .findFirst()
                    .or(() -> others.stream().min(Comparator.comparingInt(tried::indexOf)));
        } catch (IOException | SetupException perhapsBeingWritten) {
            return Optional.empty();
        }
    }
}
