package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Niceness;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.cpu.ThreadPool;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Takes the time that a real node's signature pool takes: in the background, by rank, until enough peers have vouched. */
final class SignatureThreads {
    private static final int URGENT = -1;

    /** One event's signatures, for whichever thread comes to them first. */
    final class Check implements ThreadPool.Job {
        private final Event event;
        private final long rank;
        private final Runnable checked;

        private Check(Event event, long rank, Runnable checked) {
            this.rank = rank;
            this.event = event;
            this.checked = checked;
        }

        @Override
        public double begin() {
            return unbegun.remove(event.ref(), this) ? event.payload().count() * checkMicros : ThreadPool.CANCELLED;
        }

        @Override
        public void end() {
            checked.run();
        }
    }

    private final ThreadPool pool;
    private final double checkMicros;
    private final Map<EventRef, Check> unbegun = new HashMap<>();
    private final Queue<Check> ranked = new PriorityQueue<>(Comparator.comparingLong(check -> check.rank));

    SignatureThreads(Processor processor, Costs costs) {
        checkMicros = costs.checkingAnAction();
        pool = new ThreadPool(processor, Processor.CORES - 1, Niceness.HUMBLE);
    }

    void check(Event event, long rank, Runnable checked) {
        var check = new Check(event, rank, checked);
        first();
        ranked.add(check);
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

    /** While a check of these events has not begun, the helper does whichever is first in the queue. */
    void finish(List<Event> events, ThreadPool helper, long rank) {
        helper.run(rank, new ThreadPool.Job() {
            private int done;
            private @Nullable Check helped;

            @Override
            public double begin() {
                while (done < events.size()
                        && !unbegun.containsKey(events.get(done).ref())) {
                    done++;
                }
                helped = done < events.size() ? first() : null;
                return helped == null ? ThreadPool.CANCELLED : helped.begin();
            }

            @Override
            public void end() {
                Objects.requireNonNull(helped).end();
                helper.run(rank, this);
            }
        });
    }

    private @Nullable Check first() {
        while (!ranked.isEmpty()
                && !ranked.peek().equals(unbegun.get(ranked.peek().event.ref()))) {
            ranked.remove();
        }
        return ranked.peek();
    }

    void forgetBelow(BlockHeader block) {
        unbegun.values().removeIf(check -> check.event.epoch() < block.epoch() || check.event.round() < block.round());
    }
}
