package coop.tidewater.node.core.outbox;

import coop.tidewater.node.core.shared.Context;
import coop.tidewater.node.core.shared.Rate;

/**
 * Keeps pay runs from filling the network. A bulk sender goes faster until something is refused, so if nothing were
 * refused until the queues were full, every member would wait behind them. Instead a few bulk actions are refused early
 * and at random. The busiest senders are the likeliest to be hit, and one refusal is enough to slow a sender.
 */
final class Brake {
    /** Somewhat above the peak that the network is built for. The rate warns a round trip before any queue does. */
    private static final Ramp ACTIONS_PER_SECOND = new Ramp(44_000, 60_000);

    /** For machines or links that cannot do as much. */
    private static final Ramp QUEUED_MILLIS = new Ramp(300, 800);

    private static final double LEAST_CHANCE = 1e-5;
    private static final double MOST_CHANCE = 0.02;

    private record Ramp(double from, double to) {
        double chance(double value) {
            double part = Math.min(1, (value - from) / (to - from));
            return part < 0 ? 0 : LEAST_CHANCE * Math.pow(MOST_CHANCE / LEAST_CHANCE, part);
        }
    }

    private final Context context;
    private final Rate networkItems = new Rate();

    Brake(Context context) {
        this.context = context;
    }

    void sawItems(int count) {
        networkItems.add(context.nowMillis(), count);
    }

    boolean refuses(long queuedMillis) {
        double chance = Math.max(
                ACTIONS_PER_SECOND.chance(networkItems.perSecond(context.nowMillis())),
                QUEUED_MILLIS.chance((double) queuedMillis));
        return chance > 0 && context.random().nextDouble() < chance;
    }
}
