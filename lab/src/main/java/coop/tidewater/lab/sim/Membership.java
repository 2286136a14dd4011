package coop.tidewater.lab.sim;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who is in a run's roster, and when.
 *
 * @param founders the nodes below this number have seats in the genesis
 * @param motions are taken one after another, none before its time
 * @param foundingVersion is in the genesis, so it changes every ticket of a run
 */
record Membership(int founders, Genesis.Discipline discipline, List<Motion> motions, int foundingVersion) {
    enum Kind {
        /** Under new keys. */
        ADMIT,
        REMOVE,
        NEW_KEYS,
        /** It starts again at another address, and its operator then says so. */
        MOVE,
        /** All nodes take a later release in turn, and this one only once it has met the new version. */
        UPGRADE
    }

    record Motion(long micros, Kind kind, int node) {}

    Membership(int founders, Genesis.Discipline discipline, List<Motion> motions) {
        this(founders, discipline, motions, Version.oldest());
    }

    boolean isUpgraded() {
        return motions.stream().anyMatch(motion -> motion.kind() == Kind.UPGRADE);
    }

    Membership foundedIn(int version) {
        return new Membership(founders, discipline, motions, version);
    }

    Membership with(List<Motion> more) {
        return new Membership(
                founders,
                discipline,
                Stream.concat(motions.stream(), more.stream()).toList(),
                foundingVersion);
    }

    static Membership of(int nodes, Genesis.Discipline discipline) {
        return new Membership(nodes, discipline, List.of(), Version.newest());
    }
}
