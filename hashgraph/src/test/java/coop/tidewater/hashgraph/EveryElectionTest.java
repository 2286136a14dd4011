package coop.tidewater.hashgraph;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.VotingRound.Vote;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Searches every execution of one election with three candidates, of any length, on the real {@link VotingRound}. The enemy picks
 * every event's sources and ticket. Honest creators may skip a round. Each liar forks into every vote that an event of the round could have.
 * A panel is one more candidate, given that every node takes a first vote to name the same events. The second search shows that.
 */
class EveryElectionTest {
    private static final Comparator<Vote> ANY_ORDER =
            Comparator.comparingInt(Vote::candidate).thenComparing(Vote::isFirm);

    /** One round. The honest creators are alike, so their votes are kept sorted. */
    private record State(int distance, List<Vote> honest, List<Vote> possible, OptionalInt decidedBefore) {}

    @ParameterizedTest
    @CsvSource({"4,6", "5,6", "6,6", "7,6", "10,6", "4,3", "4,4", "7,4"})
    void noTwoJudgesAreDecidedAndLikeVotesDecide(int seats, int firstDraw) {
        var search = new Search(seats, Rules.standard(seats).withFirstDraw(firstDraw));

        assertThat(search.run().stream().map(State::decidedBefore).distinct())
                .as("each candidate can win, and an election can stay open")
                .hasSize(4);
    }

    /** Among four seats, of which the last forks: every choice of sources for a voter, and for each of those sources. */
    @Test
    void everyFirstVoteNamesTheSameEventsWhicheverForkCameFirst() {
        List<Event> roots = IntStream.of(0, 1, 2, 3, 4)
                .mapToObj(root -> Events.make(Math.min(root, 3), 0, List.of(), root))
                .toList();
        List<Event> candidates = IntStream.range(0, 4)
                .boxed()
                .flatMap(creator -> everyEventOn(roots, creator))
                .toList();
        List<Event> voters = everyEventOn(candidates, 0).toList();

        List<Set<Event>> panels = panelsOf(voters, roots, candidates);

        assertThat(panels).isEqualTo(panelsOf(voters, roots.reversed(), candidates.reversed()));
        assertThat(panels).isEqualTo(panelsOf(voters, roots.reversed(), candidates));
        // Of the three honest seats there is one. With the forker, each of three members may have built on either fork.
        assertThat(panels.stream().filter(panel -> !panel.isEmpty()))
                .hasSize(1 + 3 * 8)
                .doesNotHaveDuplicates();
    }

    private static Stream<Event> everyEventOn(List<Event> below, int creator) {
        Stream<List<EventRef>> choices = Stream.of(List.of());
        for (List<Event> forks :
                below.stream().collect(groupingBy(Event::creator)).values()) {
            choices = choices.flatMap(chosen -> Stream.concat(
                    Stream.of(chosen),
                    forks.stream()
                            .map(fork -> Stream.concat(chosen.stream(), Stream.of(fork.ref()))
                                    .toList())));
        }
        return choices.filter(sources -> sources.size() >= 3)
                .map(sources -> Events.make(creator, below.getFirst().round() + 1, sources, 0));
    }

    private static List<Set<Event>> panelsOf(List<Event> voters, List<Event> roots, List<Event> candidates) {
        var rounds = new Rounds(4);
        Stream.concat(roots.stream(), candidates.stream()).forEach(event -> admit(event, rounds));
        return voters.stream()
                .map(voter -> FirstVote.PANEL_OR_JUDGE.of(admit(voter, rounds), rounds.get(1), 3).panel().stream()
                        .mapToObj(cell -> rounds.get(1).at(cell).event())
                        .collect(toSet()))
                .toList();
    }

    private static Vertex admit(Event event, Rounds rounds) {
        var ancestry = new Ancestry(event, rounds);
        assertThat(ancestry.lacksAParent()).isFalse();
        return rounds.add(event, ancestry);
    }

    private record Search(int seats, Rules rules) {
        int liars() {
            return (seats - 1) / 3;
        }

        int supermajority() {
            return seats - liars();
        }

        Set<State> run() {
            // With forks and panels, there can be more candidates than seats.
            List<Vote> firstChoices = List.of(new Vote(0, false), new Vote(1, false), new Vote(3 * seats, false));
            var met = new HashSet<>(rounds(1, firstChoices, OptionalInt.empty()).toList());
            for (var open = new ArrayDeque<>(met); !open.isEmpty(); ) {
                State state = open.pop();
                OptionalInt decided = decision(state);
                List<Vote> next = nextVotes(state);
                decided.ifPresent(
                        judge -> assertThat(next).as("after %s", state).allMatch(vote -> vote.candidate() == judge));
                if (!rules.isDraw(state.distance + 1)
                        && state.honest.stream().map(Vote::candidate).distinct().count() == 1) {
                    assertThat(next)
                            .as("liars cannot part honest voters who agree, as in %s", state)
                            .allMatch(vote ->
                                    vote.candidate() == state.honest.getFirst().candidate() || hasFirm(state));
                }
                // Draws repeat, so the distances can too.
                int distance = state.distance == rules.firstDraw() + rules.drawRounds() + 1
                        ? rules.firstDraw()
                        : state.distance + 1;
                rounds(distance, next, decided).filter(met::add).forEach(open::push);
            }
            return met;
        }

        private static boolean hasFirm(State state) {
            return state.possible.stream().anyMatch(Vote::isFirm);
        }

        /** With fewer honest events than these there is no next round. */
        private Stream<State> rounds(int distance, List<Vote> possible, OptionalInt decided) {
            return IntStream.rangeClosed(supermajority() - liars(), seats - liars())
                    .boxed()
                    .flatMap(count -> picks(possible, count, true))
                    .map(honest -> new State(distance, honest, possible, decided));
        }

        /** By a node that holds every event of the round, and two forks of each kind. */
        private OptionalInt decision(State state) {
            VotingRound round = withVotes(state.distance, state.honest);
            int cell = seats;
            for (int liar = seats - liars(); liar < seats; liar++) {
                for (Vote vote : state.possible) {
                    round.cast(cell++, liar, vote);
                    round.cast(cell++, liar, vote);
                }
            }
            return state.decidedBefore.isPresent() ? state.decidedBefore : round.decided();
        }

        private List<Vote> nextVotes(State state) {
            var next = new TreeSet<>(ANY_ORDER);
            for (int lies = 0; lies <= liars(); lies++) {
                List<List<Vote>> lying = picks(state.possible, lies, true).toList();
                for (int count = supermajority() - lies; count <= state.honest.size(); count++) {
                    for (List<Vote> honest : picks(state.honest, count, false).toList()) {
                        lying.forEach(lie -> addVotesOn(
                                state.distance,
                                Stream.concat(honest.stream(), lie.stream()).toList(),
                                next));
                    }
                }
            }
            return List.copyOf(next);
        }

        private void addVotesOn(int distance, List<Vote> heard, Set<Vote> next) {
            VotingRound round = withVotes(distance, heard);
            var sources = new BitSet();
            sources.set(0, heard.size());
            for (int drawn = 0; drawn < heard.size(); drawn++) {
                next.add(round.nextVote(sources, drawn));
            }
        }

        private VotingRound withVotes(int distance, List<Vote> votes) {
            var round = new VotingRound(distance, seats, rules);
            IntStream.range(0, votes.size()).forEach(voter -> round.cast(voter, voter, votes.get(voter)));
            return round;
        }

        /** The different ways to take so many from a sorted list. */
        private static Stream<List<Vote>> picks(List<Vote> from, int count, boolean mayRepeat) {
            if (count == 0) {
                return Stream.of(List.of());
            }
            return from.stream().distinct().flatMap(first -> {
                List<Vote> rest = from.subList(from.indexOf(first) + (mayRepeat ? 0 : 1), from.size());
                return picks(rest, count - 1, mayRepeat)
                        .map(others ->
                                Stream.concat(Stream.of(first), others.stream()).toList());
            });
        }
    }
}
