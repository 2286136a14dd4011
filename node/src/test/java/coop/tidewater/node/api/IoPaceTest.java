package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.session.IoPace;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IoPaceTest {
    private final IoPace pace = new IoPace();

    @ParameterizedTest(name = "{0} requests over {1} connections among {2} nodes: {3} ms")
    @CsvSource({
        "40, 5, 300, 9",
        "1000, 5, 300, 9",
        "40, 5, 1000, 10",
        "4, 4, 300, 2",
        "125, 1, 300, 2",
        "1000, 1, 300, 5",
        "40, 5, 4, 2",
        "1000, 5, 4, 5"
    })
    void onlyConnectionsThatShareALargeNetworksNodeWaitLonger(int requests, int connections, int seats, int millis) {
        ask(requests, connections);

        assertThat(pace.nextPeriod(seats)).hasMillis(millis);
    }

    @Test
    void itIsCalmAgainOnceTheyHaveGone() {
        ask(1000, 5);
        var _ = pace.nextPeriod(300);

        assertThat(pace.nextPeriod(300)).isEqualTo(IoPace.CALM_PERIOD);
    }

    private void ask(int requests, int connections) {
        List<Object> all = Stream.generate(Object::new).limit(connections).toList();
        for (int request = 0; request < requests; request++) {
            pace.noteRequest(all.get(request % connections));
        }
    }
}
