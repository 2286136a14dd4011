package coop.tidewater.ledger.store;

import coop.tidewater.protocol.wire.MalformedException;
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

    /** For bytes that have passed their checksums, and so are as some release wrote them. */
    public static StoreException unreadable(MalformedException cause) {
        return unexplained(
                "the ledger's checksums hold, but this release cannot read it: " + cause.getMessage(), cause);
    }

    /** For a saved block that does not come out the same when it is run again. If it is as certified, the disk is not at fault. */
    public static StoreException notReplayed(long height, boolean isAsCertified, RuntimeException cause) {
        return isAsCertified
                ? unexplained(
                        "block " + height
                                + " is on the disk as the network certified it, but this release does not arrive at it: "
                                + cause.getMessage(),
                        cause)
                : damaged("block " + height + " is not as certified: " + cause.getMessage());
    }

    static StoreException unexplained(String what, @Nullable Throwable cause) {
        return new StoreException(
                what
                        + ". Nothing is lost, and the ledger stays where it is. Start the release that last ran on this folder, and report this",
                cause,
                false);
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
