package coop.tidewater.lab.abuse;

import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.wan.NodeLink;
import coop.tidewater.lab.workload.Abuser;
import coop.tidewater.node.config.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs {@code connections} in a process of its own. A node may hold as many sockets as any one process, so the runner alone
 * could fill no node's, and would starve its honest clients by trying. The process tells its counts many times a second, by which
 * its bytes are put on the nodes' links, and ends early if nobody listens.
 */
final class ConnectionHoarder {
    private static final double REPORT_PERIOD_SECONDS = 0.02;
    private static final double SHARE_OF_SOCKETS = 0.99;
    private static final String COUNTS = "counts ";

    private ConnectionHoarder() {}

    static List<Harm> run(int abuser, List<Victim> victims, Instant from, double seconds)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                ConnectionHoarder.class.getName(),
                String.valueOf(abuser),
                from.toString(),
                String.valueOf(seconds),
                String.valueOf(victims.getFirst().hasTls())));
        victims.forEach(victim ->
                command.add(victim.api().getHostString() + ":" + victim.api().getPort()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (BufferedReader lines = process.inputReader()) {
            List<Map<String, Long>> counts = Collections.nCopies(victims.size(), Map.of());
            var otherOutput = new StringBuilder();
            for (String line;
                    (line = lines.readLine()) != null && !Thread.currentThread().isInterrupted(); ) {
                if (line.startsWith(COUNTS)) {
                    List<Map<String, Long>> newer =
                            JsonMapper.shared().readValue(line.substring(COUNTS.length()), new TypeReference<>() {});
                    load(victims, counts, newer);
                    counts = newer;
                } else {
                    otherOutput.append('\n').append(line);
                }
            }
            if (process.waitFor() != 0) {
                throw new IOException("the process that holds connections failed:" + otherOutput);
            }
            return counts.stream().map(each -> new Harm(each, new long[0])).toList();
        } finally {
            process.destroyForcibly();
        }
    }

    private static void load(List<Victim> victims, List<Map<String, Long>> before, List<Map<String, Long>> after) {
        for (int index = 0; index < victims.size(); index++) {
            Map<String, Long> more = new HashMap<>(after.get(index));
            before.get(index).forEach((deed, count) -> more.merge(deed, -count, Long::sum));
            NodeLink link = victims.get(index).link();
            link.toNode(more.getOrDefault(Deed.BYTES_SENT, 0L).intValue(), System.nanoTime());
            link.fromNode(more.getOrDefault(Deed.BYTES_RECEIVED, 0L).intValue(), System.nanoTime());
        }
    }

    /** The abuser's index, when to begin, for how many seconds, whether with TLS, and each node's address. */
    static void main(String[] arguments) throws IOException, InterruptedException {
        RunClock clock = RunClock.startingAt(Instant.parse(arguments[1]));
        double seconds = Double.parseDouble(arguments[2]);
        List<Victim> victims = new ArrayList<>();
        for (String address : Arrays.copyOfRange(arguments, 4, arguments.length)) {
            victims.add(new Victim(
                    0, Address.parse(address).resolve(), Boolean.parseBoolean(arguments[3]), NodeLink.UNCAPPED));
        }
        try (var campaign = new Campaign(
                Integer.parseInt(arguments[0]), Abuser.Attack.CONNECTIONS, victims, _ -> new HeldConnections())) {
            clock.sleepUntil(0);
            campaign.begin(SHARE_OF_SOCKETS);
            do {
                clock.sleepUntil(clock.seconds() + REPORT_PERIOD_SECONDS);
                System.out.println(COUNTS + JsonMapper.shared().writeValueAsString(campaign.countsSoFar()));
            } while (clock.seconds() < seconds && !System.out.checkError());
            campaign.end();
        }
    }
}
