package coop.tidewater.migrate.v1.ledger.rules;

import coop.tidewater.migrate.v1.protocol.access.Access;
import coop.tidewater.migrate.v1.protocol.access.Board;
import coop.tidewater.migrate.v1.protocol.access.Mandate;
import coop.tidewater.migrate.v1.protocol.access.Motion;
import coop.tidewater.migrate.v1.protocol.action.Operation;
import coop.tidewater.migrate.v1.protocol.action.RunId;
import coop.tidewater.migrate.v1.protocol.action.Verdict;
import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.protocol.crypto.PublicKey;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keys, votes and mandates (docs/MEMBERS.md). An account answers for the memory of its own access, whoever votes on it. */
final class AccessRules {
    private final Records records;
    private final Meter meter;
    private final long timeMillis;
    private int wardsRead;

    AccessRules(Records records, Meter meter, long timeMillis) {
        this.records = records;
        this.meter = meter;
        this.timeMillis = timeMillis;
    }

    /** Whether the action may have to go through a list of wards, which takes much longer than its bytes suggest. */
    boolean mayReadWards(ActingAccount signer, Operation operation) {
        return switch (operation) {
            case Operation.Vote vote -> hasWards(signer.number()) || hasWards(vote.account());
            case Operation.Recover recover -> hasWards(signer.number()) || hasWards(recover.account());
            case Operation.RotateKey _ -> hasWards(signer.number());
            default -> false;
        };
    }

    private boolean hasWards(long account) {
        return records.accounts()
                .get(account)
                .filter(found -> !found.wards().isEmpty())
                .isPresent();
    }

    /** So far in this block. A list counts each time that it is gone through. */
    int wardsRead() {
        return wardsRead;
    }

    /** Writes down a motion whose time has come. That changes nobody's rights, and only ever frees memory. */
    void settle(ActingAccount signer) {
        if (signer.account()
                .extended()
                .filter(access -> access.pending().isPresent())
                .isPresent()) {
            store(signer.number(), accessOf(signer.number()));
        }
    }

    Verdict addKey(ActingAccount signer, PublicKey key) {
        return changeKeys(signer, key, keys -> Stream.concat(keys, Stream.of(key)));
    }

    Verdict rotateKey(ActingAccount signer, PublicKey key) {
        return changeKeys(signer, key, keys -> keys.map(held -> held.equals(signer.key()) ? key : held));
    }

    private Verdict changeKeys(ActingAccount signer, PublicKey key, UnaryOperator<Stream<PublicKey>> change) {
        Access access = accessOf(signer.number());
        List<PublicKey> keys = change.apply(access.keys().stream()).toList();
        if (isOperator(signer.number())) {
            return Verdict.KEY_HELD_BY_ROSTER;
        }
        if (access.board().areOfficers()) {
            return Verdict.NO_VOTE;
        }
        if (!access.votes().isEmpty()) {
            return Verdict.VOTE_OPEN;
        }
        if (keys.size() > Access.MAX_KEYS || Collections.frequency(keys, key) > 1) {
            return Verdict.UNFIT_CHANGE;
        }
        return store(signer.number(), access.governedBy(keys, access.board()));
    }

    Verdict vote(ActingAccount signer, long ward, Motion motion) {
        if (records.accounts().get(ward).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (isOperator(ward)) {
            return Verdict.KEY_HELD_BY_ROSTER;
        }
        Access access = accessOf(ward);
        Set<Integer> former = formerTrustees(access);
        Optional<Access.Vote> cast = voteOf(signer, ward, access, motion, former);
        if (cast.isEmpty()) {
            return Verdict.NO_VOTE;
        }
        // A vote that comes after its motion has taken effect would only lock the account, or oppose the next motion.
        if (!access.board().areOfficers() && !Ballot.isAlone(access) && changesNothing(access, motion)) {
            return Verdict.UNFIT_CHANGE;
        }
        Verdict verdict = check(signer, ward, access, motion);
        if (verdict != Verdict.DONE) {
            return verdict;
        }
        Access voted = resumed(ballotOf(access, former).cast(access, cast.get(), standingVotes(access), timeMillis));
        List<Motion> backed = voted.motionsOf(cast.get().voter()).stream()
                .filter(each -> !(each instanceof Motion.Halt))
                .toList();
        if (backed.size() > Access.MAX_VOTES_OF_OFFICER + (backed.stream().anyMatch(Prices::isOfKeys) ? 1 : 0)) {
            return Verdict.UNFIT_CHANGE;
        }
        return isGuardian(access, cast.get().voter()) ? storeAsGuardian(signer, ward, voted) : store(ward, voted);
    }

    /** The guardian's record names the ward, which needs no room in any budget, since a recovery must always be possible. */
    private Verdict storeAsGuardian(ActingAccount guardian, long ward, Access voted) {
        var shares = new LinkedHashMap<Long, Share>();
        Stream.concat(wardsOf(guardian.number()).stream(), Stream.of(ward))
                .forEach(each -> shareOf(guardian.number(), each == ward ? voted : accessOf(each))
                        .ifPresent(share -> shares.put(each, share)));
        boolean takesAPlace = shares.containsKey(ward)
                && shareOf(guardian.number(), accessOf(ward)).isEmpty();
        if (takesAPlace
                && (shares.size() > Account.MAX_WARDS
                        || Collections.frequency(shares.values(), shares.get(ward)) > Account.MAX_WARDS_OF_KEY)) {
            return Verdict.UNFIT_CHANGE;
        }
        Verdict verdict = store(ward, voted);
        if (verdict == Verdict.DONE) {
            records.accounts().change(guardian.number(), account -> account.withWards(List.copyOf(shares.keySet())));
        }
        return verdict;
    }

    /**
     * A part of a guardian's list of wards. Only the named key can withdraw its votes, so it has a part of its own.
     *
     * @param key none for the keys that have left, whose votes any key can withdraw
     */
    private record Share(Optional<PublicKey> key) {}

    /** Empty if the guardian backs no motion there. */
    private Optional<Share> shareOf(long guardian, Access ward) {
        return ward.votes().stream()
                .filter(vote -> isGuardian(ward, vote.voter()) && !(vote.motion() instanceof Motion.Halt))
                .map(vote -> ward.trustee(vote.voter()))
                .filter(named -> named.account() == guardian)
                .findFirst()
                .map(named -> new Share(holdsKey(named) ? Optional.of(named.key()) : Optional.empty()));
    }

    private Ballot ballotOf(Access access, Set<Integer> former) {
        return new Ballot(former, vote -> !access.isTrustee(vote.voter()) || isKept(casterOf(access, vote)));
    }

    /**
     * Brings the delays of a guardian's wards into line with the keys that it keeps. A delay that starts may lose a ward its keys, so
     * the stops come last. A stop starts nothing, so the work ends there, and it unlocks nothing.
     */
    private void recountWards(long guardian, Access before) {
        Set<Board.Trustee> regained = keysOf(
                guardian,
                before,
                key -> !before.keeps(key) && accessOf(guardian).keeps(key));
        var earlier = new LinkedHashMap<>(Map.of(guardian, before));
        var started = new LinkedHashMap<Long, Access.Pending>();
        for (long ward : regained.isEmpty() ? List.<Long>of() : wardsOf(guardian)) {
            delayStartedBy(regained, accessOf(ward)).ifPresent(pending -> started.put(ward, pending));
        }
        started.forEach((ward, pending) -> {
            earlier.put(ward, accessOf(ward));
            changeDelay(ward, access -> access.withDelay(Optional.of(pending), pauseOf(pending, access)));
        });
        stopWhatRestedOnKeysLostSince(earlier);
        Access now = accessOf(guardian);
        if (before.keys().stream().anyMatch(key -> !before.empowers(key) && now.empowers(key))) {
            wardsOf(guardian).stream()
                    .filter(ward -> accessOf(ward).pause().isPresent()
                            && shareOf(guardian, accessOf(ward)).isPresent())
                    .forEach(ward -> changeDelay(ward, this::resumed));
        }
    }

    /** A pause is of one motion, and time that may have rested on a key which has left must not count. */
    private Optional<Access.Pause> pauseOf(Access.Pending pending, Access ward) {
        Motion motion = ward.votes().get(pending.vote()).motion();
        List<Access.Vote> standing = standingVotes(ward);
        boolean holds = ward.pausedMotion().equals(Optional.of(motion))
                && ward.votes().stream()
                        .filter(vote -> vote.motion().equals(motion))
                        .allMatch(standing::contains);
        return holds ? ward.pause() : Optional.empty();
    }

    /** The least that was ever left counts, so that a stop cannot be used to win time. */
    private Access stopped(Access ward) {
        Access.Pending pending = ward.pending().orElseThrow();
        long leftMillis = Math.min(
                pending.dueMillis() - timeMillis,
                pauseOf(pending, ward).map(Access.Pause::leftMillis).orElse(Long.MAX_VALUE));
        Motion motion = ward.pendingMotion().orElseThrow();
        List<Access.Vote> votes = withoutSpareVotesOfLeftKeys(ward, motion);
        int first = votes.stream().map(Access.Vote::motion).toList().indexOf(motion);
        return ward.withVotes(votes).withDelay(Optional.empty(), Optional.of(new Access.Pause(first, leftMillis)));
    }

    /**
     * Such votes would void this pause and every later one. They are spare if the delay would run on without them, were no key in
     * doubt. The vote of the key that is in doubt then stays, and so does the lock.
     */
    private List<Access.Vote> withoutSpareVotesOfLeftKeys(Access ward, Motion motion) {
        List<Access.Vote> standing = standingVotes(ward);
        boolean areSpare = new Ballot(formerTrustees(ward), _ -> true).leads(ward.withVotes(standing), motion);
        return ward.votes().stream()
                .filter(vote -> !areSpare || !vote.motion().equals(motion) || standing.contains(vote))
                .toList();
    }

    /**
     * Goes on from where the delay was stopped, once every key that backs it can spend again. A thief cannot bring that about while
     * the owner has any vote against that key, so an objection to one's own removal only ever starts a whole delay.
     */
    private Access resumed(Access ward) {
        if (ward.pause().isEmpty() || ward.pending().isEmpty()) {
            return ward;
        }
        Access.Pending pending = ward.pending().get();
        if (pauseOf(pending, ward).isEmpty()) {
            return ward.withDelay(ward.pending(), Optional.empty());
        }
        boolean isInDoubt = standingVotes(ward).stream()
                .filter(vote ->
                        ward.isTrustee(vote.voter()) && ward.pausedMotion().equals(Optional.of(vote.motion())))
                .map(vote -> casterOf(ward, vote))
                .anyMatch(caster -> !accessOf(caster.account()).empowers(caster.key()));
        long dueMillis =
                Math.min(pending.dueMillis(), timeMillis + ward.pause().get().leftMillis());
        return isInDoubt
                ? ward
                : ward.withDelay(Optional.of(new Access.Pending(pending.vote(), dueMillis)), Optional.empty());
    }

    private Optional<Access.Pending> delayStartedBy(Set<Board.Trustee> regained, Access ward) {
        if (ward.board().areOfficers() || ward.pending().isPresent()) {
            return Optional.empty();
        }
        List<Motion> motions = ward.votes().stream().map(Access.Vote::motion).toList();
        return motions.stream()
                .distinct()
                .filter(motion ->
                        !(motion instanceof Motion.Halt) && hasVoteOf(regained, ward, motion) && leads(ward, motion))
                .findFirst()
                .map(motion -> new Access.Pending(
                        motions.indexOf(motion),
                        timeMillis + 1000L * ward.board().delaySeconds()));
    }

    /** A key that leaves by the clock is lost from the action that starts the delay. */
    private void stopWhatRestedOnKeysLostSince(Map<Long, Access> earlier) {
        var lost = new HashSet<Board.Trustee>();
        earlier.forEach((account, before) -> lost.addAll(keysOf(
                account, before, key -> before.keeps(key) && !accessOf(account).keeps(key))));
        List<Long> stopped = earlier.keySet().stream()
                .filter(account -> lost.stream().anyMatch(key -> key.account() == account))
                .flatMap(account -> wardsOf(account).stream())
                .distinct()
                .filter(ward -> restsOn(lost, accessOf(ward)))
                .toList();
        stopped.forEach(ward -> changeDelay(ward, this::stopped));
    }

    private boolean restsOn(Set<Board.Trustee> lost, Access ward) {
        return ward.pendingMotion()
                .filter(motion -> hasVoteOf(lost, ward, motion) && !leads(ward, motion))
                .isPresent();
    }

    private static boolean hasVoteOf(Set<Board.Trustee> keys, Access ward, Motion motion) {
        return ward.votes().stream()
                .anyMatch(vote -> vote.motion().equals(motion)
                        && ward.isTrustee(vote.voter())
                        && keys.contains(casterOf(ward, vote)));
    }

    private boolean leads(Access ward, Motion motion) {
        return ballotOf(ward, formerTrustees(ward)).leads(ward.withVotes(standingVotes(ward)), motion);
    }

    private static Set<Board.Trustee> keysOf(long account, Access access, Predicate<PublicKey> isMeant) {
        return access.keys().stream()
                .filter(isMeant)
                .map(key -> new Board.Trustee(account, key))
                .collect(Collectors.toSet());
    }

    private List<Long> wardsOf(long guardian) {
        List<Long> wards = records.accounts().get(guardian).orElseThrow().wards();
        wardsRead += wards.size();
        return wards;
    }

    /** The delay has no price, but a stop may drop votes that had one. */
    private void changeDelay(long ward, UnaryOperator<Access> change) {
        Access before = accessOf(ward);
        Access changed = change.apply(before);
        records.accounts().change(ward, account -> account.withAccess(changed));
        if (changed.votes().size() < before.votes().size()) {
            meter.hold(ward, Prices.of(changed) - Prices.of(before));
        }
    }

    /** Empty if the signer has no say in this motion. */
    private Optional<Access.Vote> voteOf(
            ActingAccount signer, long ward, Access access, Motion motion, Set<Integer> former) {
        // A locked account's key may be a thief's. As an officer it may only do what frees two accounts that lock each
        // other.
        if (access.board().areOfficers() && accessOf(signer.number()).isLocked() && !removesAHalter(access, motion)) {
            return Optional.empty();
        }
        OptionalInt voter = access.voter(ward, signer.number(), signer.key());
        if (voter.isPresent()) {
            return Motion.isOfMandate(motion) && isGuardian(access, voter.getAsInt())
                    ? Optional.empty()
                    : Optional.of(new Access.Vote(voter.getAsInt(), motion, Optional.empty()));
        }
        return former.stream()
                .filter(place -> access.trustee(place).account() == signer.number())
                .filter(_ -> Ballot.isOpenToFormerTrustees(access, motion, former))
                .map(place -> new Access.Vote(place, motion, Optional.of(signer.key())))
                .findAny();
    }

    private static boolean changesNothing(Access access, Motion motion) {
        return (motion instanceof Motion.KeepOnly || motion instanceof Motion.Appoint)
                && access.votes().isEmpty()
                && access.carrying(motion).equals(access);
    }

    private static boolean removesAHalter(Access treasury, Motion motion) {
        return treasury.votes().stream()
                .anyMatch(vote -> vote.motion() instanceof Motion.Halt
                        && motion.equals(
                                new Motion.Revoke(treasury.trustee(vote.voter()).key())));
    }

    /** A key that has left its account may have been a thief's, so its vote goes with it. */
    private List<Access.Vote> standingVotes(Access access) {
        return access.votes().stream()
                .filter(vote -> !access.isTrustee(vote.voter()) || holdsKey(casterOf(access, vote)))
                .toList();
    }

    private static Board.Trustee casterOf(Access access, Access.Vote vote) {
        Board.Trustee named = access.trustee(vote.voter());
        return new Board.Trustee(named.account(), vote.laterKey().orElse(named.key()));
    }

    private Verdict check(ActingAccount signer, long ward, Access access, Motion motion) {
        return switch (motion) {
            case Motion.Appoint(Board board) ->
                fitIf(board.trustees().stream().allMatch(trustee -> trustee.account() != ward && holdsKey(trustee)));
            case Motion.Grant(Mandate mandate)
            when access.mandate(mandate.name()).isPresent() -> Verdict.MANDATE_EXISTS;
            case Motion.Grant(Mandate.Monthly monthly) when wouldPayAgain(ward, monthly) -> Verdict.NOT_DUE;
            case Motion.Grant(Mandate mandate) ->
                fitIf(access.mandates().size() < Access.MAX_MANDATES
                        && (access.board().areOfficers()
                                ? access.keys().contains(mandate.key())
                                : mandate instanceof Mandate.Monthly
                                        && mandate.key().equals(signer.key())));
            case Motion.Cancel(String name) -> access.mandate(name).isPresent() ? Verdict.DONE : Verdict.NO_MANDATE;
            default -> fitIf(access.allows(motion));
        };
    }

    /** No read can tell a client this: the month may be paid, and its mandate end, while the vote is on its way. */
    private boolean wouldPayAgain(long payer, Mandate.Monthly granted) {
        return granted.isDueAt(timeMillis)
                && records.accounts().get(payer).orElseThrow().collected().mayHave(granted, timeMillis);
    }

    /** A treasury pays nothing but what its officers have approved. */
    boolean isTreasury(ActingAccount payer) {
        return payer.account().extended().isPresent()
                && accessOf(payer.number()).board().areOfficers();
    }

    Verdict payBatch(ActingAccount payer, Operation.PayBatch batch, Supplier<Verdict> pay) {
        if (!isTreasury(payer)) {
            return pay.get();
        }
        Access access = accessOf(payer.number());
        long credits = batch.credits().orElse(Long.MAX_VALUE);
        if (!(access.mandate(batch.run().name()).orElse(null)
                        instanceof Mandate.ForRun(PublicKey key, RunId run, long left))
                || !key.equals(payer.key())
                || !run.equals(batch.run())
                || credits > left) {
            return Verdict.NO_MANDATE;
        }
        Optional<Mandate> rest =
                credits < left ? Optional.of(new Mandate.ForRun(key, run, left - credits)) : Optional.empty();
        return draw(payer.number(), access.withMandate(run.name(), rest), pay);
    }

    /** Either side may send a standing payment, since all that the sender chooses is the day. */
    Verdict collect(ActingAccount signer, Operation.Collect wanted, Supplier<Verdict> pay) {
        Optional<Account> payer = records.accounts().get(wanted.payer());
        if (payer.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Access access = accessOf(wanted.payer());
        if (!(access.mandate(wanted.name()).orElse(null) instanceof Mandate.Monthly mandate)
                || mandate.recipient() != wanted.recipient()
                || mandate.amount() != wanted.amount()
                || (signer.number() != wanted.payer() && signer.number() != wanted.recipient())) {
            return Verdict.NO_MANDATE;
        }
        if (payer.get().frozen() || !access.empowers(mandate.key())) {
            return Verdict.PAYER_LOCKED;
        }
        if (!mandate.isDueAt(timeMillis)) {
            return Verdict.NOT_DUE;
        }
        Verdict verdict =
                draw(wanted.payer(), access.withMandate(mandate.name(), Optional.of(mandate.paidAt(timeMillis))), pay);
        if (verdict == Verdict.DONE) {
            records.accounts()
                    .change(
                            wanted.payer(),
                            paid -> paid.withCollected(paid.collected().with(mandate, timeMillis)));
        }
        return verdict;
    }

    private Verdict draw(long payer, Access drawn, Supplier<Verdict> pay) {
        Verdict verdict = pay.get();
        return verdict == Verdict.DONE ? store(payer, drawn) : verdict;
    }

    /** Every change that an action makes to an access comes here. It is refused only if it would grow, and there is no room. */
    private Verdict store(long number, Access access) {
        Account account = records.accounts().get(number).orElseThrow();
        long moreBytes = Prices.of(access) - account.extended().map(Prices::of).orElse(0L);
        if (moreBytes > 0 && !meter.hasRoom(account, moreBytes)) {
            return Verdict.OVER_BUDGET;
        }
        records.accounts().set(number, account.withAccess(access));
        meter.hold(number, moreBytes);
        if (!account.wards().isEmpty()) {
            recountWards(number, account.accessAt(timeMillis));
        }
        return Verdict.DONE;
    }

    private Access accessOf(long account) {
        return records.accounts().get(account).orElseThrow().accessAt(timeMillis);
    }

    /** As voters. */
    private Set<Integer> formerTrustees(Access access) {
        List<Board.Trustee> trustees = access.board().trustees();
        return IntStream.range(0, trustees.size())
                .filter(place -> !holdsKey(trustees.get(place)))
                .mapToObj(place -> access.keys().size() + place)
                .collect(Collectors.toSet());
    }

    private boolean holdsKey(Board.Trustee trustee) {
        return records.accounts().get(trustee.account()).isPresent()
                && accessOf(trustee.account()).keys().contains(trustee.key());
    }

    private boolean isKept(Board.Trustee trustee) {
        return accessOf(trustee.account()).keeps(trustee.key());
    }

    private boolean isOperator(long account) {
        return records.governance().seatOperatedBy(account).isPresent();
    }

    private static boolean isGuardian(Access access, int voter) {
        return access.isTrustee(voter) && !access.board().areOfficers();
    }

    private static Verdict fitIf(boolean fits) {
        return fits ? Verdict.DONE : Verdict.UNFIT_CHANGE;
    }
}
