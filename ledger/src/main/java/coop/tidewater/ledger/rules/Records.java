package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NumberPage;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.state.Space;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The state as the rules see it: plain arrays of records, with no trees, layers or disks. */
public interface Records {
    Array<Account> accounts();

    Array<Space> spaces();

    Array<Coop> coops();

    Array<NumberPage> numberPages();

    Array<RunRecord> runs();

    Posts posts();

    Governance governance();

    void setGovernance(Governance changed);

    interface Array<T> {
        Optional<T> get(long number);

        void set(long number, T record);

        /** Gives the new record's number. */
        long add(T record);

        /** Changes a record that is known to exist. */
        default void change(long number, UnaryOperator<T> change) {
            set(number, change.apply(get(number).orElseThrow()));
        }
    }

    interface Posts {
        long count();

        Optional<Post> get(long number);

        long add(Post post, byte[] body);

        void erase(long number, Post erased);
    }
}
