package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.node.core.Message;
import coop.tidewater.node.core.Sketch;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import java.util.HashMap;
import java.util.Map;

/** Watches one replica, through all its lives, for what an honest node must never send. */
final class Conduct {
    private record Place(long epoch, long packedSlot) {}

    private final Referee referee;
    private final int node;
    private final Map<Place, Hash> published = new HashMap<>();

    /** For each own event and each block of this life, how much of the log must be on disk before it is shown. */
    private final Map<EventRef, Long> eventNeeds = new HashMap<>();

    private final Map<Long, Long> shareNeeds = new HashMap<>();

    private long eventsLogged;
    private long eventsSynced;
    private long highestRound = -1;

    Conduct(Referee referee, int node) {
        this.referee = referee;
        this.node = node;
    }

    void restarted() {
        eventNeeds.clear();
        shareNeeds.clear();
        eventsSynced = eventsLogged;
    }

    void logged(Event event, boolean isOwn) {
        eventsLogged++;
        if (isOwn) {
            eventNeeds.put(event.ref(), eventsLogged);
            highestRound = Math.max(highestRound, event.round());
        }
    }

    void synced(int events) {
        eventsSynced += events;
    }

    void decided(long height, long decidingEvents) {
        shareNeeds.put(height, decidingEvents);
    }

    void sends(Message message, Roster roster) {
        if (message instanceof Sketch sketch && sketch.ref().creator() == roster.creatorOf(node)) {
            publishes(sketch.epoch(), sketch.ref());
        } else if (message instanceof Message.Share share
                && shareNeeds.getOrDefault(share.height(), 0L) > eventsSynced) {
            referee.broken(
                    Promise.P1, "node " + node + " signed block " + share.height() + " before its events were on disk");
        }
    }

    private void publishes(long epoch, EventRef event) {
        if (eventNeeds.getOrDefault(event, 0L) > eventsSynced) {
            referee.broken(Promise.P6, "node " + node + " sent " + event + " before it was on disk");
        }
        Hash earlier = published.putIfAbsent(new Place(epoch, event.packedSlot()), event.hash());
        if (earlier != null && !earlier.equals(event.hash())) {
            referee.broken(Promise.P6, "node " + node + " forked itself at " + event.slot());
        }
    }

    long eventsLogged() {
        return eventsLogged;
    }

    /** The highest round that the node has signed an event of. */
    long highestRound() {
        return highestRound;
    }
}
