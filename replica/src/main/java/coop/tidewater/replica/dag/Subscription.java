package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

/**
 * Whether this node wants its peers' events pushed. A link that is too thin for them stays full of events whose parents never come, and
 * no block gets through. So a node that is left behind on a lagging link follows only the blocks, which are a third shorter, until the
 * link is prompt again or its peers stop without it. Speed only. Times are counted in sweeps, so a pause of this node's is none.
 */
public final class Subscription {
    private boolean isOn = true;
    private long peersRound = -1;
    private long stillMillis;
    private long behindMillis;
    private long promptMillis;
    private long onMillis;

    /** A thin link is prompt too, once it is empty. So each try that fails puts the next one off for longer. */
    private long wantedPromptMillis;

    public boolean isOn() {
        return isOn;
    }

    /** @param certifiedRound the newest that an honest peer has certified */
    public void sweep(long highestRound, long certifiedRound, boolean isLinkLagging) {
        stillMillis = certifiedRound > peersRound ? 0 : stillMillis + SWEEP_MILLIS;
        peersRound = Math.max(peersRound, certifiedRound);
        boolean mayBeNeeded = stillMillis >= STUCK_MILLIS;
        behindMillis = isLinkLagging && highestRound < certifiedRound && !mayBeNeeded ? behindMillis + SWEEP_MILLIS : 0;
        promptMillis = isLinkLagging ? 0 : promptMillis + SWEEP_MILLIS;
        onMillis = isOn ? onMillis + SWEEP_MILLIS : 0;
        if (!isOn) {
            isOn = mayBeNeeded || promptMillis >= wantedPromptMillis;
        } else if (behindMillis >= SLOW_MILLIS) {
            isOn = false;
            wantedPromptMillis =
                    Math.clamp(onMillis < NEEDED_MILLIS ? 2 * wantedPromptMillis : 0, SLOW_MILLIS / 2, NEEDED_MILLIS);
        }
    }
}
