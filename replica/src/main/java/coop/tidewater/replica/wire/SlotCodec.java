package coop.tidewater.replica.wire;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.hashgraph.Layer;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Encodes a set of slots, none above a given round, as the creators of each round: a bit for each seat, or a short list if they are
 * few. So 300 parents take some 50 bytes where their hashes would take 10,000.
 */
final class SlotCodec {
    private SlotCodec() {}

    static void encode(long[] slots, long topRound, Encoder out) {
        encode(layersOf(slots), topRound, out);
    }

    /** The highest round first. */
    static List<Layer> layersOf(long[] slots) {
        var layers = new ArrayList<Layer>();
        for (long round = highestRoundBelow(Long.MAX_VALUE, slots);
                round >= 0;
                round = highestRoundBelow(round, slots)) {
            layers.add(new Layer(round, creatorsIn(round, slots)));
        }
        return List.copyOf(layers);
    }

    static void encode(List<Layer> layers, long topRound, Encoder out) {
        out.varint(layers.size());
        long above = topRound + 1;
        for (Layer layer : layers) {
            encodeCreators(layer.creators(), out.varint(above - 1 - layer.round()));
            above = layer.round();
        }
    }

    /** -1 if there is none. */
    static long highestRoundBelow(long limit, long[] slots) {
        long highest = -1;
        for (long slot : slots) {
            long round = Slot.roundOf(slot);
            // Rounds alternate at random, so a branch here could not be predicted.
            highest = Math.max(highest, round | ((limit - 1 - round) >> (Long.SIZE - 1)));
        }
        return highest;
    }

    private static BitSet creatorsIn(long round, long[] slots) {
        var words = new long[(Slot.MAX_CREATOR + 1) / Long.SIZE];
        for (long slot : slots) {
            int creator = Slot.creatorOf(slot);
            words[creator / Long.SIZE] |= (((Slot.roundOf(slot) ^ round) - 1) >>> (Long.SIZE - 1)) << creator;
        }
        return BitSet.valueOf(words);
    }

    /** A count and the gaps between the creators, or a count of none and then the bits. */
    private static void encodeCreators(BitSet creators, Encoder out) {
        int count = creators.cardinality();
        if (count > 1 + creators.length() / Byte.SIZE) {
            out.varint(0).bytes(creators.toByteArray());
            return;
        }
        out.varint(count);
        for (int before = -1; count > 0; count--) {
            int creator = creators.nextSetBit(before + 1);
            out.varint(creator - before - 1);
            before = creator;
        }
    }

    private static BitSet decodeCreators(Decoder in) {
        int count = in.varint(Roster.MAX_SEATS);
        if (count == 0) {
            return BitSet.valueOf(in.bytes(Roster.MAX_SEATS / Byte.SIZE));
        }
        var creators = new BitSet();
        for (int creator = -1; count > 0; count--) {
            creator += 1 + in.varint(Roster.MAX_SEATS);
            require(creator < Roster.MAX_SEATS, "a slot's creator is out of range");
            creators.set(creator);
        }
        // A set with room to spare would change when it is cloned, and other threads read this one.
        return BitSet.valueOf(creators.toLongArray());
    }

    /** The highest round first, and none that is empty. */
    static List<Layer> decodeLayers(Decoder in, long topRound) {
        require(topRound >= 0 && topRound <= Slot.MAX_ROUND, "a slot's round is out of range");
        var layers = new ArrayList<Layer>();
        long round = topRound + 1;
        for (int left = in.varint(Roster.MAX_SEATS); left > 0; left--) {
            long gap = in.varint();
            require(gap >= 0 && gap < round, "a slot's round is out of range");
            round -= 1 + gap;
            BitSet creators = decodeCreators(in);
            if (!creators.isEmpty()) {
                layers.add(new Layer(round, creators));
            }
        }
        return List.copyOf(layers);
    }

    static long[] decodeAscending(Decoder in, long topRound, int maxCount) {
        List<Layer> layers = decodeLayers(in, topRound);
        int count = countOf(layers);
        require(count <= maxCount, "there are too many slots");
        var slots = new long[count];
        int next = 0;
        for (Layer layer : layers.reversed()) {
            long[] words = layer.creators().toLongArray();
            for (int word = 0; word < words.length; word++) {
                for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                    slots[next++] = Slot.pack(word * Long.SIZE + Long.numberOfTrailingZeros(bits), layer.round(), 0);
                }
            }
        }
        return slots;
    }

    /** By ascending creator. */
    static long[] decode(Decoder in, long topRound) {
        List<Layer> layers = decodeLayers(in, topRound);
        var slots = new long[countOf(layers)];
        spellOut(layers, slots);
        return slots;
    }

    static int countOf(List<Layer> layers) {
        int count = 0;
        for (Layer layer : layers) {
            count += layer.creators().cardinality();
        }
        return count;
    }

    /** By ascending creator, none of whom may have two. A slot's place is the number of creators below its own. */
    static void spellOut(List<Layer> layers, long[] slots) {
        var creators = new BitSet();
        for (Layer layer : layers) {
            require(!creators.intersects(layer.creators()), "a creator has two slots");
            creators.or(layer.creators());
        }
        long[] all = creators.toLongArray();
        for (Layer layer : layers) {
            long[] words = layer.creators().toLongArray();
            for (int word = 0, below = 0; word < words.length; below += Long.bitCount(all[word++])) {
                for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                    int place = below + Long.bitCount(all[word] & (Long.lowestOneBit(bits) - 1));
                    slots[place] = Slot.pack(word * Long.SIZE + Long.numberOfTrailingZeros(bits), layer.round(), 0);
                }
            }
        }
    }
}
