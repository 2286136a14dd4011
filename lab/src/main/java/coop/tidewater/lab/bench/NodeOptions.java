package coop.tidewater.lab.bench;

import com.sun.management.OperatingSystemMXBean;
import coop.tidewater.node.config.NodeFolder;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** The arguments that shape the nodes' processes. */
final class NodeOptions {
    private static final int MIN_HEAP_MEGABYTES = 256;
    private static final int BASE_HEAP_MEGABYTES = 1536;
    /** The accounts themselves lie off the heap. */
    private static final int MAX_HEAP_MEGABYTES = 3072;

    private static final int ACCOUNTS_PER_HEAP_MEGABYTE = 1024;
    private static final double MAX_SHARE_OF_MEMORY_FOR_HEAPS = 0.55;

    @Option(
            names = "--node-heap-mb",
            paramLabel = "MB",
            description = "Each node's heap. By default it suits the population.")
    private int heapMegabytes;

    @Option(
            names = "--node-memory-gb",
            paramLabel = "G",
            description =
                    "Each node budgets for G GiB, and its files are dropped from the system's cache every second.")
    private int memoryGibibytes;

    @Option(names = "--node-setting", paramLabel = "NAME=VALUE", description = "A line for each node's configuration.")
    private Map<String, String> settings = new TreeMap<>();

    @Option(names = "--node-java-option", paramLabel = "OPTION", description = "An option for each node's JVM.")
    private List<String> javaOptions = new ArrayList<>();

    Map<String, String> settings() {
        return settings;
    }

    /** What the user asked for comes before what crowding calls for. */
    Map<String, String> settings(Crowding crowding) {
        Map<String, String> all = new TreeMap<>(crowding.settings());
        all.putAll(settings);
        return all;
    }

    int memoryGibibytes() {
        return memoryGibibytes;
    }

    List<String> javaOptions() {
        return javaOptions;
    }

    int heapMegabytes(int accounts, int nodesOnThisMachine) {
        if (heapMegabytes > 0) {
            return heapMegabytes;
        }
        long memoryMegabytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        int affordable = (int) (memoryMegabytes * MAX_SHARE_OF_MEMORY_FOR_HEAPS / nodesOnThisMachine);
        int wanted = Math.min(MAX_HEAP_MEGABYTES, BASE_HEAP_MEGABYTES + accounts / ACCOUNTS_PER_HEAP_MEGABYTE);
        return Math.max(MIN_HEAP_MEGABYTES, Math.min(wanted, affordable));
    }

    List<String> command(NodeFolder folder, int heap, int cores) {
        return command(folder, heap, cores, List.of());
    }

    List<String> command(NodeFolder folder, int heap, int cores, List<String> runnersOptions) {
        List<String> command = new ArrayList<>(folder.command(heap, cores));
        command.addAll(command.indexOf("-cp"), runnersOptions);
        if (memoryGibibytes > 0) {
            command.add(command.indexOf("-cp"), "-XX:MaxRAM=" + memoryGibibytes + "g");
        }
        command.addAll(command.indexOf("-cp"), javaOptions);
        return command;
    }
}
