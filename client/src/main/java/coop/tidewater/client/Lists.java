package coop.tidewater.client;

import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The ledger's lists, proved complete. Unlike the rest of the client, it blocks.
 *
 * {@snippet :
 * Lists.of(client, Sorts.MEMBERS, space).forEach(member -> System.out.println(member.getKey() + " " + member.getValue()));
 * }
 */
public final class Lists {
    private Lists() {}

    /**
     * In order of key. A long one is fetched in parts, as the stream is read, each from a later block. So it has all that was there
     * throughout. It has nothing if there is no such owner.
     */
    public static <V> Stream<Map.Entry<Long, V>> of(LedgerClient client, Sort<Long, V> sort, long owner) {
        return of(client, sort, owner, 0L);
    }

    public static <K, V> Stream<Map.Entry<K, V>> of(LedgerClient client, Sort<K, V> sort, long owner, K lowest) {
        return of(client::read, sort, owner, lowest);
    }

    /** The same from the newest answers, however old those are. */
    public static <K, V> Stream<Map.Entry<K, V>> newest(LedgerClient client, Sort<K, V> sort, long owner, K lowest) {
        return of(client::readNewest, sort, owner, lowest);
    }

    private static <K, V> Stream<Map.Entry<K, V>> of(
            Function<Query<Entries.Range<K, V>>, CompletableFuture<Reading<Entries.Range<K, V>>>> read,
            Sort<K, V> sort,
            long owner,
            K lowest) {
        Function<K, Optional<Entries.Range<K, V>>> partFrom =
                first -> read.apply(new Query.OfEntries<>(sort, owner, first, Query.OfEntries.MAX_LIMIT))
                        .join()
                        .value();
        return Stream.iterate(
                        partFrom.apply(lowest),
                        Optional::isPresent,
                        part -> part.flatMap(Entries.Range::next).flatMap(partFrom))
                .flatMap(part -> part.orElseThrow().entries().stream());
    }
}
