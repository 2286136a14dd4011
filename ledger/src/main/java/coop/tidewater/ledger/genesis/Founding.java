package coop.tidewater.ledger.genesis;

import coop.tidewater.ledger.Checkpoint;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.rules.spaces.RoleChange;
import coop.tidewater.ledger.rules.spaces.SpaceSalt;
import coop.tidewater.ledger.state.RecordCells;
import coop.tidewater.ledger.store.FoundingFiles;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.quota.Usage;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.Salt;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.state.Version1Run;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.TreeRoot;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Builds the state that a network starts from, and its genesis. One thread calls it. Posts stream through to the disk,
 * so there may be far more of them than memory holds. The same calls give the same genesis on any machine.
 */
public final class Founding implements AutoCloseable {

    private final Consumer<Run> sink;
    private final long timeMillis;
    private final OffHeap memory = new OffHeap();
    private final RecordCells accounts = new RecordCells(Table.ACCOUNTS, memory);
    private final List<Space> spaces = new ArrayList<>();
    private final FoundingCoops coops = new FoundingCoops();
    private final FoundingPosts posts;
    private final FoundingRoles roles = new FoundingRoles(memory);
    private final FoundingTables tables;
    private final MessageDigest secrets = Hash.newDigest();
    private long supply;

    private Archives archives = Archives.NONE;
    private Unit unit = Unit.CREDITS;
    private long longestGapMillis = Genesis.STANDARD_LONGEST_GAP_MILLIS;

    private Founding(Consumer<Run> sink, Executor workers, long timeMillis) {
        this.sink = sink;
        this.tables = new FoundingTables(sink, workers, memory);
        this.timeMillis = timeMillis;
        this.posts = new FoundingPosts(sink, workers, timeMillis);
    }

    /** Any number of ledgers can then be {@linkplain Ledger#open(Genesis, Path, Path) opened} from this folder. */
    public static Founding inFolder(Path folder, long timeMillis) {
        Executor workers = work -> Thread.ofPlatform().name("founding").daemon().start(work);
        return new Founding(FoundingFiles.create(folder)::write, workers, timeMillis);
    }

    /** Writes straight into an empty store, and starts no thread. */
    public static Founding inStore(Store store, long timeMillis) {
        Consumer<Run> sink = run -> {
            store.write(List.of(run));
            store.sync();
        };
        return new Founding(sink, Runnable::run, timeMillis);
    }

    /** Gives the account's number. Its roles are {@linkplain #grant granted} afterwards. */
    public long addAccount(Account account) {
        check(
                account.roles().equals(Roles.NONE) && account.usage().equals(Usage.NONE),
                "an account is founded without roles, and has used nothing");
        check(
                account.balance() >= 0 && account.balance() <= Long.MAX_VALUE - supply,
                "the credits do not fit in 63 bits");
        coops.addAccount(account.coop(), accounts.size());
        roles.addAccount(accounts.size());
        supply += account.balance();
        byte[] record = account.bytes();
        accounts.set(accounts.size(), record);
        secrets.update(record);
        return accounts.size() - 1L;
    }

    /** The first salts come from the accounts, which may be guessed, and from these: bytes that only the founders know. */
    public void addSecret(byte[] bytes) {
        secrets.update(bytes);
    }

    /** Gives a co-op the budget for so many members, though they are yet to be enrolled. */
    public void weigh(int coop, int members) {
        coops.declare(coop, members);
    }

    /** Gives a co-op this budget instead of its share. */
    public void setBudget(int coop, Budget budget) {
        coops.setBudget(coop, budget);
    }

    /** Otherwise none is listed, and three are required. */
    public void setArchives(Archives founded) {
        archives = founded;
    }

    public void setUnit(Unit founded) {
        unit = founded;
    }

    /** See {@link Genesis#longestGapMillis}. */
    public void setLongestGap(long millis) {
        longestGapMillis = millis;
    }

    /** The co-ops, as they would be founded with what has been added so far. */
    public List<Coop> coops() {
        return coops.records();
    }

    /** Nobody is charged for a founding space. */
    public long addSpace(String name, boolean open) {
        spaces.add(Space.empty(name, open));
        roles.addSpace();
        return spaces.size() - 1L;
    }

    /** Replaces any role that the account had in that space. */
    public void grant(long account, long space, Role role) {
        checkExist(account, space);
        FoundingRoles.Granted granted = roles.grant((int) account, (int) space, role);
        if (granted.coopsBytes() != 0) {
            coops.hold(Decoder.whole(accounts.get(account), Account::decode).coop(), granted.coopsBytes());
        }
        secrets.update(new Encoder(Long.BYTES).varint(account).varint(space).toBytes());
        RoleChange change = granted.change();
        spaces.set((int) space, spaces.get((int) space).withRoleChange(change.before(), change.after()));
    }

    /** Gives the post's number. It gets no salt: the founding state holds its text for good anyway. */
    public long addPost(long space, long author, byte[] text) {
        checkExist(author, space);
        check(text.length >= 1 && text.length <= Post.MAX_TEXT_BYTES, "a post has from 1 byte to 16 KiB");
        Space before = spaces.get((int) space);
        long number = posts.add(space, author, before.newestPost(), Operation.Publish.unsaltedBody(text));
        spaces.set((int) space, before.withPost(number));
        return number;
    }

    /** Adds an account for each seat's operator, in the roster's order, and writes the rest of the state. */
    public Genesis finish(String name, Roster roster, Genesis.Discipline discipline) {
        var operators = new ArrayList<Governance.Operator>();
        for (Seat seat : roster.seats()) {
            operators.add(
                    new Governance.Operator(seat.id(), addAccount(Account.member(seat.operatorKey(), seat.id(), 0))));
        }
        var governance = new Governance(roster, supply, operators, 0, List.of(), List.of(), 0, 0, archives);
        List<Coop> founded = coops();
        boolean isOfVersion1 = roster.version() == Version.FIRST;
        Hash secret = Hash.fromBytes(secrets.digest());
        var written = Map.of(
                StateTable.ACCOUNTS,
                tables.write(
                        Table.ACCOUNTS,
                        accounts.size(),
                        _ -> 0,
                        (number, pages) -> account(number, pages, secret, isOfVersion1)),
                StateTable.SPACES,
                tables.write(
                        Table.SPACES,
                        spaces.size(),
                        roles::countOfSpace,
                        (number, pages) -> isOfVersion1 ? spaces.get(number) : space(number, pages, secret)),
                StateTable.POSTS,
                posts.finish(),
                StateTable.GOVERNANCE,
                tables.write(Table.GOVERNANCE, 1, _ -> 0, (_, _) -> governance),
                StateTable.COOPS,
                tables.write(
                        Table.COOPS,
                        founded.size(),
                        coops::accountCount,
                        (id, pages) ->
                                isOfVersion1 ? founded.get(id) : founded.get(id).withTree(treeOfCoop(id, pages))),
                StateTable.RUNS,
                tables.write(Table.RUNS, isOfVersion1 ? 0 : 1, _ -> 0, (_, _) -> Version1Run.MOVED));
        var summary = StateSummary.of(table -> written.getOrDefault(table, StateSummary.Extent.EMPTY), 0);
        var genesis = new Genesis(name, roster, timeMillis, discipline, summary.root(), unit, longestGapMillis);
        sink.accept(Checkpoint.founding(genesis, summary.posts().count()).toRun());
        return genesis;
    }

    /** Waits for the threads that are still writing. */
    @Override
    public void close() {
        try (memory) {
            posts.close();
        }
    }

    /** Version 1 had neither salts nor trees. */
    private Account account(int number, FoundingTables.Pages pages, Hash secret, boolean isOfVersion1) {
        Account account = Decoder.whole(accounts.get(number), Account::decode);
        OwnerTree tree = FoundingTables.Pages.newTree();

        Roles inRecord = Roles.NONE;
        for (RoleChange change : roles.ofMember(number)) {
            inRecord = change.writeInAccount(inRecord, _ -> tree);
        }
        boolean isSalted = !isOfVersion1 && !account.salt().equals(Salt.NONE);
        return account.withRoles(inRecord)
                .withUsage(account.usage().plus(Quota.MEMORY, roles.heldBytes(number)))
                .withTree(isOfVersion1 ? Optional.empty() : pages.seal(Owner.Kind.ACCOUNT, number, tree))
                .withSalt(isSalted ? account.salt().stirredWith(secret, number) : Salt.NONE);
    }

    private Space space(int number, FoundingTables.Pages pages, Hash secret) {
        OwnerTree tree = FoundingTables.Pages.newTree();
        if (!spaces.get(number).open() && roles.countOfSpace(number) > 0) {
            SpaceSalt.stir(tree, number, secret);
        }
        roles.forEachOfSpace(number, change -> change.writeInSpace(_ -> tree));
        return spaces.get(number).withTree(pages.seal(Owner.Kind.SPACE, number, tree));
    }

    private Optional<TreeRoot> treeOfCoop(int id, FoundingTables.Pages pages) {
        OwnerTree tree = FoundingTables.Pages.newTree();
        coops.takeAccountsOf(id).forEach(account -> tree.entries(Sorts.ACCOUNTS).put((long) account, true));
        return pages.seal(Owner.Kind.COOP, id, tree);
    }

    private void checkExist(long account, long space) {
        check(account >= 0 && account < accounts.size(), "there is no such account");
        check(space >= 0 && space < spaces.size(), "there is no such space");
    }

    private static void check(boolean condition, String reason) {
        if (!condition) {
            throw new IllegalArgumentException(reason);
        }
    }
}
