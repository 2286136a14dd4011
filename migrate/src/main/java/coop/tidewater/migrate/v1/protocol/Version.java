package coop.tidewater.migrate.v1.protocol;

/** The version whose rules these are. */
public final class Version {
    public static final int FIRST = 1;

    private Version() {}
}
