package coop.tidewater.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.state.Reach;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ArchiveCheckTest {
    private static final Reach NETWORK = new Reach(130, 10);
    private static final Reach ALL = new Reach(128, 10);

    private final Findings findings = new Findings();

    @Test
    void anArchiveThatStopsShortOfABlockOrAPageBreaksP8() throws InterruptedException {
        var check = new ArchiveCheck(() -> List.of(ALL, new Reach(64, 10), new Reach(128, 9)));
        check.await(NETWORK, Duration.ZERO, findings);

        assertThat(check.behind(NETWORK)).containsExactly(1, 2);
        assertThat(findings.violations())
                .singleElement()
                .matches(broken -> broken.promise() == Promise.P8 && broken.count() == 2);
    }

    @Test
    void oneThatComesCloserIsWaitedFor() throws InterruptedException {
        var pages = new AtomicLong();
        new ArchiveCheck(() -> List.of(ALL, new Reach(128, pages.incrementAndGet())))
                .await(NETWORK, Duration.ZERO, findings);

        assertThat(pages).hasValueGreaterThanOrEqualTo(NETWORK.pages());
        assertThat(findings.violations()).isEmpty();
    }
}
