package coop.tidewater.node.core;

import coop.tidewater.protocol.crypto.Hash;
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
        Durability durability,
        RandomGenerator random,
        Tally tally) {
    long nowMillis() {
        return clock.nowMillis();
    }

    int depth() {
        return settings.rules().depth();
    }
}
