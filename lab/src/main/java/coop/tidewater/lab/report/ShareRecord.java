package coop.tidewater.lab.report;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.check.Violation;
import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.crowd.Performance.Payout;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.crowd.Tally;
import java.util.List;
import java.util.Map;

/**
 * What one client machine measured and found. It has checked its own history against the final order, so this is small, however
 * long the run.
 *
 * @param plan names the workload, scaling and number of nodes that it ran
 * @param network the id of the network that it ran them against
 * @param abuses what each of the workload's abusers did from this machine
 * @param unchecked the promises that it could not check to the end, each with the reason
 */
public record ShareRecord(
        String plan,
        String network,
        Share share,
        ClientKind client,
        Tally tally,
        List<Payout> payouts,
        List<Recovery> recoveries,
        List<NodeUsage.Cost> costs,
        List<Map<String, Long>> abuses,
        long connectionsOpened,
        Order order,
        List<Violation> violations,
        Map<Promise, String> unchecked,
        StageTimes stages) {

    /** One node's return from one fault. */
    public record Recovery(int fault, double secondsToServe, double secondsToVote, double fetchedMegabytes) {}

    /**
     * The final order as this machine saw it.
     *
     * @param derived how many of its positions the ledger filled by itself
     * @param recognised how many of its actions this machine sent
     * @param landmarks the hashes of some of its blocks, by height
     */
    public record Order(long position, long derived, long recognised, Map<Long, String> landmarks) {}
}
