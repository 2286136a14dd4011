package coop.tidewater.ledger.rules.access;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Account;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The accounts on which each guardian backs a motion, and what a change in the guardian's keys does to their delays. For one block. */
public final class Wards {
    private final Records.Array<Account> accounts;
    private final Meter meter;
    private final Electorate electorate;
    private final AccessLists lists;
    private int read;

    /**
     * A part of a guardian's list of wards. Each key has its own, so that a stolen one cannot leave the others no place.
     *
     * @param key none for the keys that have left
     */
    private record Share(Optional<PublicKey> key) {}

    public Wards(Records records, Meter meter, Electorate electorate, AccessLists lists) {
        this.lists = lists;
        this.accounts = records.accounts();
        this.meter = meter;
        this.electorate = electorate;
    }

    /** How many wards are on the lists that the change may have to go through, which takes much longer than its bytes suggest. */
    public int listedFor(long signer, Operation.OfAccess change) {
        long ward = change.ward(signer);
        return countOf(signer) + (ward == signer ? 0 : countOf(ward));
    }

    /** So far in this block. A list counts each time that it is gone through, and so does each landlord who is told of a delay. */
    public int read() {
        return read;
    }

    /** The guardian's list once the ward has this access. Empty if that needs a place, and there is none. */
    Optional<List<Long>> after(long guardian, long ward, Access voted) {
        var shares = new LinkedHashMap<Long, Share>();
        Stream.concat(wardsOf(guardian).stream(), Stream.of(ward))
                .forEach(each -> shareOf(guardian, each == ward ? voted : accessOf(each))
                        .ifPresent(share -> shares.put(each, share)));
        boolean takesAPlace =
                shares.containsKey(ward) && !shareOf(guardian, accessOf(ward)).equals(Optional.of(shares.get(ward)));
        boolean isFull = shares.size() > Account.MAX_WARDS
                || Collections.frequency(shares.values(), shares.get(ward)) > Account.MAX_WARDS_OF_KEY;
        return takesAPlace && isFull ? Optional.empty() : Optional.of(List.copyOf(shares.keySet()));
    }

    /**
     * Brings the delays of a guardian's wards into line with the keys that it keeps. A delay that starts may lose a ward its keys, so
     * the stops come last. A stop starts nothing, so the work ends there, and it unlocks nothing.
     */
    void recount(long guardian, Access before) {
        Set<Board.Trustee> regained = keysOf(
                guardian,
                before,
                key -> !before.keeps(key) && accessOf(guardian).keeps(key));
        var earlier = new LinkedHashMap<>(Map.of(guardian, before));
        var revived = new LinkedHashMap<Long, Motion>();
        for (long ward : regained.isEmpty() ? List.<Long>of() : wardsOf(guardian)) {
            revivedBy(regained, accessOf(ward)).ifPresent(motion -> revived.put(ward, motion));
        }
        revived.forEach((ward, motion) -> {
            earlier.put(ward, accessOf(ward));
            changeDelay(ward, access -> electorate.started(access, motion));
        });
        stopWhatRestedOnKeysLostSince(earlier);
        Access now = accessOf(guardian);
        if (before.keys().stream().anyMatch(key -> !before.empowers(key) && now.empowers(key))) {
            wardsOf(guardian).stream()
                    .filter(ward -> accessOf(ward).pause().isPresent()
                            && shareOf(guardian, accessOf(ward)).isPresent())
                    .forEach(ward -> changeDelay(ward, electorate::resumed));
        }
    }

    /** Empty if the guardian backs no motion there. */
    private Optional<Share> shareOf(long guardian, Access ward) {
        return ward.votes().stream()
                .filter(vote -> ward.isTrustee(vote.voter())
                        && !ward.board().areOfficers()
                        && !(vote.motion() instanceof Motion.Halt))
                .map(ward::casterOf)
                .filter(caster -> caster.account() == guardian)
                .findFirst()
                .map(caster -> new Share(Optional.of(caster.key()).filter(_ -> electorate.holdsKey(caster))));
    }

    private Optional<Motion> revivedBy(Set<Board.Trustee> regained, Access ward) {
        if (ward.board().areOfficers() || ward.pending().isPresent()) {
            return Optional.empty();
        }
        return ward.votes().stream()
                .map(Access.Vote::motion)
                .distinct()
                .filter(motion -> !(motion instanceof Motion.Halt)
                        && hasVoteOf(regained, ward, motion)
                        && electorate.leads(ward, motion))
                .findFirst();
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
        stopped.forEach(ward -> changeDelay(ward, electorate::stopped));
    }

    private boolean restsOn(Set<Board.Trustee> lost, Access ward) {
        return ward.pendingMotion()
                .filter(motion -> hasVoteOf(lost, ward, motion) && !electorate.leads(ward, motion))
                .isPresent();
    }

    private static boolean hasVoteOf(Set<Board.Trustee> keys, Access ward, Motion motion) {
        return ward.votes().stream()
                .anyMatch(vote -> vote.motion().equals(motion)
                        && ward.isTrustee(vote.voter())
                        && keys.contains(ward.casterOf(vote)));
    }

    private static Set<Board.Trustee> keysOf(long account, Access access, Predicate<PublicKey> isMeant) {
        return access.keys().stream()
                .filter(isMeant)
                .map(key -> new Board.Trustee(account, key))
                .collect(Collectors.toSet());
    }

    /** The delay has no price, but a stop may drop votes that had one. */
    private void changeDelay(long ward, UnaryOperator<Access> change) {
        Access before = accessOf(ward);
        Access changed = change.apply(before);
        accounts.change(ward, account -> account.withAccess(changed));
        read += lists.updateStops(ward, before, changed);
        if (changed.votes().size() < before.votes().size()) {
            meter.hold(ward, Prices.of(changed) - Prices.of(before));
        }
    }

    private int countOf(long account) {
        return accounts.get(account).map(found -> found.wards().size()).orElse(0);
    }

    private List<Long> wardsOf(long guardian) {
        List<Long> wards = accounts.get(guardian).orElseThrow().wards();
        read += wards.size();
        return wards;
    }

    private Access accessOf(long account) {
        return electorate.accessOf(account);
    }
}
