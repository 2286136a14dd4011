package coop.tidewater.node.api.session;

import coop.tidewater.node.api.fair.Lane;
import coop.tidewater.node.api.fair.Source;
import coop.tidewater.node.api.request.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** One sender's requests that wait for a turn on a pool of threads. A lane is made when it is first needed. Only the I/O thread uses it. */
final class Lanes {
    /** A question takes up to twenty round trips, so one at a time would be less than one a second from a far archive. */
    private static final int ARCHIVE_TURNS_AT_ONCE = 8;

    /** @param givesWay on the intake threads its requests are repeats, and elsewhere their answers may be long. The others need not wait for them */
    private record Key(DoorPool pool, boolean givesWay) {}

    private record Entry(Key key, Lane lane) {}

    private final Source source;
    private final Map<DoorPool, Lane.Destination> pools;
    private final Runnable afterTurn;
    private final List<Entry> lanes = new ArrayList<>(2);

    Lanes(Source source, Map<DoorPool, Lane.Destination> pools, Runnable afterTurn) {
        this.source = source;
        this.pools = pools;
        this.afterTurn = afterTurn;
    }

    void addAction(Ticket ticket, boolean asRepeat) {
        laneOf(new Key(DoorPool.INTAKE, asRepeat)).add(ticket);
    }

    /** Also for an action that can no longer be applied, whose fate is to be looked up. */
    void addRead(Ticket ticket) {
        DoorPool pool = switch (ticket.terms().cost()) {
            case ACTION, MEMORY, DISK -> DoorPool.READERS;
            case SEARCH, BULK -> DoorPool.DOWNLOADS;
        };
        laneOf(new Key(pool, ticket.mayBeLong())).add(ticket);
    }

    void addForArchives(Ticket ticket) {
        laneOf(new Key(DoorPool.forOld(ticket.request()), ticket.mayBeLong())).add(ticket);
    }

    private Lane laneOf(Key key) {
        for (Entry entry : lanes) {
            if (entry.key.equals(key)) {
                return entry.lane;
            }
        }
        var lane = new Lane(
                source,
                isOfRepeats(key) ? source::pathOfRepeats : source::path,
                Objects.requireNonNull(pools.get(key.pool)),
                afterTurn);
        lanes.add(new Entry(key, lane));
        return lane;
    }

    private static boolean isOfRepeats(Key key) {
        return key.pool == DoorPool.INTAKE && key.givesWay;
    }

    int waitingFor(DoorPool pool) {
        return sum(key -> key.pool == pool, Lane::size);
    }

    int waitingRepeats() {
        return sum(Lanes::isOfRepeats, Lane::size);
    }

    /** Those too whose turn has been asked for, and has not ended. */
    int uncheckedActions() {
        return sum(key -> key.pool == DoorPool.INTAKE, Lane::unserved);
    }

    private int sum(Predicate<Key> counts, ToIntFunction<Lane> size) {
        int sum = 0;
        for (Entry entry : lanes) {
            sum += counts.test(entry.key) ? size.applyAsInt(entry.lane) : 0;
        }
        return sum;
    }

    void askForTurns(boolean hasRoomForLongAnswers) {
        for (Entry entry : lanes) {
            Key key = entry.key;
            if (key.pool == DoorPool.INTAKE && !key.givesWay) {
                source.home.sawWaitAtTheDoor(entry.lane.waitedMillis());
            }
            if (hasRoomForLongAnswers || key.pool == DoorPool.INTAKE || !key.givesWay) {
                entry.lane.askForTurns(
                        switch (key.pool) {
                            case ARCHIVES -> ARCHIVE_TURNS_AT_ONCE;
                            case OLD_POSTS -> ClientDoor.OLD_POST_THREADS / 2;
                            case INTAKE, READERS, DOWNLOADS -> 1;
                        });
            }
        }
    }

    void clear() {
        lanes.forEach(entry -> entry.lane.clear());
    }
}
