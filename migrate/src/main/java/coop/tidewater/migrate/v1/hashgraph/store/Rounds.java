package coop.tidewater.migrate.v1.hashgraph.store;

import coop.tidewater.migrate.v1.hashgraph.view.View;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import coop.tidewater.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The window of rounds that a node holds: consecutive, from its floor up. */
public final class Rounds {
    private final int rosterSize;
    private final Memo memo;
    private final List<Round> held = new ArrayList<>();
    private long floor;

    public Rounds(int rosterSize, Memo memo) {
        this.rosterSize = rosterSize;
        this.memo = memo;
    }

    public long floor() {
        return floor;
    }

    /** The round above the highest held. */
    public long end() {
        return floor + held.size();
    }

    public Round get(long round) {
        return held.get((int) (round - floor));
    }

    public @Nullable Round find(long round) {
        return round >= floor && round < end() ? get(round) : null;
    }

    public @Nullable Vertex find(EventRef ref) {
        Round round = find(ref.round());
        return round == null ? null : round.find(ref);
    }

    public boolean holds(EventRef ref) {
        Round round = find(ref.round());
        return round != null && round.holds(ref);
    }

    /** Takes an event of a held round or of the next, with the {@linkplain #pageOf page} that its view was made on. */
    public Vertex add(Event event, View view, Memo.Page page) {
        if (event.round() == end()) {
            held.add(new Round(rosterSize, page));
        }
        var vertex = new Vertex(event, view);
        get(event.round()).add(vertex);
        return vertex;
    }

    public void raiseFloor(long newFloor) {
        held.subList(0, (int) Math.min(held.size(), newFloor - floor)).clear();
        floor = newFloor;
    }

    public Memo.Page pageOf(Event event) {
        Round round = find(event.round());
        return round != null ? round.page() : memo.page(event.epoch(), rosterSize, event.round());
    }

    /**
     * A decided round's sequence, from the memo if another node has computed it. It depends only on the rule and on the
     * verdicts since the cut: no round below the cut can order an event above it.
     */
    public List<EventRef> sequenceOf(long round, long cut, Enum<?> rule, Supplier<List<EventRef>> compute) {
        var verdicts = new ArrayList<Hash>();
        for (long earlier = cut; earlier <= round; earlier++) {
            verdicts.add(get(earlier).verdict());
        }
        return get(round).page().sequence(rule, verdicts, compute);
    }
}
