package coop.tidewater.node.api;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.api.FrameWriter;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.EpochEdit;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Every first visit asks for the whole chain of rosters, so each link is read from the disk once, and kept: it is under 1 KB. */
final class EpochEdits {
    private final Ledger ledger;
    private final Map<Long, EpochEdit> byEpoch = new ConcurrentHashMap<>();

    EpochEdits(Ledger ledger) {
        this.ledger = ledger;
    }

    FrameWriter newWriter(long rostersKnown) {
        return new FrameWriter(ledger.genesis(), epoch -> byEpoch.computeIfAbsent(epoch, this::read), rostersKnown);
    }

    private EpochEdit read(long epoch) {
        return EpochEdit.of(
                epoch == 0 ? ledger.genesis().roster() : endOf(epoch - 1).next(), endOf(epoch));
    }

    private EpochChange endOf(long epoch) {
        return ledger.epochChanges(epoch, 1).getFirst();
    }
}
