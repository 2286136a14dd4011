package coop.tidewater.hashgraph;

/**
 * An event's sight of its own round and of the one before: all that its descendants ever ask of it. It refers to no
 * other event, so keeping it keeps no history alive.
 */
record Outlook(long round, Sight own, Sight previous) {
    boolean covers(long witnessRound) {
        return witnessRound == round || witnessRound == round - 1;
    }

    Sight of(long witnessRound) {
        return witnessRound == round ? own : previous;
    }
}
