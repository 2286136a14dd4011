package coop.tidewater.protocol.access;

import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a change of access will do, and when, if nobody else acts first. It knows nothing of quotas, nor of who is an operator.
 *
 * @param verdict <em>no vote</em> also if the action would take no position, since its key or its account is held back
 * @param before the access of the account that is to change
 * @param next that access just after the action
 * @param finished that access once the change has taken effect
 * @param locked just after the action
 */
public record Forecast(Verdict verdict, When when, Access before, Access next, Access finished, boolean locked) {
    public Forecast(Verdict verdict, When when, Access before, Access next, Access finished) {
        this(verdict, when, before, next, finished, next.isLocked());
    }

    public enum When {
        REFUSED,
        AT_ONCE,
        /** At {@link #dueMillis}, unless the votes change. */
        AFTER_DELAY,
        /** Not until others vote for it, or stop voting against it. */
        NEEDS_VOTES
    }

    /** @param electorate has the signer's account, the one that is to change, its trustees' and those of any that it is to get */
    public static Forecast of(Electorate electorate, long signer, PublicKey key, Operation.OfAccess change) {
        long ward = change.ward(signer);

        if (electorate.accounts().apply(ward).isEmpty()) {
            return refused(Verdict.NO_SUCH_ACCOUNT, Access.of(key));
        }
        Access before = electorate.accessOf(ward);
        if (electorate
                .accounts()
                .apply(signer)
                .filter(own -> Standing.ofKey(signer, own, key, change, electorate.timeMillis()) == Standing.OPEN)
                .isEmpty()) {
            return refused(Verdict.NO_VOTE, before);
        }
        var voter = new Voter(electorate, signer, key);
        return switch (change) {
            case Operation.AddKey(NewKey added) -> immediate(before, voter.addKey(added.key()));
            case Operation.RotateKey(NewKey next) -> immediate(before, voter.rotateKey(next.key()));
            case Operation.Vote vote -> ofVote(voter, ward, vote.motion());
            case Operation.Recover recover -> ofVote(voter, ward, recover.motion());
        };
    }

    private static Forecast ofVote(Voter voter, long ward, Motion asked) {
        Access before = voter.electorate().accessOf(ward);
        Motion motion = before.asMoved(asked);
        Voter.Result result = voter.vote(ward, asked);
        Access next = result.access();
        if (result.verdict() != Verdict.DONE || motion instanceof Motion.Halt || !next.hasVoteFor(motion)) {
            return immediate(before, result);
        }
        When when = next.pendingMotion().equals(Optional.of(motion)) ? When.AFTER_DELAY : When.NEEDS_VOTES;
        return new Forecast(Verdict.DONE, when, before, next, next.carrying(motion));
    }

    private static Forecast immediate(Access before, Voter.Result result) {
        return result.verdict() == Verdict.DONE
                ? new Forecast(Verdict.DONE, When.AT_ONCE, before, result.access(), result.access())
                : refused(result.verdict(), before);
    }

    public static Forecast refused(Verdict verdict, Access before) {
        return new Forecast(verdict, When.REFUSED, before, before, before);
    }

    /** When the motion that leads after the action takes effect: this one, or the one that {@link #goesOn}. */
    public OptionalLong dueMillis() {
        return next.pending().stream().mapToLong(Access.Pending::dueMillis).findAny();
    }

    /** Another motion, which leads in spite of this action. */
    public Optional<Motion> goesOn() {
        return next.pendingMotion().filter(_ -> when != When.AFTER_DELAY);
    }

    public List<PublicKey> removedKeys() {
        return before.keys().stream()
                .filter(key -> !finished.keys().contains(key))
                .toList();
    }

    /** The key that becomes the first of several, and so casts the account's votes as a guardian or an officer. */
    public Optional<PublicKey> newFirstKey() {
        return finished.keys().stream()
                .findFirst()
                .filter(first -> finished.keys().size() > 1
                        && !first.equals(before.keys().getFirst()));
    }

    /** All of them, if too few would be left to decide. */
    public List<Long> removedTrustees() {
        return before.board().trustees().stream()
                .map(Board.Trustee::account)
                .filter(account -> finished.board().placeOf(account) < 0)
                .toList();
    }

    /** They will pay nothing until the owner confirms them. */
    public List<Mandate> heldMandates() {
        return finished.mandates().stream()
                .filter(mandate -> mandate.held() && !before.mandates().contains(mandate))
                .toList();
    }

    /** A member's monthly payments that go on without the keys that granted them. The owner must see these, since a thief's may be among them. */
    public List<Mandate.Monthly> inheritedMandates() {
        return removedKeys().isEmpty() || finished.board().areOfficers()
                ? List.of()
                : finished.monthlies()
                        .filter(mandate -> !mandate.held() && !finished.keys().contains(mandate.key()))
                        .toList();
    }

    /** Not one that is replaced. Version 1 allowed a second spelling, which is no replacement. */
    public List<Mandate> endedMandates() {
        return before.mandates().stream()
                .filter(mandate -> !finished.mandate(mandate.name())
                        .flatMap(left -> before.mandate(left.name()))
                        .equals(Optional.of(mandate)))
                .toList();
    }
}
