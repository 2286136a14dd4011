package coop.tidewater.hashgraph.store;

import coop.tidewater.hashgraph.view.Witnesses;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of one round's witnesses each creator has endorsed, in any event that is held. It only grows: of a liar's
 * endorsements that contradict each other the first stands, so the same events in the same order give the same answer.
 */
public final class Endorsements {
    private final @Nullable Witnesses[] byCreator;
    private final List<Witnesses> all = new ArrayList<>();
    private @Nullable Witnesses common;

    /** How many creators have endorsed a supermajority. Until that is one too, counting is not worth its time. */
    private int ample;

    Endorsements(int rosterSize) {
        byCreator = new Witnesses[rosterSize];
    }

    public void add(int creator, Witnesses endorsed, int supermajority) {
        Witnesses theirs = byCreator[creator];
        if (theirs == null) {
            theirs = new Witnesses(byCreator.length);
            byCreator[creator] = theirs;
            all.add(theirs);
        }
        int before = theirs.size();
        theirs.fillFrom(endorsed);
        if (theirs.size() > before) {
            common = null;
            ample += before < supermajority && theirs.size() >= supermajority ? 1 : 0;
        }
    }

    /** The witnesses that a supermajority of creators endorse, once they are a supermajority themselves. */
    public @Nullable Witnesses ofSupermajority(int supermajority) {
        if (ample < supermajority) {
            return null;
        }
        if (common == null) {
            common = Witnesses.commonTo(supermajority, all, byCreator.length);
        }
        return common.size() >= supermajority ? common : null;
    }
}
