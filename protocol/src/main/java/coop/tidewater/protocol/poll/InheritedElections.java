package coop.tidewater.protocol.poll;

import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Elections that were called before version 4, when officers could change the bylaws alone. They keep the protection that they were called
 * with. None can be seated later than 104 days after the upgrade.
 */
final class InheritedElections {
    private InheritedElections() {}

    /** A seating has voided every other, except later ones under the same bylaws. */
    static boolean stands(
            Constitution constitution,
            long space,
            long poll,
            Poll.Contest contest,
            LongFunction<Optional<Poll>> polls) {
        long seated = constitution.term() - Constitution.termOf(space, 0);
        return contest.term() == constitution.term()
                || (seated >= 0
                        && seated < poll
                        && polls.apply(seated)
                                .flatMap(Poll::election)
                                .filter(earlier -> earlier.bylaws().equals(contest.bylaws()))
                                .isPresent());
    }

    /** An amendment would have waited for this election. So no voter was asked about other bylaws, and all that rests on them is void. */
    static Constitution restoring(Constitution seated, Bylaws electing) {
        if (seated.bylaws().equals(Optional.of(electing))) {
            return seated;
        }
        long called = seated.agenda().called();
        return new Constitution(
                Optional.of(electing),
                seated.term(),
                seated.busyUntilMillis(),
                0,
                new Constitution.Agenda(called, called, Optional.empty()));
    }
}
