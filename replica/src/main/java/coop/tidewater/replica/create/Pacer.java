package coop.tidewater.replica.create;

import static coop.tidewater.replica.Tuning.BUSY_ROUNDS;
import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.LOOK_MILLIS;
import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.SEATS_PER_SPARE;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static coop.tidewater.replica.Tuning.UNCERTIFIED_ROUNDS;

import coop.tidewater.hashgraph.Draft;
import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.dag.Slowdown;
import coop.tidewater.replica.dag.Tips;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.Tempo;
import coop.tidewater.replica.peers.LinkEstimate;
import coop.tidewater.replica.wire.EventLimits;

/**
 * Decides when an event is worth making. This is speed only: any answer is safe.
 *
 * <p>A round takes two steps: endorsing a supermajority's witnesses, and seeing that a supermajority has.
 */
public final class Pacer {
    private final Roster roster;
    private final Pace pace;
    private final Hashgraph graph;
    private final Tips tips;
    private final DoubleSignGuard guard;
    private final Slowdown slowdown;
    private final Tempo tempo;
    private final LinkEstimate link;
    private final Clock clock;

    private long madeMillis = Long.MIN_VALUE / 2;
    private long lookMillis;
    private long dueMillis;
    private long busyUntilRound;
    private long neededUntilMillis;
    private boolean hasNoneToSpare;
    private boolean hasEndorsedEnough;

    public Pacer(
            Roster roster,
            Pace pace,
            Hashgraph graph,
            Tips tips,
            DoubleSignGuard guard,
            Slowdown slowdown,
            Tempo tempo,
            LinkEstimate link,
            Clock clock) {
        this.roster = roster;
        this.pace = pace;
        this.graph = graph;
        this.tips = tips;
        this.guard = guard;
        this.slowdown = slowdown;
        this.tempo = tempo;
        this.link = link;
        this.clock = clock;
    }

    /** Keeps the full pace until a little after this round is decided. */
    public void hurryThrough(long round) {
        busyUntilRound = Math.max(busyUntilRound, round + BUSY_ROUNDS);
    }

    /** When to draft an event next. With no node to spare each step waits for the slowest, so steps go out before their time. */
    long nextLookMillis(boolean hasPayload, int uncertifiedRounds) {
        if (sitsOut()) {
            return clock.nowMillis() + pace.eventMillis();
        }
        boolean isBusy = graph.decidedRound() < busyUntilRound || hasPayload || !guard.isOpen();
        boolean isCrawling = uncertifiedRounds > UNCERTIFIED_ROUNDS;
        dueMillis = madeMillis + (isCrawling ? STALL_MILLIS : isBusy ? tempo.eventMillis() : pace.heartbeatMillis());
        // The slowdown bounds memory, so nothing that hurries an event may go round it.
        long earliestMillis =
                isSlowedDown() ? madeMillis + (int) (slowdown.ofOwnEvents() * pace.eventMillis()) : lookMillis;
        return Math.max(
                Math.max(earliestMillis, lookMillis), isBusy && !isCrawling && hasNoneToSpare ? madeMillis : dueMillis);
    }

    /** Events carry no payload meanwhile. */
    boolean isSlowedDown() {
        return slowdown.ofOwnEvents() > 1;
    }

    /** A stall must stop the graph, but no event that would help the round may be held back. */
    boolean isWorthMaking(Slot slot, Draft draft) {
        lookMillis = clock.nowMillis() + (tips.roundAgeMillis() > STUCK_MILLIS ? SWEEP_MILLIS : LOOK_MILLIS);
        boolean isStep = slot.isWitness() || (draft.endorsed() >= roster.supermajority() && !hasEndorsedEnough);
        return isStep || (clock.nowMillis() >= dueMillis && (isFree(slot.index()) || draft.endorsesMore()));
    }

    /** A round that is slow gets only the events that help it. */
    boolean isFree(int index) {
        return index < Math.clamp(SLOW_MILLIS / pace.eventMillis(), 2, EventLimits.FREE_EVENTS_PER_ROUND);
    }

    void made(Slot slot, Draft draft) {
        madeMillis = clock.nowMillis();
        hasEndorsedEnough = draft.endorsed() >= roster.supermajority();
        if (slot.isWitness()) {
            hasNoneToSpare = tips.countFrom(slot.round() - FRESH_ROUNDS)
                    <= roster.supermajority() + roster.size() / SEATS_PER_SPARE;
        }
    }

    /**
     * A witness that comes about a round late splits the vote, and makes everyone wait for a longer election. So a
     * lagging node makes no events, and forwards its actions, for as long as the others manage without it.
     */
    public boolean sitsOut() {
        if (!link.isLagging()) {
            return false;
        }
        if (isRoundStuck()) {
            neededUntilMillis = clock.nowMillis() + NEEDED_MILLIS;
        }
        long lately = graph.highestRound() - FRESH_ROUNDS;
        return clock.nowMillis() >= neededUntilMillis
                && guard.isOpen()
                && tips.countFrom(lately) - (guard.signedRound() >= lately ? 1 : 0) >= roster.supermajority();
    }

    private boolean isRoundStuck() {
        return tips.roundAgeMillis() > STUCK_MILLIS
                || (tips.roundAgeMillis() > SLOW_MILLIS
                        && tips.countFrom(graph.highestRound()) < roster.supermajority());
    }
}
