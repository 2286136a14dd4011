package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.CoopCredit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The members' co-op has a ceiling and no seat, and all its accounts close. */
class LastAccountTest {
    @ParameterizedTest
    @ValueSource(ints = {Version.SECOND, Version.THIRD})
    void itsRecordStillReadsAndTheLedgerGoesOn(int version) {
        Town town = Town.inVersion(version);
        Ledger ledger = town.open();
        assertThat(town.vote(ledger, new Change.SetCeiling(List.of(Town.COOP), 500)))
                .isEqualTo(DONE);

        LongStream.range(0, Town.MEMBERS).forEach(member -> close(town, ledger, member));

        Coop emptied = Town.read(ledger, new Query.OfCoop(Town.COOP)).orElseThrow();
        assertThat(emptied.tree()).isEmpty();
        assertThat(emptied.backing()).isEqualTo(new CoopCredit(500, 0));
        assertThat(List.of(
                        town.vote(ledger, new Change.Issue(Town.operator(0), 1)),
                        town.vote(ledger, new Change.ScaleBudgets(Quota.MEMORY, 200)),
                        town.perform(ledger, 1, new Operation.Transfer(Town.operator(0), 1))
                                .verdict()))
                .containsOnly(DONE);
    }

    private static void close(Town town, Ledger ledger, long member) {
        var wish = new Mandate.Departure(Town.keyOf(member).publicKey(), OptionalInt.empty());
        town.perform(ledger, member, new Operation.Vote(member, new Motion.Grant(wish)));
        town.pass(Duration.ofDays(30).toMillis());
        Optional<Verdict> closed =
                town.attempt(ledger, member, Town.keyOf(member), new Depart(member, OptionalInt.empty()));
        assertThat(closed).contains(DONE);
    }
}
