package coop.tidewater.ledger.lines;

import java.util.Optional;

/** Somewhere that keeps lines, in volumes that each cover a range of positions. What it gives is not proved. */
public interface LineSource {
    /** The volume that covers this position, if it is kept here. */
    Optional<SortedGroups> volumeAt(long position);
}
