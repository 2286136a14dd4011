package coop.tidewater.lab.load;

import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.crowd.Stage;
import coop.tidewater.lab.workload.Workload;

/**
 * How one machine's share is spread over threads: by the members' home nodes, and then by their accounts. An account stays in one
 * lane, so what its client has seen needs no lock. See journal/decisions/v4-generator.md.
 *
 * @param homes how many groups the home nodes are in
 * @param slices how many lanes each group has
 * @param connectionSets 1, or one for each group: a node reads each connection on one thread, so a heavy load needs more
 */
public record LaneLayout(Share share, int homes, int slices, int connectionSets) {
    /** A lane then rests for nine tenths of the time, which a storm of retries will need. */
    private static final int REQUESTS_OF_A_LANE = 20_000;

    /** While a fault lasts the open requests pile up, and each is sent again and again, to a node chosen from among all. */
    private static final int COST_OF_FAULTS = 12;

    private static final int ACTIONS_OF_A_CONNECTION_SET = 50_000;

    /** Each device has a policy and connections of its own, and each of its trips a timer. */
    private static final int COST_OF_A_DEVICE = 3;

    private static final int MOST_HOMES = 4;
    private static final int MOST_SLICES = 3;

    public static LaneLayout of(Workload workload, int nodes, Share share, int cores) {
        double weight = (workload.hasDevices() ? COST_OF_A_DEVICE : 1.0) / share.count();
        double actions = weight * workload.phases().get(workload.peakPhase()).rate();
        double requests = weight
                * workload.phases().stream()
                        .mapToDouble(
                                phase -> phase.rate() * (1 + phase.traffic().readsPerAction()))
                        .max()
                        .orElseThrow();
        boolean isHeavy = actions > ACTIONS_OF_A_CONNECTION_SET;
        double needed = Math.ceil(requests * (workload.faults().isEmpty() ? 1 : COST_OF_FAULTS) / REQUESTS_OF_A_LANE);
        long affordable = cores * 3L / 4;
        // Slices are even, and homes are not: so a few lanes are mostly slices.
        long wantedHomes = isHeavy || requests > REQUESTS_OF_A_LANE
                ? MOST_HOMES
                : Math.min((long) needed, affordable) / MOST_SLICES;
        int homes = Math.clamp(Math.min(wantedHomes, nodes / share.count()), 1, MOST_HOMES);
        int slices = Math.clamp(Math.min((long) Math.ceil(needed / homes), affordable / homes), 1, MOST_SLICES);
        return new LaneLayout(share, homes, slices, isHeavy && share.count() == 1 ? homes : 1);
    }

    int count() {
        return homes * slices;
    }

    /** The one whose stage plays that account of the share's. */
    int laneOf(int account, int home) {
        return account % slices * homes + home / share.count() % homes;
    }

    Stage stageOf(int lane, Stage whole) {
        return whole.narrowedTo(
                new Share(share.index() + lane % homes * share.count(), homes * share.count()),
                new Share(lane / homes, slices));
    }

    int connectionSetOf(int lane) {
        return lane % connectionSets;
    }
}
