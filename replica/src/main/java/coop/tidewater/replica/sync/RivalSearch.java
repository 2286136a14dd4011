package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the way to an epoch that an honest peer is in, and that this node's own chain does not lead to. After a rescue the two may have
 * parted at any earlier epoch. A liar can lead the search down a branch that was given up, where an honest peer's answer would look
 * forged. So each attempt follows one guide, drawn at random from those who name the epoch.
 */
final class RivalSearch {
    /** Half of one answer, which is nearly always enough. Each new beginning goes back twice as far. */
    private static final int FIRST_STEP_EPOCHS = 4;

    private final Downloader downloader;
    private final Peers peers;
    private Predicate<Peer> isGuide = _ -> true;
    private @Nullable EpochId sought;
    private @Nullable Lineage found;
    private long soughtMillis;
    private long stepEpochs = FIRST_STEP_EPOCHS;

    RivalSearch(Downloader downloader, Peers peers) {
        this.downloader = downloader;
        this.peers = peers;
        downloader.takeEpochsFrom(this::listensTo);
    }

    /** Gives the lineage of the named epoch, once that is proved. */
    Optional<Lineage> sweep(Optional<EpochId> named, Lineage own) {
        if (named.isEmpty()) {
            found = null;
            soughtMillis = 0;
            stepEpochs = FIRST_STEP_EPOCHS;
            return Optional.empty();
        }
        sought = named.get();
        soughtMillis += SWEEP_MILLIS;
        if (found != null && found.contains(sought)) {
            return Optional.of(found.upTo(sought.number()));
        }
        if (soughtMillis >= (found == null ? STUCK_MILLIS : STALL_MILLIS)) {
            List<Peer> guides = peers.sourcesIn(sought);
            isGuide = guides.isEmpty() ? _ -> true : guides.get(peers.random().nextInt(guides.size()))::equals;
            found = own.upTo(Math.max(0, Math.min(own.id().number(), sought.number()) - stepEpochs));
            stepEpochs = Math.min(2 * stepEpochs, Integer.MAX_VALUE);
            soughtMillis = 0;
        }
        if (found != null && found.id().number() >= sought.number()) {
            found = null;
        }
        if (found != null) {
            downloader.want(new Message.AskEpochs(found.id().number()), 0);
        }
        return Optional.empty();
    }

    /** From its first request until the epoch is proved, or no longer named. */
    boolean isUnderWay() {
        return stepEpochs > FIRST_STEP_EPOCHS;
    }

    boolean listensTo(Peer peer) {
        return found == null || isGuide.test(peer);
    }

    boolean awaits(long fromEpoch) {
        return found != null && found.id().number() == fromEpoch;
    }

    /** For the answer that it {@linkplain #awaits awaits}. Says whether that may lead to the epoch. */
    boolean receive(UnaryOperator<Lineage> extend) {
        Lineage before = Objects.requireNonNull(found);
        EpochId goal = Objects.requireNonNull(sought);
        Lineage longer = extend.apply(before);
        boolean leadsOn =
                !longer.equals(before) && (longer.contains(goal) || longer.id().number() < goal.number());
        found = leadsOn ? longer : null;
        soughtMillis = leadsOn ? 0 : soughtMillis;
        return leadsOn;
    }
}
