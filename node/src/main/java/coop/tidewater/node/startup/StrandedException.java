package coop.tidewater.node.startup;

/** The node needs a new start, as for events that only its log still holds, or for other keys. Nothing is wrong with the disk. */
public final class StrandedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StrandedException(String reason) {
        super(reason);
    }
}
