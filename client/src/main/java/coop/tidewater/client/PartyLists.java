package coop.tidewater.client;

import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Reads those of an account's lists that are in order of the other party, whole or for one party. */
record PartyLists(Dues.Reader reader, Verifier verifier, long account, OptionalLong party) {
    /** One party seldom has more. */
    private static final int FEW_ENTRIES = 32;

    PartyLists with(long other) {
        return new PartyLists(reader, verifier, account, OptionalLong.of(other));
    }

    Reading<Account> own() {
        return reader.read(new Query.OfAccount(account));
    }

    <V> Map<ClaimKey, V> byClaimKey(Sort<ClaimKey, V> sort) {
        var all = new TreeMap<ClaimKey, V>();
        forEach(sort, ClaimKey.firstOf(party.orElse(ClaimKey.ANYBODY)), key -> isMeant(key.party()), all::put);
        return all;
    }

    /** Of a sort that older versions lack. */
    <V> Map<ClaimKey, V> sinceVersion4(Sort<ClaimKey, V> sort) {
        return version() >= Version.FOURTH ? byClaimKey(sort) : Map.of();
    }

    <K, V> void forEach(Sort<K, V> sort, K first, Predicate<K> isWanted, BiConsumer<K, V> visitor) {
        forEach(sort, first, isWanted, party.isPresent() ? FEW_ENTRIES : Query.OfEntries.MAX_LIMIT, visitor);
    }

    <K, V> void forEach(Sort<K, V> sort, K first, Predicate<K> isWanted, int limit, BiConsumer<K, V> visitor) {
        for (Optional<K> next = Optional.of(first); next.isPresent(); ) {
            Optional<Entries.Range<K, V>> part = reader.read(new Query.OfEntries<>(sort, account, next.get(), limit))
                    .value();
            part.stream()
                    .flatMap(range -> range.entries().stream())
                    .filter(entry -> isWanted.test(entry.getKey()))
                    .forEach(entry -> visitor.accept(entry.getKey(), entry.getValue()));
            next = part.flatMap(Entries.Range::next).filter(isWanted);
        }
    }

    boolean isMeant(long other) {
        return party.orElse(other) == other;
    }

    int version() {
        return Version1Forms.versionOf(verifier);
    }

    /** It has no claims, and shows any account. */
    boolean isInVersion1() {
        return Version1Forms.isInVersion1(verifier);
    }

    long firstSecondOfVersion4() {
        return verifier.lineage()
                .map(known -> known.firstSecondOf(Version.FOURTH))
                .orElse(0L);
    }
}
