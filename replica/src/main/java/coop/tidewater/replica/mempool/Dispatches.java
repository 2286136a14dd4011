package coop.tidewater.replica.mempool;

import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the items that have left the {@link Mempool}, and gives back those that come to nothing. Every wait is counted
 * in rounds as well as in time, so that a slow network is not sent everything twice.
 */
final class Dispatches {
    /** A parcel is overdue when it has not shown up in an event. */
    private static final Patience OVERDUE = new Patience(2, 400);

    /** An item is lost when certified rounds have not settled it. */
    private static final Patience LOST = new Patience(10, 3_000);

    /** One that was seen in another's event is given less: a liar may have shown it in an event that nobody names. */
    private static final Patience WATCHED = new Patience(1, 1_000);

    private record Patience(int rounds, int millis) {
        boolean hasRunOut(long roundsPassed, long millisPassed) {
            return roundsPassed > rounds && millisPassed > millis;
        }
    }

    /** Items that left together: in a parcel to a carrier, or else in an event. */
    private record Dispatch(
            @Nullable Peer carrier, List<Outgoing> items, long round, long sentMillis, Patience patience) {}

    private final Peers peers;
    private final Clock clock;
    private final Counters counters;
    private final SeenCache sightings;
    private final Consumer<Outgoing> giveBack;
    private final Map<Long, Dispatch> byNumber = new LinkedHashMap<>();
    private final List<Outgoing> newlyWatched = new ArrayList<>();
    private long nextNumber;

    Dispatches(Peers peers, Clock clock, Counters counters, SeenCache sightings, Consumer<Outgoing> giveBack) {
        this.peers = peers;
        this.clock = clock;
        this.counters = counters;
        this.sightings = sightings;
        this.giveBack = giveBack;
    }

    void inOwnEvent(List<Outgoing> items, long round) {
        open(null, items, round, LOST);
    }

    /** Returns the parcel's number. */
    long inParcel(List<Outgoing> items, Peer carrier, long round) {
        return open(carrier, items, round, LOST);
    }

    /** The item was not sent, because some event holds it already. */
    void watch(Outgoing item) {
        counters.add(Mark.ITEMS_SIGHTED);
        newlyWatched.add(item);
    }

    private long open(@Nullable Peer carrier, List<Outgoing> items, long round, Patience patience) {
        if (!items.isEmpty()) {
            byNumber.put(
                    ++nextNumber, new Dispatch(carrier, new ArrayList<>(items), round, clock.nowMillis(), patience));
        }
        return nextNumber;
    }

    /** The items of that parcel, if that peer was handed it. */
    List<Outgoing> recall(int peer, long number) {
        Dispatch dispatch = byNumber.get(number);
        Peer carrier = dispatch == null ? null : dispatch.carrier();
        if (dispatch == null || carrier == null || carrier.id != peer) {
            return List.of();
        }
        byNumber.remove(number);
        return dispatch.items();
    }

    void giveAllBack() {
        newlyWatched.reversed().forEach(giveBack);
        newlyWatched.clear();
        byNumber.values().forEach(dispatch -> dispatch.items().reversed().forEach(giveBack));
        byNumber.clear();
    }

    void review(Mempool.View view) {
        open(null, newlyWatched, view.round(), WATCHED);
        newlyWatched.clear();
        for (var open = byNumber.values().iterator(); open.hasNext(); ) {
            Dispatch dispatch = open.next();
            dispatch.items().removeIf(item -> item.isSettled);
            if (dispatch.items().isEmpty()) {
                open.remove();
            } else if (isLost(dispatch, view) || isOverdue(dispatch, view)) {
                open.remove();
                if (dispatch.carrier() != null) {
                    peers.reputation().report(dispatch.carrier().id, Offence.LOST_FORWARD);
                }
                dispatch.items().reversed().forEach(giveBack);
            }
        }
    }

    private boolean isLost(Dispatch dispatch, Mempool.View view) {
        return dispatch.patience()
                .hasRunOut(view.certifiedRound() - dispatch.round(), clock.nowMillis() - dispatch.sentMillis());
    }

    private boolean isOverdue(Dispatch dispatch, Mempool.View view) {
        Peer carrier = dispatch.carrier();
        if (carrier == null) {
            return false;
        }
        long spareMillis = clock.nowMillis() - dispatch.sentMillis() - carrier.roundTripMillis();
        boolean isLate = view.isAuthoring() && OVERDUE.hasRunOut(view.round() - dispatch.round(), spareMillis);
        return (isLate || !carrier.isConnected())
                && dispatch.items().stream().noneMatch(outgoing -> sightings.contain(outgoing.item));
    }
}
