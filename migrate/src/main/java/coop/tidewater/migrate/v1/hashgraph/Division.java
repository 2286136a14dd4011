package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.hashgraph.store.Rounds;
import coop.tidewater.migrate.v1.hashgraph.store.Vertex;
import coop.tidewater.migrate.v1.hashgraph.view.ForkNumbers;
import coop.tidewater.migrate.v1.hashgraph.view.Sight;
import coop.tidewater.migrate.v1.hashgraph.view.View;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which round an event is in: the paper's {@code divideRounds}. Its creator works that out, and all others check it. */
final class Division {
    private final int rosterSize;
    private final Rounds rounds;

    Division(int rosterSize, Rounds rounds) {
        this.rosterSize = rosterSize;
        this.rounds = rounds;
    }

    /**
     * An event belongs to a round if it strongly sees a supermajority of the witnesses of the round before, and not of
     * that round. At the floor the round before is gone, and the event is taken at its word.
     */
    @Nullable
    View viewIfRoundIsRight(Event event, ForkNumbers forkNumbers) {
        long round = event.round();
        boolean atFloor = round == rounds.floor();
        Lineage lineage = lineage(event.creator(), round, event.parents());
        Sight own = lineage.sight(round);
        Sight previous = atFloor ? Sight.blind(rosterSize) : lineage.sight(round - 1);
        boolean earned = endsRound(previous) && !endsRound(own);
        return earned || atFloor ? lineage.view(event, own, previous, forkNumbers) : null;
    }

    private boolean endsRound(Sight sight) {
        return sight.stronglySeen().size() >= Rules.supermajorityOf(rosterSize);
    }

    private Lineage lineage(int creator, long round, List<EventRef> parents) {
        long lowest = Math.max(round - 1, rounds.floor());
        var views = new ArrayList<View>(parents.size());
        for (EventRef parent : parents) {
            if (parent.round() >= lowest) {
                views.add(viewOf(parent));
            }
        }
        return new Lineage(rosterSize, creator, round, views, rounds);
    }

    private View viewOf(EventRef parent) {
        Vertex vertex = rounds.find(parent);
        if (vertex == null) {
            throw new IllegalArgumentException("the parent " + parent + " is not held");
        }
        return vertex.view();
    }
}
