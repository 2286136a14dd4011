package coop.tidewater.hashgraph;

import coop.tidewater.hashgraph.view.ForkNumbers;
import coop.tidewater.hashgraph.view.Newest;
import coop.tidewater.hashgraph.view.Outlook;
import coop.tidewater.hashgraph.view.Sight;
import coop.tidewater.hashgraph.view.View;
import coop.tidewater.hashgraph.view.Witnesses;
import coop.tidewater.protocol.event.Event;
import java.util.ArrayList;
import java.util.List;

/** What an event endorses and strongly sees, given its parents: the paper's <em>see</em> and <em>strongly see</em>. */
final class Lineage {
    private final int rosterSize;
    private final int creator;
    private final long round;
    private final List<View> parents = new ArrayList<>();
    private final Newest newest;

    /** Of the parents, in their order, only those of {@code round} and the round before are given: no other matters. */
    Lineage(int rosterSize, int creator, long round, List<View> parents) {
        this.rosterSize = rosterSize;
        this.creator = creator;
        this.round = round;
        this.newest = new Newest(rosterSize);
        for (View parent : parents) {
            // An ancestor of an earlier parent adds nothing, and loses every tie. Most parents of a wide event are.
            if (!newest.includes(parent.outlook())) {
                newest.takeHigher(parent.newest(), parent.round() == round);
                this.parents.add(parent);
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
            List<Witnesses> endorsements = newest.endorsements(witnessRound, creator);
            endorsements.add(sight.endorsed());
            Witnesses counted = Witnesses.commonTo(Rules.supermajorityOf(rosterSize), endorsements, rosterSize);
            Invariant.H1.check(counted.agreesWith(sight.stronglySeen()), round);
            sight.stronglySeen().fillFrom(counted);
        }
        return sight;
    }

    /** What its parents endorse and strongly see, taken in their order. */
    Sight inherited(long witnessRound) {
        var sight = Sight.blind(rosterSize);
        for (View parent : parents) {
            if (parent.outlook().covers(witnessRound)) {
                Sight theirs = parent.outlook().of(witnessRound);
                sight.endorsed().fillFrom(theirs.endorsed());
                sight.stronglySeen().fillFrom(theirs.stronglySeen());
            }
        }
        return sight;
    }

    /** Finishes the work for an event that is admitted. A witness endorses itself, whatever its parents do. */
    View view(Event event, Sight own, Sight previous, ForkNumbers forkNumbers) {
        int forkNumber = 0;
        Witnesses endorsed = own.endorsed();
        if (event.slot().isWitness()) {
            forkNumber = forkNumbers.of(event.ref());
            endorsed = new Witnesses(rosterSize);
            endorsed.add(creator, forkNumber);
            endorsed.fillFrom(own.endorsed());
        }
        var outlook = new Outlook(event.slot(), new Sight(endorsed, own.stronglySeen()), previous);
        newest.enterOwn(outlook);
        return new View(outlook, newest, generation(), forkNumber);
    }

    private int generation() {
        int generation = 0;
        for (View parent : parents) {
            if (parent.round() == round) {
                generation = Math.max(generation, parent.generation() + 1);
            }
        }
        return generation;
    }
}
