package coop.tidewater.lab.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.tidewater.lab.workload.Traffic.Kind;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
    private static final Path WORKLOADS = Path.of("..", "workloads");
    private static final Scaling SMALL = new Scaling(1, 0.001, 1, OptionalDouble.empty());

    @Test
    void everyShippedWorkloadIsValid() throws IOException {
        try (var files = Files.list(WORKLOADS)) {
            files.forEach(Workload::read);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "seed": 104,          | ' '                    | seed is missing
            "seed": 104,          | "seed": 1, "sede": 2,  | sede is not a known field
            "members": 2000000    | "members": 2.5         | members must be a whole number
            "transfer": 0.5       | "transfer": 0.4        | mix.* must sum to 1
            "from_treasury": 0.3  | "from_treasury": 3     | phases[1].mix.from_treasury must be from 0 to 1
            "do": "kill"          | "do": "melt"           | faults[0].do names no known fault
            "do": "kill"          | "do": "kill", "loss":1 | faults[0].loss is not a known field
            "pick": "busiest"     | "pick": "idlest"       | faults[1].pick must be one of [random, busiest, site]
            "batches": []         | "batches": [{"coops": [1, 301]}] | batches[0].coops must be a range within 1..300
            "batches": []         | "batches": [], "abusers": [{"at": 1, "for": 1, "share": 1, "do": "spam"}] | abusers[0].do must be one of
            "batches": []         | "batches": [], "devices": 2 | devices must be from 0 to 1
            "batches": []         | "batches": [], "visits": {"requests": 3, "gap": 1} | reads_per_action must be at least
            "batches": []         | "batches": [           | not valid JSON
            """)
    void anErrorNamesItsField(String original, String replacement, String message) throws IOException {
        String json = Files.readString(WORKLOADS.resolve("crashes.json")).replace(original, replacement);
        String actual = assertThrows(WorkloadException.class, () -> Workload.parse(json))
                .toString();
        assertTrue(actual.contains(message), actual);
    }

    @Test
    void anOverrideReplacesTheWholeFieldForOnePhase() {
        List<Workload.Phase> phases = read("payroll").phases();
        assertEquals(0, phases.getFirst().traffic().share(Kind.FROM_TREASURY));
        phases = read("peak").phases();
        assertEquals(0.3, phases.get(1).traffic().share(Kind.FROM_TREASURY));
        assertEquals(phases.get(0).traffic(), phases.get(2).traffic());
    }

    @Test
    void scalingTouchesOnlyWhatItShould() {
        Workload scaled = new Scaling(0.2, 0.1, 0.5, OptionalDouble.empty()).apply(read("payroll"));
        assertEquals(List.of(200_000, 3_000, 300), List.of(scaled.members(), scaled.spaces(), scaled.coops()));
        assertEquals(5, scaled.stateGigabytes());
        assertEquals(
                new Workload.Batch(7.5, 0, 299, 2_000, false), scaled.batches().getFirst());
        assertEquals(
                new Workload.Phase(60, 1_600, scaled.traffic()), scaled.phases().getFirst());
        assertEquals(200_000, scaled.traffic().senders());
        assertEquals(90, scaled.longestGiveUpSeconds());
    }

    @Test
    void abusersAreScaledInTimeAndStrikeTheBusiestNodes() {
        Workload scaled = new Scaling(1, 0.001, 0.1, OptionalDouble.empty()).apply(read("abuse"));
        assertEquals(
                new Abuser(2, 3, Abuser.Attack.UNREAD, BigDecimal.ONE),
                scaled.abusers().getFirst());
        Abuser some = new Abuser(0, 1, Abuser.Attack.POSTS, new BigDecimal("0.29"));
        assertEquals(List.of(0, 1), some.targets(new Population(scaled, 7)));
        assertEquals(29, some.targets(new Population(scaled, 100)).size());
    }

    @Test
    void zipfDrawsRanksByTheirWeights() {
        Zipf zipf = new Zipf(3, 1);
        SplittableRandom random = new SplittableRandom(1);
        int[] counts = new int[3];
        IntStream.range(0, 110_000).forEach(_ -> counts[zipf.draw(random)]++);
        assertEquals(60_000, counts[0], 600);
        assertEquals(20_000, counts[2], 600);
    }

    @Test
    void postLengthsHaveTheirMedianAndTail() {
        Traffic.PostBytes bytes = new Traffic.PostBytes(120, 1100);
        SplittableRandom random = new SplittableRandom(1);
        int[] lengths = IntStream.range(0, 100_000)
                .map(_ -> bytes.draw(random))
                .sorted()
                .toArray();
        assertEquals(120, lengths[50_000], 3);
        assertEquals(1100, lengths[99_000], 50);
    }

    @Test
    void countsAreExactAndCutToFewerThanAThird() {
        assertEquals(List.of(99, 60, 60), counts("crashes", 300));
        assertEquals(List.of(24, 24, 24, 27), counts("liars", 300));
        assertEquals(List.of(1, 0, 0, 0), counts("liars", 4));
        assertEquals(List.of(2, 3, 7), counts("split", 7));
        assertFalse(plan("split", 7).strikes().stream().anyMatch(FaultPlan.Strike::wasCut));
    }

    @Test
    void picksFollowHomesAndSites() {
        assertEquals(List.of(0), plan("crashes", 4).strikes().get(1).nodes());
        List<Integer> half = plan("split", 16).strikes().get(1).nodes();
        assertEquals(4, half.stream().map(node -> node % 8).distinct().count());
    }

    @Test
    void aThrottleAndASlowDiskOfOneTimeAndShareHitTheSameHosts() {
        List<FaultPlan.Strike> strikes = plan("slow-hosts", 300).strikes();
        assertEquals(List.of(30, 90, 90), counts("slow-hosts", 300));
        assertEquals(strikes.get(1).nodes(), strikes.get(2).nodes());
        assertTrue(Collections.disjoint(strikes.get(0).nodes(), strikes.get(1).nodes()));
    }

    private static List<Integer> counts(String name, int nodes) {
        return plan(name, nodes).strikes().stream()
                .map(strike -> strike.nodes().size())
                .toList();
    }

    private static FaultPlan plan(String name, int nodes) {
        return FaultPlan.of(new Population(SMALL.apply(read(name)), nodes));
    }

    private static Workload read(String name) {
        return Workload.read(WORKLOADS.resolve(name + ".json"));
    }
}
