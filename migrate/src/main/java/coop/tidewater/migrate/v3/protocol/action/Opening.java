package coop.tidewater.migrate.v3.protocol.action;

/** A sealed reference in the clear. With the payment's receipt or line, it proves to anybody what the reference was. */
public record Opening(byte[] salt, String text) {

    static final int COMMITMENT_BYTES = 20;
}
