package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.Rent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** web/test/rent.test.ts holds TypeScript to the same cases. */
class RentCasesTest {
    @TestFactory
    Stream<DynamicTest> aMonthCostsItsDays() throws IOException {
        return JsonMapper.shared()
                .readTree(Path.of("../web/test/rent-cases.json").toFile())
                .valueStream()
                .map(each -> dynamicTest(each.get("title").asString(), () -> check(each)));
    }

    private static void check(JsonNode given) {
        List<Rent.Step> steps = given.get("steps")
                .propertyStream()
                .map(step -> new Rent.Step(
                        LocalDate.parse(step.getKey()).toEpochDay(),
                        step.getValue().asLong()))
                .toList();
        var rent = new Rent("Rent", steps, 0, 0, Rent.Collecting.ALLOWED);
        given.get("months")
                .forEachEntry((month, amount) -> assertThat(rent.month(Months.number(YearMonth.parse(month)))
                                .map(Claim::amount)
                                .orElse(0L))
                        .as(month)
                        .isEqualTo(amount.asLong()));
    }
}
