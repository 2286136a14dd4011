package coop.tidewater.client.closed;

import coop.tidewater.client.closed.KeyNote.Device;
import coop.tidewater.client.closed.KeyNote.Group;
import coop.tidewater.client.closed.KeyNote.GroupRef;
import coop.tidewater.client.closed.KeyNote.Holder;
import coop.tidewater.client.closed.KeyNote.KeyEpoch;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.state.Secrecy;
import coop.tidewater.protocol.state.Space;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges a space's key epoch, and makes the notes for the next.
 *
 * @param checksEveryMember as whoever seals must. A visitor checks only their own keys, or each would read every card
 */
record Renewal(
        SpaceView view, KeyLog log, Envelopes envelopes, long account, SigningKey key, boolean checksEveryMember) {
    /** A smaller group is made anew, with its neighbours if they are too. */
    private static final int MIN_KEPT_DEVICES = 64;
    /** An account's devices stay together, so a group needs room for one more account. */
    private static final int FILLED_DEVICES = Group.MAX_DEVICES - Access.MAX_KEYS;

    /** Whether this device can read what is sealed for it, and no key that is known to have left can. */
    boolean isSound(Space space, long number) {
        KeyEpoch epoch = log.epoch(number).orElse(null);
        if (epoch == null
                || log.unwrap(number).isEmpty()
                || !envelopes.isSignedFor(epoch, space.secrecy().orElseThrow().turn() - 1)) {
            return false;
        }
        if (checksEveryMember) {
            log.fetch(epoch.groups().stream().map(GroupRef::post).toList());
        }
        Set<Long> checked = checksEveryMember ? Set.copyOf(view.members()) : Set.of(account);
        List<Holder> holders = view.holdersOf(checked);
        Map<Long, Set<Device>> devices = byAccount(holders);
        return (holders.contains(epoch.maker())
                        || view.membersAmong(List.of(epoch.maker().account())).contains(epoch.maker()))
                && epoch.groups().stream()
                        .map(GroupRef::maker)
                        .filter(maker -> checked.contains(maker.account()))
                        .allMatch(maker ->
                                devices.getOrDefault(maker.account(), Set.of()).contains(maker))
                && checked.stream()
                        .allMatch(member -> log.groupOf(number, member)
                                .filter(group -> agrees(group, member, devices))
                                .isPresent());
    }

    /**
     * Read the space before this reads its members: the ledger then refuses the key epoch if they have changed since, whatever a node has hidden.
     *
     * @param posted groups of earlier tries, to which it adds those that it posts
     * @param past earlier key epochs, whose secrets it carries if this device has them
     * @param post puts a group on the ledger, and gives its number
     */
    KeyEpoch next(Space space, List<Long> posted, List<Long> past, Function<Group, Long> post) {
        Secrecy secrecy = space.secrecy().orElseThrow();
        List<Long> members = view.members();
        List<Long> earlier = KeyLog.epochsAmong(log.back(secrecy).limit(8 * KeyLog.RECENT_NOTES))
                .limit(1)
                .flatMap(last -> log.epoch(last).orElseThrow().groups().stream())
                .map(GroupRef::post)
                .toList();
        Map<Long, Group> groups = stillSound(
                Stream.concat(posted.reversed().stream(), earlier.stream()).toList(),
                members,
                checksEveryMember ? Set.copyOf(members) : Set.of(account));
        List<List<Holder>> lacking = divide(members, groups.values());
        if (groups.size() + lacking.size() > KeyEpoch.MAX_GROUPS) {
            groups.clear();
            lacking = divide(members, List.of());
        }
        if (lacking.size() > KeyEpoch.MAX_GROUPS) {
            throw new ClosedSpaceException("the space's members have over 33,000 devices between them; remove some");
        }
        for (List<Holder> holders : lacking) {
            Group group = envelopes.newGroup(account, key, holders);
            posted.add(post.apply(group));
            groups.put(posted.getLast(), group);
        }
        return envelopes.newEpoch(secrecy.turn(), account, key, groups, log.secretsOf(secrecy, past));
    }

    /** A group's secret is known to its devices and to its maker. So it may be kept while all of those are members, whoever made it. */
    private Map<Long, Group> stillSound(List<Long> posts, List<Long> members, Set<Long> checked) {
        log.fetch(posts);
        var large = new LinkedHashMap<Long, Group>();
        posts.forEach(post -> log.group(post)
                .filter(group -> group.devices().size() >= MIN_KEPT_DEVICES)
                .ifPresent(group -> large.put(post, group)));
        List<Holder> makers = view.membersAmong(
                large.values().stream().map(group -> group.maker().account()).toList());
        Map<Long, Set<Device>> devices = byAccount(view.holdersOf(large.isEmpty() ? List.of() : checked));
        var covered = new HashSet<Long>();
        var sound = new HashMap<Long, Group>();
        large.forEach((post, group) -> {
            List<Long> accounts = group.accounts();
            if (Collections.indexOfSubList(members, accounts) >= 0
                    && Collections.disjoint(covered, accounts)
                    && makers.contains(group.maker())
                    && envelopes.isSigned(group)
                    && accounts.stream().filter(checked::contains).allMatch(member -> agrees(group, member, devices))
                    && (!accounts.contains(account) || log.secretOf(group).isPresent())) {
                covered.addAll(accounts);
                sound.put(post, group);
            }
        });
        return sound;
    }

    /** The devices of the members between the groups that are kept, in even groups. */
    private List<List<Holder>> divide(List<Long> members, Collection<Group> kept) {
        Set<Long> covered =
                kept.stream().flatMap(group -> group.accounts().stream()).collect(Collectors.toSet());
        var bounds = new TreeSet<>(List.of(-1L));
        kept.forEach(group -> bounds.add(group.accounts().getFirst()));
        List<Long> lacking =
                members.stream().filter(member -> !covered.contains(member)).toList();
        Map<Long, List<Holder>> holders =
                view.holdersOf(lacking).stream().collect(Collectors.groupingBy(Holder::account));
        return lacking.stream()
                .flatMap(member -> holders.getOrDefault(member, List.of(new Holder(member, key.publicKey()))).stream())
                .collect(Collectors.groupingBy(holder -> bounds.floor(holder.account())))
                .values()
                .stream()
                .flatMap(stretch -> evenly(stretch).stream())
                .toList();
    }

    private static List<List<Holder>> evenly(List<Holder> holders) {
        int size = Math.ceilDiv(holders.size(), Math.ceilDiv(holders.size(), FILLED_DEVICES));
        var groups = new ArrayList<List<Holder>>();
        for (Holder holder : holders) {
            if (groups.isEmpty()
                    || (groups.getLast().size() >= size
                            && groups.getLast().getLast().account() != holder.account())) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(holder);
        }
        return groups;
    }

    private static Map<Long, Set<Device>> byAccount(List<Holder> holders) {
        return holders.stream().map(Holder::device).collect(Collectors.groupingBy(Device::account, Collectors.toSet()));
    }

    /** An account keeps no key while it is being recovered. It is listed with the maker's, so that it can ask for the secret afterwards. */
    private static boolean agrees(Group group, long member, Map<Long, Set<Device>> proved) {
        return group.devices().stream()
                .filter(device -> device.account() == member)
                .collect(Collectors.toSet())
                .equals(proved.getOrDefault(
                        member, Set.of(new Holder(member, group.maker().key()).device())));
    }
}
