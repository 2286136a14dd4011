package coop.tidewater.migrate.v1.protocol.proof;

import coop.tidewater.migrate.v1.protocol.Genesis;
import coop.tidewater.migrate.v1.protocol.block.BlockHeader;
import coop.tidewater.migrate.v1.protocol.block.Certificate;
import coop.tidewater.migrate.v1.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/** The block that a read reflects: a certified one, or the genesis, which has no certificate. */
public record Anchor(BlockHeader header, Optional<Certificate> certificate) {
    public static Anchor of(Genesis genesis) {
        return new Anchor(genesis.header(), Optional.empty());
    }

    public static Anchor of(CertifiedHeader certified) {
        return new Anchor(certified.header(), Optional.of(certified.certificate()));
    }

    public static Anchor decode(Decoder in) {
        return new Anchor(BlockHeader.decode(in), in.flag() ? Optional.of(Certificate.decode(in)) : Optional.empty());
    }

    public void encode(Encoder out) {
        header.encode(out);
        out.flag(certificate.isPresent());
        certificate.ifPresent(signatures -> signatures.encode(out));
    }
}
