package coop.tidewater.client.feed;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.client.Reading;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.statement.SpaceLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Where the {@linkplain SpaceLink chains} of some spaces end, by their proved records. */
record SpaceEnds(Map<Long, End> bySpace) {
    /** @param asOf the position of the proof */
    private record End(long newestAction, long asOf) {}

    static SpaceEnds read(LedgerClient client, Set<Long> spaces) {
        var readings = new HashMap<Long, CompletableFuture<Reading<Space>>>();
        spaces.forEach(space -> readings.put(space, client.readNewest(new Query.OfSpace(space))));
        var ends = new HashMap<Long, End>();
        readings.forEach((space, asked) -> {
            Reading<Space> found = asked.join();
            ends.put(space, new End(found.value().map(Space::newestAction).orElse(0L), found.position()));
        });
        return new SpaceEnds(ends);
    }

    /** A feed that has come so far has brought every end. */
    long newestAction() {
        return bySpace.values().stream().mapToLong(End::newestAction).max().orElse(0);
    }

    /**
     * Up to where the entries are proved to have all of these spaces' actions. Empty if one is proved to be missing.
     *
     * @param entries all that a node has given for the positions after the first, through the second
     */
    OptionalLong completeThrough(long after, long through, List<LedgerFeed.Entry> entries) {
        var newest = new HashMap<Long, Long>();
        for (LedgerFeed.Entry entry : entries) {
            Optional<SpaceLink> link = SpaceLink.of(entry.leaf()).filter(its -> bySpace.containsKey(its.space()));
            if (link.isPresent()) {
                if (link.get().previous() > newest.getOrDefault(link.get().space(), after)) {
                    return OptionalLong.empty();
                }
                newest.put(link.get().space(), entry.position());
            }
        }
        long complete = through;
        for (Map.Entry<Long, End> space : bySpace.entrySet()) {
            long reached = newest.getOrDefault(space.getKey(), after);
            End end = space.getValue();
            if (reached < end.newestAction && end.newestAction <= through) {
                return OptionalLong.empty();
            }
            complete = Math.min(complete, reached < end.newestAction ? reached : Math.max(reached, end.asOf));
        }
        return OptionalLong.of(complete);
    }
}
