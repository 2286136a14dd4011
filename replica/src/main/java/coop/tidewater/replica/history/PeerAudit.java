package coop.tidewater.replica.history;

import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.replica.host.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Asks holders for random cells. A seat that fails is left out of the margins that operators see, and one whose shard is damaged finds that
 * out by being asked. It convicts nobody: a cheat can rebuild a cell when asked, so safety rests on the count of holders alone.
 */
final class PeerAudit {
    private static final int SEATS_AT_ONCE = 10;

    /** One may be a restart. */
    private static final int FAILURES_IN_A_ROW = 2;

    /** A seat is left alone for so many times as long as it took to answer. Or the audits would take all that a busy link can spare for repairs. */
    private static final int PAUSE_PER_WAIT = 10;

    private final Stripes stripes;
    private final Clock clock;
    private final RandomGenerator random;
    private final Map<Integer, Integer> failures = new TreeMap<>();

    /** By seat, when it may be asked again. */
    private final Map<Integer, Long> dueMillis = new HashMap<>();

    PeerAudit(Stripes stripes, Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.stripes = stripes;
        this.random = random;
    }

    void sample(Contents contents, Ranges holders) {
        List<Section> sections = contents.sections().stream()
                .filter(section -> section.bytes() > 0)
                .toList();
        List<Integer> owners = stripes.state().ownersOf(contents.placement());
        int first = random.nextInt(owners.size());
        for (int next = 0; next < Math.min(SEATS_AT_ONCE, owners.size()) && !sections.isEmpty(); next++) {
            int place = (first + next) % owners.size();
            int seat = owners.get(place);
            if (seat != stripes.self()
                    && holders.contains(seat)
                    && clock.nowMillis() >= dueMillis.getOrDefault(seat, 0L)) {
                ask(seat, place, contents.period(), sections.get(random.nextInt(sections.size())));
            }
        }
    }

    private void ask(int seat, int place, long period, Section section) {
        int stripe = random.nextInt(section.roots().size());
        int row = random.nextInt(section.stripe(stripe).layout().rows());
        ShardQuestion.Cells question =
                Stripes.questionFor(period, section, stripe, 1 << row).of(section.shardAt(place, period, stripe));
        long askedMillis = clock.nowMillis();
        dueMillis.put(seat, Long.MAX_VALUE);
        stripes.askUntil(
                        new ArrayList<>(List.of(seat)),
                        question,
                        bytes -> Decoder.whole(bytes, in -> in.list(1, Cell::decode)).stream()
                                .filter(cell -> cell.shard() == question.shard()
                                        && cell.row() == row
                                        && question.stripe().has(cell))
                                .findFirst())
                .whenComplete((cell, _) -> {
                    long waitedMillis = Math.min(clock.nowMillis() - askedMillis, STUCK_MILLIS);
                    dueMillis.put(seat, clock.nowMillis() + PAUSE_PER_WAIT * waitedMillis);
                    failures.compute(
                            seat, (_, count) -> cell != null ? null : Integer.valueOf(count == null ? 1 : count + 1));
                });
    }

    Set<Integer> failingSeats() {
        Roster roster = stripes.state().lineage().newest().roster();
        failures.keySet().removeIf(seat -> roster.creatorOf(seat) < 0);
        return failures.entrySet().stream()
                .filter(seat -> seat.getValue() >= FAILURES_IN_A_ROW)
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
