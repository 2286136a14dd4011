package coop.tidewater.protocol.action;

import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What all operations of one kind have in common. Each record in {@link Operation} states its own, and nothing has a default.
 *
 * @param tag the octet that its encoding begins with
 * @param fields reads what follows the tag
 */
public record Kind(int tag, Function<Decoder, Operation> fields, Funding funding, Retry retry, Creates creates) {
    /** The quotas that it counts against, and what it falls back on when they are spent (docs/OPERATING.md). */
    public enum Funding {
        /** A few still pass, from the reserve, if others have spent the co-op's quotas. */
        PAYMENT(Quota.BUSINESS, Quota.HISTORY),
        SEALED_PAYMENT(Quota.BUSINESS, Quota.POSTS),
        BUSINESS(Quota.BUSINESS, Quota.HISTORY),
        PERSONAL(Quota.PERSONAL, Quota.HISTORY),
        POST(Quota.PERSONAL, Quota.POSTS),
        /** It must work when every allowance is spent, or nobody could stop the spender or vote for more. */
        ESSENTIAL(Quota.PERSONAL, Quota.HISTORY);

        private final Quota allowance;
        private final Quota disk;

        Funding(Quota allowance, Quota disk) {
            this.allowance = allowance;
            this.disk = disk;
        }

        public Quota allowance() {
            return allowance;
        }

        public Quota disk() {
            return disk;
        }
    }

    /** What a second, equal action would do, and so what a client does when it is asked for one. */
    public enum Retry {
        /** It does no harm, and an old receipt does not show that the first still holds. So a repeat signs anew. */
        SETS,
        /** Nothing can undo the first, so its receipt answers a repeat. */
        LASTS,
        /** It may do harm, and only the member knows whether it is meant. */
        ADDS
    }

    /** What {@link Outcome#created} is the number of. */
    public enum Creates {
        NOTHING,
        ACCOUNT,
        SPACE,
        POST,
        PROPOSAL,
        ROLL,
        POLL,
        VERSION
    }

    /** A class of its own, since the kinds cannot be made until this one is ready. */
    private static final class Index {
        static final @Nullable Kind[] BY_TAG = new Kind[1 << Byte.SIZE];

        static {
            Operation.kinds().stream()
                    .collect(Collectors.toMap(Kind::tag, kind -> kind))
                    .forEach((tag, kind) -> BY_TAG[tag] = kind);
        }
    }

    static Kind withTag(int tag) {
        Kind kind = Index.BY_TAG[tag];
        if (kind == null) {
            throw new MalformedException("there is no operation of kind " + tag);
        }
        return kind;
    }
}
