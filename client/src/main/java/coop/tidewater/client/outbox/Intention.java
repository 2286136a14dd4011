package coop.tidewater.client.outbox;

import coop.tidewater.client.Cards;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Reading;
import coop.tidewater.client.closed.SpaceRecords;
import coop.tidewater.client.payments.PaymentId;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/**
 * What a member asks of an {@link Outbox}.
 *
 * @param again the position of an equal action that the member knows of, after which one more is meant
 * @param readPosition that of the read from which the operation was worked out, or 0
 * @param isBesideRent the member's word that a payment is for none of the debts to its payee
 * @param isPublic a transfer's reference is not to be sealed
 * @param isPartSeen the member has seen what the operation says is paid or held so far
 * @param mayLeaveBehind a rotation or a leaving is signed without a hand-over
 */
public record Intention(
        long account,
        SigningKey key,
        Operation operation,
        OptionalLong again,
        long readPosition,
        boolean isBesideRent,
        boolean isPublic,
        boolean isPartSeen,
        boolean mayLeaveBehind) {
    public static Intention of(long account, SigningKey key, Operation operation) {
        return new Intention(account, key, operation, OptionalLong.empty(), 0, false, false, false, false);
    }

    /** The same once more. This is as safe to repeat, since the action at that position is then no longer the last. */
    public Intention againAfter(long position) {
        return new Intention(
                account,
                key,
                operation,
                OptionalLong.of(position),
                readPosition,
                isBesideRent,
                isPublic,
                isPartSeen,
                mayLeaveBehind);
    }

    public Intention workedOutAt(long position) {
        return new Intention(
                account, key, operation, again, position, isBesideRent, isPublic, isPartSeen, mayLeaveBehind);
    }

    /** The payment is for something else than the rents, invoices and refunds that the member owes its payee. */
    public Intention besideRent() {
        return new Intention(account, key, operation, again, readPosition, true, isPublic, isPartSeen, mayLeaveBehind);
    }

    /** Operators can then read it for ever, and so can a payee's program that has no key. */
    public Intention withPublicReference() {
        return new Intention(
                account, key, operation, again, readPosition, isBesideRent, true, isPartSeen, mayLeaveBehind);
    }

    /** An equal part that the debt already shows is then no reason to ask. Never say so of what a program has just read by itself. */
    public Intention asSeen() {
        return new Intention(
                account, key, operation, again, readPosition, isBesideRent, isPublic, true, mayLeaveBehind);
    }

    /** For a member who insists on a rotation or a leaving though encrypted texts may be lost by it, or who has handed them over already. */
    public Intention leavingBehind() {
        return new Intention(account, key, operation, again, readPosition, isBesideRent, isPublic, isPartSeen, true);
    }

    /** Whether the folder keeps such an action for good. */
    public static boolean isRemembered(Action action) {
        return isRemembered(action.signer(), action.operation());
    }

    private static boolean isRemembered(long signer, Operation operation) {
        return retryOf(signer, operation) == Retry.ADDS || operation instanceof Operation.Enrol;
    }

    public static boolean asksFor(Action action, Operation operation) {
        return areAlike(action.signer(), action.operation(), operation);
    }

    static boolean areAlike(long signer, Operation one, Operation other) {
        return Arrays.equals(essenceOf(signer, one), essenceOf(signer, other));
    }

    /** Without what differs each time that the same is asked for. Files are named by it, so it must never change. */
    static byte[] essenceOf(long signer, Operation operation) {
        var out = new Encoder();
        Optional<PaymentId> payment = PaymentId.of(signer, operation);
        if (payment.isPresent()) {
            payment.get().encode(out);
            return out.toBytes();
        }
        Operation meant = switch (operation) {
            // Its ciphertext differs each time, so the folder gives its mark for a salt. Version 2 sent the mark as
            // that.
            case Operation.Publish post
            when !post.isBare() && post.seal().isPresent() ->
                Operation.Publish.unsalted(post.space(), Arrays.copyOf(post.body(), Post.SALT_BYTES));
            case Operation.Publish post
            when !post.isBare() ->
                Operation.Publish.unsalted(
                        post.space(), Arrays.copyOfRange(post.body(), Post.SALT_BYTES, post.body().length));
            // Its keys and the versions that it expects tell it from another.
            case WriteRecords sealed when sealed.turn().isPresent() -> sealed.withValues(_ -> new byte[0], 0);
            case Operation.Erase erase -> new Operation.Erase(erase.post());
            case Operation.Propose(Change change) ->
                new Operation.Propose(Change.of(
                        change.parts().stream()
                                .map(part -> part instanceof Change.Upgrade upgrade
                                        ? new Change.Upgrade(upgrade.version(), 0)
                                        : part)
                                .toList(),
                        change.reason()));
            default -> operation;
        };
        meant.encode(out);
        return out.toBytes();
    }

    Retry retry() {
        return retryOf(account, operation);
    }

    /** A payment that equals a made one may be next month's or the next part, so the old receipt must not answer it. */
    private static Retry retryOf(long signer, Operation operation) {
        return switch (operation) {
            case Operation payment when PaymentId.of(signer, payment).isPresent() -> Retry.ADDS;
            case WriteRecords writing when writing.fee().isEmpty() -> Retry.SETS;
            default -> operation.kind().retry();
        };
    }

    boolean isRemembered() {
        return isRemembered(account, operation);
    }

    /** Each of an account's keys has a vote of its own, and a change of key replaces the one that signs it. */
    boolean isMetBy(Action action, OutboxFolder folder) {
        return folder.asksFor(action, operation)
                && (hasTheKeyOf(action) || (action.signer() == account && isRemembered()));
    }

    boolean hasTheKeyOf(Action action) {
        return action.signer() == account && action.key().equals(key.publicKey());
    }

    boolean knowsOf(Sent earlier) {
        return again.equals(OptionalLong.of(earlier.receipt().position()));
    }

    /**
     * Whether what it asks for is so now. An old receipt does not show that, since somebody may have undone it. What no read shows,
     * such as an approval of a closed proposal, does not hold.
     */
    boolean holds(LedgerClient client) {
        return switch (operation) {
            case Operation.Vote(long ward, Motion motion) -> hasAccess(client, ward, access -> holds(motion, access));
            case Operation.Recover(long ward, NewKey next) ->
                hasAccess(client, ward, access -> holds(new Motion.KeepOnly(next.key()), access));
            case Operation.AddKey(NewKey added) ->
                hasAccess(client, account, access -> access.keys().contains(added.key()));
            case Operation.RotateKey(NewKey next) -> Cards.showReplaced(client, account, key.publicKey(), next.key());
            case Depart(long moved, OptionalInt coop) ->
                coop.isPresent()
                        ? shows(client, new Query.OfEntry<>(Sorts.ACCOUNTS, coop.getAsInt(), moved), _ -> true)
                        : shows(client, new Query.OfAccount(moved), Account::isClosed);
            case Operation.CastBallot ballot ->
                shows(
                        client,
                        new Query.OfEntry<>(Sorts.BALLOTS, ballot.space(), new PollKey(ballot.poll(), account)),
                        cast -> cast.choices().equals(ballot.choices()));
            case WriteRecords writing ->
                writing.writes().stream().allMatch(write -> holds(write, writing.space(), client));
            case Operation.Join join -> shows(client, new Query.OfAccount(account), own -> own.isIn(join.space()));
            case Operation.Leave leave -> shows(client, new Query.OfAccount(account), own -> !own.isIn(leave.space()));
            case Operation.Invite invite -> hasRole(client, invite.space(), invite.member(), Role::isInSpace);
            case Operation.Expel expel ->
                // Only the member's own account shows every invitation.
                !expel.bans()
                        && shows(
                                client,
                                new Query.OfAccount(expel.member()),
                                member -> member.roleIn(expel.space()).isEmpty())
                        && isUnlisted(client, expel);
            case Operation.SetRole set -> hasRole(client, set.space(), set.member(), set.role()::equals);
            default -> false;
        };
    }

    private static boolean isUnlisted(LedgerClient client, Operation.Expel expel) {
        return !Version1Forms.isInVersion1(client.verifier())
                && client.readNewest(new Query.OfEntry<>(Sorts.LISTINGS, expel.space(), expel.member()))
                        .join()
                        .value()
                        .isEmpty();
    }

    private boolean holds(RecordWrite write, long space, LedgerClient client) {
        var query = new Query.OfEntry<>(Sorts.RECORDS, space, write.key());
        return switch (write) {
            case RecordWrite.Expect _ -> true;
            case RecordWrite.Delete _ -> !shows(client, query, _ -> true);
            case RecordWrite.Put put ->
                shows(
                        client,
                        query,
                        found -> found.owner() == account
                                && found.isLiveAt(client.clock().newestBlockMillis())
                                && recordsIn(space, client).hasValueOf(put, found));
        };
    }

    private SpaceRecords recordsIn(long space, LedgerClient client) {
        return new SpaceRecords(client, space, account, key, _ -> {
            throw new IllegalStateException("reading signs nothing");
        });
    }

    private static boolean holds(Motion motion, Access access) {
        return switch (motion) {
            case Motion.Halt _,
                    Motion.Withdraw _,
                    Motion.Lapse _,
                    Motion.Pay _,
                    Motion.PayDebt _,
                    Motion.OfClaim _,
                    Motion.OfRent _,
                    Motion.OfEscrow _,
                    Motion.OfBylaws _ -> false;
            case Motion.Grant(Mandate granted) ->
                access.mandate(granted.name())
                        .filter(found -> !found.held() && hasSameTerms(found, granted))
                        .isPresent();
            case Motion.Cancel(String name) -> access.mandate(name).isEmpty();
            default -> {
                Access after = access.carrying(motion);
                yield after.keys().equals(access.keys())
                        && after.board().equals(access.board())
                        && after.mandates().equals(access.mandates());
            }
        };
    }

    /** It may have been drawn on. */
    private static boolean hasSameTerms(Mandate found, Mandate granted) {
        return found instanceof Mandate.Departure
                ? found.equals(granted)
                : found instanceof Mandate.Monthly one && granted instanceof Mandate.Monthly other
                        ? one.recipient() == other.recipient() && one.amount() == other.amount()
                        : found instanceof Mandate.ForRun first
                                && granted instanceof Mandate.ForRun second
                                && first.run().equals(second.run());
    }

    private boolean hasAccess(LedgerClient client, long number, Predicate<Access> test) {
        Reading<AccountCard> now =
                (number == account ? Cards.fromAccount(client, number) : Cards.withAccess(client, number)).join();
        return now.value()
                .map(found -> found.accessAt(now.block().timeMillis()))
                .filter(test)
                .isPresent();
    }

    private static boolean hasRole(LedgerClient client, long space, long member, Predicate<Role> test) {
        return Version1Forms.isInVersion1(client.verifier())
                ? shows(
                        client,
                        new Query.OfAccount(member),
                        found -> found.roleIn(space).filter(test).isPresent())
                : shows(client, new Query.OfEntry<>(Sorts.MEMBERS, space, member), test);
    }

    /** What may not be read is not shown, and the action is then signed anew. */
    private static <T> boolean shows(LedgerClient client, Query<T> query, Predicate<T> test) {
        try {
            return client.readNewest(query).join().value().filter(test).isPresent();
        } catch (CompletionException failure) {
            if (LedgerException.isDenial(failure)) {
                return false;
            }
            throw failure;
        }
    }
}
