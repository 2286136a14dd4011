package coop.tidewater.protocol.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.quota.OverQuota;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Locale;
import java.util.Optional;

/**
 * Why a request got no answer. A problem is only one node's word: nothing proves it.
 *
 * @param overQuota the quota that is in the action's way, if one is
 */
public record Problem(Code code, String detail, Optional<OverQuota> overQuota) implements Response {
    public static final int MAX_DETAIL_BYTES = 1024;

    private static final long RETRY_AFTER_SECONDS = 1;
    private static final int MAX_DETAIL_CHARS = MAX_DETAIL_BYTES / 3;

    public static final Problem NO_RECEIPT = new Problem(
            Code.NOT_FOUND, "it holds no receipt for that action; it may still be applied, or have been long ago");
    public static final Problem WITHOUT_BODY = new Problem(Code.MALFORMED, "a post must be sent with its body");
    public static final Problem AWAITS_AN_UPGRADE = new Problem(
            Code.MALFORMED,
            "the network's version of the protocol has no such action; its operators must vote for the upgrade first");
    public static final Problem ENDED_BY_A_RESCUE = new Problem(
            Code.EXPIRED,
            "it does not name the network's last rescue, so it was never applied, and never will be. Check what it names, and sign it again");
    public static final Problem BADLY_SIGNED = new Problem(
            Code.BAD_SIGNATURE,
            "it was not made over these bytes by the action's key, or a new key's proof of possession fails");

    /** Encoded by its place in this list, so add only after the last that a node sends. */
    public enum Code {
        MALFORMED(400, "The request is malformed"),
        TOO_LARGE(413, "The request is too large"),
        WRONG_NETWORK(400, "The action is for another network"),
        BAD_SIGNATURE(400, "The action's signature is not valid"),
        WRONG_KEY(403, "That key does not speak for that account"),
        EXPIRED(410, "The action has expired"),
        ALREADY_USED(409, "The action's number is already used"),
        NOT_FOUND(404, "This node has no such thing"),
        TOO_MANY(429, "Too many requests from this key or connection"),
        OVERLOADED(503, "The node is overloaded"),
        NOT_READY(503, "The node is not serving"),
        BEHIND(503, "The node has not reached that position"),
        OUTCOME_UNKNOWN(504, "The outcome is unknown"),
        FROZEN(403, "The account is frozen"),
        OVER_QUOTA(429, "A quota is used up"),
        ARCHIVED(503, "The node has dropped that, and neither the seats nor an archive gave it"),

        /** Found by a client, never sent by a node: there was no connection, so nothing was sent. */
        UNREACHABLE(503, "The node cannot be reached"),
        /** Found by a client, never sent by a node. */
        FORGED(502, "The node's answer failed its checks"),
        NO_PASS(401, "This node shows that only to the bearer of a pass"),
        FORBIDDEN(403, "That is not yours to read");

        private final int httpStatus;
        private final String title;

        Code(int httpStatus, String title) {
            this.httpStatus = httpStatus;
            this.title = title;
        }

        public int httpStatus() {
            return httpStatus;
        }

        public String title() {
            return title;
        }

        /** As in {@code outcome-unknown}. */
        public String slug() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }

        /** The node did not take this copy of the action. It says nothing of copies sent before, or to other nodes. */
        public boolean isRefusal() {
            return this != OUTCOME_UNKNOWN && this != FORGED && this != ALREADY_USED;
        }

        /** The same bytes may well succeed later, or at another node. */
        public boolean isPassing() {
            return httpStatus == 429 || httpStatus >= 500;
        }
    }

    public Problem {
        if (detail.length() > MAX_DETAIL_CHARS && detail.getBytes(UTF_8).length > MAX_DETAIL_BYTES) {
            detail = detail.substring(0, MAX_DETAIL_CHARS);
        }
    }

    public Problem(Code code, String detail) {
        this(code, detail, Optional.empty());
    }

    public static Problem of(OverQuota over) {
        return new Problem(Code.OVER_QUOTA, over.toString(), Optional.of(over));
    }

    /** For an action that the node had taken. That is no refusal: a copy may be on its way still, and find room. */
    public static Problem passedOver(OverQuota over) {
        return new Problem(Code.OUTCOME_UNKNOWN, "it can take no position for now: " + over, Optional.of(over));
    }

    /** When the same request may do better; 0 if waiting does not help. */
    public long retryAfterSeconds() {
        return overQuota.map(OverQuota::retryAfterSeconds).orElse(code.isPassing() ? RETRY_AFTER_SECONDS : 0);
    }

    /** Why an action of this standing is not taken. */
    public static Problem of(Standing standing, Action action) {
        String number = "number " + action.number() + " of account " + action.signer();
        return switch (standing) {
            case NUMBER_USED -> new Problem(Code.ALREADY_USED, number + " was used, by this action or by another");
            case NUMBER_RETIRED -> new Problem(Code.ALREADY_USED, number + " is retired, and may have been used");
            case EXPIRED -> new Problem(Code.EXPIRED, "it was never applied, and never will be");
            case NUMBER_TOO_HIGH -> new Problem(Code.TOO_LARGE, number + " is higher than any that may be used yet");
            case UNKNOWN_SIGNER -> new Problem(Code.WRONG_KEY, "there is no account " + action.signer());
            case WRONG_KEY -> new Problem(Code.WRONG_KEY, "account " + action.signer() + " has another key");
            case FROZEN ->
                new Problem(
                        Code.FROZEN, "its co-op or a vote on its keys holds it; it keeps its credits and can be paid");
            case OTHER_HISTORY ->
                new Problem(Code.WRONG_NETWORK, "it was signed after a rescue that is not in this node's history");
            case OPEN -> throw new IllegalArgumentException("nothing is wrong with " + action);
        };
    }

    static Problem decode(Decoder in) {
        return new Problem(
                in.choice(Code.values()),
                in.text(MAX_DETAIL_BYTES),
                in.flag() ? Optional.of(OverQuota.decode(in)) : Optional.empty());
    }

    @Override
    public void encode(Encoder out) {
        out.octet(0).choice(code).text(detail).flag(overQuota.isPresent());
        overQuota.ifPresent(over -> over.encode(out));
    }

    @Override
    public String toString() {
        return code.title() + ": " + detail;
    }
}
