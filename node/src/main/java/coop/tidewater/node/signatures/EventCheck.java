package coop.tidewater.node.signatures;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Committee;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One event's verdicts in the {@link SignaturePool}. Once the event is trusted, what is left of its signatures is only sampled. A second
 * thread takes over where the first has got to: the pool's threads are humble, and the applier must not wait for one.
 */
final class EventCheck {
    final Event event;
    final Committee committee;
    final long rank;
    volatile boolean isTrusted;
    volatile @Nullable Thread owner;
    volatile @Nullable Supplier<CheckedEvent> verdicts;

    /** What is left for decoded actions. All of the pool's checks share it. */
    private final AtomicLong roomBytes;

    private final Runnable ifGood;
    private final Consumer<CheckedEvent> whenChecked;

    /** So many of its first actions have been checked, and are good. */
    private volatile int goodActions;

    private long takenBytes;
    private boolean isLetGo;

    EventCheck(
            Event event,
            Committee committee,
            long rank,
            AtomicLong roomBytes,
            Runnable ifGood,
            Consumer<CheckedEvent> whenChecked) {
        this.event = event;
        this.committee = committee;
        this.rank = rank;
        this.roomBytes = roomBytes;
        this.ifGood = ifGood;
        this.whenChecked = whenChecked;
    }

    /** Two attempts may end, and one may end after the pool has let go. */
    private synchronized boolean takeRoom(long bytes) {
        long more = bytes - takenBytes;
        if (isLetGo || roomBytes.getAndUpdate(left -> left < more ? left : left - more) < more) {
            return false;
        }
        takenBytes = bytes;
        return true;
    }

    synchronized void giveBackRoom() {
        isLetGo = true;
        roomBytes.addAndGet(takenBytes);
        takenBytes = 0;
    }

    private Supplier<CheckedEvent> decodingWithout(BitSet forged) {
        return () -> {
            var place = new AtomicInteger();
            return CheckedEvent.of(event, committee, _ -> !forged.get(place.getAndIncrement()));
        };
    }

    /** The owner's work on it, for as long as it stays the owner. */
    final class Attempt {
        private final Predicate<Action> onTrust;
        private final CheckedEvent ifAllAreGood = CheckedEvent.of(event, committee, _ -> true);
        private final BitSet forged = new BitSet();
        private int taken = goodActions;
        private int judged = taken;

        Attempt(Predicate<Action> onTrust) {
            this.onTrust = onTrust;
        }

        private boolean isGivenUp() {
            return !Thread.currentThread().equals(owner);
        }

        boolean hasMore() {
            return taken < ifAllAreGood.actions().size() && !isTrusted && !isGivenUp();
        }

        Action takeNext() {
            return ifAllAreGood.actions().get(taken++);
        }

        /** For each action that was taken, in that order. */
        void judge(boolean isGood) {
            forged.set(judged++, !isGood);
            if (forged.isEmpty()) {
                goodActions = judged;
            }
        }

        /** Tells whether it has ended. All that was taken must have been judged. */
        boolean endIfDone() {
            if (hasMore()) {
                return false;
            }
            if (!isGivenUp()) {
                end();
            }
            return true;
        }

        private void end() {
            for (; judged < ifAllAreGood.actions().size(); judged++) {
                forged.set(judged, !onTrust.test(ifAllAreGood.actions().get(judged)));
            }
            CheckedEvent checked =
                    forged.isEmpty() ? ifAllAreGood : decodingWithout(forged).get();
            verdicts = takeRoom(checked.heapBytes()) ? () -> checked : decodingWithout(forged);
            // A node vouches only for what it has checked itself, or liars' words would count twice.
            if (!isTrusted && checked.evidence().stream().noneMatch(Evidence.Forgery.class::isInstance)) {
                ifGood.run();
            }
            whenChecked.accept(checked);
        }
    }
}
