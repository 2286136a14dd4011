package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.state.State;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Change;
import org.junit.jupiter.api.Test;

/** What the rules are told of a block's version. */
class VersionSwitchTest {
    private final Town town = Town.inVersion(Version.SECOND);
    private final Ledger ledger = town.open();
    private final State state = ledger.books().state();

    @Test
    void theBlockThatEnactsAnUpgradeKeepsItsVersionToItsEnd() {
        state.setGovernance(state.governance()
                .withRoster(new Roster(1, Version.THIRD, ledger.roster().seats())));

        assertThat(state.isSince(Version.SECOND)).isTrue();
        assertThat(state.isSince(Version.THIRD)).isFalse();
    }

    @Test
    void theNextHasTheNewOne() {
        assertThat(town.vote(ledger, new Change.Upgrade(Version.THIRD, 0))).isEqualTo(Verdict.DONE);

        assertThat(state.isSince(Version.THIRD)).isTrue();
    }
}
