package coop.tidewater.lab.workload;

import coop.tidewater.lab.workload.Workload.Batch;
import coop.tidewater.lab.workload.Workload.Phase;
import java.math.BigDecimal;
import java.util.OptionalDouble;

/** The runner's options that shrink or stretch a workload. {@code stateGigabytes}, if given, replaces the file's. */
public record Scaling(double rateFactor, double memberFactor, double timeFactor, OptionalDouble stateGigabytes) {
    public static final Scaling NONE = new Scaling(1, 1, 1, OptionalDouble.empty());

    public Scaling {
        requirePositive(rateFactor, "--rate-factor");
        requirePositive(memberFactor, "--member-factor");
        requirePositive(timeFactor, "--time-factor");
        if (stateGigabytes.stream().anyMatch(size -> size < 0 || !Double.isFinite(size))) {
            throw new WorkloadException("--state-gb must be a number, 0 or above");
        }
    }

    public Workload apply(Workload workload) {
        return new Workload(
                workload.name(),
                workload.seed(),
                count(workload.members(), memberFactor),
                workload.coops(),
                workload.coopSkew(),
                count(workload.spaces(), memberFactor),
                stateGigabytes.orElse(times(workload.stateGigabytes(), memberFactor)),
                workload.households(),
                scale(workload.traffic()),
                workload.phases().stream().map(this::scale).toList(),
                workload.batches().stream().map(this::scale).toList(),
                workload.faults().stream().map(this::scale).toList(),
                workload.abusers().stream().map(this::scale).toList());
    }

    private Traffic scale(Traffic traffic) {
        return traffic.withSenders(count(traffic.senders(), memberFactor));
    }

    private Phase scale(Phase phase) {
        return new Phase(times(phase.seconds(), timeFactor), times(phase.rate(), rateFactor), scale(phase.traffic()));
    }

    private Batch scale(Batch batch) {
        return new Batch(
                times(batch.atSeconds(), timeFactor),
                batch.firstCoop(),
                batch.lastCoop(),
                count(batch.window(), rateFactor),
                batch.bulk());
    }

    private Fault scale(Fault fault) {
        return new Fault(
                times(fault.atSeconds(), timeFactor),
                times(fault.forSeconds(), timeFactor),
                fault.effect(),
                fault.share(),
                fault.pick());
    }

    private Abuser scale(Abuser abuser) {
        return new Abuser(
                times(abuser.atSeconds(), timeFactor),
                times(abuser.forSeconds(), timeFactor),
                abuser.attack(),
                abuser.share());
    }

    private static int count(int count, double factor) {
        return Math.clamp(Math.round(times(count, factor)), 1, Integer.MAX_VALUE);
    }

    private static double times(double value, double factor) {
        return BigDecimal.valueOf(value).multiply(BigDecimal.valueOf(factor)).doubleValue();
    }

    private static void requirePositive(double factor, String option) {
        if (factor <= 0 || !Double.isFinite(factor)) {
            throw new WorkloadException(option + " must be a number above 0");
        }
    }
}
