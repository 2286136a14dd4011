package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.state.Role;
import coop.tidewater.migrate.v3.protocol.state.Roles;
import coop.tidewater.migrate.v3.protocol.tree.Sorts;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.tree.Sort;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Where a role is written, by the rules, at a founding and in the conversion alike.
 *
 * @param giver is remembered only for an invitation
 */
public record RoleChange(long member, long space, Optional<Role> before, Optional<Role> after, long giver) {
    /** Changes the trees, and gives the roles that the member's record is to have. A role stays where it was first put. */
    public Roles write(Roles inRecord, Function<Owner, OwnerTree> trees) {
        writeInSpace(trees);
        return writeInAccount(inRecord, trees);
    }

    public void writeInSpace(Function<Owner, OwnerTree> trees) {
        list(Sorts.MEMBERS, Role::isInSpace, trees);
        list(Sorts.MODERATORS, Role::moderates, trees);
    }

    public Roles writeInAccount(Roles inRecord, Function<Owner, OwnerTree> trees) {
        if (before.isPresent() ? inRecord.in(space).isPresent() : after.isEmpty() || !inRecord.fillRecord()) {
            return appliedTo(inRecord);
        }
        Entries<Boolean, Roles> more =
                trees.apply(Sorts.MORE_ROLES.owner(member)).entries(Sorts.MORE_ROLES);
        Optional<Roles> changed =
                Optional.of(appliedTo(more.get(true).orElse(Roles.NONE))).filter(left -> !left.equals(Roles.NONE));
        more.set(true, changed);
        return inRecord.withMore(changed.isPresent());
    }

    private void list(Sort<Long, Role> sort, Predicate<Role> belongs, Function<Owner, OwnerTree> trees) {
        if (!before.filter(belongs).equals(after.filter(belongs))) {
            trees.apply(sort.owner(space)).entries(sort).set(member, after.filter(belongs));
        }
    }

    private Roles appliedTo(Roles roles) {
        return after.isPresent() ? roles.with(space, after.get(), giver) : roles.without(space);
    }
}
