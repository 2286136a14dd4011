package coop.tidewater.node.metrics;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.IncomingAction;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Splits the wait of a sample of a node's actions into stages, for its metrics and for the simulator's report alike.
 * It is told of the replica's inputs and effects, on the replica's thread, and decides nothing.
 */
public final class StageTimer {
    public enum Stage {
        /** From being taken until an event carries it, this node's or a forwardee's, by that creator's clock. */
        MEMPOOL,
        /** Until this node has decided the round that orders the event. */
        ORDERING,
        /** Until the round's last signatures are checked, and its block is made. */
        APPLYING,
        /** Until a supermajority's shares have come. */
        CERTIFYING,
        /** Until the receipt is made. */
        ANSWERING;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final int ACTIONS_PER_SAMPLE = 64;

    /** A receipt follows its certificate at once, so only the newest blocks are searched for the action. */
    private static final int CERTIFIED_ROUNDS_KEPT = 8;

    /** More rounds than this are uncertified only on a node that is about to follow blocks instead. */
    private static final int MAX_ROUNDS = 64;

    private static final class Round {
        final long epoch;
        final OrderedRound ordered;
        final long decidedMillis;
        long appliedMillis;
        long certifiedMillis;

        Round(long epoch, OrderedRound ordered, long decidedMillis) {
            this.epoch = epoch;
            this.ordered = ordered;
            this.decidedMillis = decidedMillis;
        }

        boolean gave(BlockHeader block) {
            return block.epoch() == epoch && block.round() == ordered.round();
        }
    }

    private static final class Sample {
        final long takenMillis;
        long createdMillis;

        /** Of the first event that was found to carry it. */
        @Nullable
        Round round;

        Sample(long takenMillis) {
            this.takenMillis = takenMillis;
        }
    }

    private final Clock clock;

    /** By tag. The replica bounds the actions that it has taken and that are not settled. */
    private final Map<Long, Sample> samples = new HashMap<>();

    private final ArrayDeque<Round> uncertified = new ArrayDeque<>();

    /** Not searched yet, the oldest first. */
    private final ArrayDeque<Round> certified = new ArrayDeque<>();

    private long actionsTaken;

    public StageTimer(Clock clock) {
        this.clock = clock;
    }

    /** A repeat is left out: it may be taken at any stage, and those before would seem to have taken no time. */
    public void taken(IncomingAction action) {
        if (!action.isRepeat() && actionsTaken++ % ACTIONS_PER_SAMPLE == 0) {
            samples.put(action.item().tag(), new Sample(clock.nowMillis()));
        }
    }

    public void decided(long epoch, OrderedRound round) {
        uncertified.addLast(new Round(epoch, round, clock.nowMillis()));
        if (uncertified.size() > MAX_ROUNDS) {
            uncertified.removeFirst();
        }
    }

    public void applied(BlockHeader block) {
        uncertified.stream()
                .filter(round -> round.gave(block))
                .forEach(round -> round.appliedMillis = clock.nowMillis());
    }

    public void certified(BlockHeader block) {
        while (uncertified.stream().anyMatch(round -> round.gave(block))) {
            Round oldest = uncertified.removeFirst();
            oldest.certifiedMillis = clock.nowMillis();
            certified.addLast(oldest);
        }
        while (certified.size() > CERTIFIED_ROUNDS_KEPT) {
            certified.removeFirst();
        }
    }

    /** The milliseconds of each stage, if the action is in the sample and this node has just ordered it itself. */
    public Optional<Map<Stage, Long>> settled(Item action) {
        if (!samples.containsKey(action.tag())) {
            return Optional.empty();
        }
        while (!certified.isEmpty()) {
            search(certified.removeFirst());
        }
        Sample sample = samples.remove(action.tag());
        return Optional.ofNullable(sample.round).map(round -> split(sample, round));
    }

    /** Only when a sample is settled, and for all samples at once, so that no block is read twice and most not at all. */
    private void search(Round round) {
        for (Event event : round.ordered.events()) {
            for (long tag : event.payload().tags()) {
                Sample sample = samples.get(tag);
                if (sample != null && sample.round == null) {
                    sample.round = round;
                    sample.createdMillis = event.timeMillis() - clock.wallMillis() + clock.nowMillis();
                }
            }
        }
    }

    /** A copy that does not call itself a repeat may come at any stage too. */
    private Map<Stage, Long> split(Sample sample, Round round) {
        long[] endMillis = {
            Math.min(sample.createdMillis, round.decidedMillis),
            round.decidedMillis,
            round.appliedMillis,
            round.certifiedMillis,
            clock.nowMillis()
        };
        var millis = new EnumMap<Stage, Long>(Stage.class);
        long startMillis = sample.takenMillis;
        for (Stage stage : Stage.values()) {
            long lengthMillis = Math.max(0, endMillis[stage.ordinal()] - startMillis);
            millis.put(stage, lengthMillis);
            startMillis += lengthMillis;
        }
        return millis;
    }
}
