package coop.tidewater.ledger;

import coop.tidewater.ledger.rules.RoleChange;
import coop.tidewater.ledger.rules.SpaceSalt;
import coop.tidewater.ledger.state.TreePages;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.TreeRoot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The trees of a state that is being founded. A space's or a co-op's is built only when its record is written, since 30,000 that grow side by
 * side do not fit the processor's cache.
 */
final class FoundingTrees {
    private static final int PAGES_PER_RUN = 1 << 15;

    private static final List<Optional<Role>> ROLES = Stream.concat(
                    Stream.of(Optional.<Role>empty()), Stream.of(Role.values()).map(Optional::of))
            .toList();

    private final Consumer<Run> sink;
    /** A co-op's accounts; or a space's changes of role, each as three digits: the member, and the places in ROLES before and after. */
    private final Map<Owner, LongStream.Builder> noted = new HashMap<>();

    private final Map<Owner, OwnerTree> trees = new HashMap<>();
    private final SortedMap<Long, byte[]> unwritten = new TreeMap<>();

    FoundingTrees(Consumer<Run> sink) {
        this.sink = sink;
    }

    void addAccount(int coop, long account) {
        note(Sorts.ACCOUNTS.owner(coop), account);
    }

    /** Gives the roles that the member's record is to have. */
    Roles write(RoleChange change, Roles inRecord) {
        note(
                Sorts.MEMBERS.owner(change.space()),
                (change.member() * ROLES.size() + ROLES.indexOf(change.before())) * ROLES.size()
                        + ROLES.indexOf(change.after()));
        return change.writeInAccount(inRecord, this::of);
    }

    void saltIfUsed(long space, Hash secret) {
        Owner owner = Sorts.SALT.owner(space);
        if (noted.containsKey(owner)) {
            SpaceSalt.stir(of(owner), space, secret);
        }
    }

    private void note(Owner owner, long item) {
        noted.computeIfAbsent(owner, _ -> LongStream.builder()).add(item);
    }

    private void enter(Owner owner, long item) {
        if (owner.kind() == Owner.Kind.COOP) {
            of(owner).entries(Sorts.ACCOUNTS).put(item, true);
            return;
        }
        int base = ROLES.size();
        long member = item / base / base;
        new RoleChange(
                        member,
                        owner.number(),
                        ROLES.get((int) (item / base % base)),
                        ROLES.get((int) (item % base)),
                        member)
                .writeInSpace(this::of);
    }

    OwnerTree of(Owner owner) {
        return trees.computeIfAbsent(
                owner,
                _ -> new OwnerTree(Optional.empty(), ref -> {
                    throw new IllegalStateException("a new tree asks for " + ref);
                }));
    }

    /** Owners must come in the order of their pages' keys. */
    Optional<TreeRoot> seal(Owner.Kind kind, long number) {
        var owner = new Owner(kind, number);
        if (unwritten.size() >= PAGES_PER_RUN) {
            flush();
        }
        Optional.ofNullable(noted.remove(owner))
                .ifPresent(items -> items.build().forEach(item -> enter(owner, item)));
        return Optional.ofNullable(trees.remove(owner))
                .flatMap(tree ->
                        tree.seal((ref, page) -> unwritten.put(TreePages.keyOf(owner, ref.page()), page), _ -> {}));
    }

    /** Version 1 had none. */
    void forget() {
        trees.clear();
        noted.clear();
    }

    void flush() {
        if (!unwritten.isEmpty()) {
            sink.accept(Run.of(Table.TREE_PAGES, unwritten));
            unwritten.clear();
        }
    }
}
