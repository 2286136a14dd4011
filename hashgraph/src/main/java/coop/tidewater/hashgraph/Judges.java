package coop.tidewater.hashgraph;

/** Which of a round's judges must descend from an event for that round to order it. */
public enum Judges {
    /** The paper's rule. It is kept so that the code can be compared with the paper. */
    ALL,
    /** Just as agreed, since the judges and their ancestors are, and up to a round sooner. */
    ANY
}
