package coop.tidewater.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TempoTest {
    private static Tempo amongNodes(int count) {
        var tempo = new Tempo();
        tempo.keep(Pace.standard(count), count);
        return tempo;
    }

    @Test
    void aFullProcessorSlowsALargeNetworksEventsUntilItHasRoomAgain() {
        Tempo tempo = amongNodes(300);
        int usualMillis = tempo.eventMillis();

        tempo.wasBusy(1, 1_000);
        assertThat(tempo.eventMillis()).isEqualTo(200);

        tempo.wasBusy(0.2, 10_000);
        assertThat(tempo.eventMillis()).isEqualTo(usualMillis);
    }

    @Test
    void aSmallNetworkHasNothingToGainBySlowing() {
        Tempo tempo = amongNodes(16);

        tempo.wasBusy(1, 60_000);

        assertThat(tempo.eventMillis()).isEqualTo(Pace.usualEventMillis(16));
    }
}
