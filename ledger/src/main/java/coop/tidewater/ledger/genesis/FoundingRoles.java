package coop.tidewater.ledger.genesis;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.ledger.rules.spaces.RoleChange;
import coop.tidewater.ledger.tree.Cells;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The roles that a founding has granted, each in two lists: its member's and its space's. They are written into records and trees only
 * at the end, by many threads.
 */
final class FoundingRoles {
    private static final List<Optional<Role>> ROLES = Stream.concat(
                    Stream.of(Optional.<Role>empty()), Stream.of(Role.values()).map(Optional::of))
            .toList();
    private static final int NONE = -1;

    // A grant's cell. Its change is two digits: the places in ROLES before and after.
    private static final int MEMBER = 0;
    private static final int SPACE = 4;
    private static final int CHANGE = 8;
    private static final int EARLIER_OF_MEMBER = 12;
    private static final int LATER_OF_SPACE = 16;
    private static final int GRANT_BYTES = 20;

    // A member's cell.
    private static final int NEWEST_GRANT = 0;
    private static final int HIGHEST_SPACE = 4;
    private static final int SPACE_COUNT = 8;
    private static final int INVITATION_COUNT = 12;
    private static final int HELD_BYTES = 16;
    private static final int MEMBER_BYTES = 20;

    private static final class OfSpace {
        int first = NONE;
        int last = NONE;
        int count;
    }

    /** @param coopsBytes what it costs the member's co-op */
    record Granted(RoleChange change, long coopsBytes) {}

    private final Cells grants;
    private final Cells members;
    private final List<OfSpace> spaces = new ArrayList<>();
    private int count;

    FoundingRoles(OffHeap memory) {
        this.grants = new Cells(GRANT_BYTES, Optional.of(memory));
        this.members = new Cells(MEMBER_BYTES, Optional.of(memory));
    }

    void addAccount(long account) {
        members.reserve(account + 1);
        members.write(account, 0, new byte[MEMBER_BYTES], 0, MEMBER_BYTES);
        members.setInt(account, NEWEST_GRANT, NONE);
        members.setInt(account, HIGHEST_SPACE, NONE);
    }

    void addSpace() {
        spaces.add(new OfSpace());
    }

    Granted grant(int member, int space, Role role) {
        Optional<Role> before = space > members.getInt(member, HIGHEST_SPACE)
                ? Optional.empty()
                : ofMember(member).reversed().stream()
                        .filter(earlier -> earlier.space() == space)
                        .findFirst()
                        .flatMap(RoleChange::after);
        boolean isOneMore =
                before.filter(old -> old.isInSpace() == role.isInSpace()).isEmpty();
        if (isOneMore
                && members.getInt(member, countOf(role))
                        >= (role.isInSpace() ? Roles.MAX_SPACES : Roles.MAX_INVITATIONS)) {
            throw new IllegalArgumentException("an account has too many roles");
        }
        long formerBytes = heldBytes(member);
        before.ifPresent(old -> tally(member, old, -1));
        tally(member, role, 1);
        members.setInt(member, HIGHEST_SPACE, Math.max(space, members.getInt(member, HIGHEST_SPACE)));
        var change = new RoleChange(member, space, before, Optional.of(role), member);
        append(change);
        return new Granted(change, Prices.beyondShare(heldBytes(member)) - Prices.beyondShare(formerBytes));
    }

    private static int countOf(Role role) {
        return role.isInSpace() ? SPACE_COUNT : INVITATION_COUNT;
    }

    private void tally(int member, Role role, int more) {
        members.setInt(member, countOf(role), members.getInt(member, countOf(role)) + more);
        members.setInt(member, HELD_BYTES, Math.toIntExact(heldBytes(member) + more * Prices.of(role)));
    }

    long heldBytes(int member) {
        return members.getInt(member, HELD_BYTES);
    }

    private void append(RoleChange change) {
        int grant = count++;
        grants.reserve(count);
        grants.setInt(grant, MEMBER, (int) change.member());
        grants.setInt(grant, SPACE, (int) change.space());
        grants.setInt(grant, CHANGE, ROLES.indexOf(change.before()) * ROLES.size() + ROLES.indexOf(change.after()));
        grants.setInt(grant, EARLIER_OF_MEMBER, members.getInt(change.member(), NEWEST_GRANT));
        grants.setInt(grant, LATER_OF_SPACE, NONE);
        members.setInt(change.member(), NEWEST_GRANT, grant);
        OfSpace space = spaces.get((int) change.space());
        if (space.count++ == 0) {
            space.first = grant;
        } else {
            grants.setInt(space.last, LATER_OF_SPACE, grant);
        }
        space.last = grant;
    }

    /** The oldest first, as is the next. */
    List<RoleChange> ofMember(long member) {
        var changes = new ArrayList<RoleChange>();
        for (int grant = members.getInt(member, NEWEST_GRANT);
                grant != NONE;
                grant = grants.getInt(grant, EARLIER_OF_MEMBER)) {
            changes.add(read(grant));
        }
        Collections.reverse(changes);
        return changes;
    }

    void forEachOfSpace(int space, Consumer<RoleChange> visitor) {
        for (int grant = spaces.get(space).first; grant != NONE; grant = grants.getInt(grant, LATER_OF_SPACE)) {
            visitor.accept(read(grant));
        }
    }

    int countOfSpace(int space) {
        return spaces.get(space).count;
    }

    private RoleChange read(int grant) {
        int member = grants.getInt(grant, MEMBER);
        int change = grants.getInt(grant, CHANGE);
        return new RoleChange(
                member,
                grants.getInt(grant, SPACE),
                ROLES.get(change / ROLES.size()),
                ROLES.get(change % ROLES.size()),
                member);
    }
}
