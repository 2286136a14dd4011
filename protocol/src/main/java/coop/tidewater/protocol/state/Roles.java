package coop.tidewater.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * A member's role in each space that they are in or invited to. It never changes. An account's record has the first few, and its tree any
 * others. A read of the account gives them all.
 */
public final class Roles {
    public static final int MAX_SPACES = 1024;
    /** Counted apart, so that unwanted invitations cannot keep a member from joining. */
    public static final int MAX_INVITATIONS = 64;

    public static final int MAX_IN_RECORD = 8;

    public static final Roles NONE = new Roles(new long[0], Map.of(), false);

    private static final int ROLE_BITS = 2;

    /** Each is a space's number above a role's code; in ascending order. */
    private final long[] entries;
    /** By space, the account that sent each invitation, and that answers for its memory. */
    private final Map<Long, Long> hosts;

    private final boolean hasMore;

    private Roles(long[] entries, Map<Long, Long> hosts, boolean hasMore) {
        this.hasMore = hasMore;
        this.entries = entries;
        this.hosts = hosts;
    }

    /** Whether these are only the record's, and the tree has others. */
    public boolean hasMore() {
        return hasMore;
    }

    public Roles withMore(boolean inTree) {
        return new Roles(entries, hosts, inTree);
    }

    /** Whether these alone say what the role in that space is. */
    public boolean settle(long space) {
        return !hasMore || in(space).isPresent();
    }

    public boolean fillRecord() {
        return entries.length >= MAX_IN_RECORD;
    }

    /** All of a member's, given the tree's. */
    public Roles and(Roles more) {
        var allHosts = new HashMap<>(hosts);
        allHosts.putAll(more.hosts);
        return new Roles(
                LongStream.concat(Arrays.stream(entries), Arrays.stream(more.entries))
                        .sorted()
                        .toArray(),
                allHosts,
                false);
    }

    public Optional<Role> in(long space) {
        int index = indexOf(space);
        return holdsAt(index, space) ? Optional.of(roleOf(entries[index])) : Optional.empty();
    }

    /** Who sent the invitation to this space, if there is one. */
    public Optional<Long> hostOf(long space) {
        return Optional.ofNullable(hosts.get(space));
    }

    /** @param giver is remembered only for an invitation */
    public Roles with(long space, Role role, long giver) {
        long[] others = without(space).entries;
        int index = indexOf(space);
        long[] changed = Arrays.copyOf(others, others.length + 1);
        System.arraycopy(others, index, changed, index + 1, others.length - index);
        changed[index] = space << ROLE_BITS | role.code();
        Map<Long, Long> changedHosts = hostsWithout(space);
        if (!role.isInSpace()) {
            changedHosts = new HashMap<>(changedHosts);
            changedHosts.put(space, giver);
        }
        return new Roles(changed, changedHosts, hasMore);
    }

    public Roles without(long space) {
        int index = indexOf(space);
        if (!holdsAt(index, space)) {
            return this;
        }
        long[] changed = Arrays.copyOf(entries, entries.length - 1);
        System.arraycopy(entries, index + 1, changed, index, changed.length - index);
        return new Roles(changed, hostsWithout(space), hasMore);
    }

    private Map<Long, Long> hostsWithout(long space) {
        if (!hosts.containsKey(space)) {
            return hosts;
        }
        var others = new HashMap<>(hosts);
        others.remove(space);
        return others;
    }

    public int invitationCount() {
        return hosts.size();
    }

    /** Here or in the tree. */
    public boolean mayHaveInvitations() {
        return hasMore || invitationCount() > 0;
    }

    public int invitationCountFrom(long host) {
        return Collections.frequency(hosts.values(), host);
    }

    public int spaceCount() {
        return entries.length - invitationCount();
    }

    public SortedMap<Long, Role> bySpace() {
        var roles = new TreeMap<Long, Role>();
        Arrays.stream(entries).forEach(entry -> roles.put(spaceOf(entry), roleOf(entry)));
        return roles;
    }

    /** Where the space's entry is, or would be. */
    private int indexOf(long space) {
        int found = Arrays.binarySearch(entries, space << ROLE_BITS);
        return found >= 0 ? found : -found - 1;
    }

    private boolean holdsAt(int index, long space) {
        return index < entries.length && spaceOf(entries[index]) == space;
    }

    private static long spaceOf(long entry) {
        return entry >>> ROLE_BITS;
    }

    private static Role roleOf(long entry) {
        return Role.ofCode(codeOf(entry));
    }

    private static boolean isInvitation(long entry) {
        return codeOf(entry) == Role.INVITED.code();
    }

    private static int codeOf(long entry) {
        return (int) entry & ((1 << ROLE_BITS) - 1);
    }

    public static Roles decode(Decoder in, boolean hasMore) {
        var entries = new long[in.varint(MAX_SPACES + MAX_INVITATIONS)];
        Map<Long, Long> hosts = Map.of();
        for (int i = 0; i < entries.length; i++) {
            entries[i] = in.varint();
            require(i == 0 || spaceOf(entries[i - 1]) < spaceOf(entries[i]), "roles are not in order of space");
            if (isInvitation(entries[i])) {
                hosts = hosts.isEmpty() ? new HashMap<>() : hosts;
                hosts.put(spaceOf(entries[i]), in.varint());
            }
        }
        return new Roles(entries, hosts, hasMore);
    }

    public void encode(Encoder out) {
        out.varint(entries.length);
        for (long entry : entries) {
            out.varint(entry);
            if (isInvitation(entry)) {
                out.varint(Objects.requireNonNull(hosts.get(spaceOf(entry))));
            }
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Roles roles
                && Arrays.equals(entries, roles.entries)
                && hosts.equals(roles.hosts)
                && hasMore == roles.hasMore;
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(entries);
    }

    @Override
    public String toString() {
        return bySpace().toString();
    }
}
