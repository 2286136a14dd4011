package coop.tidewater.protocol.access;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Account;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * What votes and delays are worth at one block time, given the keys that the voters' own accounts have then. It changes nothing.
 */
public record Electorate(LongFunction<Optional<Account>> accounts, long timeMillis) {
    /** Of an account that exists. */
    public Access accessOf(long account) {
        return accounts.apply(account).orElseThrow().accessAt(timeMillis);
    }

    public boolean holdsKey(Board.Trustee trustee) {
        return accounts.apply(trustee.account()).isPresent()
                && accessOf(trustee.account()).keys().contains(trustee.key());
    }

    public boolean isFirstKey(Board.Trustee trustee) {
        return holdsKey(trustee)
                && !trustee.key().equals(PublicKey.nobodys())
                && accessOf(trustee.account()).keys().getFirst().equals(trustee.key());
    }

    public boolean leads(Access ward, Motion motion) {
        return ballotOf(ward).leads(ward.withVotes(standingVotes(ward)), motion);
    }

    /** With a whole delay for this motion, from now. */
    public Access started(Access ward, Motion motion) {
        var pending = new Access.Pending(
                firstVoteFor(motion, ward.votes()),
                timeMillis + 1000L * ward.board().delaySeconds());
        return ward.withDelay(Optional.of(pending), pauseOf(motion, ward));
    }

    /** The least that was ever left counts, so that a stop cannot be used to win time. */
    public Access stopped(Access ward) {
        Motion motion = ward.pendingMotion().orElseThrow();
        long leftMillis = Math.min(
                ward.pending().orElseThrow().dueMillis() - timeMillis,
                pauseOf(motion, ward).map(Access.Pause::leftMillis).orElse(Long.MAX_VALUE));
        List<Access.Vote> votes = withoutSpareVotesOfLeftKeys(ward, motion);
        return ward.withVotes(votes)
                .withDelay(Optional.empty(), Optional.of(new Access.Pause(firstVoteFor(motion, votes), leftMillis)));
    }

    /**
     * Goes on from where the delay was stopped, once every key that backs it can spend again. A thief cannot bring that about while
     * the owner has any vote against that key, so an objection to one's own removal only ever starts a whole delay.
     */
    public Access resumed(Access ward) {
        if (ward.pause().isEmpty() || ward.pending().isEmpty()) {
            return ward;
        }
        Access.Pending pending = ward.pending().get();
        Motion motion = ward.pendingMotion().orElseThrow();
        if (pauseOf(motion, ward).isEmpty()) {
            return ward.withDelay(ward.pending(), Optional.empty());
        }
        boolean isInDoubt = standingVotes(ward).stream()
                .filter(vote -> ward.isTrustee(vote.voter()) && vote.motion().equals(motion))
                .map(ward::casterOf)
                .anyMatch(caster -> !accessOf(caster.account()).empowers(caster.key()));
        long dueMillis =
                Math.min(pending.dueMillis(), timeMillis + ward.pause().get().leftMillis());
        return isInDoubt
                ? ward
                : ward.withDelay(Optional.of(new Access.Pending(pending.vote(), dueMillis)), Optional.empty());
    }

    /** The access after this vote, which has been found to be in order. */
    Access cast(Access ward, Access.Vote vote) {
        return resumed(ballotOf(ward).cast(ward, vote, standingVotes(ward), timeMillis));
    }

    private Ballot ballotOf(Access ward) {
        return new Ballot(vote -> !ward.isTrustee(vote.voter()) || isKept(ward.casterOf(vote)));
    }

    private boolean isKept(Board.Trustee caster) {
        return accessOf(caster.account()).keeps(caster.key());
    }

    /** A key that has left its account may have been a thief's, so its vote goes with it. */
    private List<Access.Vote> standingVotes(Access ward) {
        return ward.votes().stream()
                .filter(vote -> !ward.isTrustee(vote.voter()) || holdsKey(ward.casterOf(vote)))
                .toList();
    }

    /** A pause is of one motion, and time that may have rested on a key which has left must not count. */
    private Optional<Access.Pause> pauseOf(Motion motion, Access ward) {
        List<Access.Vote> standing = standingVotes(ward);
        boolean holds = ward.pausedMotion().equals(Optional.of(motion))
                && ward.votes().stream()
                        .filter(vote -> vote.motion().equals(motion))
                        .allMatch(standing::contains);
        return holds ? ward.pause() : Optional.empty();
    }

    /**
     * Such votes would void this pause and every later one. They are spare if the delay would run on without them, were no key in
     * doubt. The vote of the key that is in doubt then stays, and so does the lock.
     */
    private List<Access.Vote> withoutSpareVotesOfLeftKeys(Access ward, Motion motion) {
        List<Access.Vote> standing = standingVotes(ward);
        boolean areSpare = Ballot.WITHOUT_DOUBT.leads(ward.withVotes(standing), motion);
        return ward.votes().stream()
                .filter(vote -> !areSpare || !vote.motion().equals(motion) || standing.contains(vote))
                .toList();
    }

    private static int firstVoteFor(Motion motion, List<Access.Vote> votes) {
        return votes.stream().map(Access.Vote::motion).toList().indexOf(motion);
    }
}
