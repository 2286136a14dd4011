package coop.tidewater.lab.crowd;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.proof.Query;

/** Something that a client is due to do. */
public sealed interface Cue {
    Due due();

    /** A moment of the run, and the phase that it falls in. */
    record Due(double seconds, int phase) {}

    /** An action of the workload's mix. */
    record Submit(Due due, Action action, int node) implements Cue {}

    record Read(Due due, int signer, Query<?> query, int node) implements Cue {}

    record Forgery(Due due, Action action, int node) implements Cue {}

    record Race(Due due, Action action, int node, Action rival, int rivalNode) implements Cue {}
}
