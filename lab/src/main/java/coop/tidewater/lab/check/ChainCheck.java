package coop.tidewater.lab.check;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import java.util.List;
import java.util.Optional;

/** Follows the final order block by block from the genesis, and takes the clients' histories and the balances through it. */
public final class ChainCheck {
    private final Hash network;
    private final List<OrderCheck> histories;
    private final Optional<Balances> balances;
    private final Findings findings;
    private BlockHeader tip;
    private long derived;

    /** @param balances empty if the ledgers keep none */
    public ChainCheck(
            Hash network,
            BlockHeader genesis,
            List<OrderCheck> histories,
            Optional<Balances> balances,
            Findings findings) {
        this.network = network;
        this.tip = genesis;
        this.histories = histories;
        this.balances = balances;
        this.findings = findings;
        balances.ifPresent(known -> known.reached(genesis.position()));
    }

    public BlockHeader tip() {
        return tip;
    }

    public void follow(BlockHeader header, BlockBody body) {
        List<BlockBody.Entry> entries = body.entries();
        if (!header.previous().equals(tip.hash(network))
                || header.position() != tip.position() + body.leaves().size()) {
            findings.add(
                    Promise.P2,
                    "the block at height %d does not follow from the one before".formatted(header.height()));
        }
        long position = tip.position();
        for (BlockBody.Entry entry : entries) {
            place(entry, ++position);
            for (Payment payment : entry.payments()) {
                position++;
                if (entry.outcomeOf(payment).succeeded()) {
                    transferred(payment.payer(), payment.recipient(), payment.amount(), position);
                }
            }
        }
        derived += header.actionCount() - entries.size();
        tip = header;
        Hash hash = header.hash(network);
        histories.forEach(history -> history.block(header.height(), hash));
        balances.ifPresent(known -> known.reached(header.position()));
    }

    /** Where the ledgers keep no balances they apply no rules either, so both sides of a race may succeed. */
    public void finish(List<Outage> outages) {
        histories.forEach(history -> history.finish(tip.position(), outages));
        balances.ifPresent(known -> {
            histories.forEach(OrderCheck::checkRaces);
            known.finish();
        });
    }

    private void place(BlockBody.Entry entry, long position) {
        Placement placement = Placement.of(position, entry.outcome());
        histories.forEach(history -> history.action(entry.action().id(), placement));
        paidBy(entry)
                .ifPresent(transfer ->
                        transferred(entry.action().signer(), transfer.recipient(), transfer.amount(), position));
    }

    /** Beside batches, a run moves credits only in these two ways. */
    static Optional<Operation.Transfer> paidBy(BlockBody.Entry entry) {
        Optional<Operation.Transfer> asked = switch (entry.action().operation()) {
            case Operation.Transfer transfer -> Optional.of(transfer);
            case WriteRecords booking ->
                booking.fee().map(fee -> new Operation.Transfer(fee.recipient(), fee.amount()));
            default -> Optional.empty();
        };
        return asked.filter(_ -> entry.outcome().succeeded());
    }

    private void transferred(long payer, long recipient, long amount, long position) {
        balances.ifPresent(known -> known.transferred((int) payer, (int) recipient, amount, position));
    }

    /** The positions so far that hold no action of their own: rulings, and the payments of batches. */
    public long derived() {
        return derived;
    }
}
