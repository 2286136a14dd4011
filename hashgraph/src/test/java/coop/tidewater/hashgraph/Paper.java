package coop.tidewater.hashgraph;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Baird's algorithm (SWIRLDS-TR-2016-01), slow and literal, under its own names. It knows nothing of slots,
 * endorsements or pruning. It differs only in allowing any number of parents, and in counting rounds from 0.
 */
final class Paper {
    static final class Node {
        final int id;
        final int creator;
        final List<Node> parents;
        final BitSet ancestors = new BitSet();
        final BitSet selfAncestors = new BitSet();
        final BitSet knownForkers = new BitSet();
        final Map<Node, Boolean> votes = new HashMap<>();
        int round;
        boolean witness;
        Boolean famous;
        Integer roundReceived;

        private Node(int id, int creator, List<Node> parents) {
            this.id = id;
            this.creator = creator;
            this.parents = parents;
        }
    }

    private final int n;
    private final List<Node> events = new ArrayList<>();
    int coinFlips;

    Paper(int n) {
        this.n = n;
    }

    Node add(int creator, List<Node> parents) {
        var x = new Node(events.size(), creator, parents);
        events.add(x);
        x.ancestors.set(x.id);
        x.selfAncestors.set(x.id);
        for (Node parent : parents) {
            x.ancestors.or(parent.ancestors);
            if (parent.creator == creator) {
                x.selfAncestors.or(parent.selfAncestors);
            }
        }
        findForks(x);
        divideRounds(x);
        return x;
    }

    /** A creator has forked if one of its events is not a self-ancestor of the next. */
    private void findForks(Node x) {
        Node[] previous = new Node[n];
        x.ancestors.stream().mapToObj(events::get).forEach(y -> {
            if (previous[y.creator] != null && !y.selfAncestors.get(previous[y.creator].id)) {
                x.knownForkers.set(y.creator);
            }
            previous[y.creator] = y;
        });
    }

    private boolean sees(Node x, Node y) {
        return x.ancestors.get(y.id) && !x.knownForkers.get(y.creator);
    }

    private boolean stronglySees(Node x, Node y) {
        var creators = new BitSet();
        for (Node z : events.subList(y.id, Math.max(y.id, x.id + 1))) {
            if (sees(x, z) && sees(z, y)) {
                creators.set(z.creator);
            }
        }
        return sees(x, y) && isMoreThanTwoThirds(creators.cardinality());
    }

    private void divideRounds(Node x) {
        int r = x.parents.stream().mapToInt(parent -> parent.round).max().orElse(0);
        boolean advances = isMoreThanTwoThirds(
                witnesses(r).stream().filter(w -> stronglySees(x, w)).count());
        x.round = advances ? r + 1 : r;
        x.witness = x.parents.stream().noneMatch(parent -> parent.creator == x.creator && parent.round == x.round);
    }

    void decideFame(int c, Predicate<Node> middleBit) {
        for (int r = 0; !witnesses(r).isEmpty(); r++) {
            for (Node x : witnesses(r)) {
                for (int d = 1; x.famous == null && !witnesses(r + d).isEmpty(); d++) {
                    for (Node y : witnesses(r + d)) {
                        vote(x, y, c, middleBit);
                    }
                }
            }
        }
    }

    private void vote(Node x, Node y, int c, Predicate<Node> middleBit) {
        int d = y.round - x.round;
        if (d == 1) {
            y.votes.put(x, sees(y, x));
            return;
        }
        List<Node> s =
                witnesses(y.round - 1).stream().filter(w -> stronglySees(y, w)).toList();
        boolean v = 2 * s.stream().filter(w -> w.votes.get(x)).count() >= s.size();
        long t = s.stream().filter(w -> w.votes.get(x) == v).count();
        if (d % c > 0 && isMoreThanTwoThirds(t)) {
            x.famous = v;
        }
        if (d % c > 0 || isMoreThanTwoThirds(t)) {
            y.votes.put(x, v);
        } else {
            y.votes.put(x, middleBit.test(y));
            coinFlips++;
        }
    }

    /** Sets each event's round received, and returns the last of the rounds that are decided without a gap. */
    int findOrder() {
        int r = 0;
        for (; !witnesses(r).isEmpty() && witnesses(r).stream().allMatch(w -> w.famous != null); r++) {
            List<Node> judges = uniqueFamousWitnesses(r);
            for (Node x : events) {
                if (x.roundReceived == null && judges.stream().allMatch(w -> w.ancestors.get(x.id))) {
                    x.roundReceived = r;
                }
            }
        }
        return r - 1;
    }

    List<Node> uniqueFamousWitnesses(int r) {
        List<Node> famous = witnesses(r).stream().filter(w -> w.famous).toList();
        return famous.stream()
                .filter(w -> famous.stream().noneMatch(other -> other != w && other.creator == w.creator))
                .toList();
    }

    private List<Node> witnesses(int r) {
        return events.stream().filter(x -> x.witness && x.round == r).toList();
    }

    private boolean isMoreThanTwoThirds(long count) {
        return 3 * count > 2L * n;
    }
}
