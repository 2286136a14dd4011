package coop.tidewater.lab.sim;

import coop.tidewater.replica.host.Counters.Mark;
import java.util.List;

/** What a sweep must be seen to have run. A pass says nothing of a path that no seed took. */
enum RarePath {
    DRAWS(Mark.ROUNDS_DRAWN),
    STALE_EVENTS(Mark.EVENTS_STALE),
    PRUNING(Mark.EVENTS_PRUNED),
    REPAIR(Mark.EVENTS_PULLED, Mark.EVENTS_PULLED_WHOLE),
    FORKS(Mark.FORKERS_FOUND),
    ROSTER_CHANGES(Mark.EPOCHS_ENTERED),
    COUNTERSIGNING(Mark.BLOCKS_COUNTERSIGNED),
    SNAPSHOTS(Mark.SNAPSHOTS_RESTORED),
    LYING_SERVING_PEERS(Mark.PIECES_FORGED, Mark.BLOCKS_REJECTED);

    @SuppressWarnings("ImmutableEnumChecker") // List.of gives an immutable list.
    private final List<Mark> signs;

    RarePath(Mark... signs) {
        this.signs = List.of(signs);
    }

    boolean ranIn(Counts counts) {
        return signs.stream().anyMatch(sign -> counts.of(sign) > 0);
    }
}
