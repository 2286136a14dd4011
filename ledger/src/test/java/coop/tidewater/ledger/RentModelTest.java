package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each life begins in version 3, and is upgraded on its way. {@code -Dseeds=N -DfirstSeed=N} runs other seeds. */
class RentModelTest {
    private static final int STEPS = 150;

    @Test
    void rentsAreAsTheMembersGuideSays() {
        Set<String> seen = ConcurrentHashMap.newKeySet();
        long first = Long.getLong("firstSeed", 0);

        LongStream.range(first, first + Long.getLong("seeds", 100))
                .parallel()
                .forEach(seed -> assertThatCode(() -> new RentLife(seed, seen::add).live(STEPS))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());

        assertThat(seen)
                .containsAll(Stream.of(
                                "OFFER,WITHDRAW,DECLINE,ACCEPT,AMEND,END,GIVE_NOTICE,ALLOW,grant,cancel,confirm,collect,transfer,pay,ahead,forgive,refund,pay back"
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
}
