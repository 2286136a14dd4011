package coop.tidewater.hashgraph;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.tidewater.hashgraph.view.Witnesses;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WitnessesTest {
    @Test
    void countingInBitsetsEqualsCountingOneByOne() {
        var random = new Random(1);
        for (int run = 0; run < 300; run++) {
            int rosterSize = 1 + random.nextInt(300);
            int threshold = Rules.supermajorityOf(rosterSize);
            int forks = 1 + random.nextInt(1 << random.nextInt(8));
            int[] favourites = random.ints(rosterSize, 0, forks).toArray();
            int[][] counts = new int[rosterSize][forks];
            List<Witnesses> sets = new ArrayList<>();
            for (int i = random.nextInt(3); i < rosterSize; i++) {
                var set = new Witnesses(rosterSize);
                for (int creator = 0; creator < rosterSize; creator++) {
                    if (random.nextInt(6) > 0) {
                        int fork = random.nextInt(5) > 0 ? favourites[creator] : random.nextInt(forks);
                        set.add(creator, fork);
                        counts[creator][fork]++;
                    }
                }
                sets.add(set);
            }
            Witnesses common = Witnesses.commonTo(threshold, sets, rosterSize);
            for (int creator = 0; creator < rosterSize; creator++) {
                for (int fork = 0; fork < forks; fork++) {
                    assertEquals(counts[creator][fork] >= threshold, common.contains(creator, fork));
                }
            }
        }
    }
}
