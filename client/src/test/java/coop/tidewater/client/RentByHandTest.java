package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.payments.RentByHand;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RentByHandTest {
    private static final PublicKey KEY = SigningKey.fromSeed(new byte[32]).publicKey();
    private static final long MONTHS_END_MILLIS =
            Instant.parse("2027-01-31T20:00:00Z").toEpochMilli();

    @ParameterizedTest
    @CsvSource({
        "America/Los_Angeles, 2027-01, rent, 300, false",
        "America/Los_Angeles, 2027-02, rent, 300, true",
        "America/Los_Angeles, 2027-02, Deposit, 300, true",
        "UTC, 2027-01, January, 300, true",
        "UTC, 2027-01, RENT, 150, false",
        "UTC, 2027-01, Deposit, 600, false",
        "Pacific/Auckland, 2027-01, rent, 300, true",
        "Pacific/Auckland, 2027-02, rent, 300, false",
        "UTC, 2027-01, '', 300, true",
        "UTC, 2027-02, '', 300, true",
        "UTC, 2027-01, '', 299, false",
        "UTC, 2027-06, '', 300, false"
    })
    void aTransferIsMistakenUnlessTheLedgerCountsItAsItsPayerWould(
            ZoneId zone, YearMonth firstUnpaid, String reference, long amount, boolean isMistaken) {
        var rent = new Mandate.Monthly(KEY, "Rent", 1, 300, Months.number(firstUnpaid));
        Access payer = Access.of(KEY).carrying(new Motion.Grant(rent));
        var transfer = new Operation.Transfer(1, amount, reference);

        assertThat(RentByHand.mistakenFor(transfer, payer, MONTHS_END_MILLIS, zone)
                        .isPresent())
                .isEqualTo(isMistaken);
    }
}
