package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Cards;
import coop.tidewater.client.KeyChange;
import coop.tidewater.client.closed.Succession;
import coop.tidewater.client.closed.Succession.Stranded;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.crypto.PublicKey;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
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
     * It fails unless the keys that stay surely open all that those which leave do. With --sign-only it only checks that.
     *
     * @param change gives the account's keys afterwards
     * @param deed as in "the key was NOT removed"
     */
    void prepare(Acting acting, Session session, UnaryOperator<List<PublicKey>> change, String deed) {
        Wallet.Key key = acting.key();
        List<PublicKey> before = keysBeside(key.secret().publicKey(), session, acting.signersAccount());
        if (before.isEmpty()) {
            warnOfRemoval(acting, session, acting.signersAccount(), change);
            return;
        }
        List<PublicKey> staying = change.apply(before);
        var keys = new KeyChange(
                before.stream().filter(Predicate.not(staying::contains)).toList(), staying);
        Succession succession = session.succession(key, acting.sends());
        var found = new AtomicReference<>(Stranded.NOTHING);
        boolean isKnown = session.keepKeys(
                () -> found.set(acting.sends() ? succession.prepareFor(keys, before) : succession.strandedBy(keys)));
        if (leavesBehind) {
            return;
        }
        String refusal = "the key was NOT " + deed + ", since ";
        if (!isKnown) {
            throw new CommandException(refusal + "some of what you can read might be lost."
                    + " Repeat the command later or with another --node." + WAY_OUT);
        }
        Stranded stranded = Objects.requireNonNull(found.get());
        if (!stranded.equals(Stranded.NOTHING)) {
            throw new CommandException(refusal + "no key that stays opens " + wordsFor(stranded)
                    + ". First run 'commons key hand-over" + (acting.sends() ? "" : " --to KEY")
                    + "' with the key that leaves or another that opens them, or open the page on its device."
                    + WAY_OUT);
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
    static boolean takeOver(Home home, Session session, Wallet.Key key, Optional<Wallet.Key> named) {
        Optional<Long> account = Optional.of(session.accountOf(key));
        Stream<Wallet.Key> linked = home.wallet().soundKeys().stream()
                .filter(other -> other.account().equals(account));
        Set<PublicKey> seen = new HashSet<>(Set.of(key.secret().publicKey()));
        boolean isDone = true;
        for (Wallet.Key former : Stream.concat(named.stream(), linked).toList()) {
            if (seen.add(former.secret().publicKey())) {
                isDone &= takeOver(home, session, key, former);
            }
        }
        return isDone;
    }

    /** It tells the user what that has gained. */
    static boolean takeOver(Home home, Session session, Wallet.Key key, Wallet.Key former) {
        return session.keepKeys(() -> home.say(
                session.succession(key, true).takeOver(former.secret())
                        ? "The key " + key.name() + " now reads all that " + former.name() + " could."
                        : "The key " + former.name() + " opens nothing that " + key.name() + " lacks."));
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

    private static String wordsFor(Stranded stranded) {
        return Stream.concat(
                        stranded.spaces().stream().map(space -> "some posts of space " + space),
                        Stream.of(stranded.references() + " of your sealed references")
                                .filter(_ -> stranded.references() > 0))
                .collect(Collectors.joining(", "));
    }
}
