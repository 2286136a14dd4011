package coop.tidewater.node.rescue;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Event;
import java.util.Comparator;
import java.util.List;

/**
 * The events that a node has started with, until its ledger has passed them. Peers' blocks or a snapshot may take the ledger to a restart
 * before the graph has ordered them. The log would then be trimmed, and with it the only record of what that rescue gave up.
 */
public final class LogAheadOfLedger {
    private final Ledger ledger;

    /** The highest round last. */
    private List<Event> events;

    /** @param firstOpenEpoch what the log decides in those before it has been saved already */
    public LogAheadOfLedger(Ledger ledger, List<Event> logged, long firstOpenEpoch) {
        this.ledger = ledger;
        this.events = logged.stream()
                .filter(event -> event.epoch() >= firstOpenEpoch)
                .sorted(Comparator.comparingLong(Event::epoch).thenComparingLong(Event::round))
                .toList();
    }

    public void certified(BlockHeader block) {
        if (!events.isEmpty() && isPast(block, events.getLast())) {
            events = List.of();
        }
    }

    private static boolean isPast(BlockHeader block, Event event) {
        return block.nextEpoch() > event.epoch() || (block.epoch() == event.epoch() && block.round() >= event.round());
    }

    /**
     * For the ledger's writer, before it takes that certified block or a snapshot beyond it.
     *
     * @throws DivergenceException if it is a restart, in whose place the log decides another block
     */
    public void requireNothingGivenUpBy(BlockHeader block) {
        BlockHeader own = ledger.certified().header();
        if (events.isEmpty()
                || !block.isRestart()
                || block.epoch() != own.nextEpoch()
                || block.height() <= own.height()
                || !ledger.canApply()
                || ledger.applied().equals(block)) {
            return;
        }
        new LiveEngine(ledger)
                .applyDecided(new LoggedEvents(events, List.of()), newest -> newest.height() >= block.height());
        if (ledger.applied().height() >= block.height()) {
            throw new DivergenceException(ledger.applied(), block);
        }
    }
}
