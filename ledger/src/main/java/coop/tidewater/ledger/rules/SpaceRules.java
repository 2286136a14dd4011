package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.Space;
import java.util.Optional;

/** Spaces and roles. A space that has an admin never loses its last. */
final class SpaceRules {
    private final Records.Array<Account> accounts;
    private final Records.Array<Space> spaces;
    private final Meter meter;

    SpaceRules(Records records, Meter meter) {
        this.accounts = records.accounts();
        this.spaces = records.spaces();
        this.meter = meter;
    }

    Outcome create(ActingAccount founder, String name, boolean open) {
        if (isInTooManySpaces(founder)) {
            return Outcome.of(Verdict.TOO_MANY_SPACES);
        }
        long space = spaces.add(Space.empty(name, open));
        meter.hold(founder.number(), Prices.SPACE_BYTES);
        changeRole(founder, founder.number(), space, Optional.of(Role.ADMIN));
        return Outcome.creating(space);
    }

    Verdict invite(ActingAccount host, long space, long guest) {
        Optional<Account> account = accounts.get(guest);
        if (spaces.get(space).isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (!holds(host, space, Role.ADMIN) && !holds(host, space, Role.MODERATOR)) {
            return Verdict.NOT_A_MODERATOR;
        }
        if (account.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (account.get().isIn(space)) {
            return Verdict.ALREADY_IN_SPACE;
        }
        if (account.get().roles().without(space).invitationCount() >= Roles.MAX_INVITATIONS) {
            return Verdict.TOO_MANY_INVITATIONS;
        }
        return changeRole(host, guest, space, Optional.of(Role.INVITED));
    }

    Verdict join(ActingAccount member, long space) {
        Optional<Space> found = spaces.get(space);
        if (found.isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (member.account().isIn(space)) {
            return Verdict.ALREADY_IN_SPACE;
        }
        if (!found.get().open() && !holds(member, space, Role.INVITED)) {
            return Verdict.NOT_INVITED;
        }
        if (isInTooManySpaces(member)) {
            return Verdict.TOO_MANY_SPACES;
        }
        return changeRole(member, member.number(), space, Optional.of(Role.MEMBER));
    }

    Verdict leave(ActingAccount member, long space) {
        if (spaces.get(space).isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (member.account().roleIn(space).isEmpty()) {
            return Verdict.NOT_IN_SPACE;
        }
        return changeRole(member, member.number(), space, Optional.empty());
    }

    Verdict setRole(ActingAccount admin, long space, long member, Role role) {
        Optional<Account> account = accounts.get(member);
        if (spaces.get(space).isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (!holds(admin, space, Role.ADMIN)) {
            return Verdict.NOT_AN_ADMIN;
        }
        if (account.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (!account.get().isIn(space)) {
            return Verdict.NOT_IN_SPACE;
        }
        return changeRole(admin, member, space, Optional.of(role));
    }

    /**
     * The one place where a role changes, so the space's counts and the memory that is charged always agree with the
     * accounts. A member answers for their own roles, and a host for an invitation.
     */
    private Verdict changeRole(ActingAccount signer, long member, long space, Optional<Role> role) {
        Account account = accounts.get(member).orElseThrow();
        Space before = spaces.get(space).orElseThrow();
        Space after = before.withRoleChange(account.roleIn(space), role);
        if (before.admins() > 0 && after.admins() == 0) {
            return Verdict.LAST_ADMIN;
        }
        Roles roles = account.roles();
        Roles changed =
                role.map(given -> roles.with(space, given, signer.number())).orElseGet(() -> roles.without(space));
        accounts.set(member, account.withRoles(changed));
        spaces.set(space, after);
        roles.in(space).ifPresent(old -> meter.hold(roles.hostOf(space).orElse(member), -Prices.of(old)));
        role.ifPresent(given -> meter.hold(changed.hostOf(space).orElse(member), Prices.of(given)));
        return Verdict.DONE;
    }

    private static boolean holds(ActingAccount signer, long space, Role role) {
        return signer.account().roleIn(space).equals(Optional.of(role));
    }

    private static boolean isInTooManySpaces(ActingAccount signer) {
        return signer.account().roles().spaceCount() >= Roles.MAX_SPACES;
    }
}
