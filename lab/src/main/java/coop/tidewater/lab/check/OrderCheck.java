package coop.tidewater.lab.check;

import coop.tidewater.lab.check.ClientHistory.Nature;
import coop.tidewater.protocol.crypto.Hash;
import java.util.BitSet;
import java.util.List;

/** Holds a finished {@link ClientHistory} against the final order, which streams through it block by block. */
public final class OrderCheck {
    private final ClientHistory history;
    private final Findings findings;
    private final EntryIndex index;
    private final BitSet ordered = new BitSet();
    private final BitSet succeeded = new BitSet();

    public OrderCheck(ClientHistory history, Findings findings) {
        this.history = history;
        this.findings = findings;
        this.index = new EntryIndex(history);
    }

    public void block(long height, Hash hash) {
        history.blockAt(height)
                .filter(seen -> !seen.equals(hash))
                .ifPresent(seen -> findings.add(
                        Promise.P2,
                        "clients saw block %s at height %d, but the final order has %s".formatted(seen, height, hash)));
    }

    /** An action that is not in this history is passed over: another client machine may have sent it. */
    public void action(Hash id, Placement placement) {
        index.find(id.first()).ifPresent(entry -> place(entry, placement));
    }

    /** How many of the order's actions this history holds. Over all client machines, that must be all of them. */
    public int recognised() {
        return ordered.cardinality();
    }

    /** How many of the entries in this range took a position. */
    public int orderedAmong(int fromEntry, int toEntry) {
        return ordered.get(fromEntry, toEntry).cardinality();
    }

    public int succeededAmong(int fromEntry, int toEntry) {
        return succeeded.get(fromEntry, toEntry).cardinality();
    }

    public void finish(long finalPosition, List<Outage> outages) {
        if (finalPosition < history.highestPosition()) {
            findings.add(
                    Promise.P1,
                    "clients saw position %d, but the final order ends at %d"
                            .formatted(history.highestPosition(), finalPosition));
        }
        for (int entry = ordered.nextClearBit(0); entry < history.size(); entry = ordered.nextClearBit(entry + 1)) {
            checkAbsent(entry);
        }
        outages.forEach(this::checkOutage);
    }

    /** Once the whole order has been through. */
    public void checkRaces() {
        history.races().forEach(this::checkRace);
    }

    private void place(int entry, Placement placement) {
        if (ordered.get(entry)) {
            report(Promise.P3, entry, "was applied a second time, at position " + placement.position());
            return;
        }
        ordered.set(entry);
        succeeded.set(entry, placement.succeeded());
        history.receipt(entry)
                .filter(receipt -> !receipt.equals(placement))
                .ifPresent(receipt ->
                        report(Promise.P1, entry, "was receipted as " + receipt + ", but ordered as " + placement));
        if (history.nature(entry) == Nature.FORGED) {
            report(Promise.P3, entry, "has a bad signature, yet took position " + placement.position());
        } else if (history.nature(entry) == Nature.MUST_SUCCEED && !placement.succeeded()) {
            report(Promise.P6, entry, "is allowed by the rules, yet was rejected at position " + placement.position());
        }
    }

    private void checkAbsent(int entry) {
        history.receipt(entry)
                .ifPresent(receipt ->
                        report(Promise.P1, entry, "was receipted as " + receipt + ", but is not in the final order"));
        // Only a forgery shares an honest action's number, and a forgery must not use it up.
        boolean ownsItsNumber = history.nature(entry) != Nature.RACER && history.nature(entry) != Nature.FORGED;
        if (ownsItsNumber && history.wasRefusedAsUsed(entry)) {
            report(Promise.P3, entry, "was refused as already used, but is not in the final order");
        }
    }

    private void checkRace(ClientHistory.Race race) {
        boolean eitherOrdered = ordered.get(race.first()) || ordered.get(race.second());
        if (eitherOrdered && succeeded.get(race.first()) == succeeded.get(race.second())) {
            String result = succeeded.get(race.first()) ? "both succeeded" : "neither succeeded";
            report(Promise.P3, race.first(), "raced " + history.describe(race.second()) + ", and " + result);
        }
    }

    private void checkOutage(Outage outage) {
        for (int entry = 0; entry < history.size(); entry++) {
            if (history.wasSentAndReceiptedDuring(entry, outage)) {
                report(Promise.P5, entry, "was both sent and receipted during " + outage);
            }
        }
    }

    private void report(Promise promise, int entry, String complaint) {
        findings.add(promise, history.describe(entry) + " " + complaint);
    }
}
