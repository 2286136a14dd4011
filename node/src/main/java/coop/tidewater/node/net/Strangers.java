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
 * a flood pushes out its own calls, and not a peer that is half way through its handshake. Only the mesh's thread uses it.
 */
final class Strangers {
    private final Map<Link, AddressPrefix> prefixes = new HashMap<>();
    private final Map<AddressPrefix, SequencedSet<Link>> oldestFirst = new LinkedHashMap<>();

    void add(Link link, InetAddress address, int maxCount) {
        AddressPrefix prefix = AddressPrefix.of(address);
        prefixes.put(link, prefix);
        oldestFirst.computeIfAbsent(prefix, _ -> new LinkedHashSet<>()).add(link);
        if (prefixes.size() > maxCount) {
            Link oldest = Collections.max(oldestFirst.values(), Comparator.comparingInt(SequencedSet::size))
                    .getFirst();
            remove(oldest);
            oldest.close(new IOException("too many callers are waiting"));
        }
    }

    void remove(Link link) {
        AddressPrefix prefix = prefixes.remove(link);
        if (prefix != null) {
            oldestFirst.computeIfPresent(prefix, (_, links) -> links.remove(link) && links.isEmpty() ? null : links);
        }
    }
}
