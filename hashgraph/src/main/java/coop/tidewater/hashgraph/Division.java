package coop.tidewater.hashgraph;

import coop.tidewater.hashgraph.store.Rounds;
import coop.tidewater.hashgraph.store.Vertex;
import coop.tidewater.hashgraph.view.ForkNumbers;
import coop.tidewater.hashgraph.view.Outlook;
import coop.tidewater.hashgraph.view.Sight;
import coop.tidewater.hashgraph.view.View;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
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
        Ancestry ancestry = ancestry(event.creator(), round, event.parents());
        Sight own = ancestry.sight(round);
        Sight previous = atFloor ? Sight.blind(rosterSize) : ancestry.sight(round - 1);
        boolean earned = endsRound(previous) && !endsRound(own);
        return earned || atFloor ? ancestry.view(event, own, previous, forkNumbers) : null;
    }

    /** The round of a new event is its parents' highest, or one more. */
    Draft draft(int creator, List<EventRef> parents) {
        long round = 0;
        for (EventRef parent : parents) {
            round = Math.max(round, parent.round());
        }
        Ancestry ancestry = ancestry(creator, round, parents);
        Sight own = ancestry.sight(round);
        if (endsRound(own)) {
            return new Draft(round + 1, 1, true);
        }
        EventRef first = parents.isEmpty() ? null : parents.getFirst();
        if (first == null || first.creator() != creator || first.round() < Math.max(round, rounds.floor())) {
            return new Draft(round, own.endorsed().size() + (own.endorsed().hasOneOf(creator) ? 0 : 1), true);
        }
        Outlook before = viewOf(first).outlook();
        boolean endorsesMore = endorsesMore(own, before.own())
                || (round > rounds.floor() && endorsesMore(ancestry.inherited(round - 1), before.previous()));
        return new Draft(round, own.endorsed().size(), endorsesMore);
    }

    private boolean endsRound(Sight sight) {
        return sight.stronglySeen().size() >= Rules.supermajorityOf(rosterSize);
    }

    private static boolean endorsesMore(Sight now, Sight before) {
        return now.endorsed().size() > before.endorsed().size();
    }

    private Ancestry ancestry(int creator, long round, List<EventRef> parents) {
        long lowest = Math.max(round - 1, rounds.floor());
        var views = new ArrayList<View>(parents.size());
        for (EventRef parent : parents) {
            if (parent.round() >= lowest) {
                views.add(viewOf(parent));
            }
        }
        return new Ancestry(rosterSize, creator, round, views, rounds);
    }

    private View viewOf(EventRef parent) {
        Vertex vertex = rounds.find(parent);
        if (vertex == null) {
            throw new IllegalArgumentException("the parent " + parent + " is not held");
        }
        return vertex.view();
    }
}
