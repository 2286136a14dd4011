package coop.tidewater.migrate.v3;

import coop.tidewater.migrate.v3.ledger.rules.Records;
import coop.tidewater.migrate.v3.protocol.state.Erasures;
import coop.tidewater.migrate.v3.protocol.state.Governance;
import coop.tidewater.migrate.v3.protocol.state.Post;
import coop.tidewater.migrate.v3.protocol.state.StateRecord;
import coop.tidewater.migrate.v3.protocol.state.StateTable;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The live state as the frozen rules see it. What they set reaches it only with {@link #flush}. */
final class FrozenRecords implements Records {
    private final coop.tidewater.ledger.rules.Records live;
    private final int version;
    private final List<FrozenArray<?, ?>> arrays = new ArrayList<>();
    private final Twins.LastGovernance governances;
    private @Nullable Governance changedGovernance;

    FrozenRecords(coop.tidewater.ledger.rules.Records live, int version, Twins.LastGovernance governances) {
        this.live = live;
        this.version = version;
        this.governances = governances;
        StateTable.ALL.forEach(table -> arrays.add(twinOf(table, liveTableOf(table))));
    }

    static coop.tidewater.protocol.state.StateTable<?> liveTableOf(StateTable<?> table) {
        return coop.tidewater.protocol.state.StateTable.ALL.get(table.number());
    }

    @SuppressWarnings("unchecked") // Only the erasures have that table.
    private <F extends StateRecord, L extends coop.tidewater.protocol.state.StateRecord> FrozenArray<F, L> twinOf(
            StateTable<F> frozen, coop.tidewater.protocol.state.StateTable<L> table) {
        return new FrozenArray<>(
                () -> frozen.equals(StateTable.ERASURES)
                        ? (coop.tidewater.ledger.rules.Records.Array<L>) live.erasures()
                        : live.table(table),
                frozen.decoder(),
                table.decoder());
    }

    /** Writes the changed records of the arrays back, and forgets all that were read, since the live code may now change them. */
    void flush() {
        arrays.forEach(FrozenArray::flush);
    }

    /** The same for the only table that the live code uses between two waves, to chain the statements' lines. */
    void flushAccounts() {
        arrays.get(StateTable.ACCOUNTS.number()).flush();
    }

    /** All of them, with the governance, which the live code reads only once the rules have ended. */
    void flushAll() {
        flush();
        if (changedGovernance != null) {
            live.setGovernance(Twins.as(changedGovernance::encode, coop.tidewater.protocol.state.Governance::decode));
            changedGovernance = null;
        }
    }

    @Override
    @SuppressWarnings("unchecked") // Each was made from the table with its number.
    public <T extends StateRecord> Array<T> table(StateTable<T> table) {
        return (Array<T>) arrays.get(table.number());
    }

    @Override
    public void clear(StateTable<?> table) {
        flush();
        live.clear(liveTableOf(table));
    }

    @Override
    public OptionalLong accountOpenedWith(PublicKey key, int coop) {
        return live.accountOpenedWith(key, coop);
    }

    @Override
    public Array<Erasures> erasures() {
        return table(StateTable.ERASURES);
    }

    @Override
    public int version() {
        return version;
    }

    @Override
    public Governance governance() {
        return changedGovernance != null ? changedGovernance : governances.of(live.governance());
    }

    @Override
    public void setGovernance(Governance changed) {
        changedGovernance = changed;
    }

    @Override
    public Pages pages() {
        return new Pages() {
            @Override
            public byte[] get(Owner owner, PageRef ref) {
                return live.pages().get(owner, ref);
            }

            @Override
            public void put(Owner owner, PageRef ref, byte[] bytes) {
                live.pages().put(owner, ref, bytes);
            }

            @Override
            public void delete(Owner owner, int page) {
                live.pages().delete(owner, page);
            }
        };
    }

    @Override
    public Posts posts() {
        return new Posts() {
            @Override
            public long count() {
                return live.posts().count();
            }

            @Override
            public Post get(long number) {
                return Twins.as(live.posts().get(number)::encode, Post::decode);
            }

            @Override
            public Hash subtreeRoot(int levels, long index) {
                return live.posts().subtreeRoot(levels, index);
            }

            @Override
            public long add(Post post, byte[] body) {
                return live.posts().add(Twins.as(post::encode, coop.tidewater.protocol.state.Post::decode), body);
            }

            @Override
            public void deleteBody(long number) {
                live.posts().deleteBody(number);
            }

            @Override
            public void spareBody(long number) {
                live.posts().spareBody(number);
            }

            @Override
            public void forgetSpared(long number) {
                live.posts().forgetSpared(number);
            }
        };
    }
}
