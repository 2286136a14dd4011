package coop.tidewater.replica.host;

/**
 * The time between this node's events, which follows its processor. In a large network most of a node's work is per
 * event and not per action, so fewer and larger events buy processor time with a longer wait. That is a good trade long
 * before the processor is full: once it is, waits have no bound at all.
 */
public final class Tempo {
    /** Below full, since a node's events also cost its peers, whose processors may be slower. */
    private static final double EASY_SHARE = 0.75;

    /** It slows within a second of a peak's start, and hurries back over ten. */
    private static final double SLOWING_PER_SECOND = 5;

    private static final double QUICKENING_PER_SECOND = 0.5;

    /** So few events in the whole network cost too little to be worth saving. */
    private static final double FEW_EVENTS_PER_SECOND = 1_500;

    private double quickestMillis = 1;
    private double slowestMillis = 1;
    private double eventMillis = 1;

    public void keep(Pace pace, int rosterSize) {
        quickestMillis = pace.eventMillis();
        slowestMillis = Math.max(
                Math.max(quickestMillis, Pace.usualEventMillis(rosterSize)), 1000 * rosterSize / FEW_EVENTS_PER_SECOND);
        eventMillis = Math.clamp(eventMillis, quickestMillis, slowestMillis);
    }

    public void wasBusy(double share, long forMillis) {
        double perSecond = share > EASY_SHARE ? SLOWING_PER_SECOND : QUICKENING_PER_SECOND;
        double factor = Math.exp(perSecond * (share - EASY_SHARE) * forMillis / 1000);
        eventMillis = Math.clamp(eventMillis * factor, quickestMillis, slowestMillis);
    }

    public int eventMillis() {
        return (int) eventMillis;
    }
}
