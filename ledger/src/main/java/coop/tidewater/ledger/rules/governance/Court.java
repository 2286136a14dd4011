package coop.tidewater.ledger.rules.governance;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Mending;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Convicts node keys on evidence, and suspends their seats. A key is convicted once and never seated again, so it
 * can end at most one epoch; and they leave in batches, a set time apart. {@link Rekeying} is the way back.
 */
public final class Court {
    private final Council council;
    private final Genesis.Discipline discipline;
    private final long height;
    private final long timeMillis;
    private final Set<Integer> convicted = new LinkedHashSet<>();

    public Court(Council council, Genesis.Discipline discipline, long height, long timeMillis) {
        this.council = council;
        this.discipline = discipline;
        this.height = height;
        this.timeMillis = timeMillis;
    }

    /** A creator's number means something only in the roster that ordered the evidence. */
    public boolean convict(int creator, boolean isFork) {
        Seat seat = council.epochRoster().seat(creator);
        boolean hasEffect = convict(seat, isFork);
        // Actions come before evidence, so a seat could otherwise leave its guilty key behind.
        if (hasEffect || !isFork) {
            hasEffect |= council.rekeyed(seat.id())
                    .filter(now -> convict(now, isFork))
                    .isPresent();
        }
        if (hasEffect) {
            convicted.add(seat.id());
        }
        return hasEffect;
    }

    /** An honest operator's slip can cause a fork, but never a forgery. So a forgery also ends the reprieve that a fork has earned. */
    private boolean convict(Seat seat, boolean isFork) {
        if (council.governance().hasConvicted(seat.nodeKey())) {
            return !isFork && council.changeMending(seat.id(), Mending::withoutReprieve);
        }
        var conviction = new Governance.Conviction(seat.id(), seat.nodeKey(), height, timeMillis);
        council.change(governance -> governance.withConviction(conviction));
        // A seat that this block has removed stays out.
        if (isFork && isSeated(conviction, council.governance().roster())) {
            council.changeMending(seat.id(), mending -> mending.afterAFork(seat.operatorKey(), timeMillis));
        }
        return true;
    }

    /** Empty if this block has convicted nobody, and nobody is due to be suspended. */
    public Optional<Ruling> rule() {
        List<Integer> suspended = suspendIfDue();
        return convicted.isEmpty() && suspended.isEmpty()
                ? Optional.empty()
                : Optional.of(new Ruling(height, List.copyOf(convicted), suspended));
    }

    public Ruling restart() {
        council.endEpoch(council.epochRoster());
        return Ruling.restart(height);
    }

    /** Those for whom there is no room below the least roster stay seated, and go when another node is admitted. */
    private List<Integer> suspendIfDue() {
        Governance governance = council.governance();
        Roster roster = governance.roster();
        List<Governance.Conviction> batch = governance.convictions().stream()
                .filter(conviction -> isSeated(conviction, roster))
                .limit(Math.max(0, roster.size() - Governance.MIN_SEATS))
                .toList();
        if (!discipline.suspends() || batch.isEmpty() || !isDue(batch.getFirst(), governance)) {
            return List.of();
        }
        List<Integer> seats = batch.stream().map(Governance.Conviction::seat).toList();
        seats.forEach(council::unseat);
        council.change(changed -> changed.withLastSuspensionMillis(timeMillis));
        return seats;
    }

    private boolean isDue(Governance.Conviction oldest, Governance governance) {
        boolean gathered = timeMillis - oldest.timeMillis() >= discipline.gatherMillis();
        boolean rested = governance.lastSuspensionMillis() == 0
                || timeMillis - governance.lastSuspensionMillis() >= discipline.intervalMillis();
        return council.epochEndsAnyway() || (gathered && rested);
    }

    private static boolean isSeated(Governance.Conviction conviction, Roster roster) {
        int creator = roster.creatorOf(conviction.seat());
        return creator >= 0 && roster.seat(creator).nodeKey().equals(conviction.nodeKey());
    }
}
