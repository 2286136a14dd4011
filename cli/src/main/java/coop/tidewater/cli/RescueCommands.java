package coop.tidewater.cli;

import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Words;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.rescue.Rescue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rescue",
        description = "Restart a network that has lost a third of its disks. Read docs/OPERATING.md first.")
final class RescueCommands {
    /** What each step needs. */
    static final class Place {
        @Parameters(
                index = "0",
                paramLabel = "CONFIG",
                description = "The configuration file of your node, which must be stopped.")
        private Path config;

        @Parameters(index = "1", paramLabel = "FOLDER", description = "A new folder that the operators share.")
        private Path shared;

        Rescue open(Home home) throws IOException {
            return new Rescue(NodeConfig.read(config), shared, line -> home.say(Words.harmless(line)));
        }
    }

    @Command(
            name = "offer",
            description = "1. Put your node's newest blocks and events in the folder, even if it has none.")
    void offer(@Mixin Home home, @Mixin Place place) throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.offer();
        }
    }

    @Command(
            name = "sign",
            description = "2. Sign the restart. There is no way back: your node gives up the epoch that has stopped.")
    void sign(
            @Mixin Home home,
            @Mixin Place place,
            @Option(names = "--without", split = ",", paramLabel = "ID", description = "Nodes that will make no offer.")
                    @Nullable
                    Set<Integer> absent)
            throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.sign(absent == null ? Set.of() : absent);
        }
    }

    @Command(name = "finish", description = "3. Once more than two thirds have signed, take the restart in.")
    void finish(@Mixin Home home, @Mixin Place place) throws IOException {
        try (Rescue rescue = place.open(home)) {
            rescue.finish();
        }
    }
}
