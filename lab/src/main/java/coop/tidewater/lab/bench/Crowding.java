package coop.tidewater.lab.bench;

import coop.tidewater.replica.host.Pace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** What the runner changes when many nodes have less than a core each. Reports state it. See journal 140. */
record Crowding(int nodes, int machineCores) {
    /** Fewer nodes than this run as they ship, however small the machine. */
    private static final int MIN_NODES = 32;

    private static final String SPARING_JVM =
            "serial collector, one processor, C2 only for ciphers and hashes, idle for 5 s first";

    /** The optimising compiler costs more than it saves here, except that only it uses the AES and SHA instructions. */
    private static final String COMPILER_DIRECTIVES = """
            [
              { match: ["com/sun/crypto/provider/*.*", "sun/security/provider/*.*"], c2: { Exclude: false } },
              { match: "*.*", c2: { Exclude: true } }
            ]
            """;

    private boolean isCrowded() {
        return nodes >= MIN_NODES && nodes > machineCores;
    }

    /** Two nodes on a core make events at half the pace. */
    Map<String, String> settings() {
        return isCrowded()
                ? Map.of("event-millis", String.valueOf(Pace.usualEventMillis(nodes) * nodes / machineCores))
                : Map.of();
    }

    /** These follow the usual options, and so override them. The file that they name goes into {@code folder}. */
    List<String> javaOptions(Path folder) throws IOException {
        if (!isCrowded()) {
            return List.of();
        }
        return List.of(
                "-XX:-UseG1GC",
                "-XX:+UseSerialGC",
                "-XX:ActiveProcessorCount=1",
                "-Xms256m",
                "-Xmn128m",
                "-XX:MaxTenuringThreshold=0",
                "-XX:+AlwaysPreTouch",
                // Code is slow while it is being profiled for a compiler that will not take it, so that is cut short.
                "-XX:Tier4InvocationThreshold=600",
                "-XX:Tier4MinInvocationThreshold=100",
                "-XX:Tier4CompileThreshold=2000",
                "-XX:Tier4BackEdgeThreshold=6000",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:CompilerDirectivesFile="
                        + Files.writeString(folder.resolve("compiler.json"), COMPILER_DIRECTIVES));
    }

    /** How long the nodes stand idle, once all serve, so that the last handshakes are over before the load begins. */
    Duration countdown() {
        return Duration.ofSeconds(isCrowded() ? 5 : 1);
    }

    String describeJvm() {
        return isCrowded() ? SPARING_JVM : "usual";
    }
}
