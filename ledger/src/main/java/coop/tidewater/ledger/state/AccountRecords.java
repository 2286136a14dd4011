package coop.tidewater.ledger.state;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Decoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The accounts' records as bytes, and what has stayed of them. By these a node that returns is sent only what differs. */
public final class AccountRecords {
    private final State state;
    private final HotArray<Account> accounts;
    private final long loadedHeight;

    AccountRecords(State state, HotArray<Account> accounts, long loadedHeight) {
        this.state = state;
        this.accounts = accounts;
        this.loadedHeight = loadedHeight;
    }

    /** For each of these accounts, what is known to have stayed from the block at that height until now. */
    public List<ChangeStamps.Unchanged> unchangedSince(long height, Run some) {
        return state.reading(() -> IntStream.range(0, some.size())
                .mapToObj(i -> accounts.unchangedSince(height - loadedHeight, some.key(i)))
                .toList());
    }

    /** Whether that has been the account's first key from the block at that height until now. */
    public boolean hasHadKeySince(long height, long account, PublicKey key) {
        return state.reading(() -> certifiedKey(account).equals(Optional.of(key))
                && accounts.unchangedSince(height - loadedHeight, state.certifiedPlaceOf(account))
                                .frontBytes()
                        >= PublicKey.BYTES);
    }

    /** An account's first key, with which its record begins. */
    public Optional<PublicKey> certifiedKey(long account) {
        return state.reading(() -> accounts.certifiedBytes(state.certifiedPlaceOf(account)))
                .map(record -> PublicKey.decode(new Decoder(record)));
    }

    /** Whether the account exists, and some of its roles are in its tree. */
    public boolean hasMoreRoles(long account) {
        return state.reading(() -> accounts.certifiedBytes(state.certifiedPlaceOf(account)))
                .filter(record -> Account.hasMoreRoles(new Decoder(record)))
                .isPresent();
    }

    /** For the writer, while no block is uncertified. */
    public Run accountsWhileIdle(long first, long end) {
        return accounts.sealed(
                LongStream.range(first, Math.min(end, accounts.count())).toArray());
    }

    /** Likewise. */
    public Hash accountLeafWhileIdle(long place) {
        return accounts.sealedLeaf(place);
    }

    /** It takes no lock, so it is only for threads that the writer is waiting for. */
    public LineChain linesWhileIdle(long place) {
        return Decoder.whole(accounts.certifiedBytes(place).orElseThrow(), Account::decode)
                .lines();
    }
}
