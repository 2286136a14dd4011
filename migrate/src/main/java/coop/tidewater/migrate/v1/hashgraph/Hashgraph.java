package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.hashgraph.store.Memo;
import coop.tidewater.migrate.v1.hashgraph.store.Rounds;
import coop.tidewater.migrate.v1.hashgraph.view.View;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import coop.tidewater.migrate.v1.protocol.event.Slot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's graph of one epoch: events in, ordered rounds out. For one thread at a time. An {@link
 * IllegalStateException} is a broken {@link Invariant}, on which the node must halt.
 */
public final class Hashgraph {
    private final Rules rules;
    private final Rounds rounds;
    private final Division division;
    private final Consensus consensus;

    public Hashgraph(int rosterSize, Rules rules, Memo memo, TicketVerifier verifier) {
        if (rosterSize < 1 || rosterSize > Slot.MAX_CREATOR + 1) {
            throw new IllegalArgumentException("a roster cannot have " + rosterSize + " seats");
        }
        this.rules = rules;
        rounds = new Rounds(rosterSize, memo);
        division = new Division(rosterSize, rounds);
        consensus = new Consensus(rosterSize, rules, rounds, verifier);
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
        Memo.Page page = rounds.pageOf(event);
        View view = viewIfRoundIsRight(event, page);
        if (view == null) {
            return Admission.WRONG_ROUND;
        }
        consensus.hear(rounds.add(event, view, page));
        return Admission.ADDED;
    }

    /** The rounds decided since the last call, without gaps except for rounds that were certified first. */
    public List<OrderedRound> takeOrdered() {
        return consensus.takeOrdered();
    }

    /** Says that the rounds up to this one are settled, and prunes. It may be far ahead of the events held. */
    public void certifiedThrough(long round) {
        consensus.certifiedThrough(round);
    }

    /** The lowest round that is held or admitted. */
    public long floor() {
        return rounds.floor();
    }

    private @Nullable View viewIfRoundIsRight(Event event, Memo.Page page) {
        View recalled = page.recall(event.ref());
        if (recalled != null) {
            return recalled;
        }
        View view = division.viewIfRoundIsRight(event, page.forkNumbers());
        // A view made at the floor is unchecked and half blind. It would mislead a node with a lower floor.
        if (view != null && (event.round() > floor() || event.round() == 0)) {
            page.remember(event.ref(), view);
        }
        return view;
    }
}
