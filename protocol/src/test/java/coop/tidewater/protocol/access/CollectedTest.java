package coop.tidewater.protocol.access;

import static coop.tidewater.protocol.access.Collected.Known.SETTLED;
import static coop.tidewater.protocol.access.Collected.Known.UNKNOWN;
import static coop.tidewater.protocol.access.Collected.Known.UNSETTLED;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CollectedTest {
    private static final PublicKey KEY = PublicKey.of(new byte[PublicKey.BYTES]);
    private static final long MONTH = 684;

    @Test
    void aMarkOfVersion2IsOfAnEndedRentOnlyIfItsMandateIsGoneAndThatLandlordWasPaid() {
        Access plain = Access.of(SigningKey.generate().publicKey());
        Access renting = plain.withMandate(
                "Rent", Optional.of(new Mandate.Monthly(plain.keys().getFirst(), "Rent", 7, 50, 5)));
        Collected settled = ofVersion2("Rent", 7, 4);

        assertThat(List.of(
                        settled.hasEndedBesides("Studio", 7, 4, plain, () -> true),
                        settled.hasEndedBesides("Studio", 8, 4, plain, () -> false),
                        settled.hasEndedBesides("Studio", 7, 4, renting, () -> true)))
                .containsExactly(true, false, false);
    }

    @Test
    void aMonthThatVersion1PaidStaysPaidUnderAnotherSpelling() {
        int spelt = (int) (Hash.of(new Encoder().text("Rent").varint(9)).first() >>> 40);
        var collected = new Collected(MONTH, List.of((long) spelt));
        Access ended = Access.of(KEY);
        Access standing = ended.carrying(new Motion.Grant(monthly("Rent")));

        assertThat(collected.of("rent", 9, MONTH, standing)).isEqualTo(SETTLED);
        assertThat(collected.explainedBy(standing).of("rent", 9, MONTH, ended)).isEqualTo(SETTLED);
    }

    @Test
    void aMarkOfVersion1NeverCallsAnotherRentPaid() {
        int spelt = (int) (Hash.of(new Encoder().text("Rent").varint(9)).first() >>> 40);
        var collected = new Collected(MONTH, List.of((long) spelt));
        Access ended = Access.of(KEY);
        Access standing = ended.carrying(new Motion.Grant(monthly("Rent")));

        assertThat(collected.explainedBy(standing).of("Studio", 8, MONTH, ended))
                .isEqualTo(UNSETTLED);
        assertThat(collected.of("Rent", 9, MONTH, ended)).isEqualTo(SETTLED);
        assertThat(collected.of("Studio", 8, MONTH, ended))
                .as("nothing explains it")
                .isEqualTo(UNKNOWN);
        assertThat(collected.of("Studio", 8, MONTH + 1, ended)).isEqualTo(UNSETTLED);
    }

    @Test
    void bothMonthsThatCanBeOpenAreKnown() {
        Access none = Access.of(KEY);
        long earlier = 1L << 25;
        var collected = new Collected(
                MONTH + 1,
                List.of(
                        earlier | ofVersion2("Rent", 9, MONTH).marks().getFirst(),
                        markOfVersion3("Gas", 8),
                        earlier | markOfVersion3("Shed", 9)));

        assertThat(Stream.of("Rent", "shed", "Gas").map(name -> collected.of(name, 9, MONTH, none)))
                .containsExactly(SETTLED, SETTLED, UNSETTLED);
        assertThat(Stream.of("Rent", "Gas").map(name -> collected.of(name, 8, MONTH + 1, none)))
                .containsExactly(UNSETTLED, SETTLED);
        assertThat(collected.of("Rent", 9, MONTH - 1, none)).isEqualTo(UNKNOWN);
    }

    private static long markOfVersion3(String name, long recipient) {
        return (recipient + 1) << 26 | ClaimKey.markOf(name) >>> 40;
    }

    private static Collected ofVersion2(String name, long recipient, long month) {
        long hash = Hash.of(new Encoder().text(PaymentName.fold(name)).varint(recipient))
                        .first()
                >>> 40;
        return new Collected(month, List.of(1L << 24 | hash));
    }

    private static Mandate.Monthly monthly(String name) {
        return new Mandate.Monthly(KEY, name, 9, 30, MONTH);
    }
}
