package coop.tidewater.hashgraph;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.EventRef;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An event's parents, where each is the first in its slot: its creator's own, and then the others by creator. The list is only a view of
 * the rounds' tables of names, so it takes no pass over the parents to make or to admit, and gives the collector none to trace. A name in those
 * tables never changes, so any thread may read it.
 */
public final class LayeredParents extends AbstractList<EventRef> {
    private final List<Layer> layers;
    private final @Nullable EventRef[][] namesByLayer;

    /** A bit for each creator that has a parent here. */
    private final long[] creators;

    private final int size;

    /** The child's creator, or -1 if it has no self-parent. */
    private final int self;

    /** The rounds hold an event in each of these slots. */
    LayeredParents(List<Layer> layers, int childsCreator, Rounds rounds) {
        this.layers = layers;
        namesByLayer = new EventRef[layers.size()][];
        var all = new BitSet(rounds.rosterSize());
        for (int layer = 0; layer < layers.size(); layer++) {
            namesByLayer[layer] = rounds.get(layers.get(layer).round()).firstRefs();
            all.or(layers.get(layer).creators());
        }
        creators = all.toLongArray();
        size = all.cardinality();
        self = all.get(childsCreator) ? childsCreator : -1;
    }

    List<Layer> layers() {
        return layers;
    }

    /** Whether these are the very rounds that it is a view of, and none of its own has been pruned. */
    boolean isAViewOf(Rounds rounds) {
        for (int layer = 0; layer < layers.size(); layer++) {
            Round round = rounds.find(layers.get(layer).round());
            if (round == null || round.firstRefs() != namesByLayer[layer]) {
                return false;
            }
        }
        return true;
    }

    /** As {@code Event.fingerprintOf}. Each run of neighbouring creators is one copy. */
    Hash fingerprintIn(Rounds rounds, byte[] scratch) {
        for (Layer layer : layers) {
            byte[] hashes = rounds.get(layer.round()).firstHashes();
            BitSet some = layer.creators();
            for (int from = some.nextSetBit(0); from >= 0; ) {
                int to = some.nextClearBit(from);
                System.arraycopy(
                        hashes, from * Hash.BYTES, scratch, countBelow(from) * Hash.BYTES, (to - from) * Hash.BYTES);
                from = some.nextSetBit(to);
            }
        }
        if (self >= 0) {
            System.arraycopy(scratch, 0, scratch, Hash.BYTES, countBelow(self) * Hash.BYTES);
            parentBy(self).hash().copyTo(scratch, 0);
        }
        return Hash.of(scratch, 0, size * Hash.BYTES);
    }

    private int countBelow(int creator) {
        int count = Long.bitCount(creators[creator / Long.SIZE] & ((1L << creator) - 1));
        for (int word = 0; word < creator / Long.SIZE; word++) {
            count += Long.bitCount(creators[word]);
        }
        return count;
    }

    private EventRef parentBy(int creator) {
        int layer = 0;
        while (!layers.get(layer).creators().get(creator)) {
            layer++;
        }
        return Objects.requireNonNull(namesByLayer[layer][creator]);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public EventRef get(int place) {
        Objects.checkIndex(place, size);
        if (self >= 0 && place == 0) {
            return parentBy(self);
        }
        int below = self >= 0 && place <= countBelow(self) ? place - 1 : place;
        int word = 0;
        for (; below >= Long.bitCount(creators[word]); word++) {
            below -= Long.bitCount(creators[word]);
        }
        return parentBy(word * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << below, creators[word])));
    }

    @Override
    public Iterator<EventRef> iterator() {
        return Arrays.asList(spelledOut()).iterator();
    }

    /** Layer by layer, since to find each parent's layer would take several times as long. */
    private EventRef[] spelledOut() {
        var parents = new EventRef[size];
        for (int layer = 0; layer < layers.size(); layer++) {
            BitSet some = layers.get(layer).creators();
            for (int from = some.nextSetBit(0); from >= 0; ) {
                int to = some.nextClearBit(from);
                System.arraycopy(namesByLayer[layer], from, parents, countBelow(from), to - from);
                from = some.nextSetBit(to);
            }
        }
        if (self >= 0) {
            System.arraycopy(parents, 0, parents, 1, countBelow(self));
            parents[0] = parentBy(self);
        }
        return parents;
    }
}
