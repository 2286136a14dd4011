package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.SERVED_LINK_SHARE;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.LinkEstimate;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Who was last sent each event. Liars can make one node the only holder of megabytes that hundreds of peers need. Once its link is full
 * it refers them to each other, so that it uploads each event a few times, and not once for each of them.
 */
final class Recipients {
    private record Copy(EventRef event, boolean isWhole) {}

    private final LinkEstimate link;
    private final Clock clock;
    private final TokenBucket servedBytes = new TokenBucket();
    private final NavigableMap<Long, Map<Copy, List<Integer>>> byRound = new TreeMap<>();

    Recipients(LinkEstimate link, Clock clock) {
        this.link = link;
        this.clock = clock;
    }

    boolean isLinkFull() {
        return leftBytes() <= 0;
    }

    /** None until there are several, since one may be lying. */
    List<Integer> of(EventRef event, boolean isWhole) {
        List<Integer> recipients =
                byRound.getOrDefault(event.round(), Map.of()).getOrDefault(new Copy(event, isWhole), List.of());
        return recipients.size() < Message.Referral.MAX_PEERS / 2 ? List.of() : List.copyOf(recipients);
    }

    void sent(int peer, EventRef event, boolean isWhole, long bytes) {
        servedBytes.spend(leftBytes() > 0 ? bytes : 0);
        List<Integer> recipients = byRound.computeIfAbsent(event.round(), _ -> new HashMap<>())
                .computeIfAbsent(new Copy(event, isWhole), _ -> new ArrayList<>());
        recipients.remove(Integer.valueOf(peer));
        recipients.add(peer);
        if (recipients.size() > Message.Referral.MAX_PEERS) {
            recipients.removeFirst();
        }
    }

    private double leftBytes() {
        double perSecond = SERVED_LINK_SHARE * (double) link.configuredBytesPerSecond();
        return servedBytes.refill(clock.nowMillis(), perSecond, perSecond * SWEEP_MILLIS / 1000);
    }

    void forgetBelow(long floor) {
        byRound.headMap(floor).clear();
    }
}
