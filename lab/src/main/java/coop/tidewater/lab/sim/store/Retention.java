package coop.tidewater.lab.sim.store;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.replica.host.ReplayLimit;
import java.util.random.RandomGenerator;

/**
 * How the ledgers of one network look after their disks.
 *
 * @param blocksPerCheckpoint the same for all, since their snapshots must be of the same blocks
 */
public record Retention(int blocksPerCheckpoint, long historyBytes, ReplayLimit replayLimit) {
    /** Far tighter than a real network's, so that a few seconds away are enough for a snapshot, or for pruning. */
    public static Retention random(RandomGenerator random) {
        int blocks = 1 + random.nextInt(random.nextBoolean() ? 8 : 128);
        var limit = random.nextInt(4) == 0
                ? new ReplayLimit(Long.MAX_VALUE, Long.MAX_VALUE, 3_000)
                : new ReplayLimit(1 + random.nextInt(200), 1 + random.nextInt(40), 3_000);
        return new Retention(blocks, random.nextInt(3) == 0 ? 0 : Ledger.KEEP_ALL_HISTORY, limit);
    }
}
