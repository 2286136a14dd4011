package coop.tidewater.lab.sim;

import coop.tidewater.protocol.action.Action;

/** One action, from the moment it is due until its client is done with it. Nodes read only its final fields. */
final class Errand {
    enum Purpose {
        /** Of the workload's mix: its wait is measured. */
        MIX,
        /** One of two that compete for one number. */
        RACE,
        /** Sent to one node only, to see that it serves. */
        PROBE,
        /** An operator's. */
        MOTION
    }

    final Purpose purpose;
    final Action action;
    final long dueMicros;
    final int phase;

    /** The client is at this node's site. */
    final int homeNode;

    final int firstNode;

    boolean isOpen = true;

    /** From its first receipt, or 0. */
    long position;

    Errand(Crowd crowd, Purpose purpose, Action action, int phase, int homeNode, int firstNode) {
        this.purpose = purpose;
        this.action = action;
        this.dueMicros = crowd.agenda().nowMicros();
        this.phase = phase;
        this.homeNode = homeNode;
        this.firstNode = firstNode;
    }
}
