package coop.tidewater.cli.operator;

import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.node.Platform;
import coop.tidewater.node.cleanup.DiskPruning;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "prune",
        description =
                "Free a stopped node's disk: drop the released history beyond its setting 'history', as far as it has its shards of that.")
public final class PruneCommand implements Task {
    @Mixin
    private Home home;

    @Parameters(paramLabel = "CONFIG", description = "The node's configuration file.")
    private Path file;

    // Frees a disk that is too full to take the shards that the node lacks. It is off because it can delete the last
    // copy of history. Turn it on once the other nodes lack no shards. Journal 840.
    @Option(
            names = "--force",
            description =
                    "Drop it even where shards are lacking. Unless the other nodes have theirs, that history is lost for good.")
    private boolean isForced;

    @Override
    public void perform() throws IOException {
        NodeConfig config = NodeConfig.read(file);
        if (!DataFolder.isClaimed(config.dataFolder())) {
            throw new CommandException("no node has run in " + config.dataFolder() + ", so there is nothing to prune");
        }
        var pruning = new DiskPruning(config, Platform.system(config));
        if (isForced) {
            pruning.pruneByForce();
        } else {
            pruning.pruneSafely().ifPresent(advice -> {
                throw new CommandException(advice);
            });
        }
        home.say(
                "Any history that was released by the last checkpoint is cut down to the setting 'history'. To free more, lower that setting.");
    }
}
