package coop.tidewater.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.ShareReferences;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.tree.Sorts;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SealedTransfersTest {
    private static final long PAYER = 4;
    private static final long PAYEE = 9;
    private static final Opening OPENING = Opening.of("Rent");

    private final Town town = new Town();
    private final Ledger ledger = town.open();

    @Test
    void onlyAPaymentThatIsDoneLeavesAnEnvelopeAndOnlyItsPartiesEraseThat() {
        assertThat(town.perform(ledger, PAYER, sealed(PAYEE, 101)).verdict()).isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        assertThat(town.perform(ledger, PAYER, sealed(1L << 62, 1)).verdict()).isEqualTo(Verdict.NO_SUCH_ACCOUNT);
        long post = Town.OLD_POSTS;
        for (long party : List.of(PAYER, PAYEE)) {
            assertThat(town.perform(ledger, PAYER, sealed(PAYEE, 5))).isEqualTo(Outcome.creating(post));
            assertThat(town.perform(ledger, Town.STEWARD, Town.erasure(ledger, post))
                            .verdict())
                    .isEqualTo(Verdict.NOT_THE_AUTHOR);
            assertThat(town.perform(ledger, party, Town.erasure(ledger, post))).isEqualTo(Outcome.DONE);
            assertThat(read(new Query.OfPost(post++)).isErased()).isTrue();
        }
        assertThat(read(new Query.OfAccount(PAYEE)).balance()).isEqualTo(Town.BALANCE + 10);
    }

    @Test
    void aRentThatItsSignerHasNotSeenStopsIt() {
        var rent = new Mandate.Monthly(
                Town.keyOf(PAYER).publicKey(), "Flat 1", PAYEE, 10, Months.at(town.nowMillis(), ZoneOffset.UTC));
        assertThat(perform(PAYER, new Operation.Vote(PAYER, new Motion.Grant(rent))))
                .isEqualTo(Verdict.DONE);
        assertThat(perform(PAYER, sealed(PAYEE, 5, "Flat 2"))).isEqualTo(Verdict.UNSEEN_NAME);
        assertThat(perform(PAYER, sealed(PAYEE, 5, "Flat 2", "flat1"))).isEqualTo(Verdict.DONE);
        assertThat(perform(PAYER, sealed(5, 5))).isEqualTo(Verdict.DONE);
    }

    @Test
    void soDoesAnInvoiceOrARefundWhetherOpenOrSettled() {
        change(PAYEE, ClaimChange.bill(PAYER, "Junk", 10, 0));
        change(PAYER, ClaimChange.decline(PAYEE, "Junk", 10));
        Stream.of(5L, ClaimKey.ANYBODY).forEach(other -> change(PAYEE, ClaimChange.bill(other, "Theirs", 10, 0)));
        assertThat(perform(PAYER, sealed(PAYEE, 1))).isEqualTo(Verdict.DONE);

        change(PAYEE, ClaimChange.bill(PAYER, "No. 7", 10, 0));
        assertThat(perform(PAYER, sealed(PAYEE, 10))).isEqualTo(Verdict.UNSEEN_NAME);
        assertThat(perform(PAYER, new Operation.Transfer(PAYEE, 10, "No. 7"))).isEqualTo(Verdict.DONE);
        assertThat(perform(PAYER, sealed(PAYEE, 10))).isEqualTo(Verdict.UNSEEN_NAME);
        assertThat(perform(PAYER, sealed(PAYEE, 1, "No. 7"))).isEqualTo(Verdict.DONE);

        change(PAYEE, ClaimChange.refund(PAYER, "No. 7", 4));
        assertThat(perform(PAYEE, sealed(PAYER, 4))).isEqualTo(Verdict.UNSEEN_NAME);
        assertThat(read(new Query.OfAccount(PAYEE)).balance()).isEqualTo(Town.BALANCE + 12);
    }

    @Test
    void noNameHidesBehindAsManyAsItCanList() {
        String[] names = IntStream.rangeClosed(0, SealedTransfer.MAX_NAMES)
                .mapToObj(number -> "No. " + number)
                .sorted(Comparator.comparing(name -> ClaimKey.of(PAYER, name, 0)))
                .toArray(String[]::new);
        Operation allButTheLast = sealed(PAYEE, 1, Arrays.copyOf(names, SealedTransfer.MAX_NAMES));
        for (String name : names) {
            assertThat(perform(PAYER, allButTheLast)).isEqualTo(Verdict.DONE);
            change(PAYEE, ClaimChange.bill(PAYER, name, 1, 0));
            change(PAYEE, ClaimChange.forgive(PAYER, name, ClaimKey.INVOICE, 1));
        }
        assertThat(perform(PAYER, allButTheLast)).isEqualTo(Verdict.UNSEEN_NAME);
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-95: an ended invoice is in none of its debtor's lists",
            withExceptions = AssertionError.class)
    void aPayerCanSealWithTheNamesInItsOwnLists() {
        change(PAYEE, ClaimChange.bill(PAYER, "No. 7", 1, 0));
        change(PAYEE, ClaimChange.forgive(PAYER, "No. 7", ClaimKey.INVOICE, 1));
        String[] seen = Stream.of(Sorts.DEBTS, Sorts.OFFERS)
                .flatMap(sort -> Town.list(ledger, sort, PAYER, ClaimKey.firstOf(PAYEE)).values().stream())
                .map(Claim::name)
                .toArray(String[]::new);

        assertThat(perform(PAYER, sealed(PAYEE, 1, seen))).isEqualTo(Verdict.DONE);
    }

    @Test
    void aTreasurysKeyCannotPaySo() {
        town.perform(
                ledger,
                PAYER,
                new Operation.Vote(PAYER, new Motion.Appoint(Board.ofOfficers(AccessTest.trustees(5, 6, 7), 2))));
        assertThat(town.perform(ledger, PAYER, sealed(PAYEE, 5)).verdict()).isEqualTo(Verdict.NO_MANDATE);
    }

    @Test
    void eachSendersSharesAreAChainThatOnlyItPaysFor() {
        long before = memoryOf(PAYER);
        long ofPayee = memoryOf(PAYEE);
        for (long sender : List.of(PAYER, Town.STEWARD, PAYER)) {
            town.perform(ledger, sender, new ShareReferences(envelopeFor(PAYEE)));
        }
        long newest = read(new Query.OfEntry<>(Sorts.SHARED_REFERENCES, PAYEE, PAYER));
        assertThat(read(new Query.OfPostRecord(newest)).previous()).isEqualTo(newest - 2);
        assertThat(List.of(memoryOf(PAYER), memoryOf(PAYEE))).containsExactly(before + 32, ofPayee);
        assertThat(town.perform(ledger, PAYER, new ShareReferences(envelopeFor(1L << 62)))
                        .verdict())
                .isEqualTo(Verdict.NO_SUCH_ACCOUNT);
    }

    @Test
    void neitherABlockNorEvidenceHoldsAnEnvelope() {
        for (Operation operation : List.of(
                sealed(PAYEE, 300), sealed(PAYEE, 1, "Flat 1", "No. 7"), new ShareReferences(envelopeFor(PAYEE)))) {
            Action whole = town.action(PAYER, operation);
            Action bare = Action.of(whole.bareBytes());
            assertThat(new String(bare.bytes(), UTF_8)).doesNotContain("ciphertext");
            assertThat(Payload.of(List.of(whole.toItem())).excerpt(0).item().bytes())
                    .isEqualTo(bare.bytes());
            assertThat(bare.wholeLength()).isEqualTo(whole.bytes().length);
            Hash network = ledger.genesis().hash();
            assertThat(List.of(whole.verifies(network), bare.isSigned(network), bare.verifies(network)))
                    .containsExactly(true, true, false);
        }
    }

    private Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    private void change(long signer, ClaimChange change) {
        assertThat(perform(signer, new Operation.ChangeClaim(signer, change))).isEqualTo(Verdict.DONE);
    }

    private static Operation sealed(long payee, long amount, String... otherNames) {
        return new SealedTransfer(
                amount,
                OPENING.commitment(),
                Stream.of(otherNames).map(ClaimKey::markOf).toList(),
                envelopeFor(payee));
    }

    private static Operation.Publish envelopeFor(long account) {
        return Operation.Publish.of(Post.mailboxOf(account), "ciphertext".getBytes(UTF_8));
    }

    private long memoryOf(long account) {
        return read(new Query.OfAccount(account)).usage().of(Quota.MEMORY);
    }

    private <T> T read(Query<T> query) {
        return ledger.read(query).open(query).orElseThrow();
    }
}
