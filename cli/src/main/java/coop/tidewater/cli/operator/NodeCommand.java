package coop.tidewater.cli.operator;

import coop.tidewater.cli.demo.PidFile;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.NodeProcess;
import coop.tidewater.node.Tap;
import coop.tidewater.node.config.SetupException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Run one node until it is interrupted or killed.")
public final class NodeCommand implements Runnable {
    @Parameters(paramLabel = "CONFIG", description = "The node's configuration file: see docs/OPERATING.md.")
    private Path config;

    // Keeps a machine that was rolled back from signing a slot twice; there is no gain to measure. It is off because
    // the node then cannot help to end a stall. Turn it on for the first start after such a restore.
    // Journal 102 and known-2.
    @Option(
            names = "--restored",
            description = "The whole machine, or the folder that holds the key, is from a backup."
                    + " The node will sign nothing until a running network has moved past all that it may have signed.")
    private boolean isRestored;

    @Override
    public void run() {
        MemoryBudget.OF_THIS_PROCESS.shortage().ifPresent(why -> {
            throw new SetupException(why);
        });
        new PidFile(config).takeOver();
        NodeProcess.run(config, isRestored, Tap.NONE);
    }
}
