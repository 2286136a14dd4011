package coop.tidewater.client.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailoverTest {
    private FailoverPolicy policy;
    private Failover request;

    /** The TypeScript library passes the same file. What this library decides is left in target/, to compare or to copy. */
    @Test
    void decidesAsTheSharedScenariosSay() throws IOException {
        List<String> expected = Files.readAllLines(Path.of("../docs/failover.txt"));
        List<String> decided = expected.stream().map(this::play).toList();
        Files.write(Path.of("target/failover.txt"), decided);

        assertThat(decided).containsExactlyElementsOf(expected);
    }

    private String play(String line) {
        String[] words = line.replaceAll(" *->.*", "").split(" ");
        if (words[0].equals("nodes")) {
            policy = new FailoverPolicy(
                    number(words, 1), number(words, 3), FailoverPolicy.LEAST_PATIENCE_MILLIS, number(words, 5));
        }
        if (!words[0].matches("\\d+")) {
            return line;
        }
        long now = words[1].equals("wake") ? request.dueMillis() : number(words, 0);
        words[0] = Long.toString(now);
        switch (words[1]) {
            case "action", "read" -> {
                var kind = Failover.Kind.valueOf(words[1].toUpperCase(Locale.ROOT));
                request = words.length > 2 ? policy.begin(kind, number(words, 2), now) : policy.begin(kind, now);
            }
            case "found" -> {
                policy.introduce(number(words, 2), number(words, 3));
                return line;
            }
            case "taken" -> request.acknowledged(number(words, 2), now);
            case "failed" -> request.failed(number(words, 2), number(words, 3), now);
            case "answered" -> {
                request.answered(number(words, 2), now);
                return line;
            }
            default -> assertThat(words[1]).isEqualTo("wake");
        }
        List<Integer> asked = request.poll(now);
        long due = request.dueMillis();
        return "%-24s-> ask %s, due %s"
                .formatted(String.join(" ", words), asked, due == Failover.NEVER ? "never" : due);
    }

    private static int number(String[] words, int index) {
        return Integer.parseInt(words[index]);
    }

    @Test
    void whenAll300NodesRefuseADeviceAsksAboutOnceASecond() {
        request = new FailoverPolicy(300, 1).begin(Failover.Kind.ACTION, 0);
        var asked = new ArrayList<Integer>();
        for (long now = 0; now < 60_000; now = request.dueMillis()) {
            for (int node : request.poll(now)) {
                asked.add(node);
                request.failed(node, 0, now);
            }
        }
        assertThat(asked).doesNotHaveDuplicates().hasSizeBetween(30, 45);
    }

    @Test
    void aReadGetsPastFifteenSilentNodesInAMinute() {
        request = new FailoverPolicy(300, 1).begin(Failover.Kind.READ, 0);
        var asked = new ArrayList<Integer>();
        for (long now = 0; now < 60_000; now = request.dueMillis()) {
            asked.addAll(request.poll(now));
        }
        assertThat(asked).doesNotHaveDuplicates().hasSizeBetween(16, 20);
    }

    @Test
    void aNodeThatKeptFailingWhileTheOthersStalledSoonGetsItsTurnAgain() {
        request = new FailoverPolicy(4, 1).begin(Failover.Kind.ACTION, 0, 0);
        long now = 0;
        for (; now < 60_000; now = request.dueMillis()) {
            for (int node : request.poll(now)) {
                if (node == 0) {
                    request.failed(node, 0, now);
                } else {
                    request.acknowledged(node, now);
                }
            }
        }
        for (int node = 1; node < 4; node++) {
            request.failed(node, 0, now);
        }

        var asked = new ArrayList<Integer>();
        for (; !asked.contains(0); now = Math.max(now, request.dueMillis())) {
            for (int node : request.poll(now)) {
                asked.add(node);
                request.failed(node, 0, now);
            }
        }
        assertThat(asked).hasSizeLessThanOrEqualTo(7);
    }

    @Test
    void liarsThatSeemNearestToEverybodyGetAtMostTwiceTheirShare() {
        var random = new SplittableRandom(1);
        int captured = 0;
        for (int device = 0; device < 3_000; device++) {
            policy = new FailoverPolicy(300, device);
            random.ints(0, 300)
                    .distinct()
                    .limit(FailoverPolicy.NODES_DRAWN)
                    .forEach(node -> policy.introduce(node, node < 99 ? 0 : 20 + node % 8 * 20));
            captured += policy.favourite(0) < 99 ? 1 : 0;
        }
        assertThat(captured).isBetween(1_000, 2_000);
    }

    @Test
    void theMembersOfADeadNodeSpreadOverAllTheOthers() {
        int[] newcomers = new int[31];
        for (int seed = 0; seed < 3_000; seed++) {
            request = new FailoverPolicy(newcomers.length, seed).begin(Failover.Kind.ACTION, 0, 0);
            request.poll(0);
            request.poll(request.dueMillis()).forEach(node -> newcomers[node]++);
        }
        assertThat(IntStream.of(newcomers).skip(1)).allMatch(count -> count > 100 && count < 450);
    }
}
