package coop.tidewater.lab.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A population, the traffic that it makes phase by phase, and what goes wrong meanwhile. Times are seconds from the
 * start of the first phase. Members, co-ops and spaces are numbered from 0 here, though the file counts from 1.
 *
 * @param traffic the top-level traffic fields, which shape the population; each phase carries its own
 */
public record Workload(
        String name,
        long seed,
        int members,
        int coops,
        double coopSkew,
        int spaces,
        double stateGigabytes,
        Households households,
        Traffic traffic,
        List<Phase> phases,
        List<Batch> batches,
        List<Fault> faults,
        List<Abuser> abusers) {

    /** The shares of the members who are founded with two guardians, and with a monthly rent. Both make an account's record longer. */
    public record Households(double guardians, double rents) {}

    /** A stretch of Poisson arrivals, at {@code rate} actions a second over the whole network. */
    public record Phase(double seconds, double rate, Traffic traffic) {}

    /** A pay run: each treasury from {@code firstCoop} to {@code lastCoop}, inclusive, pays each of its members. In {@code bulk}, one signature covers many payments, and {@code window} means nothing. */
    public record Batch(double atSeconds, int firstCoop, int lastCoop, int window, boolean bulk) {}

    public static Workload read(Path file) {
        try {
            return parse(Files.readString(file));
        } catch (NoSuchFileException absent) {
            throw new WorkloadException(file + ": no such file");
        } catch (IOException | WorkloadException unusable) {
            throw new WorkloadException(file + ": " + unusable.getMessage());
        }
    }

    public static Workload parse(String json) {
        return WorkloadReader.parse(json);
    }

    /** A stream of draws that depends only on the seed and its purpose, so that one use never disturbs another. */
    public SplittableRandom random(String purpose) {
        long mixed = seed;
        for (int i = 0; i < purpose.length(); i++) {
            mixed = new SplittableRandom(mixed + purpose.charAt(i)).nextLong();
        }
        return new SplittableRandom(mixed);
    }

    public Workload withPhases(List<Phase> others) {
        return new Workload(
                name,
                seed,
                members,
                coops,
                coopSkew,
                spaces,
                stateGigabytes,
                households,
                traffic,
                List.copyOf(others),
                batches,
                faults,
                abusers);
    }

    public double seconds() {
        return startSeconds(phases.size());
    }

    public double startSeconds(int phase) {
        return phases.stream().limit(phase).mapToDouble(Phase::seconds).sum();
    }

    /** The phase in force at that time; after the end, the last. */
    public int phaseAt(double seconds) {
        int phase = 0;
        while (phase + 1 < phases.size() && startSeconds(phase + 1) <= seconds) {
            phase++;
        }
        return phase;
    }

    /** The first of the phases with the highest rate. */
    public int peakPhase() {
        int peak = 0;
        for (int phase = 1; phase < phases.size(); phase++) {
            if (phases.get(phase).rate() > phases.get(peak).rate()) {
                peak = phase;
            }
        }
        return peak;
    }

    public boolean hasDevices() {
        return phases.stream().anyMatch(phase -> phase.traffic().devices() > 0);
    }

    /** When the first abuser begins; infinite if there is none. */
    public double abuseSeconds() {
        return abusers.stream().mapToDouble(Abuser::atSeconds).min().orElse(Double.POSITIVE_INFINITY);
    }

    public double longestGiveUpSeconds() {
        return phases.stream()
                .mapToDouble(phase -> phase.traffic().retry().giveUpSeconds())
                .max()
                .orElseThrow();
    }
}
