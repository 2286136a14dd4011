package coop.tidewater.node.api.privacy;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Receipt;
import java.util.Optional;
import java.util.Set;

/** A visitor to a private node. Its pass is checked when a request first needs it, so one that only sends actions costs nothing more. */
final class Bearer implements Visitor {
    private static final Problem WITHOUT_PASS =
            new Problem(Code.NO_PASS, "sign one with a key that may read it; 'commons pass' makes one for curl");

    private static final Problem OLD_CARD = new Problem(
            Code.FORBIDDEN,
            "that proof of a card shows when its account pays. Upgrade the library, which then asks for another");

    /** These tell of an account's numbers, quotas or locks. */
    private static final Set<Code> OF_THE_ACCOUNT =
            Set.of(Code.ALREADY_USED, Code.EXPIRED, Code.OVER_QUOTA, Code.FROZEN, Code.TOO_LARGE, Code.WRONG_KEY);

    private final Permissions permissions;
    private final Optional<Pass> pass;

    /** Empty once the pass has been checked. */
    private volatile Optional<Entrance> unchecked;

    private volatile Optional<String> fault = Optional.empty();

    Bearer(Permissions permissions, Optional<Pass> pass, Optional<Entrance> unchecked) {
        this.permissions = permissions;
        this.pass = pass;
        this.unchecked = unchecked;
    }

    @Override
    public boolean holdsPass() {
        return pass.isPresent();
    }

    @Override
    public Optional<Problem> refusal(Audience audience) {
        if (isPublic(audience)) {
            return Optional.empty();
        }
        return refusalOfPass()
                .or(() -> permissions.admit(pass.orElseThrow(), audience)
                        ? Optional.empty()
                        : Optional.of(new Problem(Code.FORBIDDEN, whyNotFor(pass.orElseThrow(), audience))));
    }

    private String whyNotFor(Pass shown, Audience audience) {
        return permissions.isLeaving(shown)
                ? "a vote is about to remove the pass's key, so it reads no statement, no space and no other account"
                : "it is shown only to " + wordsFor(audience);
    }

    private static boolean isPublic(Audience audience) {
        return audience == Audience.Everyone.ANYONE
                || audience == Audience.Everyone.KNOWING_ITS_ID
                || audience instanceof Audience.Sender
                || audience instanceof Audience.OfOldCard;
    }

    private Optional<Problem> refusalOfPass() {
        if (pass.isEmpty()) {
            return Optional.of(WITHOUT_PASS);
        }
        if (!permissions.ledger.hasState()) {
            return Optional.of(new Problem(Code.NOT_READY, "it has no state to check a pass by"));
        }
        unchecked.ifPresent(entrance -> {
            fault = permissions.passes.fault(pass.get(), entrance);
            unchecked = Optional.empty();
        });
        return (pass.get().expiryMillis() < permissions.timeMillis() ? Optional.of("the pass has expired") : fault)
                .map(words -> new Problem(Code.NO_PASS, words));
    }

    private static String wordsFor(Audience audience) {
        return switch (audience) {
            case Audience.Everyone.OPERATORS -> "seats, archives and the keys in this node's trusted-readers";
            case Audience.Everyone _, Audience.ByAnswer _, Audience.Sender _, Audience.OfOldCard _ ->
                "members, and the pass's key does not speak for its account";
            case Audience.Readers(long account) ->
                "the keys of " + AccountName.of(account) + ", its officers and the readers that it names";
            case Audience.Objectors(long account) -> wordsFor(new Audience.Readers(account));
            case Audience.Guardians(long account) ->
                "the keys of " + AccountName.of(account) + ", its guardians or officers, and the readers that it names";
            case Audience.InSpace(long space) -> "those who may be in space " + space;
            case Audience.Voters voters ->
                wordsFor(new Audience.InSpace(voters.space()))
                        + ", those who elect officers there, and the voters whom it concerns";
            case Audience.AnyOf _, Audience.Owners _ -> "those whom it concerns";
        };
    }

    @Override
    public Response screen(Audience audience, Response answer) {
        if (audience instanceof Audience.Sender(Item item)) {
            boolean tellsOfAccount = answer instanceof Response.Closed
                    || SKIPPED.equals(answer)
                    || (answer instanceof Problem problem && OF_THE_ACCOUNT.contains(problem.code()));
            return tellsOfAccount ? screen(Action.of(item.bytes()), answer) : answer;
        }
        if (audience == Audience.Everyone.KNOWING_ITS_ID && answer instanceof Response.Receipted(Receipt receipt)) {
            return receipt.outcome().isOfASaltedRow(receipt.position())
                            && refusal(Audience.Everyone.OPERATORS).isPresent()
                    ? Problem.NO_RECEIPT
                    : answer;
        }
        // It goes by the answer's state, which is a peer's if this node lags.
        if (audience instanceof Audience.OfOldCard(long account)
                && answer instanceof Response.Value(Answer shown)
                && shown.proof().summary().listsCardOf(account)) {
            return refusalOfPass()
                    .or(() -> refusal(permissions.mayWatch(account)).map(_ -> OLD_CARD))
                    .map(Response.class::cast)
                    .orElse(answer);
        }
        if (answer instanceof Problem) {
            return answer;
        }
        return refusal(audience instanceof Audience.ByAnswer(var of) ? of.apply(answer) : audience)
                .map(Response.class::cast)
                .orElse(answer);
    }

    /** Anyone can make up an action in an account's name, and any node that was sent a real one can send it on. */
    private Response screen(Action action, Response answer) {
        if (refusal(new Audience.Objectors(action.signer())).isEmpty()) {
            return answer;
        }
        if (!permissions.hasKey(action.signer(), action.key())) {
            // It may be a rotation that is sent again. Whether its number is used must make no difference.
            return permissions.ledger.isFillingIn() && permissions.ledger.lacksRecentReceipts()
                    ? SKIPPED
                    : Problem.of(Standing.WRONG_KEY, action);
        }
        if (action.lacksItsBody()) {
            return Problem.WITHOUT_BODY;
        }
        if (!action.verifies(permissions.ledger.genesis().hash())) {
            return Problem.BADLY_SIGNED;
        }
        return answer instanceof Response.Closed closed ? closed.asProblem(action) : answer;
    }

    @Override
    public boolean isQuickToJudge(Audience audience) {
        if ((isPublic(audience) && !(audience instanceof Audience.OfOldCard)) || pass.isEmpty()) {
            return true;
        }
        boolean needsOnlyMemory = permissions.trusts(pass.get().key())
                || audience == Audience.Everyone.MEMBERS
                || audience.equals(new Audience.Readers(pass.get().account()));
        return needsOnlyMemory && (unchecked.isEmpty() || permissions.passes.remembers(pass.get()));
    }

    @Override
    public boolean lacksPassFor(Audience audience) {
        return !isPublic(audience) && refusalOfPass().isPresent();
    }

    @Override
    public Optional<Pass> passToRelay(Audience audience) {
        return pass.filter(shown -> !isPublic(audience) && !permissions.trusts(shown.key()));
    }
}
