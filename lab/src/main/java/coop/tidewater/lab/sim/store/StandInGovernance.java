package coop.tidewater.lab.sim.store;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Governance;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Suspends convicted nodes in batches, at the times that the real ledger would, and makes the changes that it is told of. */
public final class StandInGovernance {
    private final Genesis.Discipline discipline;
    private final Set<Seat> convicted = new HashSet<>();
    private final List<Seat> leaving = new ArrayList<>();
    private final List<Seat> joining = new ArrayList<>();
    private long dueMillis;
    private long restedMillis;

    public StandInGovernance(Genesis.Discipline discipline) {
        this.discipline = discipline;
    }

    /** With the next block. Only between windows. */
    public void remove(Seat seat) {
        leaving.add(seat);
    }

    /** With the next block, in place of any seat with its id. Only between windows. */
    public void admit(Seat seat) {
        joining.add(seat);
    }

    /** Hears one block's evidence, and gives the roster of the next block. */
    Roster hear(List<Evidence> evidence, Roster roster, long timeMillis) {
        if (convicted.isEmpty()) {
            dueMillis = Math.max(restedMillis, timeMillis + discipline.gatherMillis());
        }
        evidence.forEach(proof -> convicted.add(roster.seat(proof.creator())));
        if (discipline.suspends() && !convicted.isEmpty() && timeMillis >= dueMillis) {
            leaving.addAll(convicted);
            convicted.clear();
            restedMillis = timeMillis + discipline.intervalMillis();
        }
        var seats = new ArrayList<>(roster.seats());
        roster.seats().stream()
                .filter(leaving::contains)
                .limit(seats.size() - Governance.MIN_SEATS)
                .forEach(seats::remove);
        joining.forEach(seat -> seats.removeIf(old -> old.id() == seat.id()));
        seats.addAll(joining);
        seats.sort(Comparator.comparingInt(Seat::id));
        leaving.clear();
        joining.clear();
        return seats.equals(roster.seats()) ? roster : new Roster(roster.epoch() + 1, roster.version(), seats);
    }
}
