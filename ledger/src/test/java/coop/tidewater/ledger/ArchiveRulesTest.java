package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.OverQuota;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Reach;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ArchiveRulesTest {
    private static final String ADDRESS = "https://archive.example.coop";
    private static final long AUTHOR = 3;
    private static final Operation POST = Operation.Publish.unsalted(Town.COMMONS, new byte[10_000]);

    private Town town = new Town(Budget.BASE.withDiskBytes(25_000, 1000));
    private Ledger ledger = town.open();

    @Test
    void byAVoteHistoryIsReleasedOnlyAsFarAsEnoughArchivesAttest() {
        list(0, 1, 2, 3);
        sealRequiring(3);
        assertThat(attest(0, 9, 1)).isEqualTo(Verdict.DONE);
        attest(1, 7, 0);
        assertThat(released()).isEqualTo(Reach.NOTHING);
        attest(2, 5, 1);
        assertThat(released()).isEqualTo(new Reach(5, 0));
        attest(3, 8, 1);
        assertThat(released()).isEqualTo(new Reach(7, 1));
        attest(0, 0, 0);
        assertThat(released()).as("what is dropped cannot be called back").isEqualTo(new Reach(7, 1));

        assertThat(attest(0, ledger.applied().height() + 1, 0)).isEqualTo(Verdict.BEYOND_THE_HISTORY);
        assertThat(attest(0, 0, 2)).isEqualTo(Verdict.BEYOND_THE_HISTORY);
        assertThat(town.vote(ledger, new Change.SetArchive(Town.operator(3), "")))
                .isEqualTo(Verdict.DONE);
        assertThat(attest(3, 8, 1)).isEqualTo(Verdict.NOT_AN_ARCHIVE);
    }

    @Test
    void archivesReleaseNothingThatIsNotSealed() {
        list(0, 1, 2, 3);
        pass(new Change.RequireArchives(1));
        IntStream.range(0, 4).forEach(seat -> assertThat(attest(seat, 9, 1)).isEqualTo(Verdict.DONE));
        assertThat(released()).isEqualTo(Reach.NOTHING);
    }

    @Test
    void whatIsSealedIsReleasedWithTheNextActionAndRoomComesBackWithTheSealAfter() {
        fillTheRoom();
        town.seal(ledger, new Reach(32, 1));
        assertThat(released()).isEqualTo(Reach.NOTHING);

        list(0);
        assertThat(released()).isEqualTo(new Reach(32, 1));
        town.seal(ledger, new Reach(64, 1));
        list(1);
        assertThat(refusal(POST)).isEmpty();
        assertThat(refusal(new Operation.Leave(Town.COMMONS))).isEmpty();
    }

    @Test
    void roomComesBackThoughNobodyElseActs() {
        fillTheRoom();
        town.seal(ledger, new Reach(32, 1));
        assertThat(refusal(POST)).isEmpty();
        assertThat(town.perform(ledger, AUTHOR, POST).succeeded()).isTrue();
        assertThat(refusal(POST)).as("until what was tallied is sealed").contains(Quota.POSTS);

        town.seal(ledger, new Reach(64, 1));
        for (int post = 0; post < 2; post++) {
            assertThat(refusal(POST)).isEmpty();
            assertThat(town.perform(ledger, AUTHOR, POST).succeeded()).isTrue();
        }
    }

    @Test
    @ExpectedToFail(value = "bug-core3-1: room takes two releases to come back", withExceptions = AssertionError.class)
    void andWithTheFirstReleaseOfWhatHadTakenIt() {
        fillTheRoom();
        town.seal(ledger, new Reach(32, 1));
        town.perform(ledger, AUTHOR, POST);

        assertThat(refusal(POST)).isEmpty();
    }

    @Test
    void aVoteCanDoWithoutArchivesAgain() {
        sealRequiring(1);
        list(0);
        assertThat(released()).isEqualTo(Reach.NOTHING);

        pass(new Change.RequireArchives(0));
        assertThat(released()).isEqualTo(new Reach(32, 1));
    }

    /** Liars who are unseated are no longer among the third that the smaller roster allows for. */
    @Test
    void theArchiveOfACoopThatHasLeftDoesNotCount() {
        foundWithSeats(5);
        list(0, 1, 4);
        pass(new Change.Remove(4));
        sealRequiring(3);
        IntStream.of(0, 1, 4).forEach(seat -> assertThat(attest(seat, 9, 1)).isEqualTo(Verdict.DONE));
        assertThat(released()).isEqualTo(Reach.NOTHING);
    }

    @Test
    void anAttestationCountsOnlyInTheEpochThatItNames() {
        list(0);
        sealRequiring(1);
        EpochId beforeRescue = ledger.committee().id();
        ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));
        var abandoned = new EpochId(ledger.roster().epoch(), Hash.ZERO);
        var held = new Reach(5, 1);

        assertThat(List.of(
                        new Operation.Attest(beforeRescue, held),
                        new Operation.Attest(abandoned, held),
                        new Operation.LegacyAttest(held)))
                .map(stale -> town.perform(ledger, Town.operator(0), stale).verdict())
                .containsOnly(Verdict.ANOTHER_EPOCH);
        assertThat(released()).isEqualTo(Reach.NOTHING);
        attest(0, 5, 1);
        assertThat(released()).isEqualTo(held);
    }

    @Test
    void aCoopCountsOnce() {
        assertThat(town.vote(ledger, new Change.SetArchive(4, ADDRESS))).isEqualTo(Verdict.DONE);
        assertThat(town.vote(ledger, new Change.SetArchive(5, ADDRESS))).isEqualTo(Verdict.COOP_HAS_AN_ARCHIVE);
    }

    @Test
    void anArchiveAttestsThoughItsCoopHasNoRoom() {
        town.vote(ledger, new Change.SetArchive(4, ADDRESS));
        fillTheRoom();
        sealRequiring(1);
        town.perform(ledger, 4, new Operation.Attest(ledger.committee().id(), new Reach(9, 1)));
        assertThat(released()).isEqualTo(new Reach(9, 1));
    }

    @Test
    void aVoteReleasesWhatNoArchiveHolds() {
        fillTheRoom();
        assertThat(town.vote(ledger, new Change.ReleaseHistory())).isEqualTo(Verdict.DONE);
        assertThat(released()).isEqualTo(new Reach(ledger.applied().height(), 1));
        assertThat(refusal(POST)).isEmpty();
    }

    private void sealRequiring(int archives) {
        pass(new Change.RequireArchives(archives));
        town.seal(ledger, new Reach(32, 1));
    }

    private void fillTheRoom() {
        IntStream.range(0, 3).forEach(_ -> town.perform(ledger, AUTHOR, POST));
        assertThat(refusal(POST)).contains(Quota.POSTS);
        assertThat(refusal(new Operation.Leave(Town.COMMONS))).isEmpty();
        IntStream.range(0, 10).forEach(_ -> town.perform(ledger, AUTHOR, new Operation.Transfer(1, 1)));
        assertThat(refusal(new Operation.Leave(Town.COMMONS))).contains(Quota.HISTORY);
        assertThat(refusal(new Operation.Transfer(1, 1)))
                .as("the reserve pays the rent")
                .isEmpty();
    }

    private Optional<Quota> refusal(Operation operation) {
        return ledger.overQuota(town.action(AUTHOR, operation)).map(OverQuota::quota);
    }

    private void foundWithSeats(int seats) {
        town = new Town(seats, Genesis.Discipline.STANDARD);
        ledger = town.open();
    }

    private void pass(Change change) {
        long proposal = ledger.governance().proposalCount();
        town.perform(ledger, Town.operator(0), new Operation.Propose(change));
        IntStream.range(1, ledger.roster().supermajority())
                .forEach(seat -> town.perform(ledger, Town.operator(seat), new Operation.Approve(proposal, change)));
        assertThat(town.perform(ledger, Town.operator(0), new Operation.Enact(proposal, change))
                        .verdict())
                .isEqualTo(Verdict.DONE);
    }

    private void list(int... seats) {
        IntStream.of(seats).forEach(seat -> pass(new Change.SetArchive(Town.operator(seat), ADDRESS)));
    }

    private Verdict attest(int seat, long height, long pages) {
        return town.perform(
                        ledger,
                        Town.operator(seat),
                        new Operation.Attest(ledger.committee().id(), new Reach(height, pages)))
                .verdict();
    }

    private Reach released() {
        return ledger.governance().archives().released();
    }
}
