package coop.tidewater.node.startup;

import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.runtime.Threads;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Stops a node before an epoch whose version of the protocol its release does not speak. */
public record VersionGate(DataFolder data, Threads threads) {
    /** If not, the node has halted, and says what to install. */
    public boolean admits(Roster roster) {
        try {
            data.raiseVersion(roster.version());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write to the data folder: " + e.getMessage(), e);
        }
        Optional<String> advice = Version.adviceFor(roster.version());
        advice.ifPresent(threads::halt);
        return advice.isEmpty();
    }
}
