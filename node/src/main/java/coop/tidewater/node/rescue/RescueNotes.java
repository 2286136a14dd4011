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
 * @param offerMillis when it made that offer, by its own clock
 * @param plan the one plan that it has endorsed since that offer
 */
record RescueNotes(Hash offer, long offerMillis, Hash plan) {
    static RescueNotes read(DataFolder data) throws IOException {
        return data.read(DataFolder.RescueFile.NOTES)
                .map(bytes ->
                        Decoder.whole(bytes, in -> new RescueNotes(Hash.decode(in), in.varint(), Hash.decode(in))))
                .orElse(new RescueNotes(Hash.ZERO, 0, Hash.ZERO));
    }

    boolean offered(RescuePlan candidate, int id) {
        return !offer.equals(Hash.ZERO) && offer.equals(candidate.offers().get(id));
    }

    /** One plan for each offer, so the plans that a node endorses have rising times. */
    boolean mayEndorse(Hash candidate) {
        return plan.equals(Hash.ZERO) || plan.equals(candidate);
    }

    void write(DataFolder data) throws IOException {
        var out = new Encoder();
        offer.encode(out);
        plan.encode(out.varint(offerMillis));
        data.write(DataFolder.RescueFile.NOTES, out.toBytes());
    }
}
