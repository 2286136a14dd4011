package coop.tidewater.client;

import coop.tidewater.protocol.api.Problem;

/** A request got no verified answer. It carries no stack trace: under overload there are thousands a second. */
public class LedgerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Problem problem;

    public LedgerException(Problem problem) {
        super(null, null, false, false);
        this.problem = problem;
    }

    public LedgerException(Problem.Code code, String detail) {
        this(new Problem(code, detail));
    }

    static LedgerException forged(String detail) {
        return new LedgerException(Problem.Code.FORGED, detail);
    }

    public Problem problem() {
        return problem;
    }

    public Problem.Code code() {
        return problem.code();
    }

    @Override
    public String getMessage() {
        return problem.toString();
    }
}
