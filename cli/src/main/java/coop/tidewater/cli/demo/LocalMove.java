package coop.tidewater.cli.demo;

import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.migrate.V1Log;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.rescue.Rescue;
import coop.tidewater.node.rescue.ToldEpoch;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Carries a stopped local network from version 1 to version 2, by taking every step of a rescue for each of its nodes. */
public final class LocalMove {
    private interface Step {
        void take(Rescue rescue) throws IOException;
    }

    private final List<NodeFolder> nodes;

    /** It stays until all have finished, so a move that was cut short is begun again. */
    private final Path shared;

    public LocalMove(Path network, List<NodeFolder> nodes) {
        this.nodes = nodes;
        this.shared = network.resolve("move-to-version-2");
    }

    public boolean isDue(Genesis genesis) throws IOException {
        if (!Version.isRetired(genesis.roster().version())) {
            return false;
        }
        for (NodeFolder node : nodes) {
            try (DataFolder data = DataFolder.open(node.data(), genesis.hash(), nodes.indexOf(node))) {
                if (!Version.isRetired(data.version()) && !V1Log.isIn(data.events())) {
                    return Files.exists(shared);
                }
            }
        }
        return true;
    }

    public void carryOut() throws IOException {
        Files.createDirectories(shared);
        try {
            while (!rescue()) {
                // The last blocks have changed the roster, which then has a rescue of its own.
            }
        } catch (SetupException e) {
            throw new SetupException(
                    "cannot carry the network over by itself, and has lost nothing. See CHANGELOG.md for the rescue that does it. "
                            + e.getMessage(),
                    e);
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(shared)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        Files.delete(shared);
    }

    /** Whether the nodes can start afterwards. */
    private boolean rescue() throws IOException {
        Hash plan = agree();
        each(rescue -> rescue.lock(plan));
        each(rescue -> rescue.sign(plan));
        var canStart = new ArrayList<Boolean>();
        each(rescue -> canStart.add(rescue.finish(plan)));
        return canStart.getFirst();
    }

    /** Each node in turn may plan. They lock in that order too, so a locked one plans first, and otherwise endorses last. */
    private Hash agree() throws IOException {
        var turn = new ArrayList<>(nodes);
        for (int left = nodes.size() - 1; ; left--) {
            var reached = new ArrayList<ToldEpoch>();
            each(rescue -> reached.add(rescue.offer()));
            ToldEpoch newest = Collections.max(reached, Comparator.comparingLong(ToldEpoch::number));
            try {
                Hash plan = planBy(turn.getFirst());
                each(turn, rescue -> rescue.endorse(plan, newest, Set.of()));
                return plan;
            } catch (SetupException e) {
                if (left == 0) {
                    throw e;
                }
                turn.addLast(turn.removeFirst());
            }
        }
    }

    private Hash planBy(NodeFolder node) throws IOException {
        try (Rescue rescue = open(node)) {
            return rescue.plan(Set.of());
        }
    }

    private void each(Step step) throws IOException {
        each(nodes, step);
    }

    private void each(List<NodeFolder> turn, Step step) throws IOException {
        for (NodeFolder node : turn) {
            try (Rescue rescue = open(node)) {
                step.take(rescue);
            } catch (SetupException | StoreException e) {
                throw new SetupException(node.path() + ": " + e.getMessage(), e);
            }
        }
    }

    private Rescue open(NodeFolder node) throws IOException {
        return new Rescue(NodeConfig.read(node.configFile()), shared, InstantSource.system(), _ -> {});
    }
}
