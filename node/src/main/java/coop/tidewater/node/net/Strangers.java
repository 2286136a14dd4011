package coop.tidewater.node.net;

import java.io.IOException;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Callers that have not yet proved a key. Anyone can be one, so a newcomer's room is taken from the prefix that has most:
 * a flood pushes out its own calls, and not a peer that is half way through its handshake. Against a flood from many prefixes, each seat
 * also has a place at the address where it was last found. Only the mesh's thread uses it.
 */
final class Strangers {
    /** Each call's address if a seat is there, and else its prefix. */
    private final Map<Link, Object> origins = new HashMap<>();

    private final Map<Object, SequencedSet<Link>> oldestFirst = new LinkedHashMap<>();

    // By seat. A node may call from another address than the one where it is called.
    private final Map<Integer, InetAddress> calledAt = new HashMap<>();
    private final Map<Integer, InetAddress> callingFrom = new HashMap<>();

    private final Map<Object, Integer> places = new HashMap<>();

    void called(int seat, InetAddress address) {
        note(calledAt, seat, address);
    }

    void provedToBe(int seat, InetAddress caller) {
        note(callingFrom, seat, caller);
    }

    private void note(Map<Integer, InetAddress> addresses, int seat, InetAddress address) {
        InetAddress former = addresses.put(seat, address);
        places.merge(address, 1, Integer::sum);
        if (former != null) {
            places.computeIfPresent(former, (_, count) -> count == 1 ? null : count - 1);
        }
    }

    void add(Link link, InetAddress address, int maxCount) {
        Object origin = places.containsKey(address) ? address : AddressPrefix.of(address);
        origins.put(link, origin);
        oldestFirst.computeIfAbsent(origin, _ -> new LinkedHashSet<>()).add(link);
        if (origins.size() > maxCount) {
            Link oldest = Collections.max(oldestFirst.entrySet(), Comparator.comparingInt(this::beyondPlaces))
                    .getValue()
                    .getFirst();
            remove(oldest);
            oldest.close(new IOException("too many callers are waiting"));
        }
    }

    private int beyondPlaces(Map.Entry<Object, SequencedSet<Link>> calls) {
        return calls.getValue().size() - places.getOrDefault(calls.getKey(), 0);
    }

    void remove(Link link) {
        Object origin = origins.remove(link);
        if (origin != null) {
            oldestFirst.computeIfPresent(origin, (_, links) -> links.remove(link) && links.isEmpty() ? null : links);
        }
    }
}
