package coop.tidewater.node.core.shared;

import coop.tidewater.node.core.edge.Clock;
import coop.tidewater.node.core.edge.Effects;
import coop.tidewater.node.core.edge.Notary;
import coop.tidewater.node.core.edge.Settings;
import coop.tidewater.node.core.edge.Tally;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import java.util.random.RandomGenerator;

/** What all the parts of one replica share. */
public record Context(
        Hash network,
        int self,
        Settings settings,
        Notary notary,
        Clock clock,
        Effects effects,
        Peers peers,
        Tempo tempo,
        Durability durability,
        RandomGenerator random,
        Tally tally) {
    public long nowMillis() {
        return clock.nowMillis();
    }

    public boolean isCertified(CertifiedHeader block, Roster roster) {
        return block.header().epoch() == roster.epoch()
                && block.certificate().hasSupermajorityOf(roster)
                && notary.isBlockSignedBy(
                        block.certificate().signers().stream()
                                .mapToObj(roster::seat)
                                .toList(),
                        block.header().hash(network),
                        block.certificate().aggregate());
    }
}
