package coop.tidewater.migrate;

import coop.tidewater.migrate.v1.protocol.Genesis;
import coop.tidewater.migrate.v1.protocol.block.Block;
import coop.tidewater.migrate.v1.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.function.Consumer;
import java.util.function.Function;

/** Takes a value from a frozen type to its live twin, or back, through the bytes that they share. */
final class Recode {
    private Recode() {}

    static <T> T as(Consumer<Encoder> value, Function<Decoder, T> twin) {
        var out = new Encoder();
        value.accept(out);
        return Decoder.whole(out.toBytes(), twin);
    }

    static Genesis frozenGenesis(Consumer<Encoder> live) {
        return as(live, Genesis::decode);
    }

    static Block frozenBlock(Consumer<Encoder> live) {
        return as(live, Block::decode);
    }

    static CertifiedHeader frozenHeader(Consumer<Encoder> live) {
        return as(live, CertifiedHeader::decode);
    }
}
