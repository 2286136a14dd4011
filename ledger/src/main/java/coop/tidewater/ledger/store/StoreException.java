package coop.tidewater.ledger.store;

import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The disk failed, or does not hold what it must. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private enum Kind {
        ERROR,
        DAMAGE,
        UNEXPLAINED
    }

    private final Kind kind;

    public StoreException(String reason) {
        this(reason, null, Kind.UNEXPLAINED);
    }

    public StoreException(String doing, Throwable cause) {
        this(doing + ": " + cause.getMessage(), cause, kindOf(cause));
    }

    private StoreException(String reason, @Nullable Throwable cause, Kind kind) {
        super(reason, cause);
        this.kind = kind;
    }

    public static StoreException damaged(String what) {
        return new StoreException("the ledger's store is damaged: " + what, null, Kind.DAMAGE);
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
                Kind.UNEXPLAINED);
    }

    private static Kind kindOf(Throwable cause) {
        return switch (cause) {
            case StoreException inner -> inner.kind;
            case RocksDBException rocks -> showsDamage(rocks) ? Kind.DAMAGE : Kind.ERROR;
            case IOException _, UncheckedIOException _ -> Kind.ERROR;
            default -> Kind.UNEXPLAINED;
        };
    }

    /** RocksDB also calls it corruption if the system would not let it look at a file. Of those errors only a missing file is damage. */
    private static boolean showsDamage(RocksDBException rocks) {
        String message = String.valueOf(rocks.getMessage());
        return rocks.getStatus() != null
                && rocks.getStatus().getCode() == Status.Code.Corruption
                && (!message.contains("IO error") || message.contains("No such file or directory"));
    }

    /** Whether the system refused a read or a write, as it does on a full disk. Opening the store again may help. */
    public boolean mayPass() {
        return kind == Kind.ERROR;
    }

    /** Whether what was stored has changed, so that trying again cannot help. */
    public boolean isDamage() {
        return kind == Kind.DAMAGE;
    }
}
