package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Lineage;

/** The times of the last blocks under versions 1 and 2, or -1 for one that the network never had. What is older may lack records. */
public record VersionEnds(long firstMillis, long secondMillis) {
    public static final VersionEnds NONE = new VersionEnds(-1, -1);

    public static VersionEnds of(Lineage lineage) {
        VersionEnds ends = NONE;
        for (var change : lineage.changes()) {
            BlockHeader last = change.lastBlock().header();
            ends = ends.withBlock(
                    lineage.committee(last.epoch()).orElseThrow().roster().version(), last.timeMillis());
        }
        return ends;
    }

    public VersionEnds withBlock(int version, long timeMillis) {
        return new VersionEnds(
                Version.isRetired(version) ? timeMillis : firstMillis,
                version == Version.SECOND ? timeMillis : secondMillis);
    }
}
