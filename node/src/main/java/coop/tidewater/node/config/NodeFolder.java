package coop.tidewater.node.config;

import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.verifier.VectorModule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The usual home of one node: its configuration, its keys and its data, side by side. */
public record NodeFolder(Path path) {
    private static final String KEYS = "node.key";
    private static final String DATA = "data";

    /** A node that is given this much is meant for load, and takes it at once. Smaller ones share a machine. */
    private static final int LARGE_HEAP_MEGABYTES = 2048;

    private static final int LARGE_CORES = 4;

    /** A larger young generation costs less processor time, and makes longer pauses: journal 180. */
    private static final int HEAP_PER_YOUNG = 4;

    private static final int SMALL_START_MEGABYTES = 256;

    /** Compiling then takes half as long, and the code is no slower: journal 181. */
    private static final List<String> MODEST_INLINING = List.of("-XX:InlineSmallCode=600", "-XX:FreqInlineSize=100");

    /**
     * Vectors are a hundred times too slow to use until they are compiled, so they should not wait their turn: journal 810. A busy
     * compiler takes first, and never drops, a method that its caller waits for. By default it also stops profiling,
     * so that not even the hottest method could come to wait: journal/bugs/bug-v4-a-starved-node-had-no-vectors.md.
     */
    private static final List<String> VECTORS_FIRST = List.of(
            "-XX:Tier3DelayOn=10000",
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=CompileThresholdScaling,coop.tidewater.verifier.*::*,0.1",
            "-XX:CompileCommand=BackgroundCompilation,*Kernels::*,false");

    /** By these the launcher has the native libraries loaded from the program's own folder. */
    private static final List<String> NATIVE_LIBRARY_PROPERTIES = List.of(
            "java.library.path",
            "supranational.blst.jniResource",
            "com.amazon.corretto.crypto.provider.useExternalLib");

    /** By this the launcher names the ahead-of-time cache, if there is a whole one for these jars. */
    private static final String CACHE_PROPERTY = "commons.cache";

    public static final String CACHE_OPTION = "-XX:AOTCache=";

    /** The JVM passes over a cache that does not suit it, and need not say so. */
    private static final List<String> CACHE_IF_SUITED = List.of("-Xlog:aot=off", "-Xlog:cds=off");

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

    public LastSigned lastSigned() throws IOException {
        return LastSigned.read(keyFile(), NodeKeys.read(keyFile()).nodeKey().publicKey());
    }

    /** Lets the node sign without waiting for others to move on, as it must if the network is new or a third of it is. */
    public void declareNew(Hash network, int id) throws IOException {
        LastSigned lastSigned = lastSigned();
        if (!lastSigned.isNew()) {
            throw new SetupException(keyFile() + " has signed before, or " + lastSigned.file()
                    + ", which was made with it, is missing. A new node needs new keys, even after a trial");
        }
        try (DataFolder data = DataFolder.open(data(), network, id)) {
            lastSigned.endDoubt();
            data.declare(DataFolder.Origin.NEW);
        }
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
        FolderDisk.syncWithItsFolder(configFile());
    }

    /**
     * The command that runs this node in a process of its own, which ends if the present process does. The node sizes
     * its threads, and the JVM its own, by {@code cores}.
     */
    public List<String> command(int heapMegabytes, int cores) {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(heapOptions(heapMegabytes, cores));
        command.addAll(MODEST_INLINING);
        command.addAll(VECTORS_FIRST);
        NATIVE_LIBRARY_PROPERTIES.stream()
                .filter(name -> System.getProperty(name) != null)
                .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
        Optional.ofNullable(System.getProperty(CACHE_PROPERTY)).ifPresent(cache -> {
            command.add(CACHE_OPTION + cache);
            command.addAll(CACHE_IF_SUITED);
        });
        command.addAll(List.of(
                "-XX:ActiveProcessorCount=" + cores,
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                VectorModule.JAVA_OPTION,
                "-Djava.io.tmpdir=" + scratch(),
                "-Dcommons.parent=" + ProcessHandle.current().pid(),
                "-cp",
                System.getProperty("java.class.path"),
                "coop.tidewater.node.NodeProcess",
                configFile().toString()));
        return command;
    }

    /** What survives one collection is mostly the graph, which outlives the next few too: so it is copied only once. */
    private static List<String> heapOptions(int heapMegabytes, int cores) {
        var options = new ArrayList<>(List.of("-XX:+UseG1GC", "-Xmx" + heapMegabytes + "m"));
        if (heapMegabytes < LARGE_HEAP_MEGABYTES || cores < LARGE_CORES) {
            options.add("-Xms" + Math.min(heapMegabytes, SMALL_START_MEGABYTES) + "m");
            options.add("-XX:MaxGCPauseMillis=50");
            return options;
        }
        options.add("-Xms" + heapMegabytes + "m");
        options.add("-Xmn" + heapMegabytes / HEAP_PER_YOUNG + "m");
        options.add("-XX:MaxTenuringThreshold=0");
        options.add("-XX:MetaspaceSize=128m"); // Or loading the classes would start a collection.
        if (System.getProperty("os.name").equals("Linux")) {
            options.add("-XX:+UseTransparentHugePages");
        }
        return options;
    }

    /** Starts {@link #command}, with its output appended to {@link #outputFile}. */
    public Process start(int heapMegabytes, int cores) throws IOException {
        return new ProcessBuilder(command(heapMegabytes, cores))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile().toFile()))
                .start();
    }
}
