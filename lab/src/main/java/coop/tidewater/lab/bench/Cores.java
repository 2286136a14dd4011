package coop.tidewater.lab.bench;

import coop.tidewater.lab.workload.WorkloadException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How this machine's cores are shared out.
 *
 * @param perNode how many each node sizes its threads by
 * @param pinnable those that this process may use, of which the nodes take the first; empty if nothing is pinned
 */
record Cores(int nodes, int perNode, List<Integer> pinnable) {
    private static final int MIN_PER_NODE = 2;
    private static final int MAX_PER_NODE = 8;
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String ALLOWED = "Cpus_allowed_list:";

    static Cores shared(int nodes) {
        return new Cores(
                nodes,
                Math.clamp(Runtime.getRuntime().availableProcessors() / nodes, MIN_PER_NODE, MAX_PER_NODE),
                List.of());
    }

    static Cores pinned(int nodes, int perNode) throws IOException {
        if (!Files.exists(STATUS)) {
            throw new WorkloadException("--node-cores works only on Linux");
        }
        List<Integer> allowed = Files.readAllLines(STATUS).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .flatMap(line ->
                        Arrays.stream(line.substring(ALLOWED.length()).strip().split(",")))
                .map(range -> range.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
        if (perNode < 1 || (long) nodes * perNode > allowed.size()) {
            throw new WorkloadException("--node-cores: %d nodes cannot each have %d of this machine's %d cores"
                    .formatted(nodes, perNode, allowed.size()));
        }
        return new Cores(nodes, perNode, allowed);
    }

    /** What goes before a node's command. */
    List<String> prefix(int node) {
        return pinnable.isEmpty() ? List.of() : List.of("taskset", "-c", list(node * perNode, (node + 1) * perNode));
    }

    /** Keeps the runner off the nodes' cores, if there are any others. */
    void confineRunner() throws IOException {
        if (nodes * perNode < pinnable.size()) {
            Shell.run(
                    "taskset",
                    "-a",
                    "-p",
                    "-c",
                    list(nodes * perNode, pinnable.size()),
                    String.valueOf(ProcessHandle.current().pid()));
        }
    }

    private String list(int from, int to) {
        return pinnable.subList(from, to).stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
