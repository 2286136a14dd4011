package coop.tidewater.replica.host;

import static coop.tidewater.replica.Tuning.LONGEST_REST_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VotingOnlyTest {
    private final VotingOnly votingOnly = new VotingOnly();
    private long nowMillis;
    private double busyShare = 0.3;
    private boolean mayShed = true;
    private boolean areTooMany;
    private boolean isLate;
    private boolean isLevel = true;
    private boolean lacksMajority;

    @Test
    void aStarvedNodeGivesUpItsLedgerInHalfASecond() {
        starve();

        assertThat(votingOnly.mode()).isEqualTo(Mode.RESTING);
    }

    @Test
    void anOverloadOfAllMakesNobodyLate() {
        busyShare = 1;

        assertThat(modesIn(60_000)).containsOnly(Mode.FULL);
    }

    @Test
    void aSlowLinkIsNoReason() {
        isLate = true;

        assertThat(modesIn(60_000)).containsOnly(Mode.FULL);
    }

    @Test
    void norIsALedgerThatLags() {
        isLevel = false;

        assertThat(modesIn(60_000)).containsOnly(Mode.FULL);
    }

    @Test
    void norIsOneLongPause() {
        isLate = true;
        nowMillis += 3_000;
        votingOnly.wasBusy(1, 3_000);
        sweep();

        assertThat(votingOnly.mode()).isEqualTo(Mode.FULL);
    }

    @Test
    void nobodyShedsWithoutLedgersToSpare() {
        mayShed = false;
        starve();

        assertThat(modesIn(60_000)).containsOnly(Mode.FULL);
    }

    @Test
    void whereTooManyHaveBegunAllButThoseWhoAreLateEnd() {
        starve();
        mayShed = false;
        areTooMany = true;
        assertThat(modesIn(5_000)).containsOnly(Mode.RESTING);

        isLate = false;
        modesIn(500);
        assertThat(votingOnly.mode()).isEqualTo(Mode.FULL);
    }

    @Test
    void itServesAgainOnlyWithALevelLedger() {
        starve();
        relieve();
        isLevel = false;
        modesIn(500);
        assertThat(modesIn(9_000)).containsOnly(Mode.FOLLOWING);
        modesIn(500);
        assertThat(modesIn(60_000)).containsOnly(Mode.CATCHING_UP);

        isLevel = true;
        assertThat(millisUntilFull()).isEqualTo(2_000);
    }

    @Test
    void eachReturnThatFailsPutsTheNextOff() {
        for (long expected : new long[] {2_000, 4_000, 8_000, 10_000}) {
            starve();
            relieve();
            assertThat(millisUntilFull()).isEqualTo(expected);
        }
    }

    @Test
    void itExecutesWhenABlockLacksAMajorityAndGoesOnWhileThatHelps() {
        starve();
        lacksMajority = true;
        assertThat(modesIn(100)).containsOnly(Mode.EXECUTING);

        lacksMajority = false;
        assertThat(modesIn(9_000)).containsOnly(Mode.EXECUTING);

        isLevel = false;
        assertThat(modesIn(100)).containsOnly(Mode.RESTING);
    }

    @Test
    void aThreadThatIsBusyButOnTimeLeavesALevelLedgerToExecute() {
        starve();
        relieve();
        busyShare = 0.8;
        modesIn(400);

        assertThat(modesIn(60_000)).containsOnly(Mode.EXECUTING);
    }

    @Test
    void itsLedgerDoesNotRestForGood() {
        starve();
        isLevel = false;

        assertThat(modesIn(LONGEST_REST_MILLIS)).containsOnly(Mode.RESTING);
        assertThat(modesIn(LONGEST_REST_MILLIS / 2)).containsOnly(Mode.CATCHING_UP);
    }

    private void starve() {
        busyShare = 1;
        isLate = true;
        modesIn(500);
    }

    private void relieve() {
        busyShare = 0.3;
        isLate = false;
    }

    private long millisUntilFull() {
        long beganMillis = nowMillis;
        while (votingOnly.mode().isVotingOnly() && nowMillis < beganMillis + 60_000) {
            modesIn(SWEEP_MILLIS);
        }
        return nowMillis - beganMillis;
    }

    private Set<Mode> modesIn(long millis) {
        Set<Mode> modes = EnumSet.noneOf(Mode.class);
        for (long passed = 0; passed < millis; passed += SWEEP_MILLIS) {
            nowMillis += SWEEP_MILLIS;
            votingOnly.wasBusy(busyShare, SWEEP_MILLIS);
            sweep();
            modes.add(votingOnly.mode());
        }
        return modes;
    }

    private void sweep() {
        votingOnly.sweep(
                nowMillis, new VotingOnly.Signs(mayShed, areTooMany, isLate, false, isLevel, lacksMajority, true));
    }
}
