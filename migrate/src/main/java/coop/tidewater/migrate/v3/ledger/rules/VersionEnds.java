package coop.tidewater.migrate.v3.ledger.rules;

/** The times of the last blocks under versions 1 and 2, or -1 for one that the network never had. What is older may lack records. */
public record VersionEnds(long firstMillis, long secondMillis) {}
