package coop.tidewater.cli.operator;

import coop.tidewater.cli.doctor.DiskChecks;
import coop.tidewater.cli.doctor.Finding;
import coop.tidewater.cli.doctor.MachineChecks;
import coop.tidewater.cli.doctor.NetworkChecks;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Words;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.node.config.Disks;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.Genesis;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "doctor",
        description =
                "Check a node's files, machine, clock and peers, whether or not it is running. Fails if it could not serve.")
public final class DoctorCommand implements Task {
    @Mixin
    private Home home;

    @Parameters(paramLabel = "CONFIG", description = "The node's configuration file.")
    private Path configFile;

    @Option(
            names = "--node",
            paramLabel = "ADDRESS",
            description = "A node to ask for the roster and the time, besides this one and its other-nodes.")
    private List<String> nodes = new ArrayList<>();

    private boolean hasFailed;

    @Override
    public void perform() {
        NodeConfig config = NodeConfig.read(configFile);
        Genesis genesis = config.readGenesis();
        home.beginList("findings");
        var machine = new MachineChecks(config);
        check("config", () -> Finding.ok("node " + config.id() + " of network " + genesis.hash()));
        check("libraries", machine::libraries);
        check("data", () -> machine.data(genesis));
        check("founding", machine::founding);
        check(
                "machine",
                () -> MachineChecks.resources(
                        MemoryBudget.OF_THIS_PROCESS, Runtime.getRuntime().availableProcessors()));
        DiskChecks.worthALine(Disks.of(config)).forEach(folder -> check("disk", () -> DiskChecks.of(folder)));
        check(
                "tcp",
                () -> MachineChecks.congestionControl(Path.of("/proc/sys/net/ipv4/tcp_allowed_congestion_control")));
        check("ports", machine::ports);
        check("certificate", machine::certificate);

        var network = NetworkChecks.ask(config, genesis, home.wallet().endpoints(addressesToAsk(config)));
        check("node", network::node);
        check("clock", network::clock);
        check("keys", () -> machine.keys(network.roster(), network.newest().isPresent()));
        check("version", network::version);
        check("address", network::address);
        check("peers", network::peers);
        check("packets", network::packets);
        check("seats", network::seats);
        check("copies", network::copies);
        if (hasFailed) {
            throw new CommandException("something needs mending");
        }
    }

    private void check(String subject, Callable<Finding> check) {
        Finding finding;
        try {
            finding = check.call();
        } catch (Exception | LinkageError e) {
            finding = Finding.fail(Words.explain(e));
        }
        hasFailed |= finding.grade() == Finding.Grade.FAIL;
        Finding found = finding;
        home.item(
                "%-5s %-12s %s".formatted(found.grade(), subject, Words.harmless(found.text())),
                json -> json.put("subject", subject)
                        .put("grade", Json.slug(found.grade()))
                        .put("text", found.text()));
    }

    private List<String> addressesToAsk(NodeConfig config) {
        var addresses = new ArrayList<>(nodes);
        addresses.addAll(config.otherNodes());
        return addresses;
    }
}
