package coop.tidewater.protocol.wire;

/** Bytes from a client, a peer or a disk that are not the canonical encoding of anything. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String reason) {
        super(reason);
    }

    public static void require(boolean condition, String reason) {
        if (!condition) {
            throw new MalformedException(reason);
        }
    }
}
