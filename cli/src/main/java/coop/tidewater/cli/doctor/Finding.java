package coop.tidewater.cli.doctor;

/** One line of what the doctor says. */
public record Finding(Grade grade, String text) {
    public enum Grade {
        OK,
        WARN,
        FAIL
    }

    public static Finding ok(String text) {
        return new Finding(Grade.OK, text);
    }

    static Finding warn(String text) {
        return new Finding(Grade.WARN, text);
    }

    public static Finding fail(String text) {
        return new Finding(Grade.FAIL, text);
    }
}
