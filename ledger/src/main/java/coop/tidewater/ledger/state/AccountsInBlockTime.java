package coop.tidewater.ledger.state;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.RunningTime;
import coop.tidewater.protocol.wire.Decoder;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** The accounts as the rules see them, by their numbers. Their cells have each delay in {@link RunningTime}. */
record AccountsInBlockTime(HotArray<Account> stored, Records state) implements Records.Array<Account> {
    @Override
    public long count() {
        return stored.count();
    }

    @Override
    public Optional<Account> get(long number) {
        Optional<Account> found = stored.get(state.numbering().find(number));
        return found.isPresent() && found.get().hasDelay() ? found.map(state.runningTime()::inBlockTime) : found;
    }

    @Override
    public <R> Optional<R> getAs(long number, Function<Decoder, R> decode) {
        return stored.getAs(state.numbering().find(number), decode);
    }

    @Override
    public long[] select(Predicate<Decoder> isSurelyNot, Predicate<Account> isWanted) {
        return LongStream.of(stored.select(isSurelyNot, isWanted))
                .map(state.numbering()::numberAt)
                .toArray();
    }

    @Override
    public Account peek(long number) {
        return state.runningTime().inBlockTime(stored.peek(state.numbering().find(number)));
    }

    @Override
    public void set(long number, Account account) {
        stored.set(state.numbering().find(number), toStore(account));
    }

    @Override
    public long add(Account account) {
        return state.numbering().numberAt(stored.add(toStore(account)));
    }

    private Account toStore(Account account) {
        return account.hasDelay() ? state.runningTime().toStore(account) : account;
    }
}
