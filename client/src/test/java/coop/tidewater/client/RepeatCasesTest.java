package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.payments.PaymentId;
import coop.tidewater.client.payments.PaymentPlan;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.schedule.Escrow;
import java.nio.file.Path;
import java.time.Instant;
import java.time.YearMonth;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The TypeScript library is held to the same file, which says how to read it. */
class RepeatCasesTest {
    private static final JsonNode CASES = JsonMapper.shared().readTree(Path.of("../web/test/repeat-cases.json"));
    private static final long SIGNER = 4;
    private static final long PAYEE = 9;

    @Test
    void aPaymentHasOneIdentityAndNoOtherHasIt() {
        var all = new HashSet<PaymentId>();
        for (JsonNode group : CASES.get("identities")) {
            List<PaymentId> own = group.get("payments")
                    .valueStream()
                    .map(each -> PaymentId.of(SIGNER, operationOf(each)).orElseThrow())
                    .distinct()
                    .toList();
            assertThat(own).as("%s", group.get("title")).hasSize(1);
            all.addAll(own);
        }
        assertThat(all).isNotEmpty().hasSize(CASES.get("identities").size());
    }

    @Test
    void anEarlierPaymentWithThatIdentityMayBeForAnotherMonth() {
        assertThat(CASES.get("repeats")).isNotEmpty().allSatisfy(given -> {
            var part = (Operation.PayDebt) operationOf(given.get("payment"));
            var naming = given.get("byName").asBoolean() ? PaymentPlan.Naming.NAME : PaymentPlan.Naming.DEBT;
            assertThat(new PaymentPlan(part, Optional.of(part.debt()), naming, List.of())
                            .mayRepeat(
                                    operationOf(given.get("earlier")),
                                    Instant.parse(given.get("done").asString()).toEpochMilli()))
                    .isEqualTo(given.get("mayRepeat").asBoolean());
        });
    }

    @Test
    void neverIsSaidOnlyOfWhatNoEqualActionCanHaveDone() {
        assertThat(CASES.get("never")).isNotEmpty().allSatisfy(given -> {
            Ending ending = given.has("verdict")
                    ? applied(given.get("payer").asLong(), Verdict.valueOf(constantOf(given.get("verdict"))))
                    : Ending.Never.UNSENT;
            assertThat(ending.isNever(Ending.Earlier.valueOf(constantOf(given.get("earlier")))))
                    .isEqualTo(given.get("isNever").asBoolean());
        });
    }

    private static String constantOf(JsonNode words) {
        return words.asString().toUpperCase(Locale.ROOT).replace(' ', '_');
    }

    private static Ending applied(long payer, Verdict verdict) {
        var payment = new Operation.PayDebt(payer, new Debt.Invoice(PAYEE, "No. 7", payer, 0), 0, 40, false);
        Action action = Action.sign(Hash.ZERO, SIGNER, SigningKey.generate(), 0, payment);
        var block = new CertifiedHeader(
                new BlockHeader(
                        1, 0, 0, 1, 1, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Optional.empty()),
                new Certificate(
                        BitSet.valueOf(new long[] {1}), BlsSecretKey.generate().sign(Hash.ZERO)));
        return new Ending.Applied(
                action, new Receipt(new Inclusion(action.id(), 1, Outcome.of(verdict), List.of()), block));
    }

    private static Operation operationOf(JsonNode given) {
        long payer = given.path("payer").asLong(SIGNER);
        long amount = given.get("amount").asLong();
        long paid = given.path("paid").asLong(0);
        String name = given.get("name").asString();
        String form = given.get("form").asString();
        var request = new Operation.PayRequest(
                PAYEE, amount, ClaimReference.of(name), given.path("made").asLong(0));
        return switch (form) {
            case "transfer" -> request.transfer();
            case "request" -> request;
            case "from" ->
                new Operation.PayFrom(payer, request, given.path("left").asLong(0));
            case "link" -> Operation.PayDebt.of(payer, request.request());
            case "invoice" ->
                new Operation.PayDebt(payer, new Debt.Invoice(PAYEE, name, payer, 0), paid, amount, false);
            case "month" -> {
                long month = Months.number(YearMonth.parse(given.get("month").asString()));
                yield new Operation.PayDebt(payer, new Debt.Month(PAYEE, name, month), paid, amount, false);
            }
            default -> {
                var terms = new Escrow.Terms(1, OptionalLong.empty());
                var held = new Escrow(name, 0, payer, PAYEE, given.get("held").asLong(), "", terms, 1);
                yield new Operation.SettleEscrow(payer, new Escrow.Payout(held, form.equals("release"), amount));
            }
        };
    }
}
