package coop.tidewater.ledger.rules.quotas;

import coop.tidewater.protocol.quota.OverQuota;
import java.util.Optional;

/** What the quotas say to one action. */
public interface QuotaCheck {
    /** Why an entry node should not take the action, if it should not. */
    Optional<OverQuota> refusal();

    /** Why the rules would give it no position, if they would not. */
    Optional<OverQuota> obstacle();
}
