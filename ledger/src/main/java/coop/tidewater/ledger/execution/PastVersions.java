package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.rules.VersionEnds;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Lineage;

/** The versions under which a chain has run, up to some block: that block's own, and when each frozen one last made a block. */
public record PastVersions(int newest, VersionEnds ends) {
    /** @param lineage as of that block */
    public static PastVersions upTo(BlockHeader block, Lineage lineage) {
        var past = new PastVersions(versionOf(block, lineage), VersionEnds.NONE);
        for (var change : lineage.changes()) {
            BlockHeader last = change.lastBlock().header();
            past = past.withBlock(versionOf(last, lineage), last.timeMillis());
        }
        return block.height() == 0 ? past : past.withBlock(versionOf(block, lineage), block.timeMillis());
    }

    private static int versionOf(BlockHeader block, Lineage lineage) {
        return lineage.committee(block.epoch()).orElseThrow().roster().version();
    }

    PastVersions withBlock(int version, long timeMillis) {
        return new PastVersions(
                version,
                new VersionEnds(
                        version == Version.FIRST ? timeMillis : ends.firstMillis(),
                        version == Version.SECOND ? timeMillis : ends.secondMillis(),
                        version == Version.THIRD ? timeMillis : ends.thirdMillis()));
    }
}
