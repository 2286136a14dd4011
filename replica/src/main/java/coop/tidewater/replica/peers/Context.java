package coop.tidewater.replica.peers;

import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.host.Signer;
import java.util.random.RandomGenerator;

/** What all the parts of one replica share. */
public record Context(
        Hash network,
        int self,
        ReplicaSettings settings,
        Signer signer,
        Clock clock,
        Effects effects,
        Peers peers,
        Tempo tempo,
        Durability durability,
        RandomGenerator random,
        Counters counters) {
    public long nowMillis() {
        return clock.nowMillis();
    }

    public boolean isCertified(CertifiedHeader block, Roster roster) {
        return block.header().epoch() == roster.epoch()
                && block.certificate().hasSupermajorityOf(roster)
                && signer.isBlockSignedBy(
                        block.certificate().signers().stream()
                                .mapToObj(roster::seat)
                                .toList(),
                        block.header().hash(network),
                        block.certificate().aggregate());
    }
}
