package coop.tidewater.replica;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.create.DoubleSignGuard;
import coop.tidewater.replica.mempool.Mempool;
import java.util.ArrayList;
import java.util.function.IntPredicate;

/** Sorts the payloads of the rounds that the end of an epoch has voided, by who is to carry them again. */
record EpochEnd(
        Roster roster,
        int self,
        Hashgraph graph,
        VoidEvents voidEvents,
        DoubleSignGuard guard,
        Certifier certifier,
        IntPredicate isKeepingUp) {

    Mempool.Voided voided() {
        BlockHeader last = certifier.certified();
        if (last.epoch() != roster.epoch()) {
            return Mempool.Voided.UNKNOWN;
        }
        var own = new ArrayList<Payload>();
        var abandoned = new ArrayList<Payload>();
        for (Event event : voidEvents.after(last.round())) {
            if (!goesOn(event.creator())) {
                abandoned.add(event.payload());
            } else if (event.creator() == self) {
                // What a former self carried may be of any age.
                (guard.wasOpenBy(event.round()) ? own : abandoned).add(event.payload());
            }
        }
        return new Mempool.Voided(own, abandoned, Math.max(FRESH_ROUNDS, graph.highestRound() - last.round()));
    }

    private boolean goesOn(int creator) {
        int next = certifier.roster().creatorOf(roster.seat(creator).id());
        return next >= 0
                && certifier
                        .roster()
                        .seat(next)
                        .nodeKey()
                        .equals(roster.seat(creator).nodeKey())
                && isKeepingUp.test(creator);
    }
}
