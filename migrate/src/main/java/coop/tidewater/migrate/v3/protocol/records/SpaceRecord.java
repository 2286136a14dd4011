package coop.tidewater.migrate.v3.protocol.records;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Optional;

/**
 * @param version that of the action that put it. They count up through the whole space, so none ever comes back
 * @param owner who put it, and answers for its memory
 * @param fee what was paid by that action, for all of its {@code puts} together
 */
public record SpaceRecord(long version, long owner, Optional<Fee> fee, int puts, Content content) {
    /** The version of a key that has no record, or one that has expired. */
    public static final long ABSENT = 0;

    /**
     * @param value in a closed space, its ciphertext
     * @param expiresMillis the block time from which it counts as absent, or {@link #NEVER}
     * @param isShared whether anybody in the space may replace or delete it
     */
    public record Content(byte[] value, long expiresMillis, boolean isShared) {
        public static final long NEVER = 0;
        public static final int MAX_VALUE_BYTES = 2_000;

        public Content {
            require(
                    value.length <= MAX_VALUE_BYTES,
                    "a record's value has at most 2,000 bytes, and in a closed space 1,936");
        }

        public boolean isLiveAt(long timeMillis) {
            return expiresMillis == NEVER || timeMillis < expiresMillis;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Content content
                    && Arrays.equals(value, content.value)
                    && expiresMillis == content.expiresMillis
                    && isShared == content.isShared;
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(value);
        }

        static Content decode(Decoder in) {
            return new Content(in.bytes(MAX_VALUE_BYTES), in.varint(), in.flag());
        }

        void encode(Encoder out) {
            out.bytes(value).varint(expiresMillis).flag(isShared);
        }
    }

    public boolean isLiveAt(long timeMillis) {
        return content.isLiveAt(timeMillis);
    }

    public static SpaceRecord decode(Decoder in) {
        return new SpaceRecord(
                in.varint(), in.varint(), Fee.decodeIfAny(in), in.varint(RecordWrite.MAX_TOGETHER), Content.decode(in));
    }

    public void encode(Encoder out) {
        content.encode(Fee.encodeIfAny(fee, out.varint(version).varint(owner)).varint(puts));
    }
}
