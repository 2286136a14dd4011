package coop.tidewater.protocol.block;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** A block's header with its certificate: what every receipt and every read hangs from. */
public record CertifiedHeader(BlockHeader header, Certificate certificate) {

    public static CertifiedHeader decode(Decoder in) {
        return new CertifiedHeader(BlockHeader.decode(in), Certificate.decode(in));
    }

    public void encode(Encoder out) {
        header.encode(out);
        certificate.encode(out);
    }
}
