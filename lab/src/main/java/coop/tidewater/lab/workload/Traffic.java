package coop.tidewater.lab.workload;

import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** What clients do during one phase. Every {@link Kind} has an entry in {@code mix}. {@code devices} is the share of members who use a device of their own. */
public record Traffic(
        Map<Kind, Double> mix,
        Skews zipf,
        int senders,
        PostBytes postBytes,
        double homeShare,
        double readsPerAction,
        double oldReads,
        double confirm,
        Retry retry,
        double devices,
        Hostile hostile,
        Optional<Visits> visits) {

    private static final double KEPT_SECONDS = 60;

    public enum Kind {
        TRANSFER,
        FROM_TREASURY,
        TO_TREASURY,
        POST,
        JOIN,
        ROLE
    }

    /** Zipf exponents. */
    public record Skews(double senders, double recipients, double spaces, double entryNodes) {}

    /** The length of a post's body: log-normal, rounded and clamped. */
    public record PostBytes(double median, double p99) {
        public static final int MAX_BYTES = 16_384;
        private static final double NORMAL_P99 = 2.3263478740408408;

        public int draw(RandomGenerator random) {
            double sigma = Math.log(p99 / median) / NORMAL_P99;
            return Math.clamp(Math.round(median * StrictMath.exp(sigma * random.nextGaussian())), 1, MAX_BYTES);
        }
    }

    public record Retry(double afterSeconds, int fanout, double giveUpSeconds) {}

    /** For each item, the probability that an ordinary action triggers one. */
    public record Hostile(double resubmit, double badSignature, double replay, double doubleSpend, double roleRace) {}

    /** Requests come so many at a time from one member, to one node. A device makes them in turn on one connection, and then hangs up. */
    public record Visits(int requests, double gapSeconds) {}

    /** How long a device keeps a connection that it does not use. */
    public double keptSeconds() {
        return visits.map(each -> 2 * each.gapSeconds()).orElse(KEPT_SECONDS);
    }

    public double share(Kind kind) {
        return mix.getOrDefault(kind, 0.0);
    }

    Traffic withSenders(int count) {
        return new Traffic(
                mix,
                zipf,
                count,
                postBytes,
                homeShare,
                readsPerAction,
                oldReads,
                confirm,
                retry,
                devices,
                hostile,
                visits);
    }
}
