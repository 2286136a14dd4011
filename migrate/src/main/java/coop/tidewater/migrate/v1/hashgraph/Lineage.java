package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.hashgraph.store.Rounds;
import coop.tidewater.migrate.v1.hashgraph.store.Vertex;
import coop.tidewater.migrate.v1.hashgraph.view.ForkNumbers;
import coop.tidewater.migrate.v1.hashgraph.view.Newest;
import coop.tidewater.migrate.v1.hashgraph.view.Outlook;
import coop.tidewater.migrate.v1.hashgraph.view.Sight;
import coop.tidewater.migrate.v1.hashgraph.view.View;
import coop.tidewater.migrate.v1.hashgraph.view.Witnesses;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.Slot;
import java.util.BitSet;
import java.util.List;

/** What an event endorses and strongly sees, given its parents: the paper's <em>see</em> and <em>strongly see</em>. */
final class Lineage {
    private final int rosterSize;
    private final int creator;
    private final long round;
    private final Rounds rounds;
    private final Newest newest;
    private final Outlook inherited;
    private int generation;

    /** Of the parents, in their order, only those of {@code round} and the round before are given: no other matters. */
    Lineage(int rosterSize, int creator, long round, List<View> parents, Rounds rounds) {
        this.rosterSize = rosterSize;
        this.creator = creator;
        this.round = round;
        this.rounds = rounds;
        this.newest = new Newest(rosterSize, round);
        this.inherited = new Outlook(rosterSize, round);
        for (View parent : parents) {
            // An ancestor of an earlier parent adds nothing, and loses every tie.
            if (!newest.includes(parent)) {
                newest.takeHigher(parent.newest());
                inherited.fillFrom(parent.outlook());
                generation = Math.max(generation, parent.round() == round ? parent.generation() + 1 : 0);
            }
        }
    }

    /**
     * It endorses the first witness of each creator that its parents do; the self-parent comes first, so an honest
     * creator never changes its mind. It strongly sees what a parent does, and what a supermajority of creators endorse
     * in their newest events.
     */
    Sight sight(long witnessRound) {
        Sight sight = inherited(witnessRound);
        // Only a creator with an endorsed witness can have one strongly seen, and never a second.
        if (sight.stronglySeen().size() < sight.endorsed().size()) {
            Witnesses counted = endorsedByASupermajority(witnessRound);
            Invariant.H1.check(counted.agreesWith(sight.stronglySeen()), round);
            sight.stronglySeen().fillFrom(counted);
        }
        return sight;
    }

    /** What its parents endorse and strongly see, taken in their order. */
    Sight inherited(long witnessRound) {
        return inherited.of(witnessRound);
    }

    /** Finishes the work for an event that is admitted. A witness endorses itself, whatever its parents do. */
    View view(Event event, Sight own, Sight previous, ForkNumbers forkNumbers) {
        int forkNumber = forkNumbers.of(event.ref());
        Witnesses endorsed = own.endorsed();
        if (event.slot().isWitness()) {
            endorsed = new Witnesses(rosterSize);
            endorsed.add(creator, forkNumber);
            endorsed.fillFrom(own.endorsed());
        }
        newest.enterOwn(event.slot(), forkNumber);
        var outlook = new Outlook(rosterSize, round, new Sight(endorsed, own.stronglySeen()), previous);
        return new View(event.ref().packedSlot(), forkNumber, generation, outlook, newest);
    }

    /** An event of a lower round endorses no witness of this one. The rest are ancestors, not below the floor, so held. */
    private Witnesses endorsedByASupermajority(long witnessRound) {
        BitSet others = newest.creatorsFrom(witnessRound);
        others.clear(creator);
        var endorsers = new Outlook[others.cardinality() + 1];
        int supermajority = Rules.supermajorityOf(rosterSize);
        if (endorsers.length < supermajority) {
            return new Witnesses(rosterSize);
        }
        endorsers[0] = inherited;
        for (int i = 1, other = others.nextSetBit(0); other >= 0; i++, other = others.nextSetBit(other + 1)) {
            long slot = newest.slotOf(other);
            Vertex vertex = rounds.get(Slot.roundOf(slot)).find(slot, newest.forkNumberOf(other));
            endorsers[i] = Invariant.H3.require(vertex, "an ancestor").view().outlook();
        }
        return Outlook.endorsedIn(supermajority, endorsers, witnessRound);
    }
}
