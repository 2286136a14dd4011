package coop.tidewater.migrate.v1.ledger.rules;

import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.migrate.v1.protocol.state.Coop;
import coop.tidewater.migrate.v1.protocol.state.Erasures;
import coop.tidewater.migrate.v1.protocol.state.Governance;
import coop.tidewater.migrate.v1.protocol.state.NumberPage;
import coop.tidewater.migrate.v1.protocol.state.Post;
import coop.tidewater.migrate.v1.protocol.state.RunRecord;
import coop.tidewater.migrate.v1.protocol.state.Space;
import coop.tidewater.protocol.crypto.Hash;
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

    Array<Erasures> erasures();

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
    }
}
