package coop.tidewater.lab.load;

import coop.tidewater.lab.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the clients measured. Tallies of different shares add up.
 *
 * @param byPhase the waits of the mix's actions, by the phase in which they were due
 * @param receiptsByPhase how many of their receipts arrived during each phase
 * @param sparedEntry of the actions first sent to a node that no fault ever hits: a healthy one may still be catching up
 * @param lateness how long after its due time the generator itself sent each request
 * @param counts hostile items sent, retries, and each kind of problem that came back
 */
public record Tally(
        List<Waits> byPhase,
        long[] receiptsByPhase,
        List<Waits> byCoop,
        Waits healthyEntry,
        Waits sparedEntry,
        List<Waits> readsByPhase,
        Waits lateness,
        Map<String, Long> counts) {
    /** Counts each action of the mix or of a batch once, however often it was refused. */
    public static final String REFUSED_FOR_QUOTA = "refused for quota";

    public static Tally empty(Workload workload) {
        int phases = workload.phases().size();
        return new Tally(
                several(phases),
                new long[phases],
                several(workload.coops()),
                new Waits(),
                new Waits(),
                several(phases),
                new Waits(),
                new TreeMap<>());
    }

    public void add(Tally other) {
        for (int phase = 0; phase < byPhase.size(); phase++) {
            byPhase.get(phase).add(other.byPhase.get(phase));
            readsByPhase.get(phase).add(other.readsByPhase.get(phase));
            receiptsByPhase[phase] += other.receiptsByPhase[phase];
        }
        for (int coop = 0; coop < byCoop.size(); coop++) {
            byCoop.get(coop).add(other.byCoop.get(coop));
        }
        healthyEntry.add(other.healthyEntry);
        sparedEntry.add(other.sparedEntry);
        lateness.add(other.lateness);
        other.counts.forEach((what, count) -> counts.merge(what, count, Long::sum));
    }

    void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    private static List<Waits> several(int count) {
        return Stream.generate(Waits::new).limit(count).toList();
    }
}
