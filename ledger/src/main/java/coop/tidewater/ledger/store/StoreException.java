package coop.tidewater.ledger.store;

import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The disk failed, or does not hold what it must. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isDamage;

    public StoreException(String reason) {
        this(reason, null, false);
    }

    public StoreException(String doing, Throwable cause) {
        this(doing + ": " + cause.getMessage(), cause, showsDamage(cause));
    }

    private StoreException(String reason, @Nullable Throwable cause, boolean isDamage) {
        super(reason, cause);
        this.isDamage = isDamage;
    }

    public static StoreException damaged(String what) {
        return new StoreException("the ledger's store is damaged: " + what, null, true);
    }

    private static boolean showsDamage(Throwable cause) {
        return switch (cause) {
            case StoreException inner -> inner.isDamage;
            case RocksDBException rocks ->
                rocks.getStatus() != null && rocks.getStatus().getCode() == Status.Code.Corruption;
            default -> false;
        };
    }

    /** Whether what was stored has changed, so that trying again cannot help. */
    public boolean isDamage() {
        return isDamage;
    }
}
