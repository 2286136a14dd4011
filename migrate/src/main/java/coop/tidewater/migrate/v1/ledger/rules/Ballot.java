package coop.tidewater.migrate.v1.ledger.rules;

import coop.tidewater.migrate.v1.protocol.access.Access;
import coop.tidewater.migrate.v1.protocol.access.Board;
import coop.tidewater.migrate.v1.protocol.access.Motion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Counts the votes on one account's access (docs/MEMBERS.md). It knows nothing of other records. */
final class Ballot {
    private final Set<Integer> former;
    private final Predicate<Access.Vote> counts;

    /**
     * @param former the voters who were named as trustees with a key that their account no longer has
     * @param counts false if the vote's key is about to be removed. It may be a thief's, so the vote helps no motion to lead. It
     *     still locks and opposes, since it may as well be the thief who wants it removed
     */
    Ballot(Set<Integer> former, Predicate<Access.Vote> counts) {
        this.former = former;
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
        boolean replaces = !access.board().areOfficers() || motion instanceof Motion.Withdraw;
        var votes = new ArrayList<>(earlier);
        votes.removeIf(vote ->
                vote.voter() == cast.voter() && (replaces || vote.motion().equals(motion)));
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

    /**
     * Former trustees can always withdraw. While too few of the others are left to decide anything, they may also help to appoint a
     * board. Guardians only second the owner in that, or whoever can recover their accounts could take this one.
     */
    static boolean isOpenToFormerTrustees(Access access, Motion motion, Set<Integer> former) {
        Board board = access.board();
        boolean isStranded = board.trustees().size() - former.size() < board.quorum();
        return motion instanceof Motion.Withdraw
                || (isStranded
                        && motion instanceof Motion.Appoint
                        && (board.areOfficers() || isOwners(access, motion)));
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
        return isAlone(access) || resigns || motion instanceof Motion.Grant;
    }

    static boolean isAlone(Access access) {
        return access.keys().size() == 1 && access.board().trustees().isEmpty();
    }

    private Access countOfficers(Access access, Motion motion) {
        if (motion instanceof Motion.Halt
                || support(access, motion) < access.board().quorum()) {
            return access;
        }
        List<Access.Vote> rest = access.votes().stream()
                .filter(vote -> !vote.motion().equals(motion))
                .toList();
        return access.withVotes(rest).carrying(motion);
    }

    /** The delay runs for as long as the same motion leads, and starts again whenever another does. */
    private Optional<Access.Pending> count(Access before, Access voted, long timeMillis) {
        List<Motion> motions = voted.votes().stream().map(Access.Vote::motion).toList();
        return motions.stream()
                .filter(motion -> !(motion instanceof Motion.Halt) && leads(voted, motion))
                .findFirst()
                .map(motion -> new Access.Pending(
                        motions.indexOf(motion),
                        before.pendingMotion().equals(Optional.of(motion))
                                ? before.pending().orElseThrow().dueMillis()
                                : timeMillis + 1000L * voted.board().delaySeconds()));
    }

    /** A pause lasts for as long as the delay would have, had no key been in doubt. */
    private Optional<Access.Pause> pauseAfter(Access before, Access voted) {
        List<Motion> motions = voted.votes().stream().map(Access.Vote::motion).toList();
        return before.pausedMotion()
                .filter(motions::contains)
                .filter(motion -> new Ballot(former, _ -> true).leads(voted, motion))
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
        long absentGuardians = former.stream()
                .filter(voter -> access.motionsOf(voter).isEmpty())
                .count();
        long voters = board.trustees().size() - absentGuardians + (ownerVotes ? 1 : 0);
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
