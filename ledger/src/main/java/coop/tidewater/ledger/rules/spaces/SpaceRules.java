package coop.tidewater.ledger.rules.spaces;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Listing;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.Space;
import java.util.Optional;

/** Spaces, roles, invitations and bans. Somebody has at most one of a role in a space and a place on its list. */
public final class SpaceRules {
    /** So that one member cannot bury the invitations of others on somebody's page. */
    private static final int MAX_SHOWN_FROM_ONE_HOST = 4;

    private final Records.Array<Account> accounts;
    private final Records.Array<Space> spaces;
    private final Memberships members;
    private final Meter meter;

    public SpaceRules(Records records, Memberships members, Meter meter) {
        this.members = members;
        this.accounts = records.accounts();
        this.spaces = records.spaces();
        this.meter = meter;
    }

    public Outcome create(ActingAccount founder, Space empty) {
        if (isInTooManySpaces(founder)) {
            return Outcome.of(Verdict.TOO_MANY_SPACES);
        }
        long space = spaces.add(empty);
        meter.hold(founder.number(), Prices.SPACE_BYTES);
        changeRole(founder, founder.number(), space, Optional.of(Role.ADMIN));
        return Outcome.creating(space);
    }

    public Verdict invite(ActingAccount host, long space, long guest) {
        Optional<Account> account = accounts.get(guest);
        if (spaces.get(space).isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (!members.moderates(host.number(), space)) {
            return Verdict.NOT_A_MODERATOR;
        }
        if (account.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (members.isIn(guest, space)) {
            return Verdict.ALREADY_IN_SPACE;
        }
        if (isBanned(guest, space)) {
            return Verdict.BANNED;
        }
        // Only those who answer to the guest's own co-op get to write in the guest's account.
        // Any other invitation is as good, but the guest must hear of it from the host.
        // So none can be used to pester, or to keep another out.
        boolean isShown = host.account().coop() == account.get().coop()
                && members.count(guest, roles -> roles.without(space).invitationCount()) < Roles.MAX_INVITATIONS
                && members.count(guest, roles -> roles.without(space).invitationCountFrom(host.number()))
                        < MAX_SHOWN_FROM_ONE_HOST;
        return isShown
                ? changeRole(host, guest, space, Optional.of(Role.INVITED))
                : list(host, space, new Listing(guest, host.number(), false));
    }

    public Verdict expel(ActingAccount moderator, long member, Operation.Expel asked) {
        long space = asked.space();
        Optional<Account> account = accounts.get(member);
        if (spaces.get(space).isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (!members.moderates(moderator.number(), space)) {
            return Verdict.NOT_A_MODERATOR;
        }
        if (account.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Role rank = members.roleOf(moderator.number(), space).orElseThrow();
        if (members.roleOf(member, space)
                .filter(role -> role.compareTo(rank) >= 0)
                .isPresent()) {
            return Verdict.OUTRANKED;
        }
        if (asked.keepsBan() && isBanned(member, space)) {
            return Verdict.BANNED;
        }
        if (!asked.bans()
                && members.roleOf(member, space).isEmpty()
                && members.listingOf(member, space).isEmpty()) {
            return Verdict.NOT_IN_SPACE;
        }
        return asked.bans()
                ? list(moderator, space, new Listing(member, moderator.number(), true))
                : changeRole(moderator, member, space, Optional.empty());
    }

    public Verdict join(ActingAccount member, long space) {
        Optional<Space> found = spaces.get(space);
        if (found.isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (members.isIn(member.number(), space)) {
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

    public Verdict leave(ActingAccount member, long space) {
        if (spaces.get(space).isEmpty()) {
            return Verdict.NO_SUCH_SPACE;
        }
        if (!isInOrInvited(member, space)) {
            return Verdict.NOT_IN_SPACE;
        }
        return changeRole(member, member.number(), space, Optional.empty());
    }

    public Verdict setRole(ActingAccount admin, long space, long member, Role role) {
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
        if (!members.isIn(member, space)) {
            return Verdict.NOT_IN_SPACE;
        }
        if (admins == 1 && role != Role.ADMIN && members.roleOf(member, space).equals(Optional.of(Role.ADMIN))) {
            return Verdict.LAST_ADMIN;
        }
        return changeRole(admin, member, space, Optional.of(role));
    }

    private Verdict list(ActingAccount moderator, long space, Listing listing) {
        members.list(moderator, space, listing);
        return Verdict.DONE;
    }

    private Verdict changeRole(ActingAccount signer, long member, long space, Optional<Role> role) {
        members.set(signer, member, space, role);
        return Verdict.DONE;
    }

    private boolean isBanned(long account, long space) {
        return members.listingOf(account, space).filter(Listing::isBan).isPresent();
    }

    private boolean isInOrInvited(ActingAccount member, long space) {
        return members.roleOf(member.number(), space).isPresent()
                || members.listingOf(member.number(), space)
                        .filter(listing -> !listing.isBan())
                        .isPresent();
    }

    private boolean holds(ActingAccount signer, long space, Role role) {
        return members.roleOf(signer.number(), space).equals(Optional.of(role));
    }

    private boolean isInTooManySpaces(ActingAccount signer) {
        return members.count(signer.number(), Roles::spaceCount) >= Roles.MAX_SPACES;
    }
}
