package coop.tidewater.replica.host;

/**
 * One step on the way to a claimant of some resource, such as a co-op or an address prefix.
 *
 * @param key tells it from the others that divide the same share
 * @param weight its part of that share, against theirs
 */
public record FairShare(Object key, double weight) {
    public static FairShare equal(Object key) {
        return new FairShare(key, 1);
    }
}
