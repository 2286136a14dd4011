package coop.tidewater.node.core;

import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import java.util.random.RandomGenerator;

/** What all the parts of one replica share. */
record Context(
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
    long nowMillis() {
        return clock.nowMillis();
    }

    boolean isCertified(CertifiedHeader block, Roster roster) {
        return block.header().epoch() == roster.epoch()
                && block.certificate().hasSupermajorityOf(roster)
                && notary.isBlockSignedBy(
                        block.certificate().signers().stream()
                                .mapToObj(roster::seat)
                                .toList(),
                        block.header().hash(network),
                        block.certificate().aggregate());
    }

    int depth() {
        return settings.rules().depth();
    }
}
