package coop.tidewater.client.closed;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Reading;
import coop.tidewater.client.RefusedException;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.records.Fee;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * One member's use of any space's records. In a closed space it seals and opens their values. It blocks, and is for one thread.
 *
 * {@snippet :
 * var hall = new SpaceRecords(client, space, account, key, member::sign);
 * var booking = new RecordWrite.Put("hall/2027-05-01T18", SpaceRecord.ABSENT, "Choir".getBytes(UTF_8));
 * Receipt receipt = hall.write(List.of(booking), Optional.of(new Fee(treasury, 20)));
 * hall.list("hall/2027-05").forEach(found -> System.out.println(found.key()));
 * }
 */
public final class SpaceRecords {
    /** A node cannot be told where a range ends, so the parts begin small. */
    private static final int FIRST_PART = 64;

    private final LedgerClient client;
    private final long space;
    private final Function<Operation, Action> sign;
    private final Optional<ClosedSpace> closed;

    public record Found(String key, SpaceRecord record, ClosedSpace.Opened value) {}

    private record Part(Entries.Range<String, SpaceRecord> range, long timeMillis) {}

    /** @throws RefusedException if there is no such space, which might yet become a closed one */
    public SpaceRecords(
            LedgerClient client, long space, long account, SigningKey key, Function<Operation, Action> sign) {
        this.client = client.readAs(account, key);
        this.space = space;
        this.sign = sign;
        this.closed = client.readNewest(new Query.OfSpace(space))
                .join()
                .value()
                .orElseThrow(() -> new RefusedException(Verdict.NO_SUCH_SPACE))
                .secrecy()
                .map(_ -> new ClosedSpace(client, space, account, key, sign));
    }

    /** Empty if it is proved to be absent, or to have expired. */
    public Optional<Found> get(String key) {
        Reading<SpaceRecord> reading = client.read(new Query.OfEntry<>(Sorts.RECORDS, space, requireShort(key)))
                .join();
        return reading.value()
                .filter(found -> found.isLiveAt(reading.block().timeMillis()))
                .map(found -> open(key, found));
    }

    /** All whose keys begin so, in order of their bytes. A long list is fetched in parts, each from a later block. */
    public Stream<Found> list(String prefix) {
        return stored(prefix, true).map(entry -> open(entry.getKey(), entry.getValue()));
    }

    /** For an outbox. If its verdict is <em>keys changed</em>, prepare it again. */
    public WriteRecords prepare(List<RecordWrite> writes, Optional<Fee> fee) {
        var plain = new WriteRecords(space, writes, fee, OptionalLong.empty());
        return closed.filter(_ -> !plain.puts().isEmpty())
                .map(keys -> keys.seal(plain))
                .orElse(plain);
    }

    /** Whether a record has the value of a put that its owner has {@linkplain #prepare prepared}. A ciphertext differs each time. */
    public boolean hasValueOf(RecordWrite.Put prepared, SpaceRecord found) {
        var asked = new SpaceRecord(found.version(), found.owner(), found.fee(), found.puts(), prepared.content());
        Optional<byte[]> value = open(prepared.key(), found).value().text();
        return value.isPresent()
                && Arrays.equals(
                        value.get(), open(prepared.key(), asked).value().text().orElse(null));
    }

    /** Prepares and submits, and does both again if a closed space's keys change meanwhile. */
    public Receipt write(List<RecordWrite> writes, Optional<Fee> fee) {
        for (int tries = 1; ; tries++) {
            Receipt receipt = client.submit(sign.apply(prepare(writes, fee))).join();
            if (receipt.outcome().verdict() != Verdict.KEYS_CHANGED || tries == ClosedSpace.MAX_TRIES) {
                return receipt;
            }
        }
    }

    /** Deletes those that have expired, so that their owners get the memory back. It gives how many. */
    public long sweep(String prefix) {
        return stored(prefix, false)
                .<RecordWrite>map(entry -> new RecordWrite.Delete(entry.getKey(), SpaceRecord.ABSENT))
                .gather(Gatherers.windowFixed(RecordWrite.MAX_TOGETHER))
                .mapToLong(some -> {
                    Verdict verdict = write(some, Optional.empty()).outcome().verdict();
                    return switch (verdict) {
                        case DONE -> some.size();
                        case VERSION_DIFFERS -> 0;
                        default -> throw new RefusedException(verdict);
                    };
                })
                .sum();
    }

    /** {@linkplain ClosedSpace#tend Tends} a closed space's keys. Call it after reading. */
    public void tend() {
        closed.ifPresent(ClosedSpace::tend);
    }

    private Found open(String key, SpaceRecord found) {
        return new Found(
                key,
                found,
                closed.map(keys -> keys.open(key, found))
                        .orElseGet(() -> new ClosedSpace.Opened(
                                ClosedSpace.Legibility.READABLE,
                                Optional.of(found.content().value()))));
    }

    private Stream<Map.Entry<String, SpaceRecord>> stored(String prefix, boolean areLive) {
        return Stream.iterate(
                        partFrom(requireShort(prefix), FIRST_PART),
                        Optional::isPresent,
                        before -> before.flatMap(part -> part.range
                                .next()
                                .filter(next -> next.startsWith(prefix))
                                .flatMap(next ->
                                        partFrom(next, 8 * part.range.entries().size()))))
                .flatMap(Optional::stream)
                .flatMap(part -> part.range.entries().stream()
                        .filter(entry -> entry.getKey().startsWith(prefix)
                                && entry.getValue().isLiveAt(part.timeMillis) == areLive));
    }

    private Optional<Part> partFrom(String first, int limit) {
        var reading = client.read(
                        new Query.OfEntries<>(Sorts.RECORDS, space, first, Math.min(limit, Query.OfEntries.MAX_LIMIT)))
                .join();
        return reading.value().map(range -> new Part(range, reading.block().timeMillis()));
    }

    private static String requireShort(String key) {
        require(key.getBytes(UTF_8).length <= RecordWrite.MAX_KEY_BYTES, "a record's key has at most 100 bytes");
        return key;
    }
}
