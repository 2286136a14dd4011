package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.hashgraph.store.Rounds;
import coop.tidewater.migrate.v1.hashgraph.store.Vertex;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Which events one decided round orders, and in what sequence: the paper's {@code findOrder}. */
final class Ordering {
    private final Rounds rounds;
    private final long round;
    private final long cut;
    private final List<Vertex> judges;
    private final Judges rule;

    /** Events of rounds below {@code cut} are left out. The rounds from there to this one must have been ordered. */
    Ordering(Rounds rounds, long round, long cut, List<Vertex> judges, Judges rule) {
        this.rounds = rounds;
        this.round = round;
        this.cut = cut;
        this.judges = judges;
        this.rule = rule;
    }

    /** Marks the round's events as ordered, and returns them. */
    OrderedRound apply(int supermajority) {
        Hash verdict = digestOfJudges();
        rounds.get(round).decide(judges, verdict);
        var events = new ArrayList<Event>();
        for (EventRef ref : rounds.sequenceOf(round, cut, rule, () -> sequence(verdict.first()))) {
            Vertex vertex = ancestor(ref);
            Invariant.H4.check(!vertex.isOrdered(), vertex);
            vertex.setOrdered();
            events.add(vertex.event());
        }
        for (long earlier = cut; earlier <= round; earlier++) {
            rounds.get(earlier).unordered().removeIf(Vertex::isOrdered);
        }
        return new OrderedRound(round, judges.size() >= supermajority ? medianTimeMillis() : 0, List.copyOf(events));
    }

    /** A parent has a lower round or generation. Ties go by hashes, mixed with what nobody knew when signing. */
    private List<EventRef> sequence(long whitening) {
        return received().stream()
                .sorted(Comparator.comparingLong(
                                (Vertex vertex) -> vertex.view().round())
                        .thenComparingInt(vertex -> vertex.view().generation())
                        .thenComparingLong(vertex -> vertex.event().hash().first() ^ whitening)
                        .thenComparing(vertex -> vertex.event().hash()))
                .map(vertex -> vertex.event().ref())
                .toList();
    }

    /** Gives each judge a mark, hands the marks down from children to parents, and keeps those that get them all. */
    private List<Vertex> received() {
        int marks = rule == Judges.ALL ? judges.size() : 1;
        for (int mark = 0; mark < marks; mark++) {
            var alone = new BitSet();
            alone.set(mark);
            for (int i = mark; i < judges.size(); i += marks) {
                judges.get(i).mark(alone);
            }
        }
        var received = new ArrayList<Vertex>();
        for (long earlier = round; earlier >= cut; earlier--) {
            for (Vertex vertex : rounds.get(earlier).unordered().reversed()) {
                BitSet reachedBy = vertex.takeMarks();
                if (reachedBy != null) {
                    handDown(vertex, reachedBy);
                    if (reachedBy.cardinality() == marks) {
                        received.add(vertex);
                    }
                }
            }
        }
        return received;
    }

    /** It may stop at an ordered parent: the ancestors of that were ordered with it, or were below a lower cut. */
    private void handDown(Vertex child, BitSet marks) {
        for (EventRef ref : child.event().parents()) {
            if (ref.round() >= cut) {
                Vertex parent = ancestor(ref);
                if (!parent.isOrdered()) {
                    parent.mark(marks);
                }
            }
        }
    }

    private Vertex ancestor(EventRef ref) {
        return Invariant.H3.require(rounds.find(ref), ref);
    }

    private Hash digestOfJudges() {
        var out = new Encoder(judges.size() * Hash.BYTES);
        judges.forEach(judge -> judge.event().hash().encode(out));
        return Hash.of(out);
    }

    private long medianTimeMillis() {
        return judges.stream()
                .mapToLong(judge -> judge.event().timeMillis())
                .sorted()
                .toArray()[judges.size() / 2];
    }
}
