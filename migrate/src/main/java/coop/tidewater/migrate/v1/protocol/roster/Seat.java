package coop.tidewater.migrate.v1.protocol.roster;

import coop.tidewater.protocol.crypto.BlsPublicKey;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * One co-op's place in the roster.
 *
 * @param id the node's number, which stays the same from epoch to epoch
 * @param nodeKey signs the node's events, and identifies it to its peers
 * @param blockKey signs its shares of certificates
 * @param operatorKey approves changes of membership; it is not kept on the node
 * @param address where its peers reached it when it was seated, as host:port, or none. The governance has any later one
 */
public record Seat(int id, PublicKey nodeKey, BlsPublicKey blockKey, PublicKey operatorKey, String address) {
    public static final int MAX_ID = 65_535;
    public static final int MAX_ADDRESS_BYTES = 260;

    public static Seat decode(Decoder in) {
        return new Seat(
                in.varint(MAX_ID),
                PublicKey.decode(in),
                BlsPublicKey.decode(in),
                PublicKey.decode(in),
                in.text(MAX_ADDRESS_BYTES));
    }

    public void encode(Encoder out) {
        nodeKey.encode(out.varint(id));
        blockKey.encode(out);
        operatorKey.encode(out);
        out.text(address);
    }
}
