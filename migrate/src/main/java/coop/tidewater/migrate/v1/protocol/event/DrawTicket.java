package coop.tidewater.migrate.v1.protocol.event;

import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * A witness's entry in the draw that ends a long election: its creator's BLS signature on the round. A key has exactly
 * one valid signature on a message, in one encoding, so the creator cannot choose it and nobody else can foresee it.
 */
public record DrawTicket(BlsSignature signature) {
    private static final String DOMAIN = "commons/ticket/1";

    /**
     * What is signed, with the key that also signs blocks. The roster's hash holds the epoch and every key, so liars
     * cannot each search for a key that wins rounds of its own: any new key changes the tickets of all.
     */
    public static Hash message(Hash network, Roster roster, long round) {
        var out = new Encoder().text(DOMAIN);
        network.encode(out);
        roster.hash().encode(out);
        return Hash.of(out.varint(round));
    }

    /** The lowest wins. */
    public Hash lot() {
        return Hash.of(signature.bytes());
    }

    public static Optional<DrawTicket> decodeOptional(Decoder in) {
        return in.flag() ? Optional.of(new DrawTicket(BlsSignature.decode(in))) : Optional.empty();
    }

    public static void encodeOptional(Optional<DrawTicket> ticket, Encoder out) {
        out.flag(ticket.isPresent());
        ticket.ifPresent(present -> present.signature.encode(out));
    }
}
