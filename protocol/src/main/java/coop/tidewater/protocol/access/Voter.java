package coop.tidewater.protocol.access;

import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One key of an account, and what would come of its votes and changes of keys (see package-info.java). The ledger decides by this, and a
 * client {@linkplain Forecast forecasts} by it.
 */
public record Voter(Electorate electorate, long signer, PublicKey key) {
    /** @param access of the account that was to change, afterwards */
    public record Result(Verdict verdict, Access access) {}

    public Result addKey(PublicKey added) {
        return changeKeys(added, keys -> Stream.concat(keys, Stream.of(added)));
    }

    public Result rotateKey(PublicKey next) {
        return changeKeys(next, keys -> keys.map(held -> held.equals(key) ? next : held));
    }

    private Result changeKeys(PublicKey added, UnaryOperator<Stream<PublicKey>> change) {
        Access access = electorate.accessOf(signer);
        List<PublicKey> keys = change.apply(access.keys().stream()).toList();
        if (access.board().areOfficers()) {
            return new Result(Verdict.NO_VOTE, access);
        }
        if (!access.votes().isEmpty() && !access.isOffered()) {
            return new Result(Verdict.VOTE_OPEN, access);
        }
        if (keys.size() > Access.MAX_KEYS || Collections.frequency(keys, added) > 1) {
            return new Result(Verdict.UNFIT_CHANGE, access);
        }
        return new Result(Verdict.DONE, access.governedBy(keys, access.board()));
    }

    /** On an account that exists. */
    public Result vote(long ward, Motion asked) {
        Access access = electorate.accessOf(ward);
        Motion motion = access.asMoved(asked);
        OptionalInt voter = access.voter(ward, signer, key);
        if (voter.isEmpty() || !hasSay(access, voter.getAsInt(), motion)) {
            return new Result(Verdict.NO_VOTE, access);
        }
        Verdict verdict = comesLate(access, motion) ? Verdict.UNFIT_CHANGE : check(ward, access, motion);
        if (verdict != Verdict.DONE) {
            return new Result(verdict, access);
        }
        int place = voter.getAsInt();
        // Its motion may have been carried meanwhile, and the voter must not think it stopped.
        if (motion instanceof Motion.Withdraw one
                && one.only().isPresent()
                && access.motionsOf(place).stream().noneMatch(one::takesBack)) {
            return new Result(Verdict.UNFIT_CHANGE, access);
        }
        Optional<PublicKey> laterKey = Optional.of(key)
                .filter(_ -> access.isTrustee(place)
                        ? !access.trustee(place).key().equals(key)
                        : access.isRemovalByOwner(place, motion));
        Access voted = electorate.cast(access, new Access.Vote(place, motion, laterKey));
        return backsTooMany(voted.motionsOf(place))
                ? new Result(Verdict.UNFIT_CHANGE, access)
                : new Result(Verdict.DONE, voted);
    }

    private boolean hasSay(Access ward, int voter, Motion motion) {
        if (!ward.isTrustee(voter)) {
            return true;
        }
        boolean isOfficer = ward.board().areOfficers();
        if (!isOfficer && Motion.isOfMandate(motion)) {
            return false;
        }

        // A locked account's key may be a thief's. As an officer it may only free two accounts that lock each other.
        Access own = electorate.accessOf(signer);
        return own.votingKey(ward.trustee(voter).key()).equals(key)
                && (!own.isLocked() || !isOfficer || removesALocker(ward, motion));
    }

    private boolean removesALocker(Access treasury, Motion motion) {
        return treasury.votes().stream()
                .anyMatch(vote -> treasury.locks(vote)
                        && motion.equals(
                                new Motion.Revoke(treasury.trustee(vote.voter()).key())));
    }

    /** A vote that comes after its motion has taken effect would lock the account, oppose the next motion, or let too few officers lift a later halt. */
    private boolean comesLate(Access access, Motion motion) {
        if (access.board().areOfficers()) {
            boolean holds = motion instanceof Motion.KeepOnly(PublicKey kept)
                    ? access.keys().equals(List.of(kept))
                    : motion.equals(new Motion.Appoint(access.board()));
            return holds && !access.isLocked();
        }
        return (motion instanceof Motion.KeepOnly || motion instanceof Motion.Appoint)
                && !access.isAlone()
                && access.votes().isEmpty()
                && access.carrying(motion).equals(access);
    }

    private static boolean backsTooMany(List<Motion> motions) {
        long backed =
                motions.stream().filter(each -> !(each instanceof Motion.Halt)).count();
        return backed > Access.MAX_VOTES_OF_OFFICER + (motions.stream().anyMatch(Motion::isOfKeys) ? 1 : 0);
    }

    private Verdict check(long ward, Access access, Motion motion) {

        return switch (motion) {
            // Or nobody could ever act for it again.
            case Motion.Appoint(Board board) when access.awaitsKey() && !board.areOfficers() -> Verdict.UNFIT_CHANGE;
            case Motion.Appoint(Board board) -> fitIf(access.hasVoteFor(motion) || mayServe(board, ward, access));
            case Motion.Grant(Mandate mandate) -> checkGrant(ward, access, mandate);
            case Motion.Cancel(String name) -> access.mandate(name).isPresent() ? Verdict.DONE : Verdict.NO_MANDATE;
            case Motion.Revoke(PublicKey revoked) -> fitIf(access.canDoWithout(revoked));
            case Motion.Pay _,
                    Motion.PayDebt _,
                    Motion.OfClaim _,
                    Motion.OfRent _,
                    Motion.OfEscrow _,
                    Motion.OfBylaws _ -> access.board().areOfficers() ? Verdict.DONE : Verdict.NO_VOTE;
            case Motion.Lapse _ -> Verdict.UNFIT_CHANGE;
            case Motion.KeepOnly _, Motion.Halt _, Motion.Withdraw _ -> Verdict.DONE;
        };
    }

    /** A newcomer is named with their first key: a mistyped number then appoints no stranger, and the vote follows that key's rotations. */
    private boolean mayServe(Board board, long ward, Access access) {
        return board.trustees().stream()
                .allMatch(trustee -> trustee.account() != ward
                        && (access.board().trustees().contains(trustee) || electorate.isFirstKey(trustee)));
    }

    private Verdict checkGrant(long ward, Access access, Mandate mandate) {
        Optional<Mandate> replaced = access.mandate(mandate.name());
        if (replaced.filter(found -> !found.held()).isPresent()) {
            return Verdict.MANDATE_EXISTS;
        }
        Verdict ofMonths = mandate instanceof Mandate.Monthly rent ? checkMonths(ward, access, rent) : Verdict.DONE;
        if (ofMonths != Verdict.DONE) {
            return ofMonths;
        }
        return fitIf(!mandate.held()
                && (replaced.isPresent() || access.mandates().size() < Access.MAX_MANDATES)
                && (access.board().areOfficers()
                        || ((mandate instanceof Mandate.Monthly || mandate instanceof Mandate.Departure)
                                && mandate.key().equals(key))));
    }

    /** No read can tell a client this: the month may be paid, and its mandate end, while the vote is on its way. */
    private Verdict checkMonths(long payer, Access access, Mandate.Monthly granted) {
        Collected collected = electorate.accounts().apply(payer).orElseThrow().collected();
        LongStream due = Months.openAt(electorate.timeMillis()).filter(granted::isDueIn);

        List<Collected.Known> known = due.mapToObj(
                        month -> collected.of(granted.name(), granted.recipient(), month, access))
                .toList();
        if (known.contains(Collected.Known.SETTLED)) {
            return Verdict.NOT_DUE;
        }
        return known.contains(Collected.Known.UNKNOWN) ? Verdict.CANNOT_TELL : Verdict.DONE;
    }

    static Verdict fitIf(boolean fits) {
        return fits ? Verdict.DONE : Verdict.UNFIT_CHANGE;
    }
}
