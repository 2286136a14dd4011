package coop.tidewater.mirror;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.FeedCursor;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.client.Reading;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** What is mirrored. A database keeps to one for good. */
public sealed interface MirrorScope {
    LedgerFeed feed(LedgerClient client, FeedCursor after, Consumer<LedgerException> onFault);

    /** Fails unless it exists, and the client may read it. */
    void check(LedgerClient client);

    /** Some of its accounts, from that number on. */
    Entries.Range<Long, Boolean> accountsFrom(LedgerClient client, long first);

    /** All of a co-op's accounts, and its spaces. */
    record OfCoop(int coop) implements MirrorScope {
        @Override
        public LedgerFeed feed(LedgerClient client, FeedCursor after, Consumer<LedgerException> onFault) {
            return LedgerFeed.ofAll(client, after);
        }

        @Override
        public void check(LedgerClient client) {
            Reading<Coop> reading =
                    client.readNewest(new Query.OfCoop(Math.max(coop, 0))).join();
            if (coop < 0 || reading.value().filter(Coop::exists).isEmpty()) {
                throw new IllegalArgumentException("there is no co-op " + coop);
            }
            client.blocks(Math.max(1, reading.block().height())).join();
        }

        @Override
        public Entries.Range<Long, Boolean> accountsFrom(LedgerClient client, long first) {
            return client.readNewest(new Query.OfEntries<>(Sorts.ACCOUNTS, coop, first, Query.OfEntries.MAX_LIMIT))
                    .join()
                    .value()
                    .orElseGet(() -> new Entries.Range<>(List.of(), Optional.empty()));
        }

        @Override
        public String toString() {
            return "co-op " + coop;
        }
    }

    /** The books of a few accounts, for whoever may read those. */
    record OfAccounts(Set<Long> accounts) implements MirrorScope {
        public OfAccounts {
            if (accounts.size() > LedgerFeed.MAX_SUBJECTS) {
                throw new IllegalArgumentException(
                        "a mirror follows a co-op, or at most " + LedgerFeed.MAX_SUBJECTS + " accounts");
            }
        }

        @Override
        public LedgerFeed feed(LedgerClient client, FeedCursor after, Consumer<LedgerException> onFault) {
            return LedgerFeed.about(client, after, accounts, Set.of(), onFault);
        }

        @Override
        public void check(LedgerClient client) {
            for (long account : accounts) {
                if (client.readNewest(new Query.OfAccount(account))
                        .join()
                        .value()
                        .isEmpty()) {
                    throw new IllegalArgumentException("there is no account " + AccountName.of(account));
                }
            }
        }

        @Override
        public Entries.Range<Long, Boolean> accountsFrom(LedgerClient client, long first) {
            return new Entries.Range<>(
                    accounts.stream().map(account -> Map.entry(account, true)).toList(), Optional.empty());
        }

        @Override
        public String toString() {
            return accounts.stream().sorted().map(AccountName::of).collect(Collectors.joining(", "));
        }
    }
}
