package coop.tidewater.node;

/** The replica needs events that only its log still holds, which a start reads. Nothing is wrong with the disk. */
final class StrandedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StrandedException(String reason) {
        super(reason);
    }
}
