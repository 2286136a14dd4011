package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's graph of one epoch: events in, ordered rounds out. docs/ORDER.md has the rule and why it is safe; {@link
 * Lineage}, {@link Election} and {@link Ordering} are its three steps. For one thread at a time. An {@link
 * IllegalStateException} is a broken {@link Invariant}, on which the node must halt.
 */
public final class Hashgraph {
    private final int rosterSize;
    private final int supermajority;
    private final Rules rules;
    private final Memo memo;
    private final Rounds rounds = new Rounds();
    private final List<OrderedRound> ordered = new ArrayList<>();
    private long certifiedRound = -1;
    private long electionRound;
    private @Nullable Election election;
    private long coinFlips;
    private long staleEvents;

    public Hashgraph(int rosterSize, Rules rules) {
        this(rosterSize, rules, Memo.NONE);
    }

    public Hashgraph(int rosterSize, Rules rules, Memo memo) {
        if (rosterSize < 1 || rosterSize > Slot.MAX_CREATOR + 1) {
            throw new IllegalArgumentException("a roster cannot have " + rosterSize + " seats");
        }
        this.rosterSize = rosterSize;
        this.supermajority = Rules.supermajorityOf(rosterSize);
        this.rules = rules;
        this.memo = memo;
    }

    /**
     * Adds an event, if it can be. The caller has checked all that needs no other event: the signature, the epoch, that
     * the creators are in the roster, and that the parents are in order, with the self-parent that the slot implies.
     */
    public Admission add(Event event) {
        if (event.round() < floor()) {
            return Admission.BELOW_FLOOR;
        }
        if (rounds.holds(event.ref())) {
            return Admission.DUPLICATE;
        }
        for (EventRef parent : event.parents()) {
            if (parent.round() > event.round()) {
                return Admission.WRONG_ROUND;
            }
            if (parent.round() >= floor() && !rounds.holds(parent)) {
                return Admission.MISSING_PARENT;
            }
        }
        if (event.round() > rounds.end()) {
            return Admission.WRONG_ROUND;
        }
        Round round = rounds.find(event.round());
        Memo.Page page = round != null ? round.page : memo.page(event.epoch(), rosterSize, event.round());
        View view = viewIfRoundIsRight(event, page);
        if (view == null) {
            return Admission.WRONG_ROUND;
        }
        if (round == null) {
            rounds.open(event.round(), new Round(rosterSize, page));
        }
        hold(new Vertex(event, view));
        return Admission.ADDED;
    }

    /** The rounds decided since the last call, without gaps except for rounds that were certified first. */
    public List<OrderedRound> takeOrdered() {
        List<OrderedRound> taken = List.copyOf(ordered);
        ordered.clear();
        return taken;
    }

    /**
     * What an event with these parents would be. Those at or above the floor must be held. An honest creator names its
     * previous event first, <em>even if that is below the floor</em>, unless the draft is two or more rounds later:
     * nodes with lower floors read its mind from there. No event should be made of a draft below the floor.
     */
    public Draft draft(int creator, List<EventRef> parents) {
        long round = 0;
        for (EventRef parent : parents) {
            round = Math.max(round, parent.round());
        }
        Lineage lineage = lineage(creator, round, parents);
        Sight own = lineage.sight(round);
        if (own.stronglySeen().size() >= supermajority) {
            return new Draft(round + 1, 1, true);
        }
        EventRef first = parents.isEmpty() ? null : parents.getFirst();
        if (first == null || first.creator() != creator || first.round() < Math.max(round, floor())) {
            return new Draft(round, own.endorsed().size() + (own.endorsed().hasOneOf(creator) ? 0 : 1), true);
        }
        Outlook before = held(first).view.outlook();
        boolean endorsesMore = own.endorsed().size() > before.own().endorsed().size()
                || (round > floor()
                        && lineage.inherited(round - 1).endorsed().size()
                                > before.previous().endorsed().size());
        return new Draft(round, own.endorsed().size(), endorsesMore);
    }

    /**
     * Says that the rounds up to this one are settled, and prunes. It may be far ahead of the events held: the next round
     * can order only events above the new floor, and which of those are already ordered follows from the elections
     * above the floor, which are held again in silence.
     */
    public void certifiedThrough(long round) {
        if (round <= certifiedRound) {
            return;
        }
        certifiedRound = round;
        ordered.removeIf(decided -> decided.round() <= round);
        rounds.raiseFloor(Math.max(0, round - rules.depth()));
        if (electionRound < cutOf(round + 1)) {
            electionRound = cutOf(round + 1);
            election = null;
            decideRounds();
        }
    }

    /** The lowest round that is held or admitted. */
    public long floor() {
        return rounds.floor();
    }

    /** The highest round of a held event, or -1 if none is held. */
    public long highestRound() {
        return rounds.end() > floor() ? rounds.end() - 1 : -1;
    }

    /** The highest round that is decided here or certified, or -1. */
    public long decidedRound() {
        return Math.max(electionRound - 1, certifiedRound);
    }

    /** How many events are held. */
    public int size() {
        return rounds.eventCount();
    }

    /** How many votes a coin has cast in the rounds ordered here. */
    public long coinFlips() {
        return coinFlips;
    }

    /** How many held events the cut has passed unordered. */
    public long staleEvents() {
        return staleEvents;
    }

    /** The event that was first admitted in a slot. */
    public @Nullable Event first(long packedSlot) {
        Round round = rounds.find(Slot.roundOf(packedSlot));
        return round == null ? null : round.first(packedSlot);
    }

    public @Nullable Event find(EventRef ref) {
        Vertex vertex = rounds.find(ref);
        return vertex == null ? null : vertex.event;
    }

    /** Whether more than one event is held in a slot. */
    public boolean isForked(long packedSlot) {
        Round round = rounds.find(Slot.roundOf(packedSlot));
        return round != null && round.isForked(packedSlot);
    }

    /** The held events of a round, parents first. */
    public List<Event> eventsOf(long round) {
        Round held = rounds.find(round);
        return held == null
                ? List.of()
                : held.vertices.stream().map(vertex -> vertex.event).toList();
    }

    /** The judges of a round; none unless it is held and was decided here. */
    public List<Event> judgesOf(long round) {
        Round held = rounds.find(round);
        return held == null
                ? List.of()
                : held.judges.stream().map(vertex -> vertex.event).toList();
    }

    /**
     * An event belongs to a round if it strongly sees a supermajority of the witnesses of the round before, and not of
     * that round. At the floor the round before is gone, and the event is taken at its word.
     */
    private @Nullable View viewIfRoundIsRight(Event event, Memo.Page page) {
        View recalled = page.recall(event.ref());
        if (recalled != null) {
            return recalled;
        }
        long round = event.round();
        boolean atFloor = round == floor();
        Lineage lineage = lineage(event.creator(), round, event.parents());
        Sight own = lineage.sight(round);
        Sight previous = atFloor ? Sight.blind(rosterSize) : lineage.sight(round - 1);
        boolean earned = previous.stronglySeen().size() >= supermajority
                && own.stronglySeen().size() < supermajority;
        if (!earned && !atFloor) {
            return null;
        }
        View view = lineage.view(event, own, previous, page.forkNumbers);
        // A view made at the floor is unchecked and half blind. It would mislead a node with a lower floor.
        if (!atFloor || round == 0) {
            page.remember(event.ref(), view);
        }
        return view;
    }

    private Lineage lineage(int creator, long round, List<EventRef> parents) {
        long lowest = Math.max(round - 1, floor());
        var views = new ArrayList<View>(parents.size());
        for (EventRef parent : parents) {
            if (parent.round() >= lowest) {
                views.add(held(parent).view);
            }
        }
        return new Lineage(rosterSize, creator, round, views);
    }

    private Vertex held(EventRef parent) {
        Vertex vertex = rounds.find(parent);
        if (vertex == null) {
            throw new IllegalArgumentException("the parent " + parent + " is not held");
        }
        return vertex;
    }

    private void hold(Vertex vertex) {
        long round = vertex.event.round();
        rounds.get(round).add(vertex);
        for (long seen = Math.max(round - 1, floor()); seen <= round; seen++) {
            rounds.get(seen).noteStronglySeen(vertex.view.outlook().of(seen).stronglySeen(), vertex);
        }
        if (vertex.event.slot().isWitness()) {
            if (election != null) {
                election.hear(vertex);
            }
            decideRounds();
        }
    }

    /** Rounds are ordered in turn, so one election at a time is enough. */
    private void decideRounds() {
        while (electionRound + 2 < rounds.end()) {
            if (election == null) {
                election = new Election(electionRound, rounds, supermajority, rules.coinPeriod());
            }
            if (!election.isDecided()) {
                return;
            }
            // A certified round is redone only for what it took from those to come, so their cut is low enough.
            long cut = cutOf(Math.max(electionRound, certifiedRound + 1));
            OrderedRound round =
                    new Ordering(rounds, electionRound, cut, election.judges(), rules.judges()).apply(supermajority);
            if (electionRound > certifiedRound) {
                ordered.add(round);
                coinFlips += election.coinFlips();
                staleEvents += electionRound >= rules.depth()
                        ? rounds.get(cut).unordered.size()
                        : 0;
            }
            election = null;
            electionRound++;
        }
    }

    /** The lowest round whose events this round can order. */
    private long cutOf(long round) {
        return Math.max(0, round - rules.depth());
    }
}
