package coop.tidewater.replica.create;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.create.DoubleSignGuard.Situation;
import coop.tidewater.replica.host.ReplicaSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A search of all that four nodes can sign, through one change of epoch, while they crash, lose their ledgers or whole disks, or get old ones back. The
 * {@link DoubleSignGuard} is the real one, and what feeds it is modelled. An earlier rule is brought back by feeding it as that rule did.
 *
 * <p>The enemy chooses who answers and how much of the graph a node sees. A liar signs every round, and answers that it has seen none.
 * It also chooses the graph's floor, and hides every event of the node's own that it can. Left out: answers that come at different times.
 */
class DoubleSignModelTest {
    private static final int NODES = 4;
    private static final int SUPERMAJORITY = 3;
    private static final int NONE = -1;
    private static final int LAST_ROUND = 4;
    private static final int LAST_ROUND_OF_THE_NEXT_EPOCH = 1;
    private static final long LONG_AFTER_MILLIS = 60_000;

    /** Two make eight million states, and take a minute. */
    private static final int FAULTS_THROUGH_A_CHANGE = Integer.getInteger("commons.faults", 1);

    private enum Rule {
        ONLY_WITNESSES_ANSWER,
        THE_EPOCH_IS_SEEN_TO_GO_ON,
        A_FORGETFUL_NODE_IS_NOT_ITS_OWN_WITNESS,
        /** These two are for a node that is one answer short. */
        OWN_EVENTS_IN_THE_GRAPH_COUNT,
        THE_FLOOR_COUNTS,
        /** The file beside the key, or the operator, tells a node that its disk is old. */
        OLD_DISKS_ARE_KNOWN,
        /** A log that is trimmed to the next epoch says nothing of the first. */
        TRIMMED_EPOCHS_ARE_FORGOTTEN
    }

    /** The highest round that a node has signed in an epoch, and the highest that its disk knows of. */
    private record Chain(int signed, int logged) {
        static final Chain EMPTY = new Chain(NONE, NONE);
    }

    /**
     * @param openSince the round of its first event since it started in this epoch
     * @param unavoidable a bit for each round in which it had signed an event that a graph cannot lack, if it is whole for two rounds more
     */
    private record Node(
            Chain first,
            Chain next,
            boolean isInNext,
            boolean isOriginal,
            int openSince,
            int answers,
            int highestAnswer,
            int unavoidable) {
        static final Comparator<Node> ANY_ORDER = Comparator.comparingInt(Node::hashCode);

        Chain chain(boolean ofNext) {
            return ofNext ? next : first;
        }

        static Node started(Chain first, Chain next, boolean isInNext, boolean isOriginal) {
            return new Node(first, next, isInNext, isOriginal, NONE, 0, NONE, 0);
        }

        @Override
        public int hashCode() {
            int[] parts = {
                first.signed, first.logged, next.signed, next.logged, openSince, answers, highestAnswer,
            };
            int code = (isInNext ? 2 : 0) + (isOriginal ? 1 : 0);
            for (int part : parts) {
                code = code * 8 + part + 1;
            }
            return code * 31 + unavoidable;
        }
    }

    /** The honest nodes are alike, so they are kept sorted. */
    private record State(List<Node> honest, int faultsLeft) {
        State with(int index, Node node, int faults) {
            var nodes = new ArrayList<>(honest);
            nodes.set(index, node);
            nodes.sort(Node.ANY_ORDER);
            return new State(nodes, faultsLeft - faults);
        }
    }

    @Test
    void noHonestNodeForksThroughAChangeOfEpoch() {
        assertThat(forks(EnumSet.allOf(Rule.class), 1, FAULTS_THROUGH_A_CHANGE)).isFalse();
    }

    @Test
    void norWithinOneEpochIfMostDisksAreLost() {
        assertThat(new Search(EnumSet.allOf(Rule.class), 1, LAST_ROUND).forks(3))
                .isFalse();
        assertThat(new Search(EnumSet.allOf(Rule.class), 0, LAST_ROUND).forks(2))
                .isFalse();
    }

    /** The bug operate-1. */
    @Test
    void oneDoesIfEmptiedNodesAnswer() {
        Set<Rule> asThen = without(Rule.ONLY_WITNESSES_ANSWER, Rule.A_FORGETFUL_NODE_IS_NOT_ITS_OWN_WITNESS);

        assertThat(new Search(asThen, 0, LAST_ROUND).forks(2)).isTrue();
        assertThat(new Search(without(Rule.A_FORGETFUL_NODE_IS_NOT_ITS_OWN_WITNESS), 0, LAST_ROUND).forks(2))
                .isFalse();
        assertThat(new Search(without(Rule.ONLY_WITNESSES_ANSWER), 1, LAST_ROUND).forks(2))
                .isTrue();
    }

    /** The bug order-7. */
    @Test
    void orIfTheEpochMayHaveEnded() {
        assertThat(forks(without(Rule.THE_EPOCH_IS_SEEN_TO_GO_ON), 1, 1)).isTrue();
    }

    /** The bug rescue-17. */
    @Test
    void orIfANodeThatLostItsLedgerTrustsItsTrimmedLog() {
        assertThat(new Search(without(Rule.TRIMMED_EPOCHS_ARE_FORGOTTEN), 1, 0).forks(1))
                .isTrue();
    }

    /** They still remember the next epoch, and vouch for each other there, which is the mend of rescue-25. */
    @Test
    void noneDoesIfAllLoseOnlyTheirLedgers() {
        assertThat(new Search(EnumSet.allOf(Rule.class), 1, 0)
                        .losingOnlyLedgers()
                        .forks(3))
                .isFalse();
    }

    /** The bug rescue-7. */
    @Test
    void orIfAnEmptiedNodeCountsItself() {
        assertThat(forks(without(Rule.A_FORGETFUL_NODE_IS_NOT_ITS_OWN_WITNESS), 1, 1))
                .isTrue();
    }

    /** Two ways to get the fix of rescue-12 wrong. They also show that the search comes to use it. */
    @Test
    void orIfANodeThatIsOneAnswerShortMisreadsItsGraph() {
        assertThat(new Search(without(Rule.OWN_EVENTS_IN_THE_GRAPH_COUNT), 1, LAST_ROUND).forks(1))
                .isTrue();
        assertThat(new Search(without(Rule.THE_FLOOR_COUNTS), 1, LAST_ROUND).forks(1))
                .isTrue();
    }

    /** What such a node rests on, in a roster of any size. The honest peers that have answered have signed nothing in the round. */
    @Test
    void aRoundAboveItsAnswersTookTheNodeItselfAndEveryPeerThatHasNotAnsweredAndNoneOfThoseLies() {
        for (int seats = NODES; seats <= 300; seats++) {
            Roster roster = new TestNode(seats).roster;
            int answers = roster.supermajority() - 1;
            int silent = seats - 1 - answers;
            assertThat(roster.supermajority())
                    .as("so a round that lacks the node has a witness of a silent peer")
                    .isGreaterThan(answers);
            for (int lyingAnswers = 0; lyingAnswers <= roster.tolerated(); lyingAnswers++) {
                int possibleSigners = 1 + silent + lyingAnswers;
                if (possibleSigners >= roster.supermajority()) {
                    assertThat(possibleSigners).isEqualTo(roster.supermajority());
                    assertThat(lyingAnswers).isEqualTo(roster.tolerated());
                }
            }
        }
    }

    /** The bug known-2, which is open. */
    @Test
    void orIfAMachineIsRolledBackUndeclared() {
        assertThat(forks(without(Rule.OLD_DISKS_ARE_KNOWN), 0, 1)).isTrue();
    }

    private static Set<Rule> without(Rule first, Rule... more) {
        return EnumSet.complementOf(EnumSet.of(first, more));
    }

    private static boolean forks(Set<Rule> rules, int liars, int faults) {
        return IntStream.of(0, 1, LAST_ROUND).anyMatch(end -> new Search(rules, liars, end).forks(faults));
    }

    private static final class Search {
        private record Question(Node node, int round, long ledgerRound) {}

        private final Set<Rule> rules;
        private final int liars;
        /** The round whose block ends the first epoch. The last round is never decided. */
        private final int end;

        private final Map<Question, Boolean> verdicts = new HashMap<>();
        private boolean hasForked;
        private boolean losesDisks = true;

        Search(Set<Rule> rules, int liars, int end) {
            this.rules = rules;
            this.liars = liars;
            this.end = end;
        }

        Search losingOnlyLedgers() {
            losesDisks = false;
            return this;
        }

        private boolean remembersItsEpoch(Node node) {
            boolean isTrimmed = !node.isInNext && node.first.logged == NONE && node.next.logged != NONE;
            return node.isOriginal && !(isTrimmed && rules.contains(Rule.TRIMMED_EPOCHS_ARE_FORGOTTEN));
        }

        boolean forks(int faults) {
            var running = new Node(Chain.EMPTY, Chain.EMPTY, false, true, 0, 0, NONE, 0);
            var seen = new HashSet<>(Set.of(new State(Collections.nCopies(NODES - liars, running), faults)));
            for (var open = new ArrayDeque<>(seen); !open.isEmpty() && !hasForked; ) {
                State state = open.pop();
                Consumer<State> next = reached -> {
                    if (seen.add(reached)) {
                        open.push(reached);
                    }
                };
                for (int index = 0; index < state.honest.size(); index++) {
                    sign(state, index, next);
                    hearAnswers(state, index, next);
                    enterTheNextEpoch(state, index, next);
                    fail(state, index, next);
                }
            }
            return hasForked;
        }

        /** The highest round that a supermajority has signed. */
        private int reached(State state, boolean ofNext) {
            int round = NONE;
            while (true) {
                int signers = liars;
                for (Node node : state.honest) {
                    signers += node.chain(ofNext).signed > round ? 1 : 0;
                }
                if (signers < SUPERMAJORITY) {
                    return round;
                }
                round++;
            }
        }

        private void sign(State state, int index, Consumer<State> next) {
            Node node = state.honest.get(index);
            Chain chain = node.chain(node.isInNext);
            int reached = reached(state, node.isInNext);
            // A round is decided no sooner than in the next, and a ledger that holds the end has left the epoch.
            long ledgerRound = node.isInNext ? reached - 1 : Math.min(reached, end) - 1;
            int last = Math.min(reached + 1, node.isInNext ? LAST_ROUND_OF_THE_NEXT_EPOCH : LAST_ROUND);
            for (int round = chain.logged + 1; round <= last; round++) {
                if (node.openSince != NONE
                        || verdicts.computeIfAbsent(
                                new Question(node, round, Math.max(NONE, ledgerRound)), this::ask)) {
                    // The round of slack is demanded too.
                    hasForked |= chain.logged < chain.signed && round < chain.signed + 2;
                    var longer = new Chain(round, round);
                    int openSince = node.openSince == NONE ? round : node.openSince;
                    next.accept(state.with(
                            index,
                            new Node(
                                    node.isInNext ? node.first : longer,
                                    node.isInNext ? longer : node.next,
                                    node.isInNext,
                                    true,
                                    node.isInNext || openSince <= end ? 0 : LAST_ROUND,
                                    0,
                                    NONE,
                                    0),
                            0));
                }
            }
        }

        private boolean ask(Question question) {
            for (int top = 0; top <= question.round; top++) {
                for (int floor = 0; floor <= top; floor++) {
                    if (ask(question, floor, top)) {
                        return true;
                    }
                }
            }
            return false;
        }

        private boolean ask(Question question, int floor, int top) {
            Node node = question.node;
            int logged = node.chain(node.isInNext).logged;
            var guard = new DoubleSignGuard(
                    SUPERMAJORITY,
                    remembersItsEpoch(node),
                    logged == NONE ? null : new EventRef(new Slot(0, logged, 0), Hash.ZERO),
                    ReplicaSettings.LISTENING_MILLIS);
            for (int peer = 1; peer <= node.answers; peer++) {
                guard.answered(peer, node.highestAnswer, 0);
            }
            if (!remembersItsEpoch(node) && !rules.contains(Rule.A_FORGETFUL_NODE_IS_NOT_ITS_OWN_WITNESS)) {
                guard.answered(0, NONE, 0);
            }
            long ledgerRound = rules.contains(Rule.THE_EPOCH_IS_SEEN_TO_GO_ON) ? question.ledgerRound : Long.MAX_VALUE;
            for (int round = floor; round + 2 <= top; round++) {
                if ((node.unavoidable & (1 << round)) != 0 && rules.contains(Rule.OWN_EVENTS_IN_THE_GRAPH_COUNT)) {
                    guard.admittedOwn(new EventRef(new Slot(0, round, 0), Hash.ZERO), false);
                }
            }
            int toldFloor = rules.contains(Rule.THE_FLOOR_COUNTS) ? floor : 0;
            return LongStream.of(0, LONG_AFTER_MILLIS)
                    .anyMatch(millis ->
                            guard.maySign(question.round, new Situation(millis, toldFloor, top, ledgerRound, true)));
        }

        /** The lowest answers do the most harm, so the liar's comes first, and each honest peer tells only what it has signed. */
        private void hearAnswers(State state, int index, Consumer<State> next) {
            Node node = state.honest.get(index);
            if (node.openSince != NONE || node.answers > 0) {
                return;
            }
            var answers = new ArrayList<>(Collections.nCopies(liars, NONE));
            for (int other = 0; other < state.honest.size(); other++) {
                Node peer = state.honest.get(other);
                if (other != index
                        && peer.isInNext == node.isInNext
                        && (remembersItsEpoch(peer) || !rules.contains(Rule.ONLY_WITNESSES_ANSWER))) {
                    answers.add(peer.chain(peer.isInNext).logged);
                }
            }
            answers.sort(null);
            for (int count = SUPERMAJORITY - 1; count <= answers.size(); count++) {
                next.accept(state.with(
                        index,
                        new Node(
                                node.first,
                                node.next,
                                node.isInNext,
                                node.isOriginal,
                                NONE,
                                count,
                                answers.get(count - 1),
                                count < SUPERMAJORITY && !remembersItsEpoch(node) ? unavoidable(state, index) : 0),
                        0));
            }
        }

        /** A round that could not end without the node is an ancestor of all who ended the next, and one of those is honest. */
        private int unavoidable(State state, int index) {
            boolean isInNext = state.honest.get(index).isInNext;
            int rounds = 0;
            for (int round = 0; round < reached(state, isInNext); round++) {
                int others = liars;
                for (int other = 0; other < state.honest.size(); other++) {
                    others += other != index && state.honest.get(other).chain(isInNext).signed >= round ? 1 : 0;
                }
                rounds |= others < SUPERMAJORITY ? 1 << round : 0;
            }
            return rounds;
        }

        private void enterTheNextEpoch(State state, int index, Consumer<State> next) {
            Node node = state.honest.get(index);
            if (!node.isInNext && reached(state, false) > end) {
                boolean sawItBegin = node.openSince == 0 && node.next.logged == NONE;
                next.accept(state.with(
                        index,
                        new Node(node.first, node.next, true, node.isOriginal, sawItBegin ? 0 : NONE, 0, NONE, 0),
                        0));
            }
        }

        private void fail(State state, int index, Consumer<State> next) {
            if (state.faultsLeft == 0) {
                return;
            }
            Node node = state.honest.get(index);
            if (node.next.logged != NONE) {
                var trimmed = new Chain(node.first.signed, NONE);
                next.accept(state.with(index, Node.started(trimmed, node.next, false, node.isOriginal), 1));
            }
            if (!losesDisks) {
                return;
            }
            next.accept(state.with(index, Node.started(node.first, node.next, node.isInNext, node.isOriginal), 1));
            // The oldest copy that there can be is an empty disk.
            boolean looksOriginal = node.isOriginal && !rules.contains(Rule.OLD_DISKS_ARE_KNOWN);
            var forgotten = new Chain(node.next.signed, NONE);
            for (int logged = NONE; logged <= node.first.logged; logged++) {
                next.accept(state.with(
                        index, Node.started(new Chain(node.first.signed, logged), forgotten, false, looksOriginal), 1));
            }
            for (int logged = NONE; node.isInNext && logged <= node.next.logged; logged++) {
                next.accept(state.with(
                        index, Node.started(node.first, new Chain(node.next.signed, logged), true, looksOriginal), 1));
            }
        }
    }
}
