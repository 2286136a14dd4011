package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.access.Access;
import coop.tidewater.migrate.v3.protocol.access.Mandate;
import coop.tidewater.migrate.v3.protocol.quota.Budget;
import coop.tidewater.migrate.v3.protocol.quota.Quota;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.migrate.v3.protocol.state.Coop;
import coop.tidewater.migrate.v3.protocol.state.Listing;
import coop.tidewater.migrate.v3.protocol.state.Role;
import coop.tidewater.migrate.v3.protocol.state.Roles;
import coop.tidewater.migrate.v3.protocol.state.RunRecord;
import coop.tidewater.migrate.v3.protocol.state.Space;
import coop.tidewater.migrate.v3.protocol.state.StateTable;
import coop.tidewater.migrate.v3.protocol.state.Version1Run;
import coop.tidewater.migrate.v3.protocol.tree.Sorts;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.tree.OwnerTree;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Moves version 1's roles, listings and runs into trees, makes the lists that it lacked, and prices all anew. No quota stops it. */
final class TreeConversion {
    // Version 1's prices and budgets.
    private static final long OLD_SPACE_BYTES = 448;
    private static final long OLD_ROLE_BYTES = 8;
    private static final long OLD_INVITATION_BYTES = 16;
    private static final long OLD_RUN_SURCHARGE_BYTES = 272;
    private static final long OLD_ACCESS_SURCHARGE_BYTES = 168;
    private static final long OLD_BASE_BUDGET_BYTES = 512 << 10;
    /** What the founders divide has grown so many times. */
    private static final long BUDGET_FACTOR = 40;

    private static final long MOST_OLD_BUDGET_BYTES = 1L << 40;

    private static final Role[] ROLES = Role.values();

    private final Records records;
    private final Trees trees;
    private final long month;
    private final long[] heldBytes;
    /** By the old prices. What is left of an account's old usage is for the spaces that it founded, which nothing else records. */
    private final long[] explainedBytes;

    /** By space, each member's number and role as one number. */
    private final List<LongStream.Builder> members;

    TreeConversion(Records records, long month) {
        this.month = month;
        this.members = Stream.generate(LongStream::builder)
                .limit(records.spaces().count())
                .toList();
        this.records = records;
        this.trees = new Trees(records);
        this.heldBytes = new long[Math.toIntExact(records.accounts().count())];
        this.explainedBytes = new long[heldBytes.length];
    }

    /** @param seen is shown every account as it was */
    void fill(Consumer<Account> seen) {
        moveRuns();
        LongStream.range(0, records.spaces().count()).forEach(this::moveListings);
        LongStream.range(0, heldBytes.length).forEach(number -> list(number, seen));
        listMembers();
    }

    void dropArrears() {
        for (long number = 0; number < heldBytes.length; number++) {
            Account old = records.accounts().get(number).orElseThrow();
            if (old.extended().isPresent()) {
                Account account = old.withAccess(withoutArrears(old.extended().get()));
                records.accounts().set(number, account);
                new AccessLists(trees, records.version()).update(number, old.extended(), account);
            }
        }
        trees.seal();
    }

    void saltSpaces(Hash secret) {
        LongStream.range(0, records.spaces().count())
                .filter(space -> !records.spaces().get(space).orElseThrow().open())
                .forEach(space -> SpaceSalt.stir(trees.of(Sorts.SALT.owner(space)), space, secret));
    }

    /** @param finish gives each account, by its number, a last change */
    void price(BiFunction<Integer, Account, Account> finish) {
        var coopsBytes = new long[Math.toIntExact(records.coops().count())];
        IntStream.range(0, heldBytes.length)
                .forEach(number -> records.accounts()
                        .change(number, old -> finish.apply(number, priced(number, old, coopsBytes))));
        IntStream.range(0, coopsBytes.length)
                .forEach(coop -> records.coops().change(coop, old -> priced(old, coopsBytes[coop])));
        trees.seal();
    }

    private void moveRuns() {
        Records.Array<Version1Run> runs = records.table(StateTable.RUNS);
        for (long number = 0; number < runs.count(); number++) {
            RunRecord run = runs.get(number).orElseThrow().run();
            trees.of(Sorts.RUNS, run.payer()).put(RunRecord.Key.of(run.id().name()), run);
            hold(run.payer(), Prices.of(run), Prices.of(run) + OLD_RUN_SURCHARGE_BYTES);
        }
        records.clear(StateTable.RUNS);
        records.table(StateTable.RUNS).add(Version1Run.MOVED);
    }

    private void moveListings(long number) {
        Space space = records.spaces().get(number).orElseThrow();
        for (Listing listing : space.version1Listings()) {
            trees.of(Sorts.LISTINGS, number).put(listing.account(), listing);
            hold(listing.moderator(), Prices.INVITATION_BYTES, OLD_INVITATION_BYTES);
        }
        records.spaces().set(number, space.withoutListings());
    }

    @SuppressWarnings("EnumOrdinal") // It stays in this class.
    private void list(long number, Consumer<Account> seen) {
        Account old = records.accounts().get(number).orElseThrow();
        seen.accept(old);
        Account account = old.extended()
                .map(access -> old.withAccess(withoutArrears(access)))
                .orElse(old);
        Roles inRecord = Roles.NONE;
        for (Map.Entry<Long, Role> held : account.roles().bySpace().entrySet()) {
            Role role = held.getValue();
            long payer = account.roles().hostOf(held.getKey()).orElse(number);
            inRecord = new RoleChange(number, held.getKey(), Optional.empty(), Optional.of(role), payer)
                    .writeInAccount(inRecord, trees::of);
            members.get(Math.toIntExact(held.getKey())).add(number * ROLES.length + role.ordinal());
            hold(payer, Prices.of(role), role.isInSpace() ? OLD_ROLE_BYTES : OLD_INVITATION_BYTES);
        }
        if (inRecord.hasMore() || account.extended().isPresent()) {
            records.accounts().set(number, account.withRoles(inRecord));
        }
        trees.of(Sorts.ACCOUNTS, account.coop()).put(number, true);
        account.extended().ifPresent(access -> {
            new AccessLists(trees, records.version()).update(number, Optional.empty(), account);
            hold(number, Prices.of(access), Prices.of(access) / Prices.MEMORY_WEIGHT + OLD_ACCESS_SURCHARGE_BYTES);
        });
    }

    /** Under version 1 a missed month was paid by hand or not at all, and the ledger cannot know which. Two spellings of one rent go on together. */
    private Access withoutArrears(Access access) {
        return access.withMonthlies(rent -> rent.notBefore(access.monthlies()
                .filter(twin ->
                        twin.isFor(rent.name(), rent.recipient(), rent.amount()) && twin.nextMonth() == month + 1)
                .mapToLong(Mandate.Monthly::nextMonth)
                .findAny()
                .orElse(month)));
    }

    /** A space at a time, and spaces side by side: in the order of the accounts, each of millions of roles would miss the cache. */
    private void listMembers() {
        List<OwnerTree> ofSpaces = IntStream.range(0, members.size())
                .mapToObj(space -> trees.of(Sorts.MEMBERS.owner(space)))
                .toList();
        IntStream.range(0, members.size())
                .parallel()
                .forEach(space -> members.get(space).build().forEach(both -> {
                    long member = both / ROLES.length;
                    new RoleChange(
                                    member,
                                    space,
                                    Optional.empty(),
                                    Optional.of(ROLES[(int) (both % ROLES.length)]),
                                    member)
                            .writeInSpace(_ -> ofSpaces.get(space));
                }));
    }

    private void hold(long account, long bytes, long oldBytes) {
        heldBytes[(int) account] += bytes;
        explainedBytes[(int) account] += oldBytes;
    }

    private Account priced(int number, Account account, long[] coopsBytes) {
        long oldBytes = account.usage().of(Quota.MEMORY);
        long bytes = heldBytes[number]
                + Math.max(0, oldBytes - explainedBytes[number]) / OLD_SPACE_BYTES * Prices.SPACE_BYTES;

        coopsBytes[account.coop()] += Prices.ACCOUNT_BYTES
                + Prices.beyondShare(bytes)
                + account.used().pageCount() * Prices.NUMBER_PAGE_BYTES;
        return account.withUsage(account.usage().plus(Quota.MEMORY, bytes - oldBytes));
    }

    private static Coop priced(Coop old, long usedBytes) {
        long oldShareBytes =
                Math.clamp(old.budget().memory().bytes() - OLD_BASE_BUDGET_BYTES, 0, MOST_OLD_BUDGET_BYTES);
        long budgetBytes =
                Budget.BASE.memory().bytes() + Math.max(BUDGET_FACTOR * oldShareBytes, usedBytes + usedBytes / 4);
        return old.withBudget(old.budget().withMemoryBytes(budgetBytes))
                .withUsage(
                        old.usage().plus(Quota.MEMORY, usedBytes - old.usage().of(Quota.MEMORY)));
    }
}
