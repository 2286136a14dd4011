package coop.tidewater.lab.sim.store;

/** What a node can tell a client about an action. */
public sealed interface Fate {
    /** It may yet be applied. */
    record Open() implements Fate {}

    record Receipted(long position) implements Fate {}

    /** It can never be applied, as when another action has taken its number. */
    record Closed() implements Fate {}
}
