package coop.tidewater.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The usual home of one node: its configuration, its keys and its data, side by side. */
public record NodeFolder(Path path) {
    private static final String KEYS = "node.key";
    private static final String DATA = "data";

    /** The collector that does not stop the node needs room, and a core, to work beside it. */
    private static final int PAUSELESS_HEAP_MEGABYTES = 2048;

    private static final int PAUSELESS_CORES = 4;

    public NodeFolder {
        path = path.toAbsolutePath().normalize();
    }

    public Path configFile() {
        return path.resolve("node.conf");
    }

    public Path keyFile() {
        return path.resolve(KEYS);
    }

    public Path data() {
        return path.resolve(DATA);
    }

    /** Where a local network sends the node's output. */
    public Path outputFile() {
        return path.resolve("node.log");
    }

    /** Native libraries are unpacked here, since a process that is killed cannot clear them away. */
    private Path scratch() {
        return path.resolve("tmp");
    }

    /** Writes the configuration afresh. {@code extra} adds any other settings of {@link NodeConfig}, by name. */
    public void configure(
            int id, Path genesisFile, Path foundingState, Address api, Address listen, Map<String, String> extra)
            throws IOException {
        var settings = new LinkedHashMap<String, Object>();
        settings.put("id", id);
        settings.put("genesis", path.relativize(genesisFile.toAbsolutePath()));
        settings.put("founding-state", path.relativize(foundingState.toAbsolutePath()));
        settings.put("keys", KEYS);
        settings.put("data", DATA);
        settings.put("api", api);
        settings.put("listen", listen);
        settings.putAll(new TreeMap<>(extra));
        Files.createDirectories(scratch());
        Files.write(
                configFile(),
                settings.entrySet().stream()
                        .map(setting -> setting.getKey() + " = " + setting.getValue())
                        .toList());
    }

    /**
     * The command that runs this node in a process of its own, which ends if the present process does. The node sizes
     * its threads, and the JVM its own, by {@code cores}.
     */
    public List<String> command(int heapMegabytes, int cores) {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms" + Math.min(heapMegabytes, 256) + "m",
                "-Xmx" + heapMegabytes + "m",
                "-XX:ActiveProcessorCount=" + cores,
                heapMegabytes >= PAUSELESS_HEAP_MEGABYTES && cores >= PAUSELESS_CORES ? "-XX:+UseZGC" : "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=50",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.io.tmpdir=" + scratch(),
                "-Dcommons.parent=" + ProcessHandle.current().pid(),
                "-cp",
                System.getProperty("java.class.path"),
                "coop.tidewater.node.NodeProcess",
                configFile().toString());
    }

    /** Starts {@link #command}, with its output appended to {@link #outputFile}. */
    public Process start(int heapMegabytes, int cores) throws IOException {
        return new ProcessBuilder(command(heapMegabytes, cores))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile().toFile()))
                .start();
    }
}
