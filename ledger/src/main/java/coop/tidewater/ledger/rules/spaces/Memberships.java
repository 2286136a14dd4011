package coop.tidewater.ledger.rules.spaces;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.StateSecret;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Listing;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * Who is in which space. A role is in the space's tree and with its member, so that either can list them and a post needs no tree. This is
 * the one place where one changes, so both agree with the space's counts and with what is charged.
 */
public final class Memberships {
    private static final Optional<Role> INVITED = Optional.of(Role.INVITED);

    private final Records.Array<Account> accounts;
    private final Records.Array<Space> spaces;
    private final Trees trees;
    private final Meter meter;
    private final StateSecret secret;

    public Memberships(Records records, Trees trees, Meter meter, StateSecret secret) {
        this.secret = secret;
        this.accounts = records.accounts();
        this.spaces = records.spaces();
        this.trees = trees;
        this.meter = meter;
    }

    Optional<Role> roleOf(long member, long space) {
        Roles inRecord = recordsRoles(member);
        return (inRecord.settle(space) ? inRecord : treesRoles(member)).in(space);
    }

    public boolean isIn(long member, long space) {
        return roleOf(member, space).filter(Role::isInSpace).isPresent();
    }

    boolean moderates(long member, long space) {
        return roleOf(member, space).filter(Role::moderates).isPresent();
    }

    /** Over all of a member's roles. */
    int count(long member, ToIntFunction<Roles> count) {
        return count.applyAsInt(recordsRoles(member)) + count.applyAsInt(treesRoles(member));
    }

    Optional<Listing> listingOf(long account, long space) {
        return trees.of(Sorts.LISTINGS, space).get(account);
    }

    /** Takes away any role or earlier listing. */
    void list(ActingAccount moderator, long space, Listing listing) {
        set(moderator, listing.account(), space, Optional.empty());
        trees.of(Sorts.LISTINGS, space).put(listing.account(), listing);
        meter.hold(listing.moderator(), Prices.INVITATION_BYTES);
    }

    /** It also takes the member off the space's list. A member answers for their own roles, and the giver for an invitation. */
    void set(ActingAccount signer, long member, long space, Optional<Role> role) {
        long giver = signer.number();
        Roles inRecord = recordsRoles(member);
        Roles holding = inRecord.settle(space) ? inRecord : treesRoles(member);
        Optional<Role> before = holding.in(space);
        if (before.isEmpty()) {
            listingOf(member, space).ifPresent(old -> {
                trees.of(Sorts.LISTINGS, space).remove(member);
                meter.hold(old.moderator(), -Prices.INVITATION_BYTES);
            });
        }
        Roles changed = new RoleChange(member, space, before, role, giver).write(inRecord, trees::of);
        if (before.equals(INVITED) != role.equals(INVITED)) {
            trees.of(Sorts.INVITED, space).set(member, Optional.of(true).filter(_ -> role.equals(INVITED)));
        }
        accounts.change(member, account -> account.withRoles(changed));
        Space found = spaces.get(space).orElseThrow();
        spaces.set(space, found.withRoleChange(before, role));
        if (!found.open()) {
            renewSalt(space, signer.actionId());
        }
        before.ifPresent(old -> meter.hold(holding.hostOf(space).orElse(member), -Prices.of(old)));
        role.ifPresent(given -> meter.hold(given.isInSpace() ? member : giver, Prices.of(given)));
    }

    /** Whoever leaves knows the old salt, and their own action. */
    void renewSalt(long space, Hash cause) {
        SpaceSalt.stir(trees.of(Sorts.SALT.owner(space)), space, secret.mixedWith(cause));
    }

    /** Before version 4 only the guest's account had them. It opens a tree only for a guest, or for a member of many spaces. */
    public void listOldInvitations(long guest, Roles inRecord) {
        if (!inRecord.mayHaveInvitations()) {
            return;
        }
        inRecord.and(treesRoles(guest)).bySpace().forEach((space, role) -> {
            if (!role.isInSpace()) {
                trees.of(Sorts.INVITED, space).put(guest, true);
            }
        });
    }

    private Roles recordsRoles(long member) {
        return accounts.get(member).orElseThrow().roles();
    }

    private Roles treesRoles(long member) {
        return recordsRoles(member).hasMore()
                ? trees.of(Sorts.MORE_ROLES, member).get(true).orElseThrow()
                : Roles.NONE;
    }
}
