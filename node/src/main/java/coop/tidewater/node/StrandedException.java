package coop.tidewater.node;

/** The node needs a new start, as for events that only its log still holds, or for other keys. Nothing is wrong with the disk. */
final class StrandedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StrandedException(String reason) {
        super(reason);
    }
}
