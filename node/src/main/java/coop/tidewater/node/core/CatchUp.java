package coop.tidewater.node.core;

import coop.tidewater.node.core.Tally.Mark;
import coop.tidewater.protocol.block.Block;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fetches certified blocks whenever peers have some that this node is not getting by itself. Each block raises the
 * graph's floor, so a node that was away just follows blocks and listens to gossip until the floor has passed the
 * events that it missed. From then on its own graph orders again, and the fetching stops by itself.
 */
final class CatchUp {
    /** While shares give a certificate this often, peers that are a little ahead are no reason to fetch. */
    private static final int PATIENCE_MILLIS = 1_000;

    private static final int TIMEOUT_MILLIS = 2_000;
    private static final int SHUN_MILLIS = 5_000;
    private static final int SURVEY_MILLIS = 20;

    /** No more is fetched while the ledger has this many certified blocks still to apply. */
    private static final int MAX_UNAPPLIED_BLOCKS = 16;

    /** A node further behind than this answers no reads and takes no actions. */
    static final int MAX_CURRENT_LAG_BLOCKS = 32;

    private final Context context;
    private final Chain chain;

    private @Nullable Peer asked;
    private long askedHeight;
    private long askedMillis;
    private long surveyedMillis = -SURVEY_MILLIS;
    private long honestHeight = -1;

    CatchUp(Context context, Chain chain) {
        this.context = context;
        this.chain = chain;
    }

    boolean isCurrent() {
        return honestHeight >= 0 && honestHeight - chain.certified().height() <= MAX_CURRENT_LAG_BLOCKS;
    }

    Optional<String> waitingFor() {
        if (honestHeight < 0) {
            return Optional.of("more peers to answer");
        }
        return isCurrent()
                ? Optional.empty()
                : Optional.of(honestHeight - chain.certified().height() + " certified blocks that it missed");
    }

    void tick() {
        long now = context.nowMillis();
        if (now - surveyedMillis < SURVEY_MILLIS) {
            return;
        }
        surveyedMillis = now;
        honestHeight = context.peers().honestHeight();
        if (asked != null && (!asked.isConnected || now - askedMillis > TIMEOUT_MILLIS)) {
            giveUpOn(asked);
        }
        fetchIfBehind();
    }

    private void fetchIfBehind() {
        long now = context.nowMillis();
        long wanted = chain.nextUncertifiedHeight();
        boolean isKeepingUp = now - chain.selfCertifiedMillis() < PATIENCE_MILLIS && isCurrent();
        if (asked != null || isKeepingUp || wanted - chain.certified().height() > MAX_UNAPPLIED_BLOCKS) {
            return;
        }
        // One peer's claim is enough to ask: it may be the only honest node that holds the certificate.
        asked = context.peers()
                .choose(peer -> peer.height >= wanted && peer.shunnedUntilMillis <= now, peer -> peer.roundTripMillis);
        if (asked != null) {
            askedHeight = wanted;
            askedMillis = now;
            context.effects().send(asked.id, new Message.Fetch(wanted, chain.nextHeight()));
        }
    }

    /** An answer that comes late is still taken, or a thin link could never catch up. */
    void receive(int from, Message.Blocks answer) {
        Peer peer = context.peers().get(from);
        boolean wasAsked = peer == asked;
        if (!wasAsked && !peer.owesBlocks) {
            return;
        }
        peer.owesBlocks = false;
        for (Block block : answer.blocks()) {
            if (!chain.fetched(block)) {
                context.tally().add(Mark.BLOCKS_REJECTED);
                break;
            }
        }
        if (wasAsked) {
            asked = null;
            if (chain.nextUncertifiedHeight() <= askedHeight) {
                peer.shunnedUntilMillis = context.nowMillis() + SHUN_MILLIS;
            }
            fetchIfBehind();
        }
    }

    private void giveUpOn(Peer peer) {
        peer.shunnedUntilMillis = context.nowMillis() + SHUN_MILLIS;
        peer.owesBlocks = true;
        asked = null;
    }
}
