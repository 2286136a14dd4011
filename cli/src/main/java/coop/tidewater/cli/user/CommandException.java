package coop.tidewater.cli.user;

/** The command cannot do what was asked. The message says why, and if it can, what to do instead. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private int exitCode = 1;

    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }

    public CommandException exitingWith(int code) {
        exitCode = code;
        return this;
    }

    public int exitCode() {
        return exitCode;
    }
}
