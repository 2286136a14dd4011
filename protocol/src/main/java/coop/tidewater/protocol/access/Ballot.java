package coop.tidewater.protocol.access;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Counts the votes on one account's access (see package-info.java). It knows nothing of other records. */
final class Ballot {
    /** As if every key that is still held gave its support. */
    static final Ballot WITHOUT_DOUBT = new Ballot(_ -> true);

    private final Predicate<Access.Vote> counts;

    /**
     * @param counts false if the vote's key is about to be removed. It may be a thief's, so the vote helps no motion to lead. It
     *     still locks and opposes, since it may as well be the thief who wants it removed
     */
    Ballot(Predicate<Access.Vote> counts) {

        this.counts = counts;
    }

    /**
     * The access after this vote, which has been found to be in order.
     *
     * @param earlier the votes so far, but for those whose keys have since left their accounts
     */
    Access cast(Access access, Access.Vote cast, List<Access.Vote> earlier, long timeMillis) {
        Motion motion = cast.motion();
        if (needsNobodyElse(access, cast.voter(), motion)) {
            return access.carrying(motion);
        }
        Predicate<Motion> isReplaced = motion instanceof Motion.Withdraw withdrawal
                ? withdrawal::takesBack
                : old -> !access.board().areOfficers() || old.equals(motion);
        var votes = new ArrayList<>(earlier);
        votes.removeIf(vote -> vote.voter() == cast.voter() && isReplaced.test(vote.motion()));
        if (!(motion instanceof Motion.Withdraw)) {
            votes.add(cast);
        }
        Access voted = access.withVotes(List.copyOf(votes));
        if (access.board().areOfficers()) {
            return countOfficers(voted, motion);
        }
        // Time that rested on a key which has left must not count.
        Optional<Access.Pause> pause = earlier.equals(access.votes()) ? pauseAfter(access, voted) : Optional.empty();
        return voted.withDelay(count(access, voted, timeMillis), pause);
    }

    /** Stopping a payment harms nobody. And an owner need not wait to set one up, to give up a key, or when nobody could object. */
    private static boolean needsNobodyElse(Access access, int voter, Motion motion) {
        if (motion instanceof Motion.Cancel) {
            return true;
        }
        if (access.isTrustee(voter) || motion instanceof Motion.Halt || motion instanceof Motion.Withdraw) {
            return false;
        }
        boolean resigns = motion.equals(new Motion.Revoke(access.keys().get(voter)))
                && access.votes().isEmpty();
        return access.isAlone()
                || resigns
                || (motion instanceof Motion.Grant(Mandate granted) && !(granted instanceof Mandate.Departure));
    }

    private Access countOfficers(Access access, Motion motion) {
        if (motion instanceof Motion.Halt
                || support(access, motion) < access.board().quorum()) {
            return access;
        }
        return access.withoutVotesFor(motion).carrying(motion);
    }

    /** The delay runs for as long as the same motion leads, and starts again whenever another does. */
    private Optional<Access.Pending> count(Access before, Access voted, long timeMillis) {
        List<Motion> motions = voted.votes().stream().map(Access.Vote::motion).toList();
        return motions.stream()
                .filter(motion -> !(motion instanceof Motion.Halt) && leads(voted, motion))
                .findFirst()
                .map(motion -> new Access.Pending(
                        motions.indexOf(motion),
                        before.pendingMotion().equals(Optional.of(motion)) && hasSameHeir(before, voted, motion)
                                ? before.pending().orElseThrow().dueMillis()
                                : timeMillis + 1000L * voted.board().delaySeconds()));
    }

    /** No key may become the first on time that another has waited. */
    private static boolean hasSameHeir(Access before, Access voted, Motion motion) {
        return before.carrying(motion).keys().equals(voted.carrying(motion).keys());
    }

    /** A pause lasts for as long as the delay would have, had no key been in doubt. */
    private Optional<Access.Pause> pauseAfter(Access before, Access voted) {
        List<Motion> motions = voted.votes().stream().map(Access.Vote::motion).toList();
        return before.pausedMotion()
                .filter(motions::contains)
                .filter(motion -> WITHOUT_DOUBT.leads(voted, motion) && hasSameHeir(before, voted, motion))
                .map(motion -> new Access.Pause(
                        motions.indexOf(motion), before.pause().orElseThrow().leftMillis()));
    }

    /** Unopposed, the owner or a quorum of guardians is enough. Opposed, it takes a majority of the guardians, and of the owner too unless the phone is lost. */
    boolean leads(Access access, Motion motion) {
        Board board = access.board();
        long support = support(access, motion);
        long opposition = access.votes().stream()
                .map(Access.Vote::motion)
                .filter(other -> !other.equals(motion))
                .mapToLong(other -> support(access, other, _ -> true))
                .max()
                .orElse(0);
        if (opposition == 0) {
            return isOwners(access, motion) || support >= board.quorum();
        }
        boolean ownerVotes = access.votes().stream().anyMatch(vote -> !access.isTrustee(vote.voter()));
        long voters = board.trustees().size() + (ownerVotes ? 1 : 0);
        return support > opposition && support >= board.quorum() && 2 * support > voters;
    }

    private long support(Access access, Motion motion) {
        return support(access, motion, counts);
    }

    /** The account's own keys count as one between them, since a thief can add more. */
    private static long support(Access access, Motion motion, Predicate<Access.Vote> counts) {
        long trustees = access.votes().stream()
                .filter(vote -> vote.motion().equals(motion) && access.isTrustee(vote.voter()))
                .filter(counts)
                .count();
        return trustees + (isOwners(access, motion) ? 1 : 0);
    }

    private static boolean isOwners(Access access, Motion motion) {
        return access.votes().stream()
                .anyMatch(vote -> vote.motion().equals(motion) && !access.isTrustee(vote.voter()));
    }
}
