package coop.tidewater.client;

import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.TreeRoot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps accounts' short lists of claims and rents, each with the root of the tree that it was proved from. An account with that root has that
 * very list, so a payer whose debts do not change reads them once, and not for each payment. It blocks, and is thread-safe. Journal: v5-n-11.
 */
final class ShortLists {
    private static final int MAX_ENTRIES = 32;
    private static final int MAX_LISTS = 4_096;

    private record Name(long account, Sort<ClaimKey, ?> sort) {}

    private record Head(Optional<TreeRoot> root, Entries.Range<ClaimKey, ?> range) {}

    private final Map<Name, Head> heads = new ConcurrentHashMap<>();

    /** It gives that reading for the account, and lists that are at least as new. */
    Dues.Reader readerAt(LedgerClient client, long account, Reading<Account> own) {
        return new Dues.Reader() {
            @Override
            @SuppressWarnings("unchecked") // Each answer is of its query's type.
            public <T> Reading<T> read(Query<T> query) {
                if (query.equals(new Query.OfAccount(account))) {
                    return (Reading<T>) own;
                }
                if (query instanceof Query.OfEntries<?, ?> part
                        && part.ownerNumber() == account
                        && part.from() instanceof ClaimKey from) {
                    Head head = headOf(client, new Name(account, (Sort<ClaimKey, ?>) part.sort()), own);
                    if (head.range.next().isEmpty()) {
                        return new Reading<>(Optional.of((T) partOf(head.range, from, part.limit())), own.block());
                    }
                }
                return client.readNewest(query).join();
            }
        };
    }

    private Head headOf(LedgerClient client, Name name, Reading<Account> own) {
        Head kept = heads.get(name);
        if (kept != null && kept.root.equals(own.value().flatMap(Account::tree))) {
            return kept;
        }
        var query = new Query.OfEntries<>(name.sort, name.account, ClaimKey.firstOf(ClaimKey.ANYBODY), MAX_ENTRIES);
        Answer answer = client.answer(query).join();
        var head = new Head(answer.treeOf(name.account), answer.open(query).orElseThrow());
        if (heads.size() >= MAX_LISTS) {
            heads.clear();
        }
        heads.put(name, head);
        return head;
    }

    private static <V> Entries.Range<ClaimKey, V> partOf(Entries.Range<ClaimKey, V> whole, ClaimKey from, int limit) {
        List<Map.Entry<ClaimKey, V>> rest = whole.entries().stream()
                .filter(entry -> entry.getKey().compareTo(from) >= 0)
                .toList();
        return new Entries.Range<>(
                rest.stream().limit(limit).toList(),
                rest.stream().skip(limit).findFirst().map(Map.Entry::getKey));
    }
}
