package coop.tidewater.migrate.v1.hashgraph;

/** Which of a round's judges must descend from an event for that round to order it. */
public enum Judges {
    /**
     * The paper's rule. It gains only that the code can be compared with the paper. It is off because it is slower: p50 921 ms against
     * 731, simulated at 300 nodes (journal 005). Turn it on in tests and simulations, never in a network.
     */
    ALL,
    /** Just as agreed, since the judges and their ancestors are, and up to a round sooner. */
    ANY
}
