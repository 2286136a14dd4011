package coop.tidewater.node.rescue;

import coop.tidewater.node.config.DataFolder;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;

/**
 * What a node has said since it last ran, kept where nobody else can write. Each is {@link Hash#ZERO} until it has.
 *
 * @param offer the digest of its newest offer
 * @param plan the one plan that it has endorsed since that offer
 */
record RescueNotes(Hash offer, Hash plan) {
    static RescueNotes read(DataFolder data) throws IOException {
        return data.read(DataFolder.RescueFile.NOTES)
                .map(bytes -> Decoder.whole(bytes, in -> new RescueNotes(Hash.decode(in), Hash.decode(in))))
                .orElse(new RescueNotes(Hash.ZERO, Hash.ZERO));
    }

    boolean offered(RescuePlan candidate, int id) {
        return !offer.equals(Hash.ZERO) && offer.equals(candidate.offers().get(id));
    }

    /** One plan for each offer. A plan names the offers, so no two nodes can endorse two plans in opposite orders. */
    boolean mayEndorse(Hash candidate) {
        return plan.equals(Hash.ZERO) || plan.equals(candidate);
    }

    void write(DataFolder data) throws IOException {
        var out = new Encoder();
        offer.encode(out);
        plan.encode(out);
        data.write(DataFolder.RescueFile.NOTES, out.toBytes());
    }
}
