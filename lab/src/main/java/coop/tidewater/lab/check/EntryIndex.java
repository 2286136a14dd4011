package coop.tidewater.lab.check;

import java.util.OptionalInt;

/** Finds an action's entry by its id: open addressing, in at most 16 bytes an action. */
final class EntryIndex {
    private final ClientHistory history;
    /** An entry plus one, or 0 where there is none. Never more than half full. */
    private final int[] slots;

    EntryIndex(ClientHistory history) {
        this.history = history;
        slots = new int[Math.multiplyExact(Integer.highestOneBit(history.size() | 1), 4)];
        for (int entry = 0; entry < history.size(); entry++) {
            slots[slotOf(history.id(entry))] = entry + 1;
        }
    }

    OptionalInt find(long id) {
        int found = slots[slotOf(id)];
        return found == 0 ? OptionalInt.empty() : OptionalInt.of(found - 1);
    }

    private int slotOf(long id) {
        int mask = slots.length - 1;
        int slot = (int) id & mask;
        while (slots[slot] != 0 && history.id(slots[slot] - 1) != id) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
