package coop.tidewater.replica.history;

import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/**
 * How safe sealed history is, as one seat sees it.
 *
 * @param awaited what this seat must still get before it is back
 * @param unimported those of the unsealed periods that still rest on version 1's archives
 * @param lacking sealed periods of which it does not have its shards
 * @param lost those of them of which too few shards are left, though every seat answers
 * @param uncopied released periods that it is to have whole, and has yet to look at or to fetch
 * @param failingSeats do not give cells that they have said that they hold
 * @param periodsByMargin by how many more holders could be lost
 */
public record HistoryHealth(
        Optional<String> awaited,
        long unsealed,
        long unimported,
        long lacking,
        long lost,
        long uncopied,
        Set<Integer> failingSeats,
        SortedMap<Integer, Long> periodsByMargin) {
    public static final HistoryHealth UNKNOWN = new HistoryHealth(
            Optional.of("a look at its shards of history"), 0, 0, 0, 0, 0, Set.of(), Collections.emptySortedMap());

    /** Whether the seat has looked at every period. */
    public boolean isKnown() {
        return !awaited.equals(UNKNOWN.awaited);
    }
}
