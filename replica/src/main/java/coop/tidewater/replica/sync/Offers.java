package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.SendQueue;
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

    private record Heard(Message.Offer offer, long millis) {}

    private final Peers peers;
    private final SendQueue sendQueue;
    private final Clock clock;
    private final SortedMap<Integer, Heard> byPeer = new TreeMap<>();
    private long askedMillis = Long.MIN_VALUE / 2;

    Offers(Peers peers, SendQueue sendQueue, Clock clock) {
        this.peers = peers;
        this.sendQueue = sendQueue;
        this.clock = clock;
    }

    void refresh() {
        long now = clock.nowMillis();
        byPeer.values().removeIf(heard -> now - heard.millis > STALL_MILLIS);
        if (now - askedMillis >= SLOW_MILLIS && !peers.seated().isEmpty()) {
            askedMillis = now;
            sendQueue.broadcast(peers.seatedIds(), new Message.AskOffer());
        }
    }

    void receive(int peer, Message.Offer offer) {
        byPeer.put(peer, new Heard(offer, clock.nowMillis()));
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
