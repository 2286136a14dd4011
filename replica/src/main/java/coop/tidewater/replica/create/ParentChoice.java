package coop.tidewater.replica.create;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.dag.Availability;
import coop.tidewater.replica.dag.Tips;
import coop.tidewater.replica.host.Pace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the parents of this node's events. Any choice with a supermajority of sources is safe. */
public final class ParentChoice {
    /** At most one parent by each creator, for an event of one round. */
    private final class Parents {
        final long round;
        final @Nullable EventRef[] byCreator = new EventRef[roster.size()];
        int sources;

        Parents(long round) {
            this.round = round;
        }

        boolean isSource(@Nullable EventRef parent) {
            return parent != null && parent.round() == round - 1;
        }

        /** A source takes the place of an older parent, and never of another source. */
        void offer(EventRef parent) {
            if (!isSource(byCreator[parent.creator()])) {
                byCreator[parent.creator()] = parent;
                sources += isSource(parent) ? 1 : 0;
            }
        }

        boolean suffice() {
            return round == 0 || sources >= roster.supermajority();
        }

        /** The self-parent, then the others by creator. */
        List<EventRef> inOrder() {
            return IntStream.concat(
                            IntStream.of(self),
                            IntStream.range(0, byCreator.length).filter(creator -> creator != self))
                    .mapToObj(creator -> byCreator[creator])
                    .filter(Objects::nonNull)
                    .toList();
        }
    }

    private final Roster roster;
    private final int self;
    private final int maxSources;
    private final Hashgraph graph;
    private final Tips tips;
    private final Availability availability;

    /** For each creator, the newest round of which an own event has had a parent. */
    private final long[] namedRounds;

    public ParentChoice(Roster roster, int self, Pace pace, Hashgraph graph, Tips tips, Availability availability) {
        this.roster = roster;
        this.self = self;
        this.maxSources = Math.max(roster.supermajority(), pace.maxOtherParents() + 1);
        this.graph = graph;
        this.tips = tips;
        this.availability = availability;
        this.namedRounds = new long[roster.size()];
        Arrays.fill(namedRounds, -1);
    }

    /** Of each creator, the newest event below that round, if it is news and peers are sure to take it. Empty if the sources are too few. */
    public Optional<List<EventRef>> forRound(long round, @Nullable EventRef ownNewest) {
        var wanted = new ArrayList<EventRef>();
        for (int creator = 0; creator < roster.size(); creator++) {
            EventRef news = creator == self ? null : newsBelow(round, creator);
            if (news != null && tips.mayChoose(creator)) {
                wanted.add(news);
            }
        }
        var parents = new Parents(round);
        wanted.sort(Comparator.comparingLong(tip -> tips.suspicionMillis(tip.creator())));
        for (EventRef tip : availability.affordable(wanted)) {
            // One honest suspect that is needed must not let in every hoarder with no greater debt.
            if (tips.suspicionMillis(tip.creator()) == 0 || (parents.isSource(tip) && !parents.suffice())) {
                parents.offer(tip);
            }
        }
        if (ownNewest != null && graph.holds(ownNewest)) {
            parents.offer(ownNewest);
        }
        if (!parents.suffice()) {
            borrowSources(parents, wanted);
        }
        if (parents.sources > maxSources) {
            letSourcesTakeTurns(parents);
        }
        return parents.suffice() ? Optional.of(parents.inOrder()) : Optional.empty();
    }

    void named(List<EventRef> parents) {
        parents.forEach(parent -> namedRounds[parent.creator()] = parent.round());
    }

    private @Nullable EventRef newsBelow(long round, int creator) {
        long oldestRound = Math.max(namedRounds[creator] + 1, round - 1 - tips.oldestParentRounds());
        EventRef news = null;
        for (long earlier = round - 1; news == null && earlier >= oldestRound; earlier--) {
            news = graph.firstRef(Slot.pack(creator, earlier, 0));
        }
        return news;
    }

    /**
     * A peer that is in the round already may have skipped the one before, on sources that this node would not choose. There may never
     * be enough others. To name those is to build on less than that peer's event.
     */
    private void borrowSources(Parents parents, List<EventRef> wanted) {
        List<EventRef> lenders = graph.eventsOf(parents.round).stream()
                .filter(event -> event.creator() != self && tips.mayChoose(event.creator()))
                .map(Event::ref)
                .toList();
        boolean takesForkers = tips.roundAgeMillis() > LATE_MILLIS;
        availability.affordable(wanted, lenders).stream()
                .filter(lender -> lender.round() == parents.round)
                .flatMap(lender -> Objects.requireNonNull(graph.find(lender)).parents().stream())
                .takeWhile(_ -> !parents.suffice())
                .filter(source -> parents.isSource(source) && (takesForkers || !tips.isForker(source.creator())))
                .forEachOrdered(parents::offer);
    }

    private void letSourcesTakeTurns(Parents parents) {
        parents.inOrder().stream()
                .filter(parents::isSource)
                .sorted(Comparator.comparingLong(
                        source -> source.creator() == self ? Long.MIN_VALUE : namedRounds[source.creator()]))
                .skip(maxSources)
                .forEach(spare -> parents.byCreator[spare.creator()] = null);
    }
}
