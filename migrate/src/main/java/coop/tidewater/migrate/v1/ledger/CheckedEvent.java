package coop.tidewater.migrate.v1.ledger;

import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.ForkProof;
import coop.tidewater.migrate.v1.protocol.event.Item;
import coop.tidewater.migrate.v1.protocol.proof.CheckedItem;
import coop.tidewater.migrate.v1.protocol.proof.Evidence;
import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An event whose items have been read and whose signatures have been checked. That is the costly part of applying it,
 * and it depends on no state, so it is done on other threads while the event waits for its place in the order.
 *
 * @param actions those whose signatures hold
 * @param evidence the fork proofs that hold, and the first item in it that is forged
 */
public record CheckedEvent(Hash hash, long epoch, List<Action> actions, List<Evidence> evidence) {
    /** The event's own signature must have been checked, and the roster must be that of its epoch. */
    public static CheckedEvent of(Event event, Hash network, Roster roster) {
        return of(event, network, roster, action -> action.verifies(network));
    }

    /** With a test that agrees with {@link Action#verifies}, but may remember what it has already checked. */
    public static CheckedEvent of(Event event, Hash network, Roster roster, Predicate<Action> verifies) {
        return of(event, roster, item -> CheckedItem.of(item, network, roster, verifies));
    }

    public static CheckedEvent of(Event event, Roster roster, Function<Item, CheckedItem> check) {
        if (event.epoch() != roster.epoch()) {
            throw new IllegalArgumentException("an event of epoch " + event.epoch() + " is checked against " + roster);
        }
        var actions = new ArrayList<Action>(event.payload().count());
        var evidence = new ArrayList<Evidence>();
        List<Item> items = event.payload().items();
        int firstForged = items.size();
        for (int index = 0; index < items.size(); index++) {
            switch (check.apply(items.get(index))) {
                case CheckedItem.Signed(Action action) -> actions.add(action);
                case CheckedItem.ProvenFork(ForkProof proof) -> evidence.add(new Evidence.Fork(proof));
                case CheckedItem.Forged() -> firstForged = Math.min(firstForged, index);
                case CheckedItem.Outdated() -> {}
            }
        }
        if (firstForged < items.size()) {
            evidence.add(
                    new Evidence.Forgery(event.signedHeader(), event.payload().excerpt(firstForged)));
        }
        return new CheckedEvent(event.hash(), event.epoch(), actions, evidence);
    }
}
