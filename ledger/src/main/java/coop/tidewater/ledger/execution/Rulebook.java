package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.BlockRules;
import coop.tidewater.ledger.rules.CertifiedRecords;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.quotas.QuotaCheck;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.roster.Histories;
import coop.tidewater.protocol.roster.Roster;
import java.util.List;
import java.util.Optional;

/** All that one version of the protocol decides about actions. Beyond it, rules ask only for their version's mends. Any thread may use it. */
public interface Rulebook {
    /** Supplies those of earlier versions. The module {@code migrate} has them, and is found as a service, since it depends on this one. */
    interface Frozen {
        Rulebook of(int version);
    }

    static Rulebook of(Roster roster) {
        return Rulebooks.of(roster.version());
    }

    /** Whether this version has such an action at all. To its nodes any other is a forgery, so it must never be put into an event. */
    boolean reads(Action action);

    Standing standing(Action action, Histories histories, CertifiedRecords records);

    /** Empty if the signer has no account. */
    Optional<QuotaCheck> quotas(Action action, CertifiedRecords records);

    /**
     * Which of a round's actions its block tries. It changes nothing.
     *
     * @param judgeMillis the clock of the round's judge, which only version 3 reads
     */
    RoundTouches ration(List<CheckedEvent> events, long judgeMillis, Records records, BlockContext block);

    BlockRules open(Records records, BlockContext block);
}
