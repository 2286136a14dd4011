package coop.tidewater.ledger.rules;

/** The times of the last blocks under versions 1, 2 and 3, or -1 for one that the network never had. What is older may lack records. */
public record VersionEnds(long firstMillis, long secondMillis, long thirdMillis) {
    public static final VersionEnds NONE = new VersionEnds(-1, -1, -1);

    /** That of the last block before version 4. */
    public long lastMillis() {
        return Math.max(firstMillis, Math.max(secondMillis, thirdMillis));
    }
}
