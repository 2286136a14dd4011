package coop.tidewater.mirror.sql;

import java.nio.file.FileSystemException;
import java.sql.BatchUpdateException;

/** The transaction is lost, and the connection may be. */
public final class DatabaseException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DatabaseException(Exception cause) {
        super("the database failed: " + reasonFor(cause), cause);
    }

    private static String reasonFor(Exception failure) {
        return failure instanceof BatchUpdateException batch && batch.getNextException() != null
                ? reasonFor(batch.getNextException())
                : failure instanceof FileSystemException file
                        ? "cannot make " + file.getFile()
                        : String.valueOf(failure.getMessage());
    }
}
