package coop.tidewater.node.fuzz;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Bytes for every {@link WireType}, so that a new one is fuzzed without a specimen. An input begins with its type's index. */
final class AnyWireType {
    private static final List<WireType> TYPES = WireType.all().toList();
    private static final int TRIES_PER_TYPE = 8;

    private AnyWireType() {}

    static Stream<byte[]> seeds() {
        return IntStream.range(0, TYPES.size()).boxed().flatMap(AnyWireType::seedsOf);
    }

    private static Stream<byte[]> seedsOf(int index) {
        WireType type = TYPES.get(index);
        var values = new RandomValues(type.name().hashCode());
        Stream.Builder<byte[]> seeds = Stream.builder();
        for (int left = TRIES_PER_TYPE; left > 0; left--) {
            try {
                seeds.add(new Encoder()
                        .varint(index)
                        .raw(bytesOf(type, values.of(type.type())))
                        .toBytes());
            } catch (RandomValues.Unfit | IllegalArgumentException | MalformedException refused) {
                // Another try may give a value.
            }
        }
        return seeds.build();
    }

    /** Peers' messages may have several spellings, but what is accepted must be written in one that stays. */
    static void read(byte[] input) {
        var in = new Decoder(input);
        WireType type = TYPES.get(Math.floorMod(in.varint(), TYPES.size()));
        byte[] written =
                bytesOf(type, Decoder.whole(Arrays.copyOfRange(input, in.position(), input.length), type.decode()));
        try {
            if (!Arrays.equals(written, bytesOf(type, Decoder.whole(written, type.decode())))) {
                throw new AssertionError(type + " changes each time that it is written");
            }
        } catch (MalformedException e) {
            throw new AssertionError(type + " was accepted, and cannot be read back", e);
        }
    }

    private static byte[] bytesOf(WireType type, Object value) {
        return Specimens.bytesOf(out -> type.encode().accept(value, out));
    }
}
