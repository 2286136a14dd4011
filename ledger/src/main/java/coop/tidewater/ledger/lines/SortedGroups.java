package coop.tidewater.ledger.lines;

import java.util.Iterator;
import java.util.Optional;
import java.util.OptionalLong;

/** Groups in order of account, and then of position: a sheet, or a directory of sheets, or of other directories. */
public interface SortedGroups {
    /** The account's last group whose lines begin at or below this position. */
    Optional<LineGroup> reaching(long account, long position);

    Optional<LineGroup> firstOf(long account);

    /** The position of the action that the account signed with this number. */
    OptionalLong positionOf(long account, long number);

    /** It reads a sheet only when it comes to it. */
    Iterator<LineGroup> groups();
}
