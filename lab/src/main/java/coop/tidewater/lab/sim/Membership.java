package coop.tidewater.lab.sim;

import coop.tidewater.protocol.Genesis;
import java.util.List;

/**
 * Who is in a run's roster, and when.
 *
 * @param founders the nodes below this number have seats in the genesis
 * @param motions are taken one after another, none before its time
 */
record Membership(int founders, Genesis.Discipline discipline, List<Motion> motions) {
    enum Kind {
        /** Under new keys. */
        ADMIT,
        REMOVE,
        NEW_KEYS
    }

    record Motion(long micros, Kind kind, int node) {}

    static Membership of(int nodes, Genesis.Discipline discipline) {
        return new Membership(nodes, discipline, List.of());
    }
}
