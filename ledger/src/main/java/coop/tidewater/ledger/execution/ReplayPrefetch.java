package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.rules.Touches;
import coop.tidewater.ledger.state.State;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.roster.Committee;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads the pages of trees for a block that is being replayed, several at once and ahead of the writer. Such a block has had no
 * {@linkplain RoundActions#prefetchOf prefetch} of its events, and its node's disk is often cold. No outcome depends on it.
 */
final class ReplayPrefetch implements AutoCloseable {
    private static final int MAX_READERS = 8;
    private static final int ACTIONS_PER_READER = 16;

    private final State state;
    private final Committee committee;
    private final List<Action> wanted;
    private final AtomicInteger next = new AtomicInteger();

    private ReplayPrefetch(State state, Committee committee, List<Action> wanted) {
        this.committee = committee;
        this.state = state;
        this.wanted = wanted;
    }

    static ReplayPrefetch begin(List<Action> actions, State state, Committee committee) {
        var prefetch = new ReplayPrefetch(
                state,
                committee,
                state.pages().areAllInMemory()
                        ? List.of()
                        : actions.stream()
                                .filter(ReplayPrefetch::isLikelyToTouch)
                                .toList());
        for (int reader = 0; reader < Math.min(MAX_READERS, prefetch.wanted.size() / ACTIONS_PER_READER); reader++) {
            Thread.ofVirtual().name("replay-prefetch").start(prefetch::read);
        }
        return prefetch;
    }

    /** Finding out for sure would decode the signer's account once more. */
    private static boolean isLikelyToTouch(Action action) {
        return switch (action.operation()) {
            case Operation.Transfer transfer -> !transfer.reference().isEmpty();
            case Operation.Publish _ -> false;
            default -> true;
        };
    }

    private void read() {
        Touches touches = RoundActions.certifiedTouches(state, committee);
        try {
            for (int place = next.getAndIncrement(); place < wanted.size(); place = next.getAndIncrement()) {
                RoundActions.byOwner(touches.of(wanted.get(place)).listed()).forEach(state.certifiedTrees()::fetch);
            }
        } catch (RuntimeException _) {
            // The state may be gone by now. If a page is needed and cannot be read, the writer meets that too.
        }
    }

    /** What is not begun by now is of no use. */
    @Override
    public void close() {
        next.set(wanted.size());
    }
}
