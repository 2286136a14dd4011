package coop.tidewater.protocol.state;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Sealing;
import coop.tidewater.protocol.wire.Decoder;
import java.util.List;
import java.util.function.Function;

/**
 * One of the state's arrays. Its records are numbered in order of creation, under an RFC 6962 tree. A table that is listed here is loaded,
 * hashed, saved, proved and sent in snapshots with no code of its own.
 *
 * @param number its place in {@link #ALL} and in a {@link StateSummary}
 * @param isInMemory false for those that a node reads from its disk, each in its own way
 */
public record StateTable<T extends StateRecord>(int number, Function<Decoder, T> decoder, boolean isInMemory) {
    public static final StateTable<Account> ACCOUNTS = new StateTable<>(0, Account::decode, true);
    public static final StateTable<Space> SPACES = new StateTable<>(1, Space::decode, true);
    public static final StateTable<Post> POSTS = new StateTable<>(2, Post::decode, false);
    /** It has one record. */
    public static final StateTable<Governance> GOVERNANCE = new StateTable<>(3, Governance::decode, true);

    public static final StateTable<Coop> COOPS = new StateTable<>(4, Coop::decode, true);
    public static final StateTable<NumberPage> NUMBER_PAGES = new StateTable<>(5, NumberPage::decode, true);
    public static final StateTable<Version1Run> RUNS = new StateTable<>(6, Version1Run::decode, true);
    public static final StateTable<Erasures> ERASURES = new StateTable<>(7, Erasures::decode, false);

    public static final StateTable<Period> PERIODS = new StateTable<>(8, Period::decode, true);

    /** It has one record, or none. */
    public static final StateTable<Sealing> SEALING = new StateTable<>(9, Sealing::decode, true);

    /** Empty before version 4. It may end before the accounts do, while it catches up. */
    public static final StateTable<CardGroup> CARDS = new StateTable<>(10, CardGroup::decode, true);

    /** It has one record, or none until version 4 first needs it. */
    public static final StateTable<CouncilRecord> COUNCIL = new StateTable<>(11, CouncilRecord::decode, true);

    public static final List<StateTable<?>> ALL = List.of(
            ACCOUNTS, SPACES, POSTS, GOVERNANCE, COOPS, NUMBER_PAGES, RUNS, ERASURES, PERIODS, SEALING, CARDS, COUNCIL);

    /** Of any bytes, since a peer's are hashed before they are believed. */
    public Hash leafHash(byte[] bytes, int start, int length) {
        return number == ACCOUNTS.number
                ? Merkle.leafHash(AccountCard.leafOf(bytes, start, length))
                : Merkle.leafHash(bytes, start, length);
    }
}
