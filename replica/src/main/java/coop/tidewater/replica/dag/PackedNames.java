package coop.tidewater.replica.dag;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.EventRef;
import java.nio.LongBuffer;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;

/** The parents of an event at the floor, in one array. They may all be made up, and as objects would take nearly twice the memory. */
final class PackedNames extends AbstractList<EventRef> implements RandomAccess {
    private static final int WORDS = 5;

    static final int NAME_BYTES = WORDS * Long.BYTES;

    private final long[] words;

    PackedNames(EventRef[] names) {
        var out = LongBuffer.allocate(WORDS * names.length);
        for (EventRef name : names) {
            Hash hash = name.hash();
            out.put(name.packedSlot())
                    .put(hash.first())
                    .put(hash.second())
                    .put(hash.third())
                    .put(hash.fourth());
        }
        words = out.array();
    }

    @Override
    public EventRef get(int index) {
        int at = WORDS * Objects.checkIndex(index, size());
        return new EventRef(words[at], new Hash(words[at + 1], words[at + 2], words[at + 3], words[at + 4]));
    }

    @Override
    public int size() {
        return words.length / WORDS;
    }
}
