package coop.tidewater.client.failover;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A client's requests from when they are made until they end, and whose is sent next. All pass through one {@link FairLine}. Those of an
 * account that sends in bulk then wait again, for the {@link BulkLimit}.
 */
final class WaitingRoom<T> {
    /** It goes by what is under way and not by what waits, or a long backlog would make every account a bulk sender. */
    private static final int BULK_FROM = 4;

    /** A bulk sender with fewer open is only a busy member, who may need more turns than one among hundreds of treasuries gets. */
    private static final int BACKLOG_FROM = 64;

    private static final class Load {
        int open;
        int underWay;
        int waitingInBulk;
    }

    static final class Place<T> {
        final T request;
        private final long account;
        private final Load load;
        private boolean isBulk;
        private boolean isUnderWay;
        private boolean isOver;

        private Place(T request, long account, Load load) {
            this.request = request;
            this.account = account;
            this.load = load;
        }
    }

    private final boolean limitsBulk;
    private final BulkLimit bulkLimit = new BulkLimit();
    private final FairLine<Place<T>> line = new FairLine<>();
    private final FairLine<Place<T>> busyLine = new FairLine<>();
    private final FairLine<Place<T>> backlogLine = new FairLine<>();
    private final Map<Long, Load> loads = new HashMap<>();
    private int othersUnderWay;
    private int bulkUnderWay;
    private int turn;

    WaitingRoom(boolean limitsBulk) {
        this.limitsBulk = limitsBulk;
    }

    boolean isEmpty() {
        return line.isEmpty() && busyLine.isEmpty() && backlogLine.isEmpty();
    }

    int underWay() {
        return othersUnderWay + bulkUnderWay;
    }

    Place<T> enter(long account, T request) {
        var place = new Place<>(request, account, loads.computeIfAbsent(account, _ -> new Load()));
        place.load.open++;
        line.add(account, place);
        return place;
    }

    /** The place whose turn it is, unless all must wait. It counts as under way from when it is {@link #sent}. */
    Optional<Place<T>> next() {
        while (true) {
            boolean mayBulkGo =
                    !(busyLine.isEmpty() && backlogLine.isEmpty()) && bulkLimit.admits(bulkUnderWay, othersUnderWay);
            if (!mayBulkGo && line.isEmpty()) {
                return Optional.empty();
            }
            // Bulk gets two turns in three, as in its limit: one for each of its lines.
            turn = (turn + 1) % 3;
            boolean isBusyLine = backlogLine.isEmpty() || (turn == 1 && !busyLine.isEmpty());
            FairLine<Place<T>> from =
                    !mayBulkGo || (turn == 0 && !line.isEmpty()) ? line : isBusyLine ? busyLine : backlogLine;
            Place<T> place = from.remove();
            if (from.equals(busyLine) && place.load.open >= BACKLOG_FROM) {
                // A treasury's first transfers looked like a busy member's. That line keeps its turn.
                backlogLine.add(place.account, place);
                turn = 0;
                continue;
            }
            place.load.waitingInBulk -= place.isBulk ? 1 : 0;
            if (!place.isOver && (place.isBulk || !waitsAgain(place))) {
                return Optional.of(place);
            }
        }
    }

    private boolean waitsAgain(Place<T> place) {
        Load load = place.load;
        place.isBulk = limitsBulk && (load.underWay >= BULK_FROM || load.waitingInBulk > 0);
        if (place.isBulk) {
            load.waitingInBulk++;
            (load.open < BACKLOG_FROM ? busyLine : backlogLine).add(place.account, place);
        }
        return place.isBulk;
    }

    void sent(Place<T> place) {
        place.isUnderWay = true;
        countUnderWay(place, 1);
    }

    void receiptTook(long millis, long nowMillis) {
        bulkLimit.receiptTook(millis, nowMillis);
    }

    void leave(Place<T> place) {
        place.isOver = true;
        if (place.isUnderWay) {
            countUnderWay(place, -1);
        }
        if (--place.load.open == 0) {
            loads.remove(place.account);
        }
    }

    private void countUnderWay(Place<T> place, int change) {
        place.load.underWay += change;
        bulkUnderWay += place.isBulk ? change : 0;
        othersUnderWay += place.isBulk ? 0 : change;
    }
}
