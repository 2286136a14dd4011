package coop.tidewater.ledger;

import coop.tidewater.ledger.rules.Prices;
import coop.tidewater.ledger.rules.RoleChange;
import coop.tidewater.ledger.tree.Cells;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

    private static final class OfSpace {
        int first = NONE;
        int last = NONE;
        int count;
    }

    /** @param coopsBytes what it costs the member's co-op */
    record Granted(RoleChange change, long coopsBytes) {}

    private final Cells grants;
    private final Cells newestOfMembers;
    private final List<OfSpace> spaces = new ArrayList<>();
    private int count;

    FoundingRoles(OffHeap memory) {
        this.grants = new Cells(GRANT_BYTES, Optional.of(memory));
        this.newestOfMembers = new Cells(Integer.BYTES, Optional.of(memory));
    }

    void addAccount(long account) {
        newestOfMembers.reserve(account + 1);
        newestOfMembers.setInt(account, 0, NONE);
    }

    void addSpace() {
        spaces.add(new OfSpace());
    }

    Granted grant(int member, int space, Role role) {
        List<RoleChange> all = ofMember(member);
        Optional<Role> before = Optional.empty();
        for (RoleChange earlier : all) {
            before = earlier.space() == space ? earlier.after() : before;
        }
        long heldBytes = priceOf(all);
        var change = new RoleChange(member, space, before, Optional.of(role), member);
        all.add(change);
        if (all.size() > Roles.MAX_INVITATIONS
                && countLike(role, all) > (role.isInSpace() ? Roles.MAX_SPACES : Roles.MAX_INVITATIONS)) {
            throw new IllegalArgumentException("an account has too many roles");
        }
        append(change);
        return new Granted(change, Prices.beyondShare(priceOf(all)) - Prices.beyondShare(heldBytes));
    }

    private static long countLike(Role role, List<RoleChange> changes) {
        Predicate<Role> isAlike = other -> other.isInSpace() == role.isInSpace();
        return changes.stream()
                        .filter(change -> change.after().filter(isAlike).isPresent())
                        .count()
                - changes.stream()
                        .filter(change -> change.before().filter(isAlike).isPresent())
                        .count();
    }

    static long priceOf(List<RoleChange> changes) {
        long bytes = 0;
        for (RoleChange change : changes) {
            bytes += Prices.of(change.after().orElseThrow())
                    - change.before().map(Prices::of).orElse(0L);
        }
        return bytes;
    }

    private void append(RoleChange change) {
        int grant = count++;
        grants.reserve(count);
        grants.setInt(grant, MEMBER, (int) change.member());
        grants.setInt(grant, SPACE, (int) change.space());
        grants.setInt(grant, CHANGE, ROLES.indexOf(change.before()) * ROLES.size() + ROLES.indexOf(change.after()));
        grants.setInt(grant, EARLIER_OF_MEMBER, newestOfMembers.getInt(change.member(), 0));
        grants.setInt(grant, LATER_OF_SPACE, NONE);
        newestOfMembers.setInt(change.member(), 0, grant);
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
        for (int grant = newestOfMembers.getInt(member, 0);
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
