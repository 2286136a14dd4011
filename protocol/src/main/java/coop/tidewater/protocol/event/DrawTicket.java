package coop.tidewater.protocol.event;

import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * An event's lot in the elections: its creator's BLS signature on the round. A key has exactly
 * one valid signature on a message, in one encoding, so the creator cannot choose it and nobody else can foresee it.
 */
public final class DrawTicket {
    private static final String DOMAIN = "commons/ticket/2";

    private final BlsSignature signature;
    private final Hash lot;

    public DrawTicket(BlsSignature signature) {
        this.signature = signature;
        this.lot = Hash.of(signature.bytes());
    }

    public BlsSignature signature() {
        return signature;
    }

    /**
     * What is signed, with the key that also signs blocks. The epoch's identity covers every key of its roster, so liars
     * cannot each search for a key that wins rounds of its own: any new key changes the tickets of all.
     */
    public static Hash message(EpochId epoch, long round) {
        var out = new Encoder().text(DOMAIN);
        epoch.hash().encode(out);
        return Hash.of(out.varint(round));
    }

    /** The lowest wins. */
    public Hash lot() {
        return lot;
    }

    public static Optional<DrawTicket> decodeOptional(Decoder in) {
        return in.flag() ? Optional.of(new DrawTicket(BlsSignature.decode(in))) : Optional.empty();
    }

    public static void encodeOptional(Optional<DrawTicket> ticket, Encoder out) {
        out.flag(ticket.isPresent());
        ticket.ifPresent(present -> present.signature.encode(out));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof DrawTicket ticket && signature.equals(ticket.signature);
    }

    @Override
    public int hashCode() {
        return signature.hashCode();
    }

    @Override
    public String toString() {
        return "ticket " + signature;
    }
}
