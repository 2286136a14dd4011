package coop.tidewater.migrate.v1.protocol.proof;

import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v1.protocol.event.ForkProof;
import coop.tidewater.migrate.v1.protocol.event.Item;
import coop.tidewater.migrate.v1.protocol.event.SignedHeader;
import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.migrate.v1.protocol.roster.Seat;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * What an item in an event is. This depends on its bytes and the event's epoch alone, never on the state, so every node
 * gets the same answer whenever it asks, and a node can always tell beforehand that an item is safe to put in its event.
 */
public sealed interface CheckedItem {
    record Signed(Action action) implements CheckedItem {}

    record ProvenFork(ForkProof proof) implements CheckedItem {}

    /** A fork proof for another epoch's roster. An honest node may carry one over the seam; it is ignored. */
    record Outdated() implements CheckedItem {}

    /** Malformed, stripped of its body, or with a signature that does not hold. It convicts the creator of the event that holds it. */
    record Forged() implements CheckedItem {}

    /** With a test that agrees with {@link Action#verifies}, but may remember what it has already checked. */
    static CheckedItem of(Item item, Hash network, Roster roster, Predicate<Action> verifies) {
        return of(item, roster, verifies, (seat, event) -> event.isSignedBy(seat.nodeKey(), network));
    }

    /** For a simulation, whose nodes sign their events more cheaply too. */
    static CheckedItem of(
            Item item, Roster roster, Predicate<Action> verifies, BiPredicate<Seat, SignedHeader> hasSigned) {
        try {
            if (!ForkProof.isOne(item)) {
                Action action = Action.of(item.bytes());
                return !action.lacksItsBody() && verifies.test(action) ? new Signed(action) : new Forged();
            }
            ForkProof proof = Decoder.whole(item.bytes(), ForkProof::decode);
            if (proof.epoch() != roster.epoch()) {
                return new Outdated();
            }
            return proof.holds(roster, hasSigned) ? new ProvenFork(proof) : new Forged();
        } catch (MalformedException malformed) {
            return new Forged();
        }
    }
}
