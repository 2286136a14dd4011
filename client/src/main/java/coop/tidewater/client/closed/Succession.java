package coop.tidewater.client.closed;

import coop.tidewater.client.Cards;
import coop.tidewater.client.KeyChange;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a change of an account's keys means for all its closed spaces and sealed references, which open only for the keys that they were given to.
 * Each step does what it can, and then throws if that is not all.
 *
 * @param sign with that key, for that account
 */
public record Succession(LedgerClient client, long account, SigningKey key, Function<Operation, Action> sign) {
    /** @param spaces closed ones, some of whose posts would open no more */
    public record Stranded(List<Long> spaces, long references) {
        public static final Stranded NOTHING = new Stranded(List.of(), 0);
    }

    public Succession {
        client.readAs(account, key);
    }

    /**
     * For before any change of keys. It gives a new key all that this one can read, and every key that stays if this one leaves. Go on only
     * if nothing is stranded.
     *
     * @param present the account's keys before the change
     */
    public Stranded prepareFor(KeyChange change, List<PublicKey> present) {
        PublicKey own = key.publicKey();
        tryAll(change.staying().stream()
                .filter(heir -> change.leaving().contains(own) || !present.contains(heir))
                .map(heir -> () -> handOverForGood(heir)));
        List<PublicKey> others =
                change.leaving().stream().filter(each -> !each.equals(own)).toList();
        return strandedBy(new KeyChange(others, change.staying()));
    }

    /**
     * For before that operation. It hands over what a rotation of this key, or the leaving of a closed space, would lock for good. It does
     * nothing for any other, so that it never holds up a recovery or the removal of a key.
     */
    public void handOverBefore(Operation operation) {
        if (operation instanceof Operation.RotateKey(NewKey next)) {
            var now = Cards.of(client, account).join();
            now.value()
                    .map(card -> card.accessAt(now.block().timeMillis()))
                    .filter(access -> access.keeps(key.publicKey()))
                    .map(Access::keys)
                    .ifPresent(present -> {
                        List<PublicKey> staying = present.stream()
                                .map(each -> each.equals(key.publicKey()) ? next.key() : each)
                                .toList();
                        var _ = prepareFor(new KeyChange(List.of(key.publicKey()), staying), present);
                    });
        } else if (operation instanceof Operation.Leave leave
                && ClosedSpace.allOf(client, account).contains(leave.space())) {
            space(leave.space()).handOverToMembers();
        }
    }

    /** What the account could no longer read after that change. It sends nothing. */
    public Stranded strandedBy(KeyChange change) {
        if (change.leaving().isEmpty()) {
            return Stranded.NOTHING;
        }
        return new Stranded(
                ClosedSpace.allOf(client, account).stream()
                        .filter(space -> space(space).isStrandedBy(change))
                        .toList(),
                new SealedReferences(client, account).strandedBy(change));
    }

    /** Gives another key of the account all that this one can read. A repeat sends only what is still missing. */
    public void handOver(PublicKey heir) {
        passOn(space -> space.handOver(heir), () -> new SealedReferences(client, account).handOver(heir, sign));
    }

    /** The same for a key that is to take this one's place: see {@link ClosedSpace#handOverForGood}. */
    public void handOverForGood(PublicKey heir) {
        passOn(space -> space.handOverForGood(heir), () -> new SealedReferences(client, account).handOver(heir, sign));
    }

    /** The same the other way, from a key that may have left the account. Says whether it opened anything that this one lacked. */
    public boolean takeOver(SigningKey former) {
        var hasGained = new AtomicBoolean();
        passOn(
                space -> hasGained.compareAndSet(false, space.takeOver(former)),
                () -> hasGained.compareAndSet(
                        false, SealedReferences.takeOver(client, account, former, key, sign) > 0));
        return hasGained.get();
    }

    private void passOn(Consumer<ClosedSpace> ofSpace, Runnable ofReferences) {
        tryAll(Stream.of(
                () -> tryAll(
                        ClosedSpace.allOf(client, account).stream().map(space -> () -> ofSpace.accept(space(space)))),
                ofReferences));
    }

    private ClosedSpace space(long number) {
        return new ClosedSpace(client, number, account, key, sign);
    }

    private static void tryAll(Stream<Runnable> steps) {
        var failures = new ArrayList<RuntimeException>();
        steps.forEach(step -> {
            try {
                step.run();
            } catch (CompletionException | ClosedSpaceException e) {
                failures.add(e);
            }
        });
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }
}
