package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.liar.Hoarder;
import coop.tidewater.lab.liar.WitnessTimer;
import coop.tidewater.lab.sim.Scenario.Candidates;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.lab.workload.WorkloadException;
import coop.tidewater.protocol.Genesis;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads scenarios/NAME.txt. lab/README.md has the words. */
final class ScenarioReader {
    private static final String SUFFIX = ".txt";

    private final Path root;
    private final List<Scenario.Strike> strikes = new ArrayList<>();
    private final List<Scenario.Check> checks = new ArrayList<>();

    /** What is left of the line. */
    private final Deque<String> words = new ArrayDeque<>();

    private @Nullable Workload workload;
    private double peakSeconds;
    private double stretch = 1;
    private boolean staysNormal;
    private double hotShare;

    private ScenarioReader(Path root) {
        this.root = root;
    }

    /** @param root the folder that has scenarios/ and workloads/ */
    static List<String> names(Path root) {
        try (Stream<Path> files = Files.list(root.resolve("scenarios"))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(file -> file.endsWith(SUFFIX))
                    .map(file -> file.substring(0, file.length() - SUFFIX.length()))
                    .sorted()
                    .toList();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    /** @param name of one in scenarios/, or the path of any such file */
    static Scenario read(Path root, String name) {
        Path file = name.endsWith(SUFFIX)
                ? Path.of(name)
                : root.resolve("scenarios").resolve(name + SUFFIX);
        try {
            return parse(root, name, Files.readString(file));
        } catch (IOException unreadable) {
            throw new WorkloadException("there is no scenario " + name + ", only " + String.join(", ", names(root)));
        }
    }

    static Scenario parse(Path root, String name, String text) {
        var reader = new ScenarioReader(root);
        List<String> lines = text.lines().toList();
        for (int line = 0; line < lines.size(); line++) {
            try {
                reader.readLine(lines.get(line));
            } catch (IllegalArgumentException | WorkloadException wrong) {
                throw new WorkloadException("scenario " + name + ", line " + (line + 1) + ": " + wrong.getMessage());
            }
        }
        if (reader.workload == null) {
            throw new WorkloadException("scenario " + name + " has no load");
        }
        return new Scenario(
                name,
                reader.workload,
                reader.peakSeconds,
                reader.stretch,
                reader.staysNormal,
                reader.hotShare,
                List.copyOf(reader.strikes),
                List.copyOf(reader.checks));
    }

    private void readLine(String line) {
        Stream.of(line.replaceFirst("#.*", "").split("\\s+"))
                .filter(word -> !word.isEmpty())
                .forEach(words::add);
        while (!words.isEmpty()) {
            String word = next();
            switch (word) {
                case "load" -> readLoad();
                case "stretch" -> stretch = number("x");
                case "no-peak" -> staysNormal = true;
                case "hot-node" -> hotShare = number("%") / 100;
                case "fault" -> readFault();
                case "nodes" -> readCheck();
                case "expect" -> readLimits();
                default -> throw unknown(word);
            }
        }
    }

    private void readLoad() {
        workload = Workload.read(root.resolve("workloads").resolve(next() + ".json"));
        peakSeconds = skip("peak") ? number("s") : Scenario.peakSecondsOf(workload);
    }

    private void readFault() {
        if (workload == null || workload.phases().size() < 2) {
            throw new IllegalArgumentException("a fault must follow a load of two phases or more");
        }
        BiFunction<List<Integer>, Integer, SimFault> effect = readEffect();
        Function<Candidates, List<Integer>> chosen = readNodes();
        boolean beginsEarly = skip("from-the-start");
        double untilShare = skip("until") ? number("%") / 100 : 1;
        strikes.add(new Scenario.Strike(
                among -> effect.apply(chosen.apply(among), among.shuffled().size()), beginsEarly, untilShare));
    }

    /** Of the nodes that it hits, and the number of all. */
    private BiFunction<List<Integer>, Integer, SimFault> readEffect() {
        String word = next();
        return switch (word) {
            case "kill" -> as(new Fault.Kill());
            case "power-loss" -> as(new Fault.PowerLoss());
            case "pause" -> as(new Fault.Pause());
            case "partition" -> as(new Fault.Partition());
            case "fork" -> as(new Fault.Fork((int) number("x")));
            case "fork-bomb" -> as(new Fault.ForkBomb());
            case "withhold" -> as(new Fault.Withhold());
            case "forge" -> as(new Fault.Forge());
            case "hoard" -> (nodes, _) -> new SimFault.Lie(nodes, "hoarding", insider -> new Hoarder(insider, 2, 10));
            case "hoard-for-one" -> hoards(1, (int) number("x"), (int) number("b"));
            case "hoard-for-each" -> hoards(Integer.MAX_VALUE, (int) number("x"), (int) number("b"));
            case "timing" -> (nodes, _) -> new SimFault.Lie(nodes, "timing", WitnessTimer::new);
            case "outdate" -> (nodes, _) -> new SimFault.LostDisk(nodes, SimFault.LostDisk.Loss.WRONG_RECORD);
            case "delay" -> links(Conditions.TARGET.withDelay(Micros.ofMillis(number("ms"))));
            case "loss" -> links(Conditions.TARGET.withLoss(number("%") / 100));
            case "uplink" -> links(Conditions.TARGET.withUplink(number("mbit")));
            default -> throw unknown(word);
        };
    }

    private static BiFunction<List<Integer>, Integer, SimFault> as(Fault.Effect effect) {
        return (nodes, all) -> SimFault.of(effect, nodes, all);
    }

    private static BiFunction<List<Integer>, Integer, SimFault> hoards(int mostVictims, int layers, int payloadBytes) {
        return (gang, all) -> {
            List<Integer> victims = IntStream.range(0, all)
                    .filter(node -> !gang.contains(node))
                    .limit(mostVictims)
                    .boxed()
                    .toList();
            return new Hoards(gang, victims, layers, payloadBytes, false);
        };
    }

    private static BiFunction<List<Integer>, Integer, SimFault> links(Conditions conditions) {
        return (nodes, all) ->
                nodes.size() == all ? new SimFault.PoorNetwork(conditions) : new SimFault.PoorLink(nodes, conditions);
    }

    private Function<Candidates, List<Integer>> readNodes() {
        String word = next();
        return switch (word) {
            case "all" -> Candidates::shuffled;
            case "half" -> among -> among.shuffled().subList(0, among.shuffled().size() / 2);
            case "third" -> among -> among.shuffled().subList(0, tolerated(among));
            case "fifth" ->
                among -> among.shuffled().subList(0, among.shuffled().size() / 5);
            case "tenth" ->
                among ->
                        among.shuffled().subList(0, Math.max(1, among.shuffled().size() / 10));
            case "watched" -> among -> List.of(among.watched());
            case "third-but-watched" ->
                among -> among.shuffled().stream()
                        .filter(node -> node != among.watched())
                        .limit(tolerated(among))
                        .toList();
            default -> throw unknown(word);
        };
    }

    private static int tolerated(Candidates among) {
        return (among.shuffled().size() - 1) / 3;
    }

    private void readCheck() {
        int nodes = (int) number("");
        String[] seeds = (skip("seeds") ? next() : "1").split("-", 2);
        long firstSeed = Long.parseLong(seeds[0]);
        long lastSeed = Long.parseLong(seeds[seeds.length - 1]);
        if (lastSeed < firstSeed) {
            throw new IllegalArgumentException("the last seed is below the first");
        }
        double seconds = skip("peak") ? number("s") : peakSeconds;
        double factor = skip("rate") ? number("%") / 100 : 1;
        checks.add(new Scenario.Check(
                nodes,
                firstSeed,
                (int) (lastSeed - firstSeed + 1),
                seconds,
                new Scaling(factor, factor, 1, OptionalDouble.empty()),
                skip("no-suspension") ? Genesis.Discipline.OFF : Genesis.Discipline.STANDARD,
                skip("library") ? ClientKind.LIBRARY : ClientKind.FIXED,
                new ArrayList<>()));
    }

    private void readLimits() {
        if (checks.isEmpty()) {
            throw new IllegalArgumentException("limits must follow a line that says at how many nodes");
        }
        while (!words.isEmpty()) {
            String figure = next();
            boolean isUpper = skip("<");
            if (!isUpper && !skip(">")) {
                throw new IllegalArgumentException(figure + " must be followed by < or >");
            }
            checks.getLast()
                    .limits()
                    .add(new FigureLimit(figure, isUpper, Double.parseDouble(next().replaceFirst("ms$", ""))));
        }
    }

    private String next() {
        if (words.isEmpty()) {
            throw new IllegalArgumentException("the line ends too soon");
        }
        return words.remove();
    }

    private boolean skip(String word) {
        return Objects.equals(words.peek(), word) && words.remove(word);
    }

    private double number(String unit) {
        String word = next();
        if (!word.matches("[0-9]+(\\.[0-9]+)?" + unit)) {
            throw new IllegalArgumentException(word + " is not a number like 10" + unit);
        }
        return Double.parseDouble(word.substring(0, word.length() - unit.length()));
    }

    private static IllegalArgumentException unknown(String word) {
        return new IllegalArgumentException("the word " + word + " means nothing here");
    }
}
