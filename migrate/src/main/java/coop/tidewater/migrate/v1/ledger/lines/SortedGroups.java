package coop.tidewater.migrate.v1.ledger.lines;

import java.util.Iterator;

/** Groups in order of account, and then of position: a sheet, or a directory of sheets, or of other directories. */
public interface SortedGroups {

    /** It reads a sheet only when it comes to it. */
    Iterator<LineGroup> groups();
}
