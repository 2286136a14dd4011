package coop.tidewater.replica.dag;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.Note;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which further events are taken for a slot that has one already: those that more nodes back than can be lying, and from each peer
 * an {@link Allowance} of those that it <em>claims</em> to have built on. By {@link Availability}, one of the two holds for every
 * ancestor of an honest node's events. No liar can spend an honest peer's allowance.
 */
final class ForkPermits {
    static final Comparator<EventRef> BY_SLOT =
            Comparator.comparingLong(EventRef::packedSlot).thenComparing(EventRef::hash);

    private final Roster roster;
    private final Tips tips;
    private final Durability durability;
    private final Counters counters;

    /** By the peer's id. */
    private final Map<Integer, NavigableSet<EventRef>> claims = new HashMap<>();

    /** One for each peer and creator. Only pruning gives room back, or a liar could have its junk confirmed and then claim more. */
    private final Map<Integer, Allowance> allowances = new HashMap<>();

    /** Of the events that are not in the graph. */
    private final Set<EventRef> backed = new HashSet<>();

    ForkPermits(Roster roster, Tips tips, Durability durability, Counters counters) {
        this.roster = roster;
        this.tips = tips;
        this.durability = durability;
        this.counters = counters;
    }

    void recover(Note note) {
        if (note.kind() == Note.Kind.TAKEN) {
            allowanceOf(note.account()).charge(note.event(), note.bytes());
        }
    }

    void claimed(int peer, List<EventRef> events) {
        for (EventRef event : events) {
            Set<EventRef> all = claims.computeIfAbsent(peer, _ -> new TreeSet<>(BY_SLOT));
            if (all.size() < roster.tolerated() * EventLimits.ALLOWANCE_EVENTS && event.creator() < roster.size()) {
                all.add(event);
            }
        }
    }

    /** The lowest rounds come first. */
    NavigableSet<EventRef> claimsOf(int peer) {
        return claims.getOrDefault(peer, Collections.emptyNavigableSet());
    }

    /** One of the peer's claims in that slot, if it has any. */
    @Nullable
    EventRef claimOf(int peer, long packedSlot) {
        EventRef next = claims.containsKey(peer) ? claimsOf(peer).ceiling(new EventRef(packedSlot, Hash.ZERO)) : null;
        return next != null && next.packedSlot() == packedSlot ? next : null;
    }

    /** An honest node backs the event. */
    void backed(EventRef event) {
        backed.add(event);
    }

    boolean isBacked(EventRef event) {
        return !backed.isEmpty() && backed.contains(event);
    }

    boolean allow(int sender, CompactEvent fork) {
        EventRef ref = fork.ref();
        if (isBacked(ref)) {
            return true;
        }
        if (!claims.containsKey(sender) || !claimsOf(sender).contains(ref) || tips.isForker(roster.creatorOf(sender))) {
            return false;
        }
        Allowance allowance = allowanceOf(accountOf(sender, ref));
        return allowance.covers(ref) || allowance.hasRoomFor(ref, EventLimits.chargedBytes(roster.size(), fork));
    }

    /** For a fork that is allowed, and well signed. */
    void take(int sender, CompactEvent fork) {
        EventRef ref = fork.ref();
        counters.add(isBacked(ref) ? Mark.FORKS_TAKEN_AS_BACKED : Mark.FORKS_TAKEN_AS_CLAIMED);
        if (!isBacked(ref) && !allowanceOf(accountOf(sender, ref)).covers(ref)) {
            long bytes = EventLimits.chargedBytes(roster.size(), fork);
            var note = new Note(Note.Kind.TAKEN, roster.epoch(), ref, accountOf(sender, ref), bytes);
            durability.note(note);
            recover(note);
        }
    }

    void admitted(EventRef event) {
        if (!backed.isEmpty()) {
            backed.remove(event);
        }
    }

    void pruneBelow(long floor) {
        backed.removeIf(event -> event.round() < floor);
        claims.values()
                .forEach(all -> all.headSet(new EventRef(Slot.pack(0, floor, 0), Hash.ZERO))
                        .clear());
        claims.values().removeIf(Set::isEmpty);
        allowances.values().forEach(allowance -> allowance.refundBelow(floor));
        allowances.values().removeIf(Allowance::isUnused);
    }

    private int accountOf(int peer, EventRef event) {
        return roster.creatorOf(peer) * roster.size() + event.creator();
    }

    private Allowance allowanceOf(int account) {
        return allowances.computeIfAbsent(
                account, _ -> new Allowance(roster.size(), EventLimits.allowanceBytes(roster.size(), 1)));
    }
}
