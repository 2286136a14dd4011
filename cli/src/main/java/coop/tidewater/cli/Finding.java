package coop.tidewater.cli;

/** One line of what the doctor says. */
record Finding(Grade grade, String text) {
    enum Grade {
        OK,
        WARN,
        FAIL
    }

    static Finding ok(String text) {
        return new Finding(Grade.OK, text);
    }

    static Finding warn(String text) {
        return new Finding(Grade.WARN, text);
    }

    static Finding fail(String text) {
        return new Finding(Grade.FAIL, text);
    }
}
