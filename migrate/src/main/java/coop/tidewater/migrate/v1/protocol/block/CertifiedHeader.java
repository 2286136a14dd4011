package coop.tidewater.migrate.v1.protocol.block;

import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** A block's header with its certificate: what every receipt and every read hangs from. */
public record CertifiedHeader(BlockHeader header, Certificate certificate) {
    public boolean holds(Hash network, Roster roster) {
        return header.epoch() == roster.epoch() && certificate.certifies(header.hash(network), roster);
    }

    public static CertifiedHeader decode(Decoder in) {
        return new CertifiedHeader(BlockHeader.decode(in), Certificate.decode(in));
    }

    public void encode(Encoder out) {
        header.encode(out);
        certificate.encode(out);
    }
}
