package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.cpu.ThreadPool;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Takes the time that a real node's signature pool takes: in the background, by rank, until enough peers have vouched. */
final class SignatureThreads {
    private static final int URGENT = -1;

    /** One event's signatures, for whichever thread comes to them first. */
    final class Check implements ThreadPool.Job {
        private final Event event;
        private final Runnable checked;

        private Check(Event event, Runnable checked) {
            this.event = event;
            this.checked = checked;
        }

        @Override
        public double begin() {
            return unbegun.remove(event.ref(), this)
                    ? event.payload().count() * (Costs.ACTION_SIGNATURE + Costs.ACTION_PARSING)
                    : ThreadPool.CANCELLED;
        }

        @Override
        public void end() {
            checked.run();
        }
    }

    private final ThreadPool pool;
    private final Map<EventRef, Check> unbegun = new HashMap<>();

    SignatureThreads(Processor processor) {
        pool = new ThreadPool(processor, Processor.CORES - 1, true);
    }

    void check(Event event, int rank, Runnable checked) {
        var check = new Check(event, checked);
        unbegun.put(event.ref(), check);
        pool.run(rank, check);
    }

    void trust(Event event) {
        if (!unbegun.isEmpty()) {
            unbegun.remove(event.ref());
        }
        pool.charge(event.payload().count() * Costs.TRUSTED_ACTION);
    }

    void screen(int actions, Runnable screened) {
        pool.run(URGENT, actions * Costs.ACTION_SIGNATURE, screened);
    }

    /** Those of the events' checks that no thread has begun. */
    List<Check> unbegunOf(List<Event> events) {
        if (unbegun.isEmpty()) {
            return List.of();
        }
        return events.stream()
                .map(event -> unbegun.get(event.ref()))
                .filter(Objects::nonNull)
                .toList();
    }

    void forgetBelow(BlockHeader block) {
        unbegun.values().removeIf(check -> check.event.epoch() < block.epoch() || check.event.round() < block.round());
    }
}
