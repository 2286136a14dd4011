package coop.tidewater.lab.sim;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** What a node has been told since it started, as far as that could show it that its disk is an old one. */
final class OldDiskEvidence {
    /** The wait that the documents promise. It is not taken from the node, whose own might be wrong. */
    private static final long STALL_MILLIS = 2_000;

    /** A node's place in one epoch's roster. */
    private record Creator(long epoch, int index) {}

    private final int node;
    private final Map<Creator, Long> newestKnown = new HashMap<>();
    private final Map<Creator, Long> firstAnswerMillis = new HashMap<>();
    private final Set<Long> epochsWithAWarning = new HashSet<>();

    OldDiskEvidence(int node, List<Event> onDisk) {
        this.node = node;
        onDisk.forEach(this::knows);
    }

    /** The node has read the event from its disk, or has just signed it. */
    void knows(Event event) {
        newestKnown.merge(
                new Creator(event.epoch(), event.creator()), event.ref().packedSlot(), Math::max);
    }

    void heard(int peer, Message message, Roster roster, long nowMillis) {
        if (message instanceof Message.Status status && status.epoch().number() == roster.epoch()) {
            firstAnswerMillis.putIfAbsent(creator(roster, peer), nowMillis);
            Arrays.stream(status.tips()).forEach(tip -> heardOf(tip, roster));
        } else if (message instanceof CompactEvent compact && compact.epoch() == roster.epoch()) {
            heardOf(compact.ref().packedSlot(), roster);
            IntStream.range(0, compact.parentCount()).forEach(parent -> heardOf(compact.parentSlot(parent), roster));
        }
    }

    private void heardOf(long slot, Roster roster) {
        Creator self = creator(roster, node);
        if (Slot.creatorOf(slot) == self.index() && slot > newestKnown.getOrDefault(self, -1L)) {
            epochsWithAWarning.add(roster.epoch());
        }
    }

    boolean hasAnswered(int peer, Roster roster) {
        return firstAnswerMillis.containsKey(creator(roster, peer));
    }

    /** Whether enough peers answered, long enough ago, and nobody has named an event of the node's that it lacks. */
    boolean givesNoCauseForDoubt(Roster roster, long nowMillis) {
        long answers = roster.seats().stream()
                .map(seat -> firstAnswerMillis.getOrDefault(creator(roster, seat.id()), nowMillis))
                .filter(millis -> nowMillis - millis >= STALL_MILLIS)
                .count();
        return answers + 1 >= roster.supermajority() && !epochsWithAWarning.contains(roster.epoch());
    }

    private static Creator creator(Roster roster, int node) {
        return new Creator(roster.epoch(), roster.creatorOf(node));
    }
}
