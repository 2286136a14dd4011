package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Cards;
import coop.tidewater.client.KeyChange;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.closed.ClosedSpace;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** What comes before any change of the signer's own keys, so that the account goes on reading its closed spaces and sealed references. */
final class HandOver {
    /** For whoever removes a key without being able to tell what it opens. */
    static final String KEEP_THE_KEY =
            "closed posts and sealed references that only a leaving key opens are lost with that key. Whoever has it should keep it,"
                    + " until a key that stays has run 'commons key hand-over --from' with it";

    private static final String WAY_OUT = " If the key cannot wait, add --leave-behind";

    @Option(
            names = "--leave-behind",
            description = "Go on even if your keys then do not open all your closed spaces and sealed references.")
    private boolean leavesBehind;

    /**
     * Gives a new key all that the signer's can read, and every key that stays if the signer's leaves. It fails if that cannot be done, or if
     * only another key that leaves opens something.
     *
     * @param change gives the account's keys afterwards
     * @param deed as in "the key was NOT removed"
     */
    void prepare(Acting acting, Session session, UnaryOperator<List<PublicKey>> change, String deed) {
        Wallet.Key key = acting.key();
        PublicKey own = key.secret().publicKey();
        List<PublicKey> before = acting.sends() ? keysBeside(own, session, acting.signersAccount()) : List.of();
        if (before.isEmpty()) {
            if (acting.sends()) {
                warnOfRemoval(acting, session, acting.signersAccount(), change);
            }
            return;
        }
        List<PublicKey> staying = change.apply(before);
        boolean isHandedOver = true;
        for (PublicKey heir : staying) {
            if (!staying.contains(own) || !before.contains(heir)) {
                isHandedOver &= session.handOver(key, heir, true);
            }
        }
        if (leavesBehind) {
            return;
        }
        String refusal = "the key was NOT " + deed + ", since ";
        String unsure = refusal + "some of what you can read might be lost."
                + " Repeat the command later or with another --node." + WAY_OUT;
        if (!isHandedOver) {
            throw new CommandException(unsure);
        }
        List<PublicKey> others = before.stream()
                .filter(Predicate.not(staying::contains).and(Predicate.not(own::equals)))
                .toList();
        try {
            List<String> lost = others.isEmpty() ? List.of() : stranded(session, key, new KeyChange(others, staying));
            if (!lost.isEmpty()) {
                throw new CommandException(refusal + "no key that stays opens " + String.join(", ", lost)
                        + ". First run 'commons key hand-over' with the key that leaves or another that opens them, or open the page on its device."
                        + WAY_OUT);
            }
        } catch (CompletionException e) {
            acting.home().warn(Words.explain(e));
            throw new CommandException(unsure);
        }
    }

    /** It never stops the vote, which may be against a thief. */
    static void warnOfRemoval(Acting acting, Session session, long account, UnaryOperator<List<PublicKey>> change) {
        boolean removes = Cards.of(session.client(), account)
                .thenApply(now -> now.value()
                        .map(card -> card.accessAt(now.block().timeMillis()).keys())
                        .filter(keys -> !change.apply(keys).containsAll(keys))
                        .isPresent())
                .exceptionally(_ -> true)
                .join();
        if (removes) {
            acting.home().warn(KEEP_THE_KEY);
        }
    }

    /** From the named key, and from the account's others in the folder. Says whether that key now reads all that they could. */
    static boolean takeOver(Wallet wallet, Session session, Wallet.Key key, Optional<Wallet.Key> named) {
        Optional<Long> account = Optional.of(session.accountOf(key));
        Stream<Wallet.Key> linked =
                wallet.soundKeys().stream().filter(other -> other.account().equals(account));
        Set<PublicKey> seen = new HashSet<>(Set.of(key.secret().publicKey()));
        boolean isDone = true;
        for (Wallet.Key former : Stream.concat(named.stream(), linked).toList()) {
            if (seen.add(former.secret().publicKey())) {
                isDone &= session.takeOver(key, former);
            }
        }
        return isDone;
    }

    /**
     * The account's keys, or none unless it keeps that one. A key that is being voted out may neither read nor hand over, and its vote may be
     * the owner's only defence against a thief.
     */
    private static List<PublicKey> keysBeside(PublicKey own, Session session, long account) {
        var now = Cards.of(session.client(), account).join();
        return now.value()
                .map(card -> card.accessAt(now.block().timeMillis()))
                .filter(access -> access.keeps(own))
                .map(Access::keys)
                .orElse(List.of());
    }

    private static List<String> stranded(Session session, Wallet.Key key, KeyChange change) {
        long account = session.accountOf(key);
        session.client().readAs(account, key.secret());
        var lost = new ArrayList<String>();
        for (long space : ClosedSpace.allOf(session.client(), account)) {
            if (session.closedSpace(space, key, false).isStrandedBy(change)) {
                lost.add("some posts of space " + space);
            }
        }
        long references = new SealedReferences(session.client(), account).strandedBy(change);
        if (references > 0) {
            lost.add(references + " of your sealed references");
        }
        return lost;
    }
}
