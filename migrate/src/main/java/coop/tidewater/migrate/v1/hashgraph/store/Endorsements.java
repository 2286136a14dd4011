package coop.tidewater.migrate.v1.hashgraph.store;

import coop.tidewater.migrate.v1.hashgraph.view.Witnesses;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which of one round's witnesses each creator has endorsed, in any event that is held. All of a liar's
 * endorsements count, so the answer does not depend on the order of the events, and more of them never take it back.
 */
public final class Endorsements {
    private final @Nullable Witnesses[] byCreator;
    private final List<Witnesses> all = new ArrayList<>();

    /** By a witness's creator and fork number, those that have endorsed it after another of its forks. */
    private final Map<Integer, Map<Integer, BitSet>> turncoats = new HashMap<>();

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
        if (!theirs.agreesWith(endorsed)) {
            noteTurns(creator, theirs, endorsed);
        }
        int before = theirs.size();
        theirs.fillFrom(endorsed);
        if (theirs.size() > before) {
            common = null;
            ample += before < supermajority && theirs.size() >= supermajority ? 1 : 0;
        }
    }

    private void noteTurns(int creator, Witnesses first, Witnesses later) {
        later.creators().stream()
                .filter(forker -> first.hasOneOf(forker) && !first.contains(forker, later.forkNumberOf(forker)))
                .forEach(forker -> noteTurn(creator, forker, later.forkNumberOf(forker)));
    }

    private void noteTurn(int creator, int forker, int forkNumber) {
        BitSet endorsers =
                turncoats.computeIfAbsent(forker, _ -> new HashMap<>()).computeIfAbsent(forkNumber, _ -> new BitSet());
        if (!endorsers.get(creator) && common != null && !common.hasOneOf(forker)) {
            common = null;
        }
        endorsers.set(creator);
    }

    /** An honest creator endorses only one fork. So two never both get there, and one that does is somebody's first. */
    private void addWithTurncoats(Witnesses found, int supermajority) {
        turncoats.forEach((forker, byFork) -> {
            if (!found.hasOneOf(forker)) {
                var firsts = new HashMap<Integer, Integer>();
                all.stream()
                        .filter(theirs -> theirs.hasOneOf(forker))
                        .forEach(theirs -> firsts.merge(theirs.forkNumberOf(forker), 1, Integer::sum));
                firsts.forEach((fork, count) -> {
                    BitSet later = byFork.get(fork);
                    if (later != null && count + later.cardinality() >= supermajority) {
                        found.add(forker, fork);
                    }
                });
            }
        });
    }

    /** The witnesses that a supermajority of creators endorse, once they are a supermajority themselves. */
    public @Nullable Witnesses ofSupermajority(int supermajority) {
        if (ample < supermajority) {
            return null;
        }
        if (common == null) {
            common = Witnesses.commonTo(supermajority, all, byCreator.length);
            addWithTurncoats(common, supermajority);
        }
        return common.size() >= supermajority ? common : null;
    }
}
