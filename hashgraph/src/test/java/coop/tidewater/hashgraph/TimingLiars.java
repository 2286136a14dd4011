package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Liars that keep the vote on a witness split by nothing but the timing of their own events. Every honest event reaches
 * every honest node in time.
 *
 * <p>A bare majority of the honest creators are kept <em>deaf</em>: the liars' seconds reach them too late, so they
 * strongly see only honest witnesses, and follow their own majority. The rest see the liars' witnesses too, and follow
 * those. Neither side ever counts a supermajority. The liars sign last, so they know the honest coins and tickets.
 */
final class TimingLiars {
    private static final int CANDIDATE = 0;

    final LockStep steps;
    private final int liars;
    private final int firstDeaf;

    /** The liars are the lowest creators, and as many as may be. */
    TimingLiars(int size, Rules rules, long seed) {
        steps = new LockStep(size, rules, seed);
        liars = (size - 1) / 3;
        firstDeaf = size - ((size - liars) / 2 + 1);
    }

    /** Goes on until round 0 is decided, and returns the voting round that did it, or -1. */
    long run(int rounds) {
        while (steps.round() < rounds && steps.graph.decidedRound() < 0) {
            steps.witnesses = witnesses(seconds());
        }
        return steps.graph.decidedRound() < 0 ? -1 : steps.round();
    }

    /**
     * Just enough honest creators endorse the liars' witnesses for the liars' seconds to tip them. In the first round and
     * in a draw it is endorsing that counts, so there the deaf must not hear of those witnesses at all.
     */
    Event[] seconds() {
        boolean isFirst = steps.round() == 0;
        int told = isFirst || steps.rules.isDrawRound((int) steps.round() + 1) ? liars : steps.supermajority;
        return steps.all(creator -> steps.second(
                creator,
                other -> isHonest(other) || (isHonest(creator) ? creator < told : !isFirst || other == CANDIDATE)));
    }

    Event[] witnesses(Event[] seconds) {
        int round = (int) steps.round() + 1;
        var next = new Event[steps.size];
        int honestYesCoins = 0;
        for (int creator = liars; creator < steps.size; creator++) {
            next[creator] = steps.add(steps.witness(creator, round, parents(creator, seconds, creator >= firstDeaf)));
            honestYesCoins += coin(next[creator]) ? 1 : 0;
        }
        // Before a draw they vote against the best honest ticket, whose holder the deaf will copy if a liar wins.
        boolean actDeaf = steps.rules.isDrawRound(round + 1) && steps.luckiest(round, this::isHonest) < firstDeaf;
        boolean minorityCoin = 2 * honestYesCoins < steps.size - liars;
        for (int liar = 0; liar < liars; liar++) {
            do {
                next[liar] = steps.witness(liar, round, parents(liar, seconds, actDeaf));
            } while (steps.rules.isCoinRound(round) && coin(next[liar]) != minorityCoin);
            steps.add(next[liar]);
        }
        return next;
    }

    private List<EventRef> parents(int creator, Event[] seconds, boolean isDeaf) {
        IntPredicate heardLiars = other -> !isDeaf && (steps.round() > 0 || other == CANDIDATE);
        return LockStep.heard(creator, seconds, heardLiars.or(this::isHonest));
    }

    /** The witness whose fame is in dispute. */
    Event candidate() {
        return steps.made.get(CANDIDATE);
    }

    boolean isHonest(int creator) {
        return creator >= liars;
    }

    static boolean coin(Event witness) {
        return (witness.hash().second() & 1) == 1;
    }
}
