package coop.tidewater.protocol.proof;

/** An answer that is well formed, but does not prove what it claims. */
public final class UnprovedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnprovedException(String reason) {
        super(reason);
    }

    public static void check(boolean condition, String reason) {
        if (!condition) {
            throw new UnprovedException(reason);
        }
    }
}
