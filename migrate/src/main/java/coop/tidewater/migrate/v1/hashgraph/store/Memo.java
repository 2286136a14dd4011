package coop.tidewater.migrate.v1.hashgraph.store;

import coop.tidewater.migrate.v1.hashgraph.view.ForkNumbers;
import coop.tidewater.migrate.v1.hashgraph.view.View;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import coop.tidewater.protocol.crypto.Hash;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets many nodes in one process, on any threads, compute once what is a pure function: an event's view of its
 * ancestors, and the sequence that given judges yield. Each node still checks that it holds the parents, and holds its
 * own elections. A round's page lasts only as long as some node holds that round.
 */
public final class Memo {
    /** Remembers nothing: for a node that has its process to itself. */
    public static final Memo NONE = new Memo(false);

    private final boolean remembers;
    private final Map<PageKey, WeakReference<Page>> pages = new HashMap<>();

    private record PageKey(long epoch, int rosterSize, long round) {}

    private record SequenceKey(Enum<?> rule, List<Hash> verdicts) {}

    private Memo(boolean remembers) {
        this.remembers = remembers;
    }

    public Page page(long epoch, int rosterSize, long round) {
        if (!remembers) {
            return new Page(new ForkNumbers(), new ForkNumbers());
        }
        synchronized (pages) {
            Page page = existing(epoch, rosterSize, round);
            if (page == null) {
                // A view names events of two rounds, so neighbouring pages must number them alike, whichever of
                // the two came first or lasted longer.
                Page above = existing(epoch, rosterSize, round + 1);
                Page below = existing(epoch, rosterSize, round - 1);
                page = new Page(
                        above == null ? new ForkNumbers() : above.forkNumbersBelow,
                        below == null ? new ForkNumbers() : below.forkNumbers);
                pages.values().removeIf(reference -> reference.refersTo(null));
                pages.put(new PageKey(epoch, rosterSize, round), new WeakReference<>(page));
            }
            return page;
        }
    }

    private @Nullable Page existing(long epoch, int rosterSize, long round) {
        WeakReference<Page> reference = pages.get(new PageKey(epoch, rosterSize, round));
        return reference == null ? null : reference.get();
    }

    /** What is remembered of one round. */
    public final class Page {
        private final ForkNumbers forkNumbers;
        private final ForkNumbers forkNumbersBelow;
        private final Map<EventRef, View> views = new ConcurrentHashMap<>();
        private final Map<SequenceKey, List<EventRef>> sequences = new ConcurrentHashMap<>();

        private Page(ForkNumbers forkNumbers, ForkNumbers forkNumbersBelow) {
            this.forkNumbers = forkNumbers;
            this.forkNumbersBelow = forkNumbersBelow;
        }

        public ForkNumbers forkNumbers() {
            return forkNumbers;
        }

        public @Nullable View recall(EventRef event) {
            return views.get(event);
        }

        public void remember(EventRef event, View view) {
            if (remembers) {
                views.putIfAbsent(event, view);
            }
        }

        List<EventRef> sequence(Enum<?> rule, List<Hash> verdicts, Supplier<List<EventRef>> compute) {
            return remembers
                    ? sequences.computeIfAbsent(new SequenceKey(rule, verdicts), _ -> compute.get())
                    : compute.get();
        }
    }
}
