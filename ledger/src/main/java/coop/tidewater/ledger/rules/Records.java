package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.CouncilRecord;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NumberPage;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.RunningTime;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.wire.Decoder;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** The state as the rules see it: plain arrays of records, with no trees, layers or disks. */
public interface Records {
    /** Any but the posts, the erasures and the governance, which have methods of their own. */
    <T extends StateRecord> Array<T> table(StateTable<T> table);

    /** Leaves one of those tables without any record. */
    void clear(StateTable<?> table);

    default Array<Account> accounts() {
        return table(StateTable.ACCOUNTS);
    }

    default Array<Space> spaces() {
        return table(StateTable.SPACES);
    }

    default Array<Coop> coops() {
        return table(StateTable.COOPS);
    }

    default Array<NumberPage> numberPages() {
        return table(StateTable.NUMBER_PAGES);
    }

    /** The first account that this key opened in this co-op, whatever keys that has now. */
    OptionalLong accountOpenedWith(PublicKey key, int coop);

    Pages pages();

    Posts posts();

    Array<Erasures> erasures();

    /** The accounts are given and taken in block time. A tree's entries are converted by {@link Trees}. */
    RunningTime runningTime();

    void addStall(long millis);

    /** The accounts are given and taken by their numbers, and counted by their places. */
    Numbering numbering();

    void setNumbering(Numbering changed);

    Governance governance();

    void setGovernance(Governance changed);

    default CouncilState council() {
        return new CouncilState(
                governance(), table(StateTable.COUNCIL).get(0).orElse(CouncilRecord.EMPTY), runningTime());
    }

    default void changeCouncil(UnaryOperator<CouncilRecord> change) {
        CouncilRecord before = council().details();
        CouncilRecord after = change.apply(before);
        if (after.equals(before)) {
            return;
        }
        Array<CouncilRecord> table = table(StateTable.COUNCIL);
        if (table.count() == 0) {
            table.add(after);
        } else {
            table.set(0, after);
        }
    }

    interface Array<T extends StateRecord> {
        long count();

        Optional<T> get(long number);

        /** Reads a record's bytes into another type. It is for the frozen rules, under which no stall has put off a deadline. */
        default <R> Optional<R> getAs(long number, Function<Decoder, R> decode) {
            return get(number).map(record -> Decoder.whole(record.bytes(), decode));
        }

        /** For a pass over all records, since the block remembers each that it gets. It may miss what the open block has set. */
        default T peek(long number) {
            return get(number).orElseThrow();
        }

        /**
         * The numbers of the records that are wanted, ascending. Like {@link #peek}, it may miss what the open block has set. Both tests
         * are called on many threads, and see any deadline in running time.
         *
         * @param isSurelyNot spares a record its decoding
         */
        default long[] select(Predicate<Decoder> isSurelyNot, Predicate<T> isWanted) {
            return LongStream.range(0, count())
                    .filter(number -> isWanted.test(peek(number)))
                    .toArray();
        }

        void set(long number, T record);

        /** Gives the new record's number. */
        long add(T record);

        /** Changes a record that is known to exist. */
        default void change(long number, UnaryOperator<T> change) {
            set(number, change.apply(get(number).orElseThrow()));
        }
    }

    interface Pages extends PageSource {
        void put(Owner owner, PageRef ref, byte[] bytes);

        void delete(Owner owner, int page);
    }

    /** The rules never see a body, so no outcome can depend on whether a node holds one. */
    interface Posts {
        long count();

        /** Only for a post that exists and is not released. */
        Post get(long number);

        /** The root of a full page, or of a full volume, that was there before this block. The page's volume must not be wholly released. */
        Hash subtreeRoot(int levels, long index);

        /** @param body empty if this node was not given it */
        long add(Post post, byte[] body);

        void deleteBody(long number);

        /** Before its body is deleted: keeps that in memory, hidden, for as long as the seats may be coding it. */
        default void spareBody(long number) {}

        default void forgetSpared(long number) {}
    }
}
