package coop.tidewater.cli;

import coop.tidewater.cli.user.Session;
import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import java.util.List;
import java.util.Optional;

/** Whether what an account has asked for is so now. An old receipt does not show that, since somebody may have undone it.
 * What no read shows, such as an approval of a closed proposal, does not hold. */
record PresentState(Session session, long account, PublicKey signingKey) {
    boolean holds(Operation wanted) {
        return switch (wanted) {
            case Operation.Vote(long ward, Motion motion) -> holds(motion, session.access(ward));
            case Operation.Recover(long ward, NewKey next) ->
                holds(new Motion.KeepOnly(next.key()), session.access(ward));
            case Operation.AddKey(NewKey added) ->
                session.access(account).keys().contains(added.key());
            case Operation.RotateKey(NewKey next) -> {
                List<PublicKey> keys = session.access(account).keys();
                yield keys.contains(next.key()) && !keys.contains(signingKey);
            }
            case Operation.Join join -> read(account).isIn(join.space());
            case Operation.Leave leave -> !read(account).isIn(leave.space());
            case Operation.Invite invite -> read(invite.member()).isIn(invite.space());
            case Operation.Expel expel ->
                !expel.bans()
                        && read(expel.member()).roleIn(expel.space()).isEmpty()
                        && session.find(new Query.OfSpace(expel.space()), "space " + expel.space())
                                .listingOf(expel.member())
                                .isEmpty();
            case Operation.SetRole set -> read(set.member()).roleIn(set.space()).equals(Optional.of(set.role()));
            default -> false;
        };
    }

    private static boolean holds(Motion motion, Access access) {
        return switch (motion) {
            case Motion.Halt _, Motion.Withdraw _ -> false;
            case Motion.Grant(Mandate granted) ->
                access.mandate(granted.name())
                        .filter(found -> hasSameTerms(found, granted))
                        .isPresent();
            case Motion.Cancel(String name) -> access.mandate(name).isEmpty();
            default -> {
                Access after = access.carrying(motion);
                yield after.keys().equals(access.keys()) && after.board().equals(access.board());
            }
        };
    }

    /** It may have been drawn on. */
    private static boolean hasSameTerms(Mandate found, Mandate granted) {
        return found instanceof Mandate.Monthly one && granted instanceof Mandate.Monthly other
                ? one.recipient() == other.recipient() && one.amount() == other.amount()
                : found instanceof Mandate.ForRun first
                        && granted instanceof Mandate.ForRun second
                        && first.run().equals(second.run());
    }

    private Account read(long number) {
        return session.find(new Query.OfAccount(number), "account " + AccountName.of(number));
    }
}
