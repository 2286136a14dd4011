package coop.tidewater.lab.workload;

/** A workload, or a way of running one, that makes no sense. The message names the field and what it should be. */
public final class WorkloadException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public WorkloadException(String message) {
        super(message);
    }
}
