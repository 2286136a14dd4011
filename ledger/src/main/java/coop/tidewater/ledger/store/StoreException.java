package coop.tidewater.ledger.store;

/** The disk failed, or does not hold what it must. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StoreException(String reason) {
        super(reason);
    }

    public StoreException(String doing, Throwable cause) {
        super(doing + ": " + cause.getMessage(), cause);
    }

    public static StoreException damaged(String what) {
        return new StoreException("the ledger's store is damaged: " + what);
    }
}
