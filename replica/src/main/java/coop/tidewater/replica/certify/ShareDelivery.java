package coop.tidewater.replica.certify;

import static coop.tidewater.replica.Tuning.CANDIDATES;
import static coop.tidewater.replica.Tuning.COLLECTORS;
import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.HELD_SHARE_MILLIS;
import static coop.tidewater.replica.Tuning.PEERS_PER_COLLECTORS_NEIGHBOUR;
import static coop.tidewater.replica.wire.ShareLot.collects;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Who gets this node's shares and certificates, and when. Speed only: every seat gets every share.
 *
 * <p>A packet costs more than its bytes. So a share goes at once only to the block's collectors, who pass the certificate on to their
 * neighbours. To the others it rides with this node's next event. Collectors that fail thus cost a block less than one round.
 */
public final class ShareDelivery {
    private record Held(long height, int seats, BlsShare signature) {}

    private final Peers peers;
    private final Clock clock;
    private final List<Held> held = new ArrayList<>();
    private long dueMillis = Long.MAX_VALUE;
    private long pushesSeen;
    private long wantedRoundMillis;

    ShareDelivery(Peers peers, Clock clock) {
        this.peers = peers;
        this.clock = clock;
    }

    Message.Share messageOf(long height, long certifiedHeight, BlsShare signature) {
        return new Message.Share(height, certifiedHeight, wantedRoundMillis, signature);
    }

    void send(BlockHeader block, int seats, BlsShare signature, long certifiedHeight) {
        long height = block.height();
        peers.sendToSeated(peer -> collects(peer.id, height, seats), messageOf(height, certifiedHeight, signature));
        if (seats > COLLECTORS) {
            held.add(new Held(height, seats, signature));
            dueMillis = Math.min(dueMillis, clock.nowMillis() + HELD_SHARE_MILLIS);
        }
        // The next event would go to the next roster.
        if (block.endsEpoch()) {
            release(certifiedHeight);
        }
    }

    /** After any push of this turn, so that both leave in one packet. Returns when to call again. */
    long tick(long pushes, long certifiedHeight, long wantedRoundMillis) {
        this.wantedRoundMillis = wantedRoundMillis;
        if (pushes != pushesSeen || clock.nowMillis() >= dueMillis) {
            pushesSeen = pushes;
            release(certifiedHeight);
        }
        return dueMillis;
    }

    /** With the height as it is now: a peer that has started meanwhile must not take an older one for its starting line. */
    private void release(long certifiedHeight) {
        for (Held share : held) {
            peers.sendToSeated(
                    peer -> !collects(peer.id, share.height, share.seats),
                    messageOf(share.height, certifiedHeight, share.signature));
        }
        held.clear();
        dueMillis = Long.MAX_VALUE;
    }

    /** Where all collect, a few neighbours are told all the same: one lost packet holds up a node's certificate, but seldom theirs too. */
    void passOn(CertifiedHeader block, int seats, boolean isOwnSum) {
        long height = block.header().height();
        Predicate<Peer> lacksIt = peer -> peer.height() >= height - FRESH_ROUNDS && peer.height() < height;
        var certificate = new Message.Certified(block);
        if (seats <= COLLECTORS) {
            IntStream.range(0, CANDIDATES / 2)
                    .mapToObj(_ -> peers.chooseNear(lacksIt))
                    .filter(Objects::nonNull)
                    .distinct()
                    .forEach(near -> peers.send(near.id, certificate));
        } else if (isOwnSum && collects(peers.self(), height, seats)) {
            long nearMillis = peers.roundTripOfNearestMillis(PEERS_PER_COLLECTORS_NEIGHBOUR);
            peers.sendToSeated(lacksIt.and(peer -> peer.roundTripMillis() <= nearMillis), certificate);
        }
    }
}
