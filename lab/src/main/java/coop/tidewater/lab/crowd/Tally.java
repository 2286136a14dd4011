package coop.tidewater.lab.crowd;

import coop.tidewater.lab.workload.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the clients measured. Tallies of different shares add up.
 *
 * @param byPhase the waits of the mix's actions, by the phase in which they were due
 * @param receiptsByPhase how many of their receipts arrived during each phase
 * @param sparedEntry of the actions first sent to a node that no fault ever hits: a healthy one may still be catching up
 * @param watchedEntry of those first sent to the {@linkplain Variation#watchedNode watched node}
 * @param bySecond by the whole second in which they were due
 * @param lateness how long after its due time the generator itself sent each request
 * @param counts hostile items sent, retries, and each kind of problem that came back
 */
public record Tally(
        List<Waits> byPhase,
        long[] receiptsByPhase,
        long[] receiptsBySecond,
        List<Waits> byCoop,
        Waits healthyEntry,
        Waits sparedEntry,
        Waits watchedEntry,
        List<Waits> bySecond,
        List<Waits> readsByPhase,
        Waits lateness,
        Map<String, Long> counts) {
    /** Counts each action of the mix or of a batch once, however often it was refused. */
    public static final String REFUSED_FOR_QUOTA = "refused for quota";

    /** Requests that the runner gave up unsent, and retries that it put off, to stay within its memory. */
    public static final String UNSENT = "requests that the runner had no room for";

    public static final String RETRIES_WITHHELD = "retries that the runner had no room for";
    public static final String FULL_SECONDS = "seconds in which a client machine's processor was full";
    public static final String BUSY_THREAD_SECONDS = "seconds in which a thread of the runner had no rest";

    /** Every socket that the runner may have was awaiting an answer, or the system had no port or descriptor left. */
    public static final String NO_SOCKET = "devices' requests that found no socket";

    /** Each is a handshake that the workload does not ask for. */
    public static final String REOPENED = "connections opened again, since the runner had no socket to keep them";

    public static final String RETRIES = "retries";
    public static final String RETRIES_LATE = "retries over a second late";

    /** Only a run with archives has this one. */
    public static final String ARCHIVES_BEHIND = "archives over a minute behind when the load ended";

    /** Of the receipts that were fetched again for P8, those whose blocks no node kept. */
    public static final String RECEIPTS_FROM_ARCHIVES = "old receipts that only archives had";

    public static Tally empty(Workload workload) {
        int phases = workload.phases().size();
        return new Tally(
                several(phases),
                new long[phases],
                new long[(int) workload.seconds() + 1],
                several(workload.coops()),
                new Waits(),
                new Waits(),
                new Waits(),
                several((int) workload.seconds() + 1),
                several(phases),
                new Waits(),
                new TreeMap<>());
    }

    public void add(Tally other) {
        addEach(byPhase, other.byPhase);
        addEach(readsByPhase, other.readsByPhase);
        addEach(byCoop, other.byCoop);
        addEach(bySecond, other.bySecond);
        Arrays.setAll(receiptsByPhase, phase -> receiptsByPhase[phase] + other.receiptsByPhase[phase]);
        Arrays.setAll(receiptsBySecond, second -> receiptsBySecond[second] + other.receiptsBySecond[second]);
        watchedEntry.add(other.watchedEntry);
        healthyEntry.add(other.healthyEntry);
        sparedEntry.add(other.sparedEntry);
        lateness.add(other.lateness);
        other.counts.forEach((what, count) -> counts.merge(what, count, Long::sum));
    }

    public double worstCoopP99Millis() {
        return byCoop.stream().mapToDouble(coop -> coop.millisAt(99)).max().orElse(0);
    }

    public double worstCoopP999Millis() {
        return byCoop.stream()
                .mapToDouble(coop -> coop.millisAtPerMille(999))
                .max()
                .orElse(0);
    }

    /** Of the mix's actions so far. */
    public long receipts() {
        return byPhase.stream().mapToLong(Waits::receipted).sum();
    }

    void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    private static void addEach(List<Waits> sums, List<Waits> more) {
        IntStream.range(0, sums.size()).forEach(index -> sums.get(index).add(more.get(index)));
    }

    private static List<Waits> several(int count) {
        return Stream.generate(Waits::new).limit(count).toList();
    }

    /** Whether no action or read was given up, and every payee was paid. */
    public boolean servedEverybody(List<Performance.Payout> payouts) {
        return Stream.of(byPhase, readsByPhase).map(Waits::sum).allMatch(waits -> waits.givenUp() == 0)
                && payouts.stream().allMatch(payout -> payout.paid() == payout.payees());
    }
}
