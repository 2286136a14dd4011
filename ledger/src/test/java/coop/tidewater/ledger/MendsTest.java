package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What version 5 makes of the bugs of version 4. {@link RecordedLivesTest} holds version 4 to what it made of them. */
class MendsTest extends BugsOfVersion4 {
    @BeforeEach
    void begin() {
        beginIn(Integer.getInteger("version", Version.FIFTH));
    }

    @Test
    void aPlainVoteOnHeldCreditsIsRefusedAndUsesUpNoApproval() {
        assertThat(releaseByAPlainVote()).isEqualTo(Verdict.UNFIT_CHANGE);

        var approved = (Motion.OfEscrow) ledger.account(TENANT)
                .orElseThrow()
                .accessAt(town.nowMillis())
                .votes()
                .getFirst()
                .motion();
        assertThat(perform(6, new Operation.SettleEscrow(TENANT, approved.payout())))
                .isEqualTo(DONE);
        assertThat(received()).isEqualTo(60);
    }
}
