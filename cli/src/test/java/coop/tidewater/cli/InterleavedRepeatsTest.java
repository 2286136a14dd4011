package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Equal payments from one folder, begun, answered and cut off in random orders. Any of them may be a repeat, and any a new
 * payment, so both readings must hold at once. A command that gets no proof writes nothing, so it is as one that is killed.
 */
@Timeout(600)
class InterleavedRepeatsTest {
    private static final int STEPS = 9;
    private static final int MAX_AT_ONCE = 3;
    private static final Pattern POSITION = Pattern.compile("Position ([0-9]+): .*: done");

    private final Set<String> reached = ConcurrentHashMap.newKeySet();

    @Test
    void noneIsMadeUnaskedAndNoneSucceedsByAnothersAction(@TempDir Path folder) throws Exception {
        search(folder, 0, 12);
        assertThat(reached).contains("a refusal", "--again succeeded", "send", "outcome", "three at once");
    }

    @Test
    @Tag("long")
    void onManySeeds(@TempDir Path folder) throws Exception {
        search(folder, 100, 60);
    }

    private void search(Path folder, int firstSeed, int count) throws Exception {
        try (var network = new SmallNetwork(folder);
                var pool = Executors.newFixedThreadPool(6)) {
            List<Callable<Story>> stories = IntStream.range(firstSeed, firstSeed + count)
                    .<Callable<Story>>mapToObj(seed -> () -> new Story(network, seed).told())
                    .toList();
            List<Future<Story>> told = pool.invokeAll(stories);
            // Its receipt comes after all that a node has answered.
            network.succeeds("pay carol 1 --as alice");
            String statement = network.succeeds("statement alice");
            for (Future<Story> story : told) {
                story.get().check(statement);
            }
        }
    }

    private enum Link {
        WORKS,
        LOSES_THE_ANSWER,
        LOSES_THE_ACTION
    }

    /** A command whose first action waits at a node until the story goes on. */
    private static final class Running {
        final CompletableFuture<Link> link = new CompletableFuture<>();
        final CompletableFuture<Action> first = new CompletableFuture<>();
        final CompletableFuture<Terminal.Result> result = new CompletableFuture<>();
        final String line;
        volatile boolean hasSigned;

        Running(SmallNetwork network, String line, Set<Hash> sent) {
            this.line = line;
            Thread.startVirtualThread(() -> {
                try (var node = new FalseNode(asked -> answer(network, asked, sent))) {
                    result.complete(
                            new Terminal(network.folder).run("net", line + " --timeout 300 --node " + node.listen()));
                }
            });
            CompletableFuture.anyOf(first, result).join();
        }

        private byte[] answer(SmallNetwork network, Request.Tagged asked, Set<Hash> sent) throws Exception {
            if (!(asked.request() instanceof Request.Submit submit)) {
                return network.ask(asked);
            }
            Action action = Action.of(submit.action().bytes());
            hasSigned |= sent.add(action.id());
            first.complete(action);
            byte[] truth = link.join() == Link.LOSES_THE_ACTION ? new byte[0] : network.ask(asked);
            var refusal = new Encoder();
            new Frame.Reply(asked.tag(), new Problem(Problem.Code.WRONG_KEY, "no")).encode(refusal);
            return link.join() == Link.WORKS ? truth : refusal.toBytes();
        }
    }

    private final class Story {
        private final SmallNetwork network;
        private final Random random;
        private final String reference;
        private final Set<Hash> sent = ConcurrentHashMap.newKeySet();
        private final List<Running> running = new ArrayList<>();
        private final List<Action> actions = new ArrayList<>();
        private final List<String> log = new ArrayList<>();
        private final List<String> faults = new ArrayList<>();
        private final List<String> shownPositions = new ArrayList<>();
        private final Set<String> namedPositions = new HashSet<>();
        private int successes;

        Story(SmallNetwork network, int seed) {
            this.network = network;
            this.random = new Random(seed * 0x9E3779B97F4A7C15L);
            this.reference = "story-" + seed + "-";
        }

        Story told() throws IOException {
            for (int step = 0; step < STEPS; step++) {
                if (running.size() == MAX_AT_ONCE || (!running.isEmpty() && random.nextInt(5) < 3)) {
                    end(pick(running), pick(List.of(Link.WORKS, Link.WORKS, Link.values()[1 + random.nextInt(2)])));
                } else {
                    begin(anyLine());
                }
            }
            List.copyOf(running).forEach(command -> end(command, Link.WORKS));
            return this;
        }

        private String anyLine() throws IOException {
            String pay = "pay bob 1 --as alice --reference " + reference;
            int choice = random.nextInt(7);
            if (choice < 2 && !shownPositions.isEmpty()) {
                String position = random.nextBoolean() ? shownPositions.getLast() : pick(shownPositions);
                namedPositions.add(position);
                return pay + " --again " + position;
            }
            if (choice > 4 && !actions.isEmpty()) {
                return (choice == 5 ? "send " : "outcome ") + fileOf(pick(actions));
            }
            return pay;
        }

        /** The pending file itself, or a copy of it. */
        private Path fileOf(Action action) throws IOException {
            String name = action.id().toString().substring(0, 16) + ".action";
            Path pending = network.wallet().path().resolve("pending").resolve(name);
            return random.nextBoolean() && Files.exists(pending)
                    ? pending
                    : Files.writeString(
                            network.folder.resolve(name), HexFormat.of().formatHex(action.bytes()));
        }

        private void begin(String line) {
            log.add("begins: " + line);
            var command = new Running(network, line, sent);
            running.add(command);
            reached.add(running.size() == MAX_AT_ONCE ? "three at once" : line.split(" ", 2)[0]);
            if (command.first.isDone()) {
                actions.add(command.first.join());
            } else {
                end(command, Link.WORKS);
            }
        }

        private void end(Running command, Link link) {
            running.remove(command);
            command.link.complete(link);
            Terminal.Result result = command.result.join();
            log.add("ends, as its link " + link + ": " + command.line + " -> " + result);
            Optional<String> position =
                    POSITION.matcher(result.output()).results().findFirst().map(found -> found.group(1));
            position.ifPresent(shownPositions::add);
            if (!command.line.startsWith("pay")) {
                return;
            }
            if (result.exitCode() == 0) {
                successes++;
                reached.add(command.line.contains("--again") ? "--again succeeded" : "a success");
                if (!command.hasSigned) {
                    faults.add("it succeeded by another's action");
                }
            } else if (!command.hasSigned && !result.output().contains("an earlier command signed the same")) {
                faults.add("it spoke of another's action as its own");
            } else if (link == Link.WORKS) {
                reached.add("a refusal");
                if (!result.output().contains("--again " + position.orElse("?"))) {
                    faults.add("it failed, and named no way on");
                }
            }
        }

        void check(String statement) {
            long paid = statement.lines().filter(row -> row.contains(reference)).count();
            String story = String.join("\n", log);
            assertThat(paid).as(story).isGreaterThanOrEqualTo(successes).isLessThanOrEqualTo(1 + namedPositions.size());
            assertThat(faults).as(story).isEmpty();
        }

        private <T> T pick(List<T> options) {
            return options.get(random.nextInt(options.size()));
        }
    }
}
