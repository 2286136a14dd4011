package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.execution.Outcomes;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Receipt;
import java.util.Optional;

/** The receipts of one certified block, in order of position. Any thread may use it; a path is built when asked for. */
public final class Receipts {
    private final CertifiedHeader block;
    private final Outcomes outcomes;

    public Receipts(CertifiedHeader block, Outcomes outcomes) {
        this.block = block;
        this.outcomes = outcomes;
    }

    public CertifiedHeader block() {
        return block;
    }

    public int size() {
        return outcomes.size();
    }

    public Hash actionId(int index) {
        return outcomes.id(index);
    }

    public Outcome outcome(int index) {
        return outcomes.outcome(index);
    }

    public Inclusion inclusion(int index) {
        return new Inclusion(
                actionId(index), block.header().firstPosition() + index, outcome(index), outcomes.path(index));
    }

    public Receipt receipt(int index) {
        return new Receipt(inclusion(index), block);
    }

    /** Searches the whole block; to match many ids, go through {@link #actionId} instead. */
    public Optional<Receipt> find(Hash actionId) {
        int index = outcomes.indexOf(actionId);
        return index < 0 ? Optional.empty() : Optional.of(receipt(index));
    }

    long heapBytes() {
        return outcomes.heapBytes();
    }

    Hash leaf(int index) {
        return outcomes.leaf(index);
    }
}
