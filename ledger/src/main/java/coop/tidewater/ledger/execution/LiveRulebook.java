package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.BlockRules;
import coop.tidewater.ledger.rules.CertifiedRecords;
import coop.tidewater.ledger.rules.LedgerRules;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Touches;
import coop.tidewater.ledger.rules.quotas.Charge;
import coop.tidewater.ledger.rules.quotas.QuotaCheck;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.history.Sealing;
import coop.tidewater.protocol.roster.Histories;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.NumberPage;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.StateTable;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/** The rules of version 4 and of every later one. */
final class LiveRulebook implements Rulebook {
    @Override
    public boolean reads(Action action) {
        return true;
    }

    @Override
    public Standing standing(Action action, Histories histories, CertifiedRecords records) {
        return Standing.of(
                action,
                records.get(StateTable.ACCOUNTS, action.signer())
                        .map(signer -> NumberedAccount.of(signer, action.number(), pagesIn(records))),
                records.timeMillis(),
                histories);
    }

    @Override
    public Optional<QuotaCheck> quotas(Action action, CertifiedRecords records) {
        return records.get(StateTable.ACCOUNTS, action.signer())
                .map(signer -> new Charge(
                        action,
                        signer,
                        records.get(StateTable.COOPS, signer.coop()).orElseThrow(),
                        records.governance(),
                        pagesIn(records),
                        LedgerRules.memoryFor(action, signer),
                        () -> periodsIn(records)
                                .isReleaseDue(records.governance().archives()),
                        records.timeMillis()));
    }

    private static LongFunction<NumberPage> pagesIn(CertifiedRecords records) {
        return number -> records.get(StateTable.NUMBER_PAGES, number).orElseThrow();
    }

    private static Periods periodsIn(CertifiedRecords records) {
        return new Periods(
                records.get(StateTable.SEALING, 0).orElseGet(() -> Sealing.beginning(Archives.NONE, 0)),
                number -> records.get(StateTable.PERIODS, number).orElseThrow());
    }

    @Override
    public RoundTouches ration(List<CheckedEvent> events, long judgeMillis, Records records, BlockContext block) {
        var touches = new Touches(records.accounts()::get, records.spaces()::get, block.timeMillis(), block.mends());
        return RoundTouches.of(
                events,
                touches,
                block.height(),
                block.timeMillis() - block.last().timeMillis());
    }

    @Override
    public BlockRules open(Records records, BlockContext block) {
        return new LedgerRules(records, block);
    }
}
