package coop.tidewater.lab.bench;

import coop.tidewater.lab.workload.WorkloadException;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.LoopbackPorts;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.Genesis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Another release, built in that folder, whose nodes this runner is to drive. It founds them itself, since only it knows its formats.
 *
 * @param workload the file that the plan was read from
 */
record OtherRelease(Path folder, Path workload) {
    /** Their ports must lie in a row. */
    static final int MOST_NODES = 25;

    private static final String LIBRARY_PATH = "-Djava.library.path=";

    OtherRelease {
        folder = folder.toAbsolutePath();
        if (!Files.isExecutable(folder.resolve("commons")) || !Files.isDirectory(folder.resolve("dist"))) {
            throw new WorkloadException("--release: " + folder + " has no built release. Run ./commons build there");
        }
    }

    /** The nodes' ports for peers and then those for clients, as {@link Hosts} lays them out. */
    static List<Address> ports(int nodes) {
        int first = LoopbackPorts.firstOf(2 * nodes);
        return IntStream.range(0, 2 * nodes)
                .mapToObj(index -> Address.loopback(first + 2 * (index % nodes) + (index < nodes ? 1 : 0)))
                .toList();
    }

    Genesis found(BenchPlan plan, NetworkFolder network, List<Address> ports) throws IOException {
        // These do not bear on the founding, and it may not know them.
        var json = (ObjectNode) JsonMapper.shared().readTree(Files.readString(workload));
        json.remove("visits");
        json.putArray("faults");
        Path known = Files.writeString(network.path().resolve("workload.json"), json.toString());
        Address firstApi = ports.get(plan.nodes());
        var command = new ArrayList<>(List.of(
                "env",
                "COMMONS_JAVA_OPTIONS=",
                folder.resolve("commons").toString(),
                "fleet",
                "node",
                known.toString(),
                "--found-only",
                "--index=0",
                "--nodes=" + plan.nodes(),
                "--member-factor=" + plan.scaling().memberFactor(),
                "--rate-factor=" + plan.scaling().rateFactor(),
                "--time-factor=" + plan.scaling().timeFactor(),
                "--state-gb=" + plan.workload().stateGigabytes(),
                "--hosts=" + firstApi.host(),
                "--port=" + firstApi.port(),
                "--dir=" + network.path()));
        if (plan.hasFullQuotas()) {
            command.add("--full-quotas");
        }
        Shell.run(command.toArray(String[]::new));
        return Genesis.fromBytes(Files.readAllBytes(network.genesisFile()));
    }

    /** A word of a node's command, with that release's jars and native libraries in place of this one's. */
    String inItsTerms(String word) {
        if (word.startsWith(LIBRARY_PATH)) {
            Path platform = Path.of(word.substring(LIBRARY_PATH.length())).getFileName();
            Path own = folder.resolve("dist/native").resolve(platform);
            return Files.isDirectory(own) ? LIBRARY_PATH + own : word;
        }
        if (word.startsWith(NodeFolder.CACHE_OPTION)) {
            return "-XX:AOTMode=auto"; // A cache that does not suit would also switch off the JDK's own archive.
        }
        return word.equals(System.getProperty("java.class.path")) ? folder.resolve("dist") + "/*" : word;
    }
}
