package coop.tidewater.ledger.archive;

import java.util.List;

/** A store that can say what it holds. */
public interface ListableStore extends ArchiveStore {
    /** The whole names of the objects in that folder, and of any drafts that a crash has left there. */
    List<String> namesIn(String folder);

    /** How much more its disk takes. */
    default long freeBytes() {
        return Long.MAX_VALUE;
    }
}
