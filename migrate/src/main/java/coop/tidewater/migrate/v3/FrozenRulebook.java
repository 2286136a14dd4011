package coop.tidewater.migrate.v3;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.execution.RoundTouches;
import coop.tidewater.ledger.execution.Rulebook;
import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.BlockRules;
import coop.tidewater.ledger.rules.CertifiedRecords;
import coop.tidewater.ledger.rules.Places;
import coop.tidewater.ledger.rules.Places.Touch;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.quotas.QuotaCheck;
import coop.tidewater.ledger.rules.quotas.TouchRation;
import coop.tidewater.migrate.v3.ledger.RoundTouches.Carried;
import coop.tidewater.migrate.v3.ledger.rules.Charge;
import coop.tidewater.migrate.v3.ledger.rules.LateBallots;
import coop.tidewater.migrate.v3.ledger.rules.LedgerRules;
import coop.tidewater.migrate.v3.ledger.rules.Touches;
import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.history.Periods;
import coop.tidewater.migrate.v3.protocol.history.Sealing;
import coop.tidewater.migrate.v3.protocol.state.Archives;
import coop.tidewater.migrate.v3.protocol.state.Governance;
import coop.tidewater.migrate.v3.protocol.state.NumberPage;
import coop.tidewater.migrate.v3.protocol.state.NumberedAccount;
import coop.tidewater.migrate.v3.protocol.state.StateRecord;
import coop.tidewater.migrate.v3.protocol.state.StateTable;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.quota.OverQuota;
import coop.tidewater.protocol.roster.Histories;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** The frozen rules of one version. */
public final class FrozenRulebook implements Rulebook {
    /** What {@code META-INF/services} names. */
    public static final class Service implements Rulebook.Frozen {
        @Override
        public Rulebook of(int version) {
            return new FrozenRulebook(version);
        }
    }

    private final int version;
    private final Twins.LastGovernance ofBlocks = new Twins.LastGovernance();
    private final Twins.LastGovernance certified = new Twins.LastGovernance();

    private FrozenRulebook(int version) {
        this.version = version;
    }

    @Override
    public boolean reads(Action action) {
        return Twins.frozenIfReadable(action).isPresent();
    }

    /** Whether those are the bytes of an action of versions 2 and 3. */
    public static boolean isReadable(byte[] action) {
        try {
            var _ = coop.tidewater.migrate.v3.protocol.action.Action.of(action, action, Hash.ZERO);
            return true;
        } catch (MalformedException ofALaterVersion) {
            return false;
        }
    }

    @Override
    public Standing standing(Action action, Histories histories, CertifiedRecords records) {
        var frozen = Twins.frozenIfReadable(action).orElse(null);
        if (frozen == null) {
            return Standing.OPEN; // It may yet take a position, after the upgrade.
        }
        return Standing.valueOf(coop.tidewater.migrate.v3.protocol.action.Standing.of(
                        frozen,
                        get(records, StateTable.ACCOUNTS, action.signer())
                                .map(signer -> NumberedAccount.of(signer, action.number(), pagesIn(records))),
                        records.timeMillis(),
                        version)
                .name());
    }

    @Override
    public Optional<QuotaCheck> quotas(Action live, CertifiedRecords records) {
        var action = Twins.frozenIfReadable(live).orElse(null);
        if (action == null) {
            return Optional.empty();
        }
        Governance governance = certified.of(records.governance());
        return get(records, StateTable.ACCOUNTS, action.signer())
                .map(signer -> new FrozenCheck(new Charge(
                        action,
                        signer,
                        get(records, StateTable.COOPS, signer.coop()).orElseThrow(),
                        governance,
                        pagesIn(records),
                        LedgerRules.memoryFor(action, signer),
                        () -> periodsIn(records).isReleaseDue(governance.archives()),
                        records.timeMillis(),
                        version)));
    }

    private record FrozenCheck(Charge charge) implements QuotaCheck {
        @Override
        public Optional<OverQuota> refusal() {
            return charge.refusal().map(old -> Twins.as(old::encode, OverQuota::decode));
        }

        @Override
        public Optional<OverQuota> obstacle() {
            return charge.obstacle().map(old -> Twins.as(old::encode, OverQuota::decode));
        }
    }

    private static <T extends StateRecord> Optional<T> get(CertifiedRecords records, StateTable<T> table, long number) {
        return records.getAs(FrozenRecords.liveTableOf(table), number, table.decoder());
    }

    private static LongFunction<NumberPage> pagesIn(CertifiedRecords records) {
        return number -> get(records, StateTable.NUMBER_PAGES, number).orElseThrow();
    }

    private static Periods periodsIn(CertifiedRecords records) {
        return new Periods(
                get(records, StateTable.SEALING, 0).orElseGet(() -> Sealing.beginning(Archives.NONE, 0)),
                number -> get(records, StateTable.PERIODS, number).orElseThrow());
    }

    @Override
    public RoundTouches ration(List<CheckedEvent> events, long judgeMillis, Records live, BlockContext block) {
        var records = new FrozenRecords(live, version, ofBlocks);
        List<Carried> carried = events.stream()
                .map(event -> new Carried(
                        event.creator(),
                        event.timeMillis(),
                        event.actions().stream().map(Twins::frozen).toList()))
                .toList();
        var touches = new Touches(records.accounts()::get, records.spaces()::get, block.timeMillis(), version);
        var rationed = coop.tidewater.migrate.v3.ledger.RoundTouches.of(
                carried,
                touches,
                block.height(),
                block.timeMillis() - block.last().timeMillis());
        if (version >= Version.THIRD) {
            rationed.deferLateBallots(carried, new LateBallots(records, block.timeMillis(), judgeMillis));
        }
        List<Action> actions =
                events.stream().flatMap(event -> event.actions().stream()).toList();
        return new RoundTouches(
                rationed.claims().stream()
                        .map(claim -> new TouchRation.Claim(
                                claim.place(),
                                claim.creator(),
                                claim.coop(),
                                actions.get(claim.place()),
                                new Places.Many(claim.touches(), () -> asLive(touches.of(claim.action())))))
                        .toList(),
                rationed.deferred());
    }

    private static Stream<Touch> asLive(List<Touches.Touch> touches) {
        return touches.stream().map(old -> new Touch(old.owner(), old.key(), old.following()));
    }

    @Override
    public BlockRules open(Records live, BlockContext block) {
        return new FrozenBlockRules(new FrozenRecords(live, version, ofBlocks), block);
    }
}
