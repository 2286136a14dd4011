package coop.tidewater.replica.mempool;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Roster;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/**
 * Where the copies of one action meet. A client without a receipt asks several nodes at once, and none of them can have
 * seen the others' events yet. So each hands the action to the same carrier, which it draws from the action itself.
 * Nodes that disagree about who is fit draw different carriers, and that costs only a copy.
 */
final class Rendezvous {
    private static final int MAX_DRAWS = 16;

    private Rendezvous() {}

    /** The id of the carrier for this meeting, counted from 0, unless hardly any node is fit. */
    static OptionalInt of(Item item, int meeting, Roster roster, IntPredicate isFit) {
        var draws = new SplittableRandom(item.tag() + meeting);
        for (int draw = 0; draw < MAX_DRAWS; draw++) {
            int id = roster.seat(draws.nextInt(roster.size())).id();
            if (isFit.test(id)) {
                return OptionalInt.of(id);
            }
        }
        return OptionalInt.empty();
    }
}
