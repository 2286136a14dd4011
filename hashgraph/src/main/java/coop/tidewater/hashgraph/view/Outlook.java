package coop.tidewater.hashgraph.view;

import coop.tidewater.protocol.event.Slot;

/**
 * An event's sight of its own round and of the one before: all that its descendants ever ask of it. It refers to no
 * other event, so keeping it keeps no history alive.
 */
public record Outlook(Slot slot, Sight own, Sight previous) {
    public boolean covers(long witnessRound) {
        return witnessRound == slot.round() || witnessRound == slot.round() - 1;
    }

    public Sight of(long witnessRound) {
        return witnessRound == slot.round() ? own : previous;
    }
}
