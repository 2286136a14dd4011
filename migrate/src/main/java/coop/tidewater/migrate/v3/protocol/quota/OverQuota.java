package coop.tidewater.migrate.v3.protocol.quota;

import coop.tidewater.protocol.wire.Encoder;

/**
 * Why an action cannot take a position now.
 *
 * @param isCoops whether the limit is the co-op's, and not the signer's own
 * @param retryAfterSeconds when there will be room again, unless others take it; 0 if waiting does not help
 */
public record OverQuota(Quota quota, boolean isCoops, long retryAfterSeconds) {

    public void encode(Encoder out) {
        out.choice(quota).flag(isCoops).varint(retryAfterSeconds);
    }

    @Override
    public String toString() {
        String spent = (isCoops ? "the co-op" : "the account") + " has used up its " + quota.title();
        if (quota == Quota.POSTS || quota == Quota.HISTORY) {
            return spent + "; try again once history is sealed, or the operators have voted for more room";
        }
        return retryAfterSeconds == 0
                ? spent + "; try again once some is freed, or the operators have voted a larger budget"
                : spent + "; try again in " + inWords(retryAfterSeconds);
    }

    private static String inWords(long seconds) {
        if (seconds < 120) {
            return seconds + " s";
        }
        return seconds < 7200 ? Math.ceilDiv(seconds, 60) + " minutes" : Math.ceilDiv(seconds, 3600) + " hours";
    }
}
