package coop.tidewater.replica.host;

import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TempoTest {
    private static Tempo amongNodes(int count) {
        var tempo = new Tempo();
        tempo.keep(Pace.standard(count), count);
        return tempo;
    }

    @Test
    void aFullQueueSlowsALargeNetworksEventsUntilItHasRoomAgain() {
        Tempo tempo = amongNodes(300);
        int usualMillis = tempo.eventMillis();

        tempo.wasBusy(1, 1_000);
        assertThat(tempo.wishMillis()).isEqualTo(200);

        tempo.wasBusy(0.2, 10_000);
        assertThat(tempo.wishMillis()).isEqualTo(usualMillis);
    }

    @Test
    void soDoCertificatesThatLag() {
        Tempo tempo = amongNodes(300);

        IntStream.range(0, 10).forEach(_ -> tempo.sawLag(5_000));
        assertThat(tempo.wishMillis()).isEqualTo(200);

        IntStream.range(0, 10).forEach(_ -> tempo.sawLag(100));
        assertThat(tempo.wishMillis()).isEqualTo(Pace.usualEventMillis(300));
    }

    @Test
    void theSlackShrinksWhileElectionsAreTimelyAndIsBackAfterAFewLateOnes() {
        Tempo tempo = amongNodes(300);
        double first = tempo.slack();

        IntStream.range(0, 200).forEach(_ -> tempo.sawElection(false));
        assertThat(tempo.slack()).isStrictlyBetween(1.0, 0.9 * first);

        IntStream.range(0, 6).forEach(_ -> tempo.sawElection(true));
        assertThat(tempo.slack()).isEqualTo(first);
    }

    @Test
    void distanceSlowsItButNotTheClaimsOfAThird() {
        Tempo near = amongNodes(4);
        Tempo wide = amongNodes(4);
        for (int round = 0; round < 100; round++) {
            wide.sawRoundArrive(round % 3 == 0 ? 5_000 : 75);
            for (int creator = 1; creator < 4; creator++) {
                near.heardOfWish(creator, creator == 1 ? Long.MAX_VALUE : 1, round);
                wide.heardOfWish(creator, creator == 1 ? 0 : wide.wishMillis(), round);
            }
            near.sweep(round);
            wide.sweep(round);
        }

        assertThat(near.eventMillis()).isEqualTo(Pace.usualEventMillis(4));
        assertThat(wide.eventMillis()).isBetween(70, 80);
    }

    @Test
    void aThirdThatSpeaksAllAtOnceOrAloneMovesNothingButAMajorityDoes() {
        Tempo tempo = amongNodes(300);
        tempo.sawRoundArrive(90);
        IntStream.range(99, 300).forEach(creator -> tempo.heardOfWish(creator, 110, 0));

        for (long nowMillis = 0; nowMillis < 10_000; nowMillis += 100) {
            for (int liar = 0; liar < 99; liar++) {
                tempo.heardOfWish(liar, nowMillis % 200 == 0 ? 60_000 : 0, nowMillis);
            }
            tempo.sweep(nowMillis);
            assertThat(tempo.eventMillis()).isEqualTo(nowMillis <= STUCK_MILLIS ? 110 : 90);
        }
    }

    @Test
    void oneLiarThatSaysItEveryMillisecondCountsOnce() {
        Tempo tempo = amongNodes(300);
        tempo.sawRoundArrive(90);
        IntStream.range(1, 300).forEach(creator -> tempo.heardOfWish(creator, 110, 0));

        IntStream.range(0, 300).forEach(nowMillis -> tempo.heardOfWish(0, 60_000, nowMillis));
        tempo.sweep(300);

        assertThat(tempo.eventMillis()).isEqualTo(110);
    }

    @Test
    void eventsAreSizedForTheRoundsAsTheyAreButNotForAStall() {
        Tempo tempo = amongNodes(300);

        IntStream.range(0, 30).forEach(_ -> tempo.sawRoundLast(300));
        tempo.sawRoundLast(60_000);
        assertThat(tempo.roundMillis()).isEqualTo(300);
        assertThat(tempo.eventMillis()).isEqualTo(Pace.usualEventMillis(300));

        IntStream.range(0, 30).forEach(_ -> tempo.sawRoundLast(60_000));
        assertThat(tempo.roundMillis()).isEqualTo(SLOW_MILLIS);
    }

    @Test
    void twoLongRoundsAreEnoughToSizeEventsForThem() {
        Tempo tempo = amongNodes(300);

        IntStream.range(0, 30).forEach(_ -> tempo.sawRoundLast(130));
        IntStream.range(0, 2).forEach(_ -> tempo.sawRoundLast(700));

        assertThat(tempo.roundMillis()).isEqualTo(700);
    }

    private static void takeActions(Tempo tempo, int sweeps, long... waitsMillis) {
        for (int sweep = 0; sweep < sweeps; sweep++) {
            Arrays.stream(waitsMillis).forEach(tempo::sawIntakeWait);
            tempo.sweep(0);
        }
    }

    @Test
    void actionsThatQueueToBeCheckedSlowEvenFourNodesUntilTheQueueIsGone() {
        Tempo tempo = amongNodes(4);

        takeActions(tempo, 9, 30, 30, 30);
        assertThat(tempo.leastMillis()).isEqualTo(60);

        takeActions(tempo, 9, 5_000, 5_000, 5);
        assertThat(tempo.leastMillis()).isEqualTo(100);

        takeActions(tempo, 6);
        assertThat(tempo.eventMillis()).isEqualTo(Pace.usualEventMillis(4));
    }

    @Test
    void butNotAShortPauseNorAClientThatHoldsUpItsOwn() {
        Tempo tempo = amongNodes(4);

        takeActions(tempo, 9, 20, 20, 5_000, 5_000);
        assertThat(tempo.wishMillis()).isEqualTo(Pace.usualEventMillis(4));

        takeActions(tempo, 3, 300, 300, 300);
        assertThat(tempo.wishMillis()).isEqualTo(Pace.usualEventMillis(4));
    }

    @Test
    void aSmallNetworkHasNothingToGainBySlowing() {
        Tempo tempo = amongNodes(16);

        tempo.wasBusy(1, 60_000);
        tempo.sawLag(5_000);

        assertThat(tempo.wishMillis()).isEqualTo(Pace.usualEventMillis(16));
    }
}
