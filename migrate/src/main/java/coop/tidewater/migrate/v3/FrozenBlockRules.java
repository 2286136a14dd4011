package coop.tidewater.migrate.v3;

import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.BlockRules;
import coop.tidewater.migrate.v3.ledger.rules.Conversion;
import coop.tidewater.migrate.v3.ledger.rules.LedgerRules;
import coop.tidewater.migrate.v3.ledger.rules.Stall;
import coop.tidewater.migrate.v3.ledger.rules.VersionEnds;
import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.wire.Decoder;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One block under version 2 or 3, or the restart that ends version 1. */
final class FrozenBlockRules implements BlockRules {
    /** A network of this name is stopped for days, so these versions count its stalls as time. */
    private static final String DEMO = "Demo";

    private final FrozenRecords records;
    private final BlockContext block;

    /** They read the state as they are made, so not before it is converted. */
    private @Nullable LedgerRules rules;

    private boolean hasPutOffDelays;
    private boolean hasPlacedAny;

    FrozenBlockRules(FrozenRecords records, BlockContext block) {
        this.records = records;
        this.block = block;
    }

    @Override
    public void begin() {
        long timeMillis = block.timeMillis();
        long lastMillis = block.last().timeMillis();
        var ends = new VersionEnds(
                block.versionEnds().firstMillis(), block.versionEnds().secondMillis());
        if (Conversion.isDue(records)) {
            Conversion.run(records, timeMillis);
        }
        if (records.version() > Version.FIRST && lastMillis == ends.firstMillis()) {
            Conversion.goOn(records, ends.firstMillis(), timeMillis);
        }
        records.flushAll();
        hasPutOffDelays = !block.genesis().name().equals(DEMO) && Stall.putOffDelays(records, lastMillis, timeMillis);
        rules = new LedgerRules(
                records, block.genesis().discipline(), block.committee(), block.height(), timeMillis, ends);
        records.flush();
    }

    private LedgerRules rules() {
        return Objects.requireNonNull(rules);
    }

    @Override
    public Optional<Outcome> apply(Action action) {
        Optional<Outcome> outcome = rules().apply(Twins.frozen(action)).map(Twins::live);
        hasPlacedAny |= outcome.isPresent();
        return outcome;
    }

    @Override
    public void endWave() {
        records.flushAccounts();
    }

    @Override
    public boolean hear(Evidence evidence) {
        return rules().hear(evidence);
    }

    @Override
    public boolean hear(Hold hold) {
        return rules().hear(Twins.as(hold::encode, coop.tidewater.migrate.v3.protocol.history.Hold::decode));
    }

    @Override
    public Optional<Ruling> close() {
        Optional<Ruling> ruling = rules().close().map(old -> Decoder.whole(old.bytes(), Ruling::decode));
        records.flushAll();
        return hasPutOffDelays && !hasPlacedAny && ruling.isEmpty()
                ? Optional.of(Ruling.ofUpkeep(block.height()))
                : ruling;
    }

    @Override
    public void keepHistory(int positions) {
        rules().keepHistory(block.last().position(), block.last().timeMillis(), positions);
        records.flushAll();
    }

    @Override
    public Ruling restart(Hash nonce) {
        Ruling ruling = Decoder.whole(rules().restart().bytes(), Ruling::decode);
        records.flushAll();
        return ruling;
    }
}
