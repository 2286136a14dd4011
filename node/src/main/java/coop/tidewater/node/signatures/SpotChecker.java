package coop.tidewater.node.signatures;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Checks a random one in a hundred of the signatures that this node takes on others' word. While fewer than a third lie
 * it can find nothing. A bad one means that a third have vouched for a forgery, so that no promise holds any longer,
 * and the node halts: it must not help to certify whatever else they have forged. Its peers are told, and check all of that event.
 */
public final class SpotChecker {
    private static final int ONE_IN = 100;

    private final Hash network;
    private final int self;
    private final RandomGenerator secret;
    private final BiConsumer<EventRef, String> halt;
    private final LongAdder checked = new LongAdder();
    private final LongAdder forged = new LongAdder();

    /** @param secret is used by any thread; whoever could predict it could forge just the actions that go unchecked */
    public SpotChecker(Hash network, int self, RandomGenerator secret, BiConsumer<EventRef, String> halt) {
        this.network = network;
        this.self = self;
        this.secret = secret;
        this.halt = halt;
    }

    /** Whether an action in this trusted event may be taken for well signed. For one thread. */
    Predicate<Action> of(Event event, Roster roster) {
        if (event.creator() == roster.creatorOf(self)) {
            return _ -> true; // It checked them all as they came in.
        }
        var dice = new SplittableRandom(secret.nextLong());
        return action -> dice.nextInt(ONE_IN) != 0 || verifies(action, event);
    }

    void checkAll(Event trusted, Committee committee) {
        CheckedEvent.of(trusted, committee, action -> verifies(action, trusted));
    }

    private boolean verifies(Action action, Event event) {
        checked.increment();
        if (action.verifies(network)) {
            return true;
        }
        forged.increment();
        halt.accept(
                event.ref(),
                "a third of the nodes vouched for a forged signature: action " + action.id() + " of account "
                        + action.signer() + ", in " + event + " of epoch " + event.epoch()
                        + ". Keep the data folder, and tell the other operators");
        return false;
    }

    public long checkedCount() {
        return checked.sum();
    }

    public long forgedCount() {
        return forged.sum();
    }
}
