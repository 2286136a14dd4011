package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each life begins in version 3, and is upgraded on its way. {@code -Dseeds=N -DfirstSeed=N} runs other seeds. */
class PaymentModelTest {
    private static final int STEPS = 150;

    @Test
    void requestsInvoicesRefundsAndRowsAreAsTheManualSays() {
        Set<String> seen = ConcurrentHashMap.newKeySet();
        long first = Long.getLong("firstSeed", 0);

        LongStream.range(first, first + Long.getLong("seeds", 300))
                .parallel()
                .forEach(seed -> assertThatCode(() -> new PaymentLife(seed, seen::add).live(STEPS))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());

        assertThat(seen)
                .containsAll(Stream.of("BILL", "ACCEPT", "DECLINE", "FORGIVE", "REFUND")
                        .flatMap(deed -> Stream.of(deed, "old " + deed, "treasury's " + deed))
                        .map(deed -> deed + " DONE")
                        .toList())
                .containsAll(Stream.of(
                                "Invoice",
                                "Refund",
                                "Request",
                                "terms",
                                "code",
                                "Transfer",
                                "PayBatch",
                                "treasury's PayFrom")
                        .flatMap(form -> Stream.of(form + " DONE", form + " ALREADY_PAID"))
                        .toList())
                .contains(
                        "Invoice PAID_MEANWHILE",
                        "Invoice BEYOND_CLAIM",
                        "Refund PAID_MEANWHILE",
                        "treasury's Invoice PAID_MEANWHILE",
                        "treasury's PayFrom CLAIM_EXISTS",
                        "Request NOT_DUE",
                        "Request REQUEST_TOO_OLD",
                        "Request CLAIM_EXISTS",
                        "Request CANNOT_TELL",
                        "Request OVER_BUDGET",
                        "BILL OVER_BUDGET",
                        "REFUND CANNOT_TELL",
                        "PayBatch RUN_DIFFERS",
                        "PayBatch INSUFFICIENT_FUNDS",
                        "PayBatch skips ALREADY_PAID",
                        "PayBatch skips BEYOND_CLAIM",
                        "PayBatch skips CANNOT_TELL",
                        "a claim is forgotten",
                        "a new link on old terms is paid",
                        "anybody pays",
                        "another pays");
    }
}
