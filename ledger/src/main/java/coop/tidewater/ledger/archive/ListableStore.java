package coop.tidewater.ledger.archive;

import java.util.List;

/** A store that can say what it holds. */
public interface ListableStore extends ArchiveStore {
    /** The whole names of the objects in that folder, and of any drafts that a crash has left there. */
    List<String> namesIn(String folder);

    /** Does nothing if there is such an object, even one that has turned up since the caller looked. An empty one does not count. */
    default void putIfAbsent(String name, byte[] bytes) {
        if (size(name).orElse(0) == 0) {
            put(name, bytes);
        }
    }

    /** How much more its disk takes. */
    default long freeBytes() {
        return Long.MAX_VALUE;
    }
}
