package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.util.DefaultTimeZone;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The TypeScript library is held to the same file, which says how to read it. */
@DefaultTimeZone("UTC")
class PaymentCasesTest {
    private static final JsonNode CASES = JsonMapper.shared().readTree(Path.of("../web/test/payment-cases.json"));
    private static final long PAYER = 4;
    private static final long PAYEE = 9;
    private static final PublicKey KEY = SigningKey.fromSeed(new byte[32]).publicKey();

    @TestFactory
    Stream<DynamicTest> aPaymentOffersTheDebtsToItsPayee() {
        return eachOf("offers", given -> {
            Payables payables = duesOf(given).with(PAYEE).payables();

            assertThat(payables.offers().stream().map(PaymentCasesTest::describe))
                    .containsExactlyElementsOf(given.get("offers")
                            .valueStream()
                            .map(PaymentCasesTest::describe)
                            .toList());
            for (JsonNode payment : given.get("payments")) {
                assertThat(answerOf(
                                payables,
                                payment.get("reference").asString(),
                                payment.get("amount").asLong()))
                        .as("%s", payment)
                        .isEqualTo(payment.get("answer").asString()
                                + payment.path("debt").asString(""));
            }
        });
    }

    @TestFactory
    Stream<DynamicTest> aRunShowsTheRowsThatMayBePaidTwice() {
        long nowMillis = Duration.ofDays(100).toMillis();
        return eachOf("runs", given -> {
            List<StatementLine> lines = given.get("paid")
                    .valueStream()
                    .map(paid -> lineOf(
                            rowOf(paid),
                            nowMillis
                                    - Duration.ofDays(paid.get("daysAgo").asLong())
                                            .toMillis()))
                    .toList();
            RunRepeats found = RunRepeats.of(
                    given.get("rows").valueStream().map(PaymentCasesTest::rowOf).toList(), lines.stream(), nowMillis);

            assertThat(found.twice()).isEqualTo(pairsOf(given.get("twice"), row -> row));
            assertThat(found.paidBefore()).isEqualTo(pairsOf(given.get("paidBefore"), lines::get));
        });
    }

    private static Stream<DynamicTest> eachOf(String group, Consumer<JsonNode> check) {
        assertThat(CASES.get(group)).isNotEmpty();
        return CASES.get(group)
                .valueStream()
                .map(given -> dynamicTest(given.get("title").asString(), () -> check.accept(given)));
    }

    private static String answerOf(Payables payables, String reference, long amount) {
        if (payables.called(reference).isEmpty()) {
            return payables.needsChoice(reference) ? "ask" : "transfer";
        }
        return payables.paidBy(reference, amount)
                .filter(payables.offers()::contains)
                .map(due -> "debt" + payables.offers().indexOf(due))
                .orElse("name");
    }

    private static List<Object> describe(Due due) {
        return List.of(due.key(), due.claim().paid(), due.claim().left(), due.isAhead());
    }

    private static List<Object> describe(JsonNode offer) {
        return List.of(
                keyOf(offer),
                offer.get("paid").asLong(),
                offer.get("left").asLong(),
                offer.get("ahead").asBoolean());
    }

    private static ClaimKey keyOf(JsonNode claim) {
        long slot = switch (claim.get("kind").asString()) {
            case "invoice" -> ClaimKey.INVOICE;
            case "refund" -> ClaimKey.REFUND;
            default -> ClaimKey.slotOf(monthOf(claim.get("month")));
        };
        return ClaimKey.of(PAYEE, claim.get("name").asString(), slot);
    }

    private static long monthOf(JsonNode written) {
        return Months.number(YearMonth.parse(written.asString()));
    }

    private static Dues duesOf(JsonNode given) {
        List<Mandate> rents = given.get("rents")
                .valueStream()
                .<Mandate>map(rent -> {
                    var monthly = new Mandate.Monthly(
                            KEY,
                            rent.get("name").asString(),
                            PAYEE,
                            rent.get("amount").asLong(),
                            monthOf(rent.get("nextMonth")));
                    return rent.get("held").asBoolean() ? monthly.onHold() : monthly;
                })
                .toList();
        Access access = Access.of(KEY);
        for (Mandate rent : rents) {
            access = access.withMandate(rent.name(), Optional.of(rent));
        }
        var tree = new HashMap<Sort<?, ?>, NavigableMap<ClaimKey, Claim>>();
        for (JsonNode each : given.get("claims")) {
            var claim = new Claim(
                    each.get("name").asString(),
                    each.get("amount").asLong(),
                    each.get("paid").asLong(),
                    each.get("forgiven").asLong(),
                    Claim.Consent.valueOf(each.get("consent").asString().toUpperCase(Locale.ROOT)),
                    0,
                    0);
            Sort<?, ?> open = claim.consent() == Claim.Consent.ACCEPTED ? Sorts.DEBTS : Sorts.OFFERS;
            tree.computeIfAbsent(claim.isOpen() ? open : Sorts.PAID, _ -> new TreeMap<>())
                    .put(keyOf(each), claim);
        }
        long timeMillis = Instant.parse(given.get("time").asString()).toEpochMilli();
        var block = new BlockHeader(
                1, 0, 1, 1, 1, timeMillis, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Optional.empty());
        Account account = Account.member(KEY, 0, 0).withAccess(access);
        var reader = new Dues.Reader() {
            @Override
            @SuppressWarnings("unchecked")
            public <T> Reading<T> read(Query<T> query) {
                Object value = query instanceof Query.OfEntries<?, ?> range
                        ? new Entries.Range<>(
                                List.copyOf(tree.getOrDefault(range.sort(), new TreeMap<>())
                                        .tailMap((ClaimKey) range.from())
                                        .entrySet()),
                                Optional.empty())
                        : account;
                return new Reading<>(Optional.of((T) value), block);
            }
        };
        return Dues.of(reader, new Verifier(Hash.ZERO), PAYER);
    }

    private static Operation.Transfer rowOf(JsonNode row) {
        return new Operation.Transfer(
                row.get("recipient").asLong(),
                row.get("amount").asLong(),
                row.get("reference").asString());
    }

    private static StatementLine lineOf(Operation.Transfer paid, long timeMillis) {
        return new StatementLine(
                0,
                timeMillis,
                0,
                Verdict.DONE,
                StatementLine.Flow.PAID,
                paid.recipient(),
                paid.amount(),
                paid.reference());
    }

    private static <T> Map<Integer, T> pairsOf(JsonNode pairs, IntFunction<T> second) {
        return pairs.valueStream()
                .collect(Collectors.toMap(
                        pair -> pair.get(0).asInt(),
                        pair -> second.apply(pair.get(1).asInt())));
    }
}
