package coop.tidewater.protocol.roster;

import java.util.List;
import java.util.stream.Stream;

/**
 * The history that a network is in, and those that its rescues have ended on the way there.
 *
 * @param ended the oldest first. One that a rescue has given up whole is not among them
 */
public record Histories(List<HistoryId> ended, HistoryId current) {
    public static final Histories UNRESCUED = new Histories(List.of(), HistoryId.FIRST);

    Histories then(HistoryId next) {
        return new Histories(Stream.concat(ended.stream(), Stream.of(current)).toList(), next);
    }

    /** That is final. Of one that is neither ended nor current, it may only be that this side has not heard yet. */
    public boolean hasEnded(HistoryId history) {
        return ended.contains(history);
    }
}
