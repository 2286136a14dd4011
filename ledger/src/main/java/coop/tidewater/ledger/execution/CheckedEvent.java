package coop.tidewater.ledger.execution;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.CheckedItem;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Committee;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An event whose items have been read and whose signatures have been checked. That is the costly part of applying it,
 * and it depends on no state, so it is done on other threads while the event waits for its place in the order.
 *
 * @param timeMillis by its creator's clock
 * @param actions those whose signatures hold
 * @param evidence the fork proofs that hold, and the first item in it that is forged
 * @param holds the first of its creator's own
 */
public record CheckedEvent(
        Hash hash,
        long epoch,
        int creator,
        long timeMillis,
        List<Action> actions,
        List<Evidence> evidence,
        List<Hold> holds) {
    public CheckedEvent(
            Hash hash, long epoch, int creator, List<Action> actions, List<Evidence> evidence, List<Hold> holds) {
        this(hash, epoch, creator, 0, actions, evidence, holds);
    }

    public CheckedEvent(Hash hash, long epoch, List<Action> actions, List<Evidence> evidence) {
        this(hash, epoch, 0, actions, evidence, List.of());
    }

    /** The most that its actions take of the heap. */
    public long heapBytes() {
        long bytes = 0;
        for (Action action : actions) {
            bytes += action.heapBytes();
        }
        return bytes;
    }

    /** The event's own signature must have been checked, and the committee must be that of its epoch. */
    public static CheckedEvent of(Event event, Committee committee) {
        return of(event, committee, action -> action.verifies(committee.network()));
    }

    /** With a test that agrees with {@link Action#verifies}, but may remember what it has already checked. */
    public static CheckedEvent of(Event event, Committee committee, Predicate<Action> verifies) {
        Predicate<Action> isGood = readableAnd(verifies, committee);
        return byItem(event, committee, item -> CheckedItem.of(item, committee, isGood));
    }

    /** An action that the epoch's version cannot read is a forgery, as it is to that version's own nodes. */
    public static Predicate<Action> readableAnd(Predicate<Action> verifies, Committee committee) {
        Rulebook rulebook = Rulebook.of(committee.roster());
        return action -> rulebook.reads(action) && verifies.test(action);
    }

    public static CheckedEvent byItem(Event event, Committee committee, Function<Item, CheckedItem> check) {
        if (!event.epochId().equals(committee.id())) {
            throw new IllegalArgumentException("an event of " + event.epochId() + " is checked against " + committee);
        }
        var actions = new ArrayList<Action>(event.payload().count());
        var evidence = new ArrayList<Evidence>();
        var holds = new ArrayList<Hold>();
        List<Item> items = event.payload().items();
        int firstForged = items.size();
        for (int index = 0; index < items.size(); index++) {
            switch (check.apply(items.get(index))) {
                case CheckedItem.Signed(Action action) -> actions.add(action);
                case CheckedItem.ProvenFork(ForkProof proof) -> evidence.add(new Evidence.Fork(proof));
                case CheckedItem.Held(Hold hold) -> {
                    if (hold.seat() == committee.roster().seat(event.creator()).id()
                            && holds.size() < Hold.MAX_PER_EVENT) {
                        holds.add(hold);
                    }
                }
                case CheckedItem.Forged() -> firstForged = Math.min(firstForged, index);
                case CheckedItem.Outdated() -> {}
            }
        }
        if (firstForged < items.size()) {
            evidence.add(
                    new Evidence.Forgery(event.signedHeader(), event.payload().excerpt(firstForged)));
        }
        return new CheckedEvent(
                event.hash(), event.epoch(), event.creator(), event.timeMillis(), actions, evidence, holds);
    }
}
