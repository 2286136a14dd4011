package coop.tidewater.node.net;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.net.ProtocolException;
import java.util.stream.Stream;

/** Lets the fuzzer reach a link's first frame. */
public final class HelloFuzzing {
    private HelloFuzzing() {}

    public static Stream<byte[]> seeds() {
        var out = new Encoder();
        Hello.encode(Hash.ZERO, out);
        return Stream.of(out.toBytes());
    }

    public static void read(byte[] input) {
        try {
            Hello.check(new Decoder(input), Hash.ZERO);
        } catch (ProtocolException e) {
            throw new MalformedException(e.getMessage());
        }
    }
}
