package coop.tidewater.hashgraph;

import java.util.BitSet;

/**
 * A candidate in an election: a judge, alone or with a <em>panel</em> of its round's events. Two candidates are the same only if they
 * name the very same events, so a fork in a panel makes another candidate.
 *
 * @param judge its cell
 * @param panel their cells, with the judge's; empty for a judge alone
 */
record Nominee(int judge, BitSet panel) {
    static Nominee alone(int judge) {
        return new Nominee(judge, new BitSet(0));
    }
}
