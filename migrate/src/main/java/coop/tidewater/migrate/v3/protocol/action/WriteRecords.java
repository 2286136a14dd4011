package coop.tidewater.migrate.v3.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.migrate.v3.protocol.records.Fee;
import coop.tidewater.migrate.v3.protocol.records.RecordWrite;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Makes a few writes and at most one payment, all or none. It creates the version that its puts get. The history keeps its keys and values for good.
 *
 * @param turn the closed space's, for which the values are {@linkplain Seal sealed}
 */
public record WriteRecords(long space, List<RecordWrite> writes, Optional<Fee> fee, OptionalLong turn)
        implements Operation.InSpace {
    static final Kind KIND = new Kind(
            127,
            in -> new WriteRecords(
                    in.varint(),
                    in.list(RecordWrite.MAX_TOGETHER, RecordWrite::decode),
                    Fee.decodeIfAny(in),
                    in.flag() ? OptionalLong.of(in.varint()) : OptionalLong.empty()),
            Kind.Funding.PERSONAL,
            Kind.Retry.ADDS,
            Kind.Creates.VERSION);

    public WriteRecords {
        require(
                !writes.isEmpty()
                        && writes.size() <= RecordWrite.MAX_TOGETHER
                        && writes.stream().map(RecordWrite::key).distinct().count() == writes.size(),
                "an action writes 1 to 8 different keys");
        require(
                writes.stream()
                        .map(RecordWrite::key)
                        .allMatch(key -> !key.isEmpty() && key.getBytes(UTF_8).length <= RecordWrite.MAX_KEY_BYTES),
                "a record's key has 1 to 100 bytes");
    }

    public List<RecordWrite.Put> puts() {
        return writes.stream()
                .filter(RecordWrite.Put.class::isInstance)
                .map(RecordWrite.Put.class::cast)
                .toList();
    }

    @Override
    public Optional<Credit> credit(long signer) {
        return fee.map(paid -> new Credit(signer, paid.recipient(), paid.amount(), ""));
    }

    @Override
    public Kind kind() {
        return KIND;
    }

    @Override
    public void encodeFields(Encoder out) {
        Fee.encodeIfAny(fee, out.varint(space).list(writes, RecordWrite::encode))
                .flag(turn.isPresent());
        turn.ifPresent(out::varint);
    }
}
