package coop.tidewater.lab.sim;

import java.util.ArrayList;
import java.util.List;

/**
 * Draws the lost disks of a random run, and the peers that lie to those who come back. A node without its own disk
 * counts among the faulty, so the same few nodes lose theirs throughout.
 */
record RandomReturns(Dice dice, int nodes, long endMicros) {
    private static final int MAX_LOSSES = 3;

    /** @param shuffled all nodes, the faulty first, and of those first the {@code liars}, who keep their disks */
    List<Plan.Spell> draw(List<Integer> shuffled, int liars) {
        var spells = new ArrayList<Plan.Spell>();
        int tolerated = (nodes - 1) / 3;
        for (int left = dice.from(1, MAX_LOSSES); left > 0; left--) {
            List<Integer> some = shuffled.subList(Math.max(liars, dice.from(0, tolerated - 1)), tolerated);
            long fromMicros = dice.random().nextLong(2, endMicros);
            var loss = Trouble.LostDisk.Loss.values()[dice.from(0, 3)];
            if (loss == Trouble.LostDisk.Loss.OLD_COPY) {
                long copiedMicros = dice.random().nextLong(1, fromMicros);
                spells.add(new Plan.Spell(copiedMicros, copiedMicros + 1, new Trouble.Backup(some)));
            }
            long untilMicros = Math.min(endMicros, fromMicros + dice.micros(0.01, 8));
            spells.add(new Plan.Spell(fromMicros, untilMicros, new Trouble.LostDisk(some, loss)));
        }
        if (dice.chance(0.7)) {
            List<Integer> donors = shuffled.subList(tolerated, 2 * tolerated);
            spells.add(new Plan.Spell(1, endMicros, new Trouble.FalseDonors(donors)));
        }
        return spells;
    }
}
