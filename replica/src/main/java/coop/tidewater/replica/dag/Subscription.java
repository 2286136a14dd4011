package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static coop.tidewater.replica.Tuning.UNSUBSCRIBED_MILLIS;

import coop.tidewater.replica.peers.LinkEstimate;

/**
 * Whether this node wants its peers' events pushed. A link that is too thin for them stays full of events whose parents never come, and
 * no block gets through. So a node that is left behind on such a link follows only the blocks, which are a third shorter, until the
 * link is prompt again or its peers stop without it. Times are counted in sweeps, so a pause of this node's is none.
 *
 * <p>If it is then needed, it must pull the whole depth of the graph, which takes several round trips. So a node that may be
 * merely distant goes on listening until the floor should have passed its gap, and never stops for good. One that is
 * merely short of processor goes on too: to keep events takes a third of the time that it takes to pull and admit them.
 */
public final class Subscription {
    /** What the echoes and the events show. */
    public enum Link {
        PROMPT,
        /** All comes late, but whole. */
        DISTANT,
        CONGESTED;

        /** Any one sign of congestion also shows on a distant link, so it takes two. */
        public static Link of(LinkEstimate link, boolean areEventsBehind, boolean hasAnyFaltered) {
            if (!link.isLagging() || link.isOnlyShortOfProcessor()) {
                return PROMPT;
            }
            int signs = (link.isCongested() ? 1 : 0) + (areEventsBehind ? 1 : 0) + (hasAnyFaltered ? 1 : 0);
            return signs >= 2 ? CONGESTED : DISTANT;
        }
    }

    private final int depth;
    private boolean isOn = true;
    private long behindMillis;
    private long behindSinceRound;
    private long promptMillis;
    private long unchangedMillis;

    /** A thin link is prompt too, once it is empty. So each try that fails puts the next one off for longer. */
    private long wantedPromptMillis;

    public Subscription(int depth) {
        this.depth = depth;
    }

    public boolean isOn() {
        return isOn;
    }

    /**
     * @param certifiedRound the newest that an honest peer has certified
     * @param mayBeNeeded whether they have stopped, perhaps for want of this node
     */
    public void sweep(long highestRound, long certifiedRound, Link link, boolean mayBeNeeded) {
        boolean isBehind = isOn && link != Link.PROMPT && highestRound < certifiedRound && !mayBeNeeded;
        behindSinceRound = behindMillis == 0 ? certifiedRound : behindSinceRound;
        behindMillis = isBehind ? behindMillis + SWEEP_MILLIS : 0;
        promptMillis = link == Link.PROMPT ? promptMillis + SWEEP_MILLIS : 0;
        unchangedMillis += SWEEP_MILLIS;
        boolean isInVain = link == Link.CONGESTED || certifiedRound - behindSinceRound >= 2L * depth;
        if (behindMillis >= SLOW_MILLIS && isInVain) {
            wantedPromptMillis = Math.clamp(
                    unchangedMillis < NEEDED_MILLIS ? 2 * wantedPromptMillis : 0, SLOW_MILLIS / 2, NEEDED_MILLIS);
            turn(false);
        } else if (!isOn
                && (mayBeNeeded || promptMillis >= wantedPromptMillis || unchangedMillis >= UNSUBSCRIBED_MILLIS)) {
            turn(true);
        }
    }

    private void turn(boolean on) {
        isOn = on;
        unchangedMillis = 0;
    }
}
