package coop.tidewater.hashgraph;

import java.util.BitSet;

/** What an event votes for in the election of its sources' round. Any rule is safe that reads only the voter's ancestors in that round. */
public enum FirstVote {
    /** The rule up to version 3. */
    JUDGE {
        @Override
        Nominee of(Vertex voter, Round candidates, int supermajority) {
            return Nominee.alone(voter.ancestry().firstChoice());
        }
    },

    /**
     * While no seat is spare everybody has the same sources, and can vote for them all, which orders them a round sooner. One source that
     * has heard of another creator is enough to expect that voters differ, and a judge alone is then what they can agree on.
     */
    PANEL_OR_JUDGE {
        @Override
        Nominee of(Vertex voter, Round candidates, int supermajority) {
            Ancestry ancestry = voter.ancestry();
            BitSet creators = ancestry.sourceCreators();
            boolean isNoSeatSpare = creators.cardinality() == supermajority
                    && candidates.allHaveSourcesBy(ancestry.sources(), creators);
            return new Nominee(ancestry.firstChoice(), isNoSeatSpare ? ancestry.sources() : new BitSet(0));
        }
    };

    abstract Nominee of(Vertex voter, Round candidates, int supermajority);
}
