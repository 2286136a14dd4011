package coop.tidewater.migrate.v3.protocol.action;

/**
 * What a line has in the place of a sealed reference. Anybody can write the like as a plain one, which then does not open.
 *
 * @param post holds the envelope
 * @param commitment that of its {@link Opening}
 */
public record SealedReference(long post, String commitment) {
    private static final String PREFIX = "sealed:";

    @Override
    public String toString() {
        return PREFIX + post + ":" + commitment;
    }
}
