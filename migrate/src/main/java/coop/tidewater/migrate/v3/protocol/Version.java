package coop.tidewater.migrate.v3.protocol;

/** The versions that the frozen rules know. */
public final class Version {
    public static final int FIRST = 1;
    public static final int SECOND = 2;
    public static final int THIRD = 3;

    private Version() {}
}
