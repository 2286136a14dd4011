package coop.tidewater.migrate.v3;

import coop.tidewater.migrate.v3.ledger.rules.Records;
import coop.tidewater.migrate.v3.protocol.state.StateRecord;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** One live array, in frozen types. The rules come back to a record many times, so each is recoded once between two flushes. */
final class FrozenArray<F extends StateRecord, L extends coop.tidewater.protocol.state.StateRecord>
        implements Records.Array<F> {
    /** Version 1's conversion passes over all records, which would not fit in the heap. */
    private static final int MAX_HELD = 1 << 12;

    private final Supplier<coop.tidewater.ledger.rules.Records.Array<L>> live;
    private final Function<Decoder, F> asFrozen;
    private final Function<Decoder, L> asLive;
    private final Encoder scratch = new Encoder();
    private Map<Long, F> held = new HashMap<>();
    private Map<Long, F> changed = new LinkedHashMap<>();

    FrozenArray(
            Supplier<coop.tidewater.ledger.rules.Records.Array<L>> live,
            Function<Decoder, F> asFrozen,
            Function<Decoder, L> asLive) {
        this.live = live;
        this.asFrozen = asFrozen;
        this.asLive = asLive;
    }

    @Override
    public long count() {
        return live.get().count();
    }

    @Override
    public Optional<F> get(long number) {
        F known = held.get(number);
        return known != null
                ? Optional.of(known)
                : live.get().getAs(number, asFrozen).map(found -> hold(number, found));
    }

    @Override
    public F peek(long number) {
        return Twins.as(live.get().peek(number)::encode, asFrozen);
    }

    @Override
    public void set(long number, F record) {
        changed.put(number, hold(number, record));
    }

    @Override
    public long add(F record) {
        return live.get().add(Twins.as(record::encode, asLive));
    }

    private F hold(long number, F record) {
        if (held.size() >= MAX_HELD) {
            flush();
        }
        held.put(number, record);
        return record;
    }

    void flush() {
        if (!held.isEmpty()) {
            changed.forEach((number, record) -> live.get().set(number, Twins.as(record::encode, scratch, asLive)));
            changed = new LinkedHashMap<>();
            held = new HashMap<>();
        }
    }
}
