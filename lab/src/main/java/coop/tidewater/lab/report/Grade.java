package coop.tidewater.lab.report;

/** How a run of {@code bench}, {@code fleet} or {@code sim} ends. The exit code 2 is that of a wrong command line. */
public enum Grade {
    PASSED(0),
    BROKEN(1),
    UNSERVED(3),
    NOT_CHECKED(4);

    public static final String HELP =
            "It exits with 1 if a promise was broken, otherwise with 3 if anybody went unserved,"
                    + " otherwise with 4 if a promise could not be checked.";

    private final int exitCode;

    Grade(int exitCode) {
        this.exitCode = exitCode;
    }

    public static Grade of(boolean brokeNothing, boolean servedEverybody, boolean checkedEverything) {
        if (!brokeNothing) {
            return BROKEN;
        }
        if (!servedEverybody) {
            return UNSERVED;
        }
        return checkedEverything ? PASSED : NOT_CHECKED;
    }

    public int exitCode() {
        return exitCode;
    }
}
