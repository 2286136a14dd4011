package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.HeldParents;
import coop.tidewater.hashgraph.Layer;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.Note;
import coop.tidewater.replica.wire.EventLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who stands behind each event of the graph. A node <em>backs</em> what it has built on, and what it knows a supermajority to hold.
 * An event is <em>confirmed</em> once a supermajority backs it. Both go for all its ancestors too.
 *
 * <p>Nearly always the graph itself shows that: a supermajority of creators have the event, or a descendant, as a parent. What
 * {@link Polls} find out instead is {@linkplain Note noted} in the log, so a restart takes no word back.
 */
final class Backing {
    private static final long NEVER = Long.MAX_VALUE;

    interface Listener {
        /** An own event descends from this one, which is not confirmed. */
        void builtOn(Entry entry);

        void confirmed(Entry entry);
    }

    static final class Entry {
        final EventRef ref;
        final boolean hasPayload;

        /** What it takes of an {@link Allowance}. */
        final long bytes;

        /** Set only while {@link Availability} chooses parents. */
        private boolean isChosen;

        private final HeldParents parents;
        private boolean isBuiltOn;
        private boolean isConfirmed;

        /** The sync after which it is backed, though not built on. */
        private long backedMark = NEVER;

        private Entry(Event event, HeldParents parents, long bytes) {
            this.parents = parents;
            this.ref = event.ref();
            this.hasPayload = !event.payload().isEmpty();
            this.bytes = bytes;
        }

        boolean isChosen() {
            return isChosen;
        }

        /** Whether to build on it would take some of an allowance. */
        boolean isNew() {
            return !isBuiltOn && !isConfirmed;
        }
    }

    /** One round. The first event of each slot has a place in its tables, by creator, so that hundreds of parents are dealt with at once. */
    private final class Row {
        final @Nullable Entry[] firsts = new Entry[roster.size()];
        final Map<EventRef, Entry> forks = new HashMap<>();

        /** For each creator, those that it has had as parents. At first all share one set, so it is replaced and never changed. */
        final BitSet[] named = new BitSet[roster.size()];

        final int[] children = new int[roster.size()];
        final BitSet unconfirmed = new BitSet();
        final BitSet areNew = new BitSet();

        Row() {
            Arrays.fill(named, new BitSet(0));
        }
    }

    private final Roster roster;
    private final int supermajority;
    private final int self;
    private final Durability durability;
    private final Listener listener;

    /** From the floor up. */
    private final List<Row> rows = new ArrayList<>();

    /** What the log says of events that are not in the graph again yet. */
    private final Set<Note> recovered = new HashSet<>();

    private long floor;
    private long changes;

    Backing(Roster roster, int self, Durability durability, Listener listener) {
        this.roster = roster;
        this.supermajority = roster.supermajority();
        this.self = self;
        this.durability = durability;
        this.listener = listener;
    }

    void recover(Note note) {
        if (note.kind() == Note.Kind.BACKED || note.kind() == Note.Kind.CONFIRMED) {
            recovered.add(note);
        }
    }

    void admitted(Event event, HeldParents parents) {
        int sources = parents.countIn(event.round() - 1);
        long bytes = EventLimits.chargedBytes(
                roster.size(), event.payload(), event.parents().size() - sources);
        var entry = new Entry(event, parents, bytes);
        while (event.round() - floor >= rows.size()) {
            rows.add(new Row());
        }
        Row row = rowOf(event.round());
        if (row.firsts[event.creator()] == null) {
            row.firsts[event.creator()] = entry;
            row.unconfirmed.set(event.creator());
            row.areNew.set(event.creator());
        } else {
            row.forks.put(event.ref(), entry);
        }
        changes++;
        countAsAChild(entry);
        if (!recovered.isEmpty()) {
            recall(entry);
        }
        if (event.creator() == self) {
            buildOn(entry);
        }
    }

    /** Forks are not counted for. They are confirmed with their descendants. */
    private void countAsAChild(Entry child) {
        for (Layer some : child.parents.firsts()) {
            Row row = rowOf(some.round());
            if (some.creators().intersects(row.unconfirmed)) {
                addAChild(row, (BitSet) some.creators().clone(), child);
            }
        }
    }

    /** Those that are neither built on, confirmed nor chosen. When an event comes they may be hundreds, but by the time that it is chosen they are few. */
    List<Entry> newParentsOf(Entry child) {
        var parents = new ArrayList<Entry>(0);
        forParentsOf(child, row -> row.areNew, parents::add);
        parents.removeIf(parent -> !parent.isNew());
        return parents;
    }

    /** @param news the creators of the child's parents in that row. The set is used up */
    private void addAChild(Row row, BitSet news, Entry child) {
        news.and(row.unconfirmed);
        BitSet named = row.named[child.ref.creator()];
        news.andNot(named);
        long[] words = news.toLongArray();
        for (int word = 0; word < words.length; word++) {
            for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                int creator = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                if (++row.children[creator] == supermajority) {
                    setConfirmed(Objects.requireNonNull(row.firsts[creator]));
                }
            }
        }
        news.or(named);
        row.named[child.ref.creator()] = news;
    }

    /** Gives the held parents, but may pass over the first of a slot unless it is among these. */
    private void forParentsOf(Entry child, Function<Row, BitSet> among, Consumer<Entry> visitor) {
        for (Layer some : child.parents.firsts()) {
            Row row = some.round() < floor ? null : rowOf(some.round());
            if (row != null && some.creators().intersects(among.apply(row))) {
                var creators = (BitSet) some.creators().clone();
                creators.and(among.apply(row));
                for (int creator = creators.nextSetBit(0); creator >= 0; creator = creators.nextSetBit(creator + 1)) {
                    visitor.accept(Objects.requireNonNull(row.firsts[creator]));
                }
            }
        }
        for (EventRef fork : child.parents.forks()) {
            if (fork.round() >= floor) {
                visitor.accept(Objects.requireNonNull(find(fork)));
            }
        }
    }

    void setChosen(Entry entry, boolean isChosen) {
        entry.isChosen = isChosen;
        updateTablesFor(entry);
    }

    private Row rowOf(long round) {
        return rows.get((int) (round - floor));
    }

    private void updateTablesFor(Entry entry) {
        Row row = rowOf(entry.ref.round());
        if (!row.forks.containsKey(entry.ref)) {
            row.areNew.set(entry.ref.creator(), entry.isNew() && !entry.isChosen);
            row.unconfirmed.set(entry.ref.creator(), !entry.isConfirmed);
        }
    }

    private void recall(Entry entry) {
        if (recovered.remove(noteOf(Note.Kind.BACKED, entry))) {
            setBacked(entry, 0);
        }
        if (recovered.remove(noteOf(Note.Kind.CONFIRMED, entry))) {
            setConfirmed(entry);
        }
    }

    @Nullable
    Entry find(EventRef event) {
        long index = event.round() - floor;
        if (index < 0 || index >= rows.size()) {
            return null;
        }
        Row row = rows.get((int) index);
        Entry first = event.creator() < row.firsts.length ? row.firsts[event.creator()] : null;
        return first == null || first.ref.equals(event) ? first : row.forks.get(event);
    }

    /** It grows whenever this node may hold or back more. */
    long version() {
        return changes + durability.syncedMark();
    }

    boolean holds(EventRef event) {
        return find(event) != null;
    }

    /** It survives a loss of power: here, or if it is confirmed, on enough other disks. */
    boolean backs(EventRef event) {
        return find(event) instanceof Entry entry
                && (entry.backedMark == NEVER ? !entry.isNew() : durability.covers(entry.backedMark));
    }

    /** Tells whether that is news. This node backs the event after the next sync. */
    boolean heldBySupermajority(EventRef event) {
        if (find(event) instanceof Entry entry && entry.isNew() && entry.backedMark == NEVER) {
            durability.note(noteOf(Note.Kind.BACKED, entry));
            setBacked(entry, durability.nextMark());
            return true;
        }
        return false;
    }

    /** Tells whether that is news. The note is in the log before any event that this node builds on the strength of it. */
    boolean backedBySupermajority(EventRef event) {
        if (find(event) instanceof Entry entry && !entry.isConfirmed) {
            durability.note(noteOf(Note.Kind.CONFIRMED, entry));
            setConfirmed(entry);
            return true;
        }
        return false;
    }

    private Note noteOf(Note.Kind kind, Entry entry) {
        return new Note(kind, roster.epoch(), entry.ref, 0, 0);
    }

    void pruneBelow(long newFloor) {
        rows.subList(0, Math.clamp(newFloor - floor, 0, rows.size())).clear();
        floor = newFloor;
        recovered.removeIf(note -> note.event().round() < newFloor);
    }

    private void buildOn(Entry top) {
        descend(top, entry -> {
            boolean isNews = entry.isNew();
            if (isNews) {
                entry.isBuiltOn = true;
                updateTablesFor(entry);
                listener.builtOn(entry);
            }
            return isNews;
        });
    }

    private void setBacked(Entry top, long mark) {
        descend(top, entry -> {
            boolean isNews = entry.isNew() && entry.backedMark == NEVER;
            entry.backedMark = isNews ? mark : entry.backedMark;
            return isNews;
        });
    }

    /** Visits an event and its new ancestors, as far down as {@code goesOn} says. */
    private void descend(Entry top, Predicate<Entry> goesOn) {
        var next = new ArrayDeque<Entry>();
        for (Entry entry = goesOn.test(top) ? top : null; entry != null; entry = next.poll()) {
            for (Entry parent : newParentsOf(entry)) {
                if (goesOn.test(parent)) {
                    next.add(parent);
                }
            }
        }
    }

    private void setConfirmed(Entry top) {
        var next = new ArrayDeque<Entry>();
        changes++;
        top.isConfirmed = true;
        for (Entry entry = top; entry != null; entry = next.poll()) {
            updateTablesFor(entry);
            listener.confirmed(entry);
            forParentsOf(entry, row -> row.unconfirmed, parent -> {
                if (!parent.isConfirmed) {
                    parent.isConfirmed = true;
                    next.add(parent);
                }
            });
        }
    }
}
