package coop.tidewater.lab.sim;

import java.util.ArrayList;
import java.util.List;

/**
 * Draws the lost disks of a random run, and the peers that lie to those who come back. A node without its own disk
 * counts among the faulty, so the same few nodes lose theirs throughout.
 */
record RandomDiskLosses(Dice dice, int nodes, long endMicros, boolean restoresFolders) {
    private static final int MAX_LOSSES = 3;

    /** @param shuffled all nodes, the faulty first, and of those first the {@code liars}, who keep their disks */
    List<Plan.FaultWindow> draw(List<Integer> shuffled, int liars) {
        var faultWindows = new ArrayList<Plan.FaultWindow>();
        int tolerated = (nodes - 1) / 3;
        for (int left = dice.from(1, MAX_LOSSES); left > 0; left--) {
            List<Integer> some = shuffled.subList(Math.max(liars, dice.from(0, tolerated - 1)), tolerated);
            long fromMicros = dice.random().nextLong(2, endMicros);
            var loss = SimFault.LostDisk.Loss.values()[dice.from(0, 3)];
            if (loss == SimFault.LostDisk.Loss.ROLLBACK) {
                long copiedMicros = dice.random().nextLong(1, fromMicros);
                faultWindows.add(new Plan.FaultWindow(copiedMicros, copiedMicros + 1, new SimFault.Backup(some)));
                // Not by a throw of its own, which would change the rest of every seed's plan.
                loss = restoresFolders && copiedMicros % 2 == 0 ? SimFault.LostDisk.Loss.OLD_COPY : loss;
            }
            long untilMicros = Math.min(endMicros, fromMicros + dice.micros(0.01, 8));
            faultWindows.add(new Plan.FaultWindow(fromMicros, untilMicros, new SimFault.LostDisk(some, loss)));
        }
        if (dice.chance(0.7)) {
            List<Integer> servers = shuffled.subList(tolerated, 2 * tolerated);
            faultWindows.add(new Plan.FaultWindow(1, endMicros, new SimFault.LyingSyncServers(servers)));
        }
        return faultWindows;
    }
}
