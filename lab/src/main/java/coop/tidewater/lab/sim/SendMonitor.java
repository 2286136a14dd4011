package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Watches one replica, through all its lives, for what an honest node must never send. */
final class SendMonitor {
    private record Place(long epoch, long packedSlot) {}

    private final SafetyMonitor monitor;
    private final int node;
    private final Predicate<EventRef> cannotHaveKnown;
    private final long[] newestHeld;
    private final Map<Place, Hash> published = new HashMap<>();
    private final Map<Long, Integer> creatorByEpoch = new HashMap<>();

    /** For each own event of this life, how much of the log must be on disk before it is shown. */
    private final Map<EventRef, Long> eventNeeds = new HashMap<>();

    private ShareMonitor shares;
    private long heldEpoch;
    private long eventsLogged;
    private long eventsSynced;
    private long highestRound = -1;
    private long epoch;
    private boolean isExcused;

    /** @param cannotHaveKnown whether nothing could have told the node that it had signed this slot before */
    SendMonitor(SafetyMonitor monitor, int node, int nodes, Predicate<EventRef> cannotHaveKnown) {
        this.cannotHaveKnown = cannotHaveKnown;
        this.newestHeld = new long[nodes];
        this.monitor = monitor;
        this.node = node;
        this.shares = new ShareMonitor(monitor, node);
    }

    /** What was logged but never synced may be gone. */
    void restarted(List<Event> onDisk) {
        Arrays.fill(newestHeld, -1);
        heldEpoch = 0;
        onDisk.forEach(this::holds);
        eventNeeds.clear();
        shares = new ShareMonitor(monitor, node);
        eventsSynced = eventsLogged;
    }

    void logged(Event event, boolean isOwn) {
        eventsLogged++;
        holds(event);
        if (isOwn) {
            eventNeeds.put(event.ref(), eventsLogged);
            highestRound = Math.max(event.epoch() == epoch ? highestRound : -1, event.round());
            epoch = event.epoch();
        }
    }

    private void holds(Event event) {
        if (event.epoch() > heldEpoch) {
            Arrays.fill(newestHeld, -1);
            heldEpoch = event.epoch();
        }
        if (event.epoch() == heldEpoch) {
            newestHeld[event.creator()] =
                    Math.max(newestHeld[event.creator()], event.ref().packedSlot());
        }
    }

    void synced(int events) {
        eventsSynced += events;
    }

    /** Of its present life. */
    ShareMonitor shares() {
        return shares;
    }

    /** Nothing is expected of a liar. */
    void excuse() {
        isExcused = true;
    }

    void sends(Message message, Committee committee) {
        if (message instanceof Message.Share share) {
            if (!isExcused) {
                shares.signs(share.height(), committee, eventsSynced);
            }
            monitor.signedBlock(node, share.height());
        }
        if (isExcused) {
            return;
        }
        Roster roster = committee.roster();
        int creator = roster.creatorOf(node);
        creatorByEpoch.put(roster.epoch(), creator);
        // An event may leave the queue after its epoch has ended, and with it the numbering of the creators.
        if (message instanceof CompactEvent compact
                && compact.ref().creator() == creatorByEpoch.getOrDefault(compact.epoch(), creator)) {
            publishes(compact.epoch(), compact.ref());
        }
    }

    private void publishes(long epoch, EventRef event) {
        if (eventNeeds.getOrDefault(event, 0L) > eventsSynced) {
            monitor.broken(Promise.P6, "node " + node + " sent " + event + " before it was on disk");
        }
        Hash earlier = published.putIfAbsent(new Place(epoch, event.packedSlot()), event.hash());
        if (earlier != null && !earlier.equals(event.hash()) && !cannotHaveKnown.test(event)) {
            monitor.broken(Promise.P6, "node " + node + " forked itself at " + event.slot());
        }
    }

    /** Whether the node, in its present life, has the slot or something later. */
    boolean holdsThrough(long eventEpoch, EventRef event) {
        return heldEpoch > eventEpoch || (heldEpoch == eventEpoch && newestHeld[event.creator()] >= event.packedSlot());
    }

    long eventsLogged() {
        return eventsLogged;
    }

    /** That of the node's newest event. */
    long epoch() {
        return epoch;
    }

    /** The highest round that the node has signed an event of, in that epoch. */
    long highestRound() {
        return highestRound;
    }
}
