package coop.tidewater.lab.workload;

import java.math.BigDecimal;

/** Something that goes wrong with a share of the nodes for a while. {@link FaultPlan} decides which. */
public record Fault(double atSeconds, double forSeconds, Effect effect, BigDecimal share, Pick pick) {

    public enum Pick {
        RANDOM,
        BUSIEST,
        SITE
    }

    public sealed interface Effect {}

    /** An effect after which a node is never again counted as honest. */
    public sealed interface Lie extends Effect {}

    public record Kill() implements Effect {}

    public record PowerLoss() implements Effect {}

    public record Pause() implements Effect {}

    public record OldDisk() implements Effect {}

    public record Wipe() implements Effect {}

    public record Leave() implements Effect {}

    public record Partition() implements Effect {}

    public record Slow(double delayMillis, double loss, double megabitsPerSecond) implements Effect {}

    /** The process gets no more processor time than so many cores have. */
    public record Throttle(double cores) implements Effect {}

    /** Each sync takes so much longer. */
    public record SlowDisk(double syncMillis) implements Effect {}

    public record Clock(double offsetSeconds) implements Effect {}

    public record Fork(int branches) implements Lie {}

    public record ForkBomb() implements Lie {}

    public record Withhold() implements Lie {}

    public record Forge() implements Lie {}

    public double endSeconds() {
        // In decimal, so that a fault which starts as another ends never seems to overlap it.
        return BigDecimal.valueOf(atSeconds).add(BigDecimal.valueOf(forSeconds)).doubleValue();
    }

    public boolean isInForce(double seconds) {
        return atSeconds <= seconds && seconds < endSeconds();
    }

    /** Whether the two are the processor and the disk of the same slow hosts. */
    boolean sharesHostsWith(Fault other) {
        boolean areOneOfEach = (effect instanceof Throttle && other.effect instanceof SlowDisk)
                || (effect instanceof SlowDisk && other.effect instanceof Throttle);
        return areOneOfEach
                && atSeconds == other.atSeconds
                && forSeconds == other.forSeconds
                && share.compareTo(other.share) == 0
                && pick == other.pick;
    }

    public boolean lies() {
        return effect instanceof Lie;
    }

    /** Whether a new process takes over at its end. */
    public boolean restarts() {
        return switch (effect) {
            case Kill _, PowerLoss _, OldDisk _, Wipe _, Leave _ -> true;
            default -> false;
        };
    }

    /** The effect as a workload file spells it. */
    public String name() {
        return switch (effect) {
            case Kill _ -> "kill";
            case PowerLoss _ -> "power_loss";
            case Pause _ -> "pause";
            case OldDisk _ -> "old_disk";
            case Wipe _ -> "wipe";
            case Leave _ -> "leave";
            case Partition _ -> "partition";
            case Slow _ -> "slow";
            case Throttle _ -> "throttle";
            case SlowDisk _ -> "slow_disk";
            case Clock _ -> "clock";
            case Fork _ -> "fork";
            case ForkBomb _ -> "fork_bomb";
            case Withhold _ -> "withhold";
            case Forge _ -> "forge";
        };
    }
}
