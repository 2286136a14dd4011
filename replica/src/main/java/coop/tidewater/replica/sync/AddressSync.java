package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.wire.Message;

/**
 * Learns where peers have moved to, for a node that reaches too few of them to catch up. A move is in the state and not in the roster, so
 * such a node would otherwise go on calling the old addresses; and it may itself take no calls.
 */
final class AddressSync {
    private final EpochChain epochChain;
    private final Downloader downloader;
    private final Effects effects;
    private long stuckMillis;

    AddressSync(EpochChain epochChain, Downloader downloader, Effects effects) {
        this.epochChain = epochChain;
        this.downloader = downloader;
        this.effects = effects;
    }

    /** It asks again and again, since a liar may answer with an old record. */
    void sweep(boolean isStuck) {
        if (!isStuck && stuckMillis > 0) {
            downloader.cancelIf(Message.AskAddresses.class::isInstance);
        }
        stuckMillis = isStuck ? stuckMillis + SWEEP_MILLIS : 0;
        if (isStuck && stuckMillis % STALL_MILLIS == 0) {
            downloader.want(new Message.AskAddresses(), 0);
        }
    }

    /** @throws MalformedException if the record is not in the state that the answer names */
    void receive(byte[] bytes) {
        Answer answer = Decoder.whole(bytes, Answer::decode);
        try {
            if (epochChain.certifies(answer.anchor())) {
                answer.open(new Query.OfGovernance())
                        .ifPresent(governance ->
                                effects.learnAddresses(answer.anchor().header().height(), governance));
            }
        } catch (UnprovedException e) {
            throw new MalformedException("the governance record is not proved");
        }
    }
}
