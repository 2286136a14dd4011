package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The ledger itself ends an invitation, whatever program holds its key. */
class InvitationsTest {
    private static final long LIFE_SECONDS = 600;
    private static final SigningKey TICKET = Town.key("ticket");
    private static final SigningKey SECOND_TICKET = Town.key("second ticket");
    private static final SigningKey PHONE = Town.key("phone");

    private final Town town = new Town();
    private final Ledger ledger = town.open();
    private final long account = town.perform(ledger, Town.STEWARD, offer(TICKET, OptionalLong.empty()))
            .created()
            .orElseThrow();

    @Test
    void oneThatIsAcceptedInTimeLeavesAnOrdinaryAccountThatNoStewardCanOffer() {
        town.pass(1000 * LIFE_SECONDS - 1000);
        assertThat(accept(TICKET)).contains(Verdict.DONE);
        town.pass(1000 * LIFE_SECONDS);

        assertThat(town.attempt(ledger, account, PHONE, new Operation.Join(Town.COMMONS)))
                .contains(Verdict.DONE);
        assertThat(offerAgain(Town.STEWARD, account)).isEqualTo(Verdict.ALREADY_TAKEN);
    }

    @Test
    void oneThatHasLapsedTakesNothingAndItsCreditsWaitForTheNext() {
        town.perform(ledger, 1, new Operation.Transfer(account, 5));
        town.pass(1000 * LIFE_SECONDS + 1000);
        assertThat(accept(TICKET)).isEmpty();

        assertThat(offerAgain(Town.STEWARD, account)).isEqualTo(Verdict.DONE);

        assertThat(accept(SECOND_TICKET)).contains(Verdict.DONE);
        assertThat(town.attempt(ledger, account, PHONE, new Operation.Transfer(1, 5)))
                .contains(Verdict.DONE);
        assertThat(Town.read(ledger, new Query.OfAccount(account))
                        .orElseThrow()
                        .usage()
                        .of(Quota.MEMORY))
                .isZero();
    }

    /** A limit in the guarantees: a steward can name any key. */
    @Test
    void untilItIsUsedItsStewardCanTakeItsCredits() {
        town.perform(ledger, 1, new Operation.Transfer(account, 5));
        offerAgain(Town.STEWARD, account);
        accept(SECOND_TICKET);

        assertThat(town.attempt(ledger, account, PHONE, new Operation.Transfer(Town.STEWARD, 5)))
                .contains(Verdict.DONE);
    }

    @Test
    void noOtherStewardCanOfferItWhileItsMakerIsInOffice() {
        long maker = appoint("maker");
        long other = appoint("other");
        long waiting = other + 1;
        var again = offer(SECOND_TICKET, OptionalLong.of(waiting));
        town.attempt(ledger, maker, Town.key("maker"), offer(TICKET, OptionalLong.empty()));

        assertThat(town.attempt(ledger, other, Town.key("other"), again)).contains(Verdict.ANOTHER_STEWARD);
        town.pass(1000 * LIFE_SECONDS);
        assertThat(town.attempt(ledger, other, Town.key("other"), again)).contains(Verdict.ANOTHER_STEWARD);
        assertThat(ledger.account(waiting)
                        .flatMap(Account::extended)
                        .orElseThrow()
                        .shownToAll()
                        .offeredBy())
                .isEmpty();

        town.perform(ledger, Town.operator(0), new Operation.DismissSteward(maker));
        assertThat(town.attempt(ledger, other, Town.key("other"), again)).contains(Verdict.DONE);
    }

    @Test
    void aNewOneEndsTheOldAtOnce() {
        assertThat(offerAgain(Town.STEWARD, account)).isEqualTo(Verdict.DONE);

        assertThat(accept(TICKET)).isEmpty();
    }

    @Test
    void itsKeyCanNeitherSpendNorPutTheLapseOff() {
        town.perform(ledger, 1, new Operation.Transfer(account, 5));

        assertThat(List.of(
                        new Operation.Transfer(1, 5),
                        new Operation.Vote(account, Motion.WITHDRAW),
                        new Operation.Vote(account, Motion.HALT),
                        new Operation.AddKey(NewKey.forRotation(PHONE, account))))
                .allMatch(operation ->
                        town.attempt(ledger, account, TICKET, operation).isEmpty());
    }

    @Test
    void onlyAStewardOfItsCoopOffersAnAccountAndOnlyOneThatWaits() {
        SigningKey key = Town.key("another co-op's steward");
        long stranger = town.perform(ledger, Town.operator(0), new Operation.AppointSteward(NewKey.forEnrolment(key)))
                .created()
                .orElseThrow();

        assertThat(town.attempt(ledger, stranger, key, offer(SECOND_TICKET, OptionalLong.of(account))))
                .contains(Verdict.ANOTHER_COOP);
        assertThat(offerAgain(1, account)).isEqualTo(Verdict.NOT_A_STEWARD);
        assertThat(offerAgain(Town.STEWARD, 1_000)).isEqualTo(Verdict.NO_SUCH_ACCOUNT);
        assertThat(town.perform(ledger, 1, new Operation.Vote(1, Motion.LAPSE)).verdict())
                .isEqualTo(Verdict.UNFIT_CHANGE);
        assertThat(offerAgain(Town.STEWARD, 1)).isEqualTo(Verdict.ALREADY_TAKEN);
    }

    private long appoint(String name) {
        return town.perform(ledger, Town.operator(0), new Operation.AppointSteward(NewKey.forEnrolment(Town.key(name))))
                .created()
                .orElseThrow();
    }

    private Optional<Verdict> accept(SigningKey ticket) {
        return town.attempt(ledger, account, ticket, new Operation.RotateKey(NewKey.forRotation(PHONE, account)));
    }

    private Verdict offerAgain(long steward, long offered) {
        return town.perform(ledger, steward, offer(SECOND_TICKET, OptionalLong.of(offered)))
                .verdict();
    }

    private static Operation offer(SigningKey ticket, OptionalLong offered) {
        return new Operation.OfferAccount(NewKey.forEnrolment(ticket), LIFE_SECONDS, offered);
    }
}
