package coop.tidewater.node.config;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;

/** The node cannot start as it is set up. The message tells its operator what to put right. */
public final class SetupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SetupException(String message) {
        super(message);
    }

    public SetupException(String message, Throwable cause) {
        super(message, cause);
    }

    /** @param attempt what could not be done, such as "read the genesis /etc/genesis" */
    public static SetupException cannot(String attempt, IOException cause) {
        String reason = switch (cause) {
            case NoSuchFileException _ -> "there is no such file";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _ -> "a file of that name is in the way";
            default -> cause.getMessage();
        };
        return new SetupException("cannot " + attempt + ": " + reason, cause);
    }
}
