package coop.tidewater.cli;

/** The command cannot do what was asked. The message says why, and if it can, what to do instead. */
final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CommandException(String message) {
        super(message);
    }

    CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
