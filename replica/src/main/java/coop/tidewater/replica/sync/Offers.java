package coop.tidewater.replica.sync;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which snapshots the peers say that they serve. */
final class Offers {
    private static final int ASK_MILLIS = 1_000;
    private static final int FRESH_MILLIS = 5_000;

    private record Heard(Message.Offer offer, long millis) {}

    private final Context context;
    private final SortedMap<Integer, Heard> byPeer = new TreeMap<>();
    private long askedMillis = Long.MIN_VALUE / 2;

    Offers(Context context) {
        this.context = context;
    }

    void refresh() {
        long now = context.nowMillis();
        byPeer.values().removeIf(heard -> now - heard.millis > FRESH_MILLIS);
        if (now - askedMillis >= ASK_MILLIS && !context.peers().seated().isEmpty()) {
            askedMillis = now;
            context.effects().broadcast(context.peers().seatedIds(), new Message.AskOffer());
        }
    }

    void receive(int peer, Message.Offer offer) {
        byPeer.put(peer, new Heard(offer, context.nowMillis()));
    }

    /** Each peer's word for the newest block that more peers offer than can be lying; or none. */
    List<Anchor> newestShared(Roster roster) {
        var words = new LinkedHashMap<BlockHeader, List<Anchor>>();
        of(roster)
                .forEach(offer -> offer.newest().stream()
                        .collect(Collectors.toMap(
                                Anchor::header, block -> block, (first, _) -> first, LinkedHashMap::new))
                        .forEach((header, block) -> words.computeIfAbsent(header, _ -> new ArrayList<>())
                                .add(block)));
        return words.values().stream()
                .filter(same -> same.size() > roster.tolerated())
                .max(Comparator.comparingLong(same -> same.getFirst().header().height()))
                .orElse(List.of());
    }

    boolean isStillShared(BlockHeader snapshot, Roster roster) {
        return of(roster)
                        .filter(offer -> offer.oldestHeight() <= snapshot.height())
                        .count()
                > roster.tolerated();
    }

    private Stream<Message.Offer> of(Roster roster) {
        return byPeer.entrySet().stream()
                .filter(entry -> roster.creatorOf(entry.getKey()) >= 0)
                .map(entry -> entry.getValue().offer);
    }
}
