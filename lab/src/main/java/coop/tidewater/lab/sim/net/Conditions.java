package coop.tidewater.lab.sim.net;

import coop.tidewater.lab.wan.Sites;

/**
 * One node's access to the network.
 *
 * @param delayMicros added to all that it sends
 * @param loss of each segment that it sends
 */
public record Conditions(long delayMicros, double loss, double megabitsUp, double megabitsDown) {
    public static final Conditions TARGET =
            new Conditions(0, Sites.LOSS, Sites.NODE_MEGABITS_PER_SECOND, Sites.NODE_MEGABITS_PER_SECOND);

    public Conditions withDelay(long micros) {
        return new Conditions(micros, loss, megabitsUp, megabitsDown);
    }

    public Conditions withLoss(double probability) {
        return new Conditions(delayMicros, probability, megabitsUp, megabitsDown);
    }

    public Conditions withUplink(double megabits) {
        return new Conditions(delayMicros, loss, megabits, megabitsDown);
    }
}
