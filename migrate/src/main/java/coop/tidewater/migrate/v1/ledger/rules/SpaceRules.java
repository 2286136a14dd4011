package coop.tidewater.migrate.v1.ledger.rules;

import coop.tidewater.migrate.v1.protocol.action.Outcome;
import coop.tidewater.migrate.v1.protocol.action.Verdict;
import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.migrate.v1.protocol.state.Listing;
import coop.tidewater.migrate.v1.protocol.state.Role;
import coop.tidewater.migrate.v1.protocol.state.Roles;
import coop.tidewater.migrate.v1.protocol.state.Space;
import java.util.Optional;

/** Spaces, roles, invitations and bans. Somebody has at most one of a role in a space and a place on its list. */
final class SpaceRules {
    /** So that one member cannot bury the invitations of others on somebody's page. */
    private static final int MAX_SHOWN_FROM_ONE_HOST = 4;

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
        if (!host.account().moderates(space)) {
            return Verdict.NOT_A_MODERATOR;
        }
        if (account.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (account.get().isIn(space)) {
            return Verdict.ALREADY_IN_SPACE;
        }
        if (isBanned(guest, space)) {
            return Verdict.BANNED;
        }
        // Only those who answer to the guest's own co-op get to write in the guest's account. Any other invitation is
        // as
        // good, but the guest must hear of it from the host. So none can be used to pester, or to keep another out.
        Roles others = account.get().roles().without(space);
        boolean isShown = host.account().coop() == account.get().coop()
                && others.invitationCount() < Roles.MAX_INVITATIONS
                && others.invitationCountFrom(host.number()) < MAX_SHOWN_FROM_ONE_HOST;
        return isShown
                ? changeRole(host, guest, space, Optional.of(Role.INVITED))
                : list(host, space, new Listing(guest, host.number(), false));
    }

    Verdict expel(ActingAccount moderator, long space, long member, boolean bans) {
        Optional<Account> account = accounts.get(member);
        if (spaces.get(space).isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (!moderator.account().moderates(space)) {
            return Verdict.NOT_A_MODERATOR;
        }
        if (account.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Role rank = moderator.account().roleIn(space).orElseThrow();
        if (account.get()
                .roleIn(space)
                .filter(role -> role.compareTo(rank) >= 0)
                .isPresent()) {
            return Verdict.OUTRANKED;
        }
        return bans
                ? list(moderator, space, new Listing(member, moderator.number(), true))
                : changeRole(moderator, member, space, Optional.empty());
    }

    Verdict join(ActingAccount member, long space) {
        Optional<Space> found = spaces.get(space);
        if (found.isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (member.account().isIn(space)) {
            return Verdict.ALREADY_IN_SPACE;
        }
        if (isBanned(member.number(), space)) {
            return Verdict.BANNED;
        }
        if (!found.get().open() && !isInOrInvited(member, space)) {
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
        if (!isInOrInvited(member, space)) {
            return Verdict.NOT_IN_SPACE;
        }
        return changeRole(member, member.number(), space, Optional.empty());
    }

    Verdict setRole(ActingAccount admin, long space, long member, Role role) {
        Optional<Account> account = accounts.get(member);
        if (spaces.get(space).isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        long admins = spaces.get(space).orElseThrow().admins();
        if (!holds(admin, space, admins == 0 ? Role.MODERATOR : Role.ADMIN)) {
            return Verdict.NOT_AN_ADMIN;
        }
        if (account.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (!account.get().isIn(space)) {
            return Verdict.NOT_IN_SPACE;
        }
        if (admins == 1 && role != Role.ADMIN && account.get().roleIn(space).equals(Optional.of(Role.ADMIN))) {
            return Verdict.LAST_ADMIN;
        }
        return changeRole(admin, member, space, Optional.of(role));
    }

    private Verdict list(ActingAccount moderator, long space, Listing listing) {
        Space found = spaces.get(space).orElseThrow();
        if (found.listings().size() >= Space.MAX_LISTINGS
                && found.listingOf(listing.account()).isEmpty()) {
            return Verdict.TOO_MANY_INVITATIONS;
        }
        changeRole(moderator, listing.account(), space, Optional.empty());
        spaces.change(space, unlisted -> unlisted.withListing(listing.account(), Optional.of(listing)));
        meter.hold(moderator.number(), Prices.INVITATION_BYTES);
        return Verdict.DONE;
    }

    /**
     * The one place where a role changes, so the space's counts and the memory that is charged always agree with the
     * accounts. A member answers for their own roles, and a host for an invitation. It also takes the member off the space's list.
     */
    private Verdict changeRole(ActingAccount signer, long member, long space, Optional<Role> role) {
        Account account = accounts.get(member).orElseThrow();
        Space before = spaces.get(space).orElseThrow();
        Space after = before.withRoleChange(account.roleIn(space), role);
        Optional<Listing> listing = before.listingOf(member);
        Roles roles = account.roles();
        Roles changed =
                role.map(given -> roles.with(space, given, signer.number())).orElseGet(() -> roles.without(space));
        accounts.set(member, account.withRoles(changed));
        spaces.set(space, listing.isPresent() ? after.withListing(member, Optional.empty()) : after);
        listing.ifPresent(old -> meter.hold(old.moderator(), -Prices.INVITATION_BYTES));
        roles.in(space).ifPresent(old -> meter.hold(roles.hostOf(space).orElse(member), -Prices.of(old)));
        role.ifPresent(given -> meter.hold(changed.hostOf(space).orElse(member), Prices.of(given)));
        return Verdict.DONE;
    }

    private boolean isBanned(long account, long space) {
        return spaces.get(space)
                .orElseThrow()
                .listingOf(account)
                .filter(Listing::isBan)
                .isPresent();
    }

    private boolean isInOrInvited(ActingAccount member, long space) {
        return member.account().roleIn(space).isPresent()
                || spaces.get(space)
                        .orElseThrow()
                        .listingOf(member.number())
                        .filter(listing -> !listing.isBan())
                        .isPresent();
    }

    private static boolean holds(ActingAccount signer, long space, Role role) {
        return signer.account().roleIn(space).equals(Optional.of(role));
    }

    private static boolean isInTooManySpaces(ActingAccount signer) {
        return signer.account().roles().spaceCount() >= Roles.MAX_SPACES;
    }
}
