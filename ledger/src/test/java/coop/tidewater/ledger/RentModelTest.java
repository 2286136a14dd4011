package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import coop.tidewater.protocol.Version;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each life begins in version 3 or 4, and is upgraded on its way. {@code -Dseeds=N -DfirstSeed=N} runs other seeds. */
class RentModelTest {
    private static final int STEPS = 150;

    @Test
    void rentsAreAsTheMembersGuideSays() {
        Set<String> seen = ConcurrentHashMap.newKeySet();
        long first = Long.getLong("firstSeed", 0);

        LongStream.range(first, first + Long.getLong("seeds", 100))
                .parallel()
                .forEach(seed -> Stream.of(Version.THIRD, Version.FOURTH)
                        .forEach(version -> assertThatCode(
                                        () -> new RentLife(seed, version, seen::add).live(STEPS, true))
                                .as("seed %d from version %d", seed, version)
                                .doesNotThrowAnyException()));

        assertThat(seen)
                .containsAll(Stream.of(
                                "OFFER,WITHDRAW,DECLINE,ACCEPT,AMEND,END,GIVE_NOTICE,ALLOW,grant,cancel,confirm,recover,collect,transfer,pay,ahead,forgive,refund,pay back"
                                        .split(","))
                        .map(deed -> deed + " DONE")
                        .toList())
                .contains(
                        "ACCEPT NOT_DUE",
                        "AMEND BEYOND_CEILING",
                        "AMEND SHORT_NOTICE",
                        "AMEND UNFIT_CHANGE",
                        "GIVE_NOTICE SHORT_NOTICE",
                        "ahead NOT_DUE",
                        "collect MANDATE_HELD",
                        "collect PAYER_SHORT");
    }

    /** A cheaper rent lowers the mandate, an outage adds months to the list, and a settled month comes back. */
    @ParameterizedTest
    @ValueSource(strings = {"the mandate differs", "the landlord's list differs", "the settled month differs"})
    void itFindsTheBugsOfVersion4(String complaint) {
        assertThat(LongStream.range(0, 400)
                        .parallel()
                        .mapToObj(seed ->
                                catchThrowable(() -> new RentLife(seed, Version.FOURTH, _ -> {}).live(STEPS, false)))
                        .anyMatch(
                                thrown -> thrown != null && thrown.getMessage().startsWith(complaint)))
                .isTrue();
    }
}
