package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.EVENTS_PER_SWEEP;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** Things that are looked at in turn, so many at a time. However many there are, one look takes no longer. */
final class Rota<T> {
    private final SequencedSet<T> members = new LinkedHashSet<>();

    void add(T member) {
        members.add(member);
    }

    void remove(T member) {
        members.remove(member);
    }

    Stream<T> all() {
        return members.stream();
    }

    /** A copy of those whose turn it is. */
    List<T> next() {
        List<T> some = members.stream().limit(EVENTS_PER_SWEEP).toList();
        if (some.size() < members.size()) {
            some.forEach(members::addLast);
        }
        return some;
    }
}
