package coop.tidewater.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final FairQueue<List<FairShare>> queue = new FairQueue<>();

    @Test
    void sharesGetCostByTheirWeightsHoweverManyLinesTheyHave() {
        List<FairShare> heavy = List.of(new FairShare("heavy", 3), FairShare.equal(0));
        add(heavy, 1_000);
        IntStream.range(0, 100).forEach(line -> add(List.of(FairShare.equal("many"), FairShare.equal(line)), 10));

        var served = serve(700, path -> path.equals(heavy) ? 1 : 2);

        assertThat(Collections.frequency(served, heavy)).isBetween(598, 602);
    }

    @Test
    void aNewcomerDoesNotWaitForOthersBacklog() {
        IntStream.range(0, 500).forEach(line -> add(pathOf(line), 10));
        serve(1_000, _ -> 1);

        add(pathOf("new"), 1);

        assertThat(serve(1, _ -> 1)).containsExactly(pathOf("new"));
    }

    @Test
    void aDebtOutlastsAnEmptyLine() {
        add(pathOf("thrifty"), 1_000);
        queue.charge(pathOf("costly"), 100);
        serve(10, _ -> 1);

        add(pathOf("costly"), 1);

        assertThat(serve(40, _ -> 1)).doesNotContain(pathOf("costly"));
        assertThat(serve(60, _ -> 1)).contains(pathOf("costly"));
    }

    @Test
    void endlessNewcomersStarveNobody() {
        add(pathOf("old"), 1_000);
        var served = new ArrayList<List<FairShare>>();
        for (int newcomer = 0; newcomer < 1_000; newcomer++) {
            add(pathOf(newcomer), 1);
            served.addAll(serve(1, _ -> 1));
        }
        assertThat(Collections.frequency(served, pathOf("old"))).isGreaterThan(10);
    }

    /** Each is charged again after its turn, as a connection is for writing its answer, and never comes back. */
    @Test
    void endlessNewcomersAreForgottenThoughTheyLeaveInDebt() {
        var keys = new ArrayList<WeakReference<Object>>();
        for (int newcomer = 0; newcomer < 100_000; newcomer++) {
            var key = new Object();
            keys.add(new WeakReference<>(key));
            add(pathOf(key), 1);
            queue.charge(serve(1, _ -> 1).getFirst(), 10);
        }

        System.gc();
        assertThat(keys.stream().filter(key -> !key.refersTo(null)).count()).isLessThan(10_000);
        assertThat(queue.isEmpty()).isTrue();
    }

    private static List<FairShare> pathOf(Object key) {
        return List.of(FairShare.equal(key));
    }

    private void add(List<FairShare> path, int count) {
        IntStream.range(0, count).forEach(_ -> queue.add(path, path));
    }

    private List<List<FairShare>> serve(int count, ToDoubleFunction<List<FairShare>> cost) {
        var served = new ArrayList<List<FairShare>>();
        while (served.size() < count) {
            served.add(queue.remove());
            queue.charge(served.getLast(), cost.applyAsDouble(served.getLast()));
        }
        return served;
    }
}
