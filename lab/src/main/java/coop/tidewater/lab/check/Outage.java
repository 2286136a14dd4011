package coop.tidewater.lab.check;

/** A time during which, for certain, no supermajority of the nodes was running and connected. */
public record Outage(double fromSeconds, double untilSeconds) {
    boolean contains(double sentSeconds, double receiptedSeconds) {
        return fromSeconds <= sentSeconds && receiptedSeconds <= untilSeconds;
    }
}
