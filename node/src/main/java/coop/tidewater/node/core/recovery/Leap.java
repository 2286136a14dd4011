package coop.tidewater.node.core.recovery;

import coop.tidewater.ledger.Applied;
import coop.tidewater.node.core.chain.Chain;
import coop.tidewater.node.core.edge.Tally.Mark;
import coop.tidewater.node.core.message.Message;
import coop.tidewater.node.core.shared.Context;
import coop.tidewater.node.core.shared.Peers;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to skip the missed blocks for a snapshot, and for which.
 *
 * <p>A restoration gives up the present state, so it begins only for a block that is certified and that more peers offer
 * than can be lying. One of them is honest and has that state, so liars can neither lead a node to a snapshot that
 * nobody serves, nor get all the honest nodes to give up theirs.
 */
public final class Leap {
    private static final int SURVEY_MILLIS = 100;

    private final Context context;
    private final Chain chain;
    private final Offers offers;
    private final Succession succession;
    private @Nullable BlockHeader target;
    private long surveyedMillis = Long.MIN_VALUE / 2;
    private long stuckHeight;
    /** Counted in surveys and not by the clock, so that time spent paused is not held against the peers. */
    private long stuckMillis;

    public Leap(Context context, Chain chain) {
        this.context = context;
        this.chain = chain;
        this.offers = new Offers(context);
        this.succession = new Succession(context, chain);
    }

    public void receive(int peer, Message.Offer offer) {
        offers.receive(peer, offer);
    }

    public void receive(Message.Epochs epochs) {
        succession.receive(epochs);
    }

    public void tick() {
        if (context.nowMillis() - surveyedMillis < SURVEY_MILLIS) {
            return;
        }
        surveyedMillis = context.nowMillis();
        long lagBlocks = context.peers().honestHeight() - chain.certified().height();
        stuckMillis = lagBlocks > 0 && stuckHeight == chain.certified().height() ? stuckMillis + SURVEY_MILLIS : 0;
        stuckHeight = chain.certified().height();
        if (chain.isSuspended() || isStuck() || lagBlocks > Peers.MAX_CURRENT_LAG_BLOCKS) {
            offers.refresh();
            List<Anchor> words = offers.newestShared(chain.roster());
            if (!words.isEmpty()
                    && isWorthIt(words.getFirst().header())
                    && succession.reaches(words.getFirst().header())) {
                words.stream()
                        .distinct()
                        .filter(succession::certifies)
                        .findFirst()
                        .ifPresent(this::begin);
            }
        }
    }

    private boolean isStuck() {
        return stuckMillis >= context.settings().replayLimit().stuckMillis();
    }

    private boolean isWorthIt(BlockHeader snapshot) {
        BlockHeader own = chain.certified();
        if (target != null) {
            // Chasing the newest would never end at the peak, when every piece changes between two snapshots.
            return snapshot.height() > target.height() && !offers.isStillShared(target, chain.roster());
        }
        if (chain.isSuspended()) {
            return snapshot.height() >= own.height();
        }
        return snapshot.height() > own.height()
                && (isStuck() || context.settings().replayLimit().isExceededBetween(own, snapshot));
    }

    private void begin(Anchor snapshot) {
        context.tally().add(target == null ? Mark.SNAPSHOTS_BEGUN : Mark.SNAPSHOTS_REPLACED);
        target = snapshot.header();
        chain.suspend();
        context.effects().restore(snapshot, succession.leadingTo(snapshot.header()));
    }

    /** News of an earlier target is passed over: the ledger has been told to give that state up again. */
    public void restored(BlockHeader snapshot, Applied head) {
        if (snapshot.equals(target)) {
            context.tally().add(Mark.SNAPSHOTS_RESTORED);
            target = null;
            stuckMillis = 0;
            chain.resumeAt(head.header(), head.nextRoster());
        }
    }

    public Optional<String> waitingFor() {
        if (target != null) {
            return Optional.of("the snapshot at block " + target.height());
        }
        return chain.isSuspended()
                ? Optional.of((chain.roster().tolerated() + 1)
                        + " peers to offer one snapshot, since its disk holds no whole state")
                : Optional.empty();
    }
}
