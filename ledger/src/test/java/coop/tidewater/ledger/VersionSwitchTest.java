package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which version's rules make a block. */
class VersionSwitchTest {
    /** Of the same co-op as account 0. */
    private static final long GUEST = 4;

    /** Version 2 knows no removal that keeps a ban, and takes it for that of a stranger. */
    private static final Operation REMOVAL = new Operation.Expel(Town.COMMONS, 3, false, true);

    @ParameterizedTest
    @ValueSource(ints = {Version.THIRD, Version.FOURTH, Version.FIFTH})
    void theBlockThatEnactsAnUpgradeKeepsItsRulesToItsEndAndTheNextHasTheNewOnes(int version) {
        Town town = Town.inVersion(Version.SECOND);
        Ledger ledger = town.open();
        var upgrade = new Change.Upgrade(version, 0);
        long proposal = town.perform(ledger, Town.operator(0), new Operation.Propose(upgrade))
                .created()
                .orElseThrow();
        town.perform(ledger, Town.operator(1), new Operation.Approve(proposal, upgrade));
        town.perform(ledger, Town.operator(2), new Operation.Approve(proposal, upgrade));

        Receipts last = town.order(
                ledger, town.action(Town.operator(0), new Operation.Enact(proposal, upgrade)), town.action(1, REMOVAL));

        assertThat(last.outcome(0).verdict()).isEqualTo(Verdict.DONE);
        assertThat(last.outcome(1).verdict()).isEqualTo(Verdict.NO_SUCH_ACCOUNT);
        assertThat(town.perform(ledger, 1, REMOVAL).verdict()).isEqualTo(Verdict.DONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {Version.SECOND, Version.THIRD})
    void onlyTheFirstBlockOfVersion4ConvertsAndSoTakesAPositionWithoutAnyAction(int version) {
        Town town = Town.inVersion(version);
        Ledger ledger = town.open();
        town.vote(ledger, new Change.Upgrade(Version.FOURTH, 0));

        assertThat(town.order(ledger).size()).isEqualTo(1);
        assertThat(town.order(ledger).size()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {Version.SECOND, Version.THIRD})
    void invitationsThatOnlyTheirGuestsCouldSeeAreListedInTheirSpaces(int version) {
        Town town = Town.inVersion(version);
        Ledger ledger = town.open();
        var spaces = new ArrayList<Long>();
        for (int count = 0; count <= Roles.MAX_IN_RECORD; count++) {
            long space = town.perform(ledger, 0, new Operation.CreateSpace("board", false))
                    .created()
                    .orElseThrow();
            town.perform(ledger, 0, new Operation.Invite(space, GUEST));
            spaces.add(space);
            if (count > 0 && count < Roles.MAX_IN_RECORD) {
                town.perform(ledger, GUEST, new Operation.Join(space));
            }
        }

        town.upgrade(ledger);

        assertThat(spaces.stream()
                        .filter(space -> Town.list(ledger, Sorts.INVITED, space).containsKey(GUEST)))
                .containsExactly(spaces.getFirst(), spaces.getLast());
        town.perform(ledger, GUEST, new Operation.Join(spaces.getLast()));
        assertThat(Town.list(ledger, Sorts.INVITED, spaces.getLast())).isEmpty();
    }

    @Test
    void norDoesOneThatGoesFromVersion4To5() {
        Town town = Town.inVersion(Version.FOURTH);
        Ledger ledger = town.open();

        assertThat(town.vote(ledger, new Change.Upgrade(Version.FIFTH, 0))).isEqualTo(Verdict.DONE);
        assertThat(town.order(ledger).size()).isZero();
    }

    @Test
    void aNodeThatIsStartedBetweenTheVoteAndTheFirstBlockConvertsOnceToo() {
        Town town = Town.inVersion(Version.THIRD);
        var disk = town.founded.copy();
        Ledger ledger = Ledger.open(town.genesis, disk);
        town.vote(ledger, new Change.Upgrade(Version.FOURTH, 0));

        for (int positions : new int[] {1, 0}) {
            ledger.close();
            disk = disk.copy();
            ledger = Ledger.open(town.genesis, disk);
            assertThat(town.order(ledger).size()).isEqualTo(positions);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Version.FOURTH, Version.FIFTH})
    void aNetworkThatIsFoundedUnderTheLiveRulesConvertsNothing(int version) {
        Town town = Town.inVersion(version);

        assertThat(town.genesis.roster().version()).isEqualTo(version);
        assertThat(town.order(town.open()).size()).isZero();
    }
}
