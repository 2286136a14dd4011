package coop.tidewater.lab.sim.store;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Governance;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Suspends convicted nodes in batches, at the times that the real ledger would. */
final class StandInCourt {
    private final Genesis.Discipline discipline;
    private final Set<Seat> convicted = new HashSet<>();
    private long dueMillis;
    private long restedMillis;

    StandInCourt(Genesis.Discipline discipline) {
        this.discipline = discipline;
    }

    /** Hears one block's evidence, and gives the roster of the next block. */
    Roster hear(List<Evidence> evidence, Roster roster, long timeMillis) {
        if (convicted.isEmpty()) {
            dueMillis = Math.max(restedMillis, timeMillis + discipline.gatherMillis());
        }
        evidence.forEach(proof -> convicted.add(roster.seat(proof.creator())));
        if (!discipline.suspends() || convicted.isEmpty() || timeMillis < dueMillis) {
            return roster;
        }
        var seats = new ArrayList<>(roster.seats());
        roster.seats().stream()
                .filter(convicted::contains)
                .limit(seats.size() - Governance.MIN_SEATS)
                .forEach(seats::remove);
        convicted.clear();
        restedMillis = timeMillis + discipline.intervalMillis();
        return seats.size() == roster.size() ? roster : new Roster(roster.epoch() + 1, seats);
    }
}
