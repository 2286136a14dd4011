package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.node.core.Message;
import coop.tidewater.node.core.Sketch;
import coop.tidewater.node.core.Tally;
import coop.tidewater.protocol.event.EventRef;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Nodes that come back without their own disk. lab/mutants shows that the named cases fail without their defences. */
class ComingBackTest {
    private static final int NODES = 7;
    private static final int RETURNER = 6;
    private static final int LIVES = 4;
    private static final double LIFE_SECONDS = 5;

    private record Heard(long millis, Sketch sketch) {}

    /** Each of the returner's events, with the time at which it was made. */
    private final Map<EventRef, Heard> heard = new LinkedHashMap<>();

    private int eventsSentBack;

    /**
     * The node may have endorsed one fork in its last round, and cannot know. An event endorses in its own round and the
     * one before, so whatever forks a liar has made, it is safe exactly if its next event is two rounds later.
     */
    @Test
    void case2ANodeThatLostItsDiskNeverEndorsesAgainInARoundThatItMayHaveEndorsedIn() {
        Result result = losingItsDisk(Trouble.LostDisk.Loss.ONLY_THE_FOUNDING_STATE, false);

        assertThat(result.violations()).isEmpty();
        for (int life = 1; life < LIVES; life++) {
            long lastBefore = roundsOfLife(life - 1).max().orElseThrow();
            assertThat(roundsOfLife(life).min().orElseThrow()).isGreaterThanOrEqualTo(lastBefore + 2);
        }
    }

    @Test
    void case10AnOlderEventOfItsOwnThatComesBackIsNotTakenForItsNewest() {
        Result result = losingItsDisk(Trouble.LostDisk.Loss.OLD_COPY, true);

        assertThat(result.violations()).isEmpty();
        assertThat(eventsSentBack).isGreaterThan(1_000);
        assertThat(result.counts().of(Tally.Mark.FORKERS_FOUND)).isZero();
        assertThat(roundsOfLife(LIVES - 1)).isNotEmpty();
    }

    private Result losingItsDisk(Trouble.LostDisk.Loss loss, boolean sendsEventsBack) {
        var script = new Script(NODES)
                .during(
                        0.1,
                        LIVES * LIFE_SECONDS,
                        new Trouble.Lie(List.of(0), insider -> watcher(insider, sendsEventsBack)));
        for (int life = 1; life < LIVES; life++) {
            double end = life * LIFE_SECONDS;
            script.during(end - 1, end - 0.9, new Trouble.Backup(List.of(RETURNER)))
                    .during(end, end + 0.01, new Trouble.LostDisk(List.of(RETURNER), loss));
        }
        return script.run((int) (LIVES * LIFE_SECONDS));
    }

    private Middleman watcher(Insider insider, boolean sendsEventsBack) {
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (message instanceof Sketch sketch && sketch.ref().creator() == RETURNER) {
                    heard.putIfAbsent(
                            sketch.ref(), new Heard(sketch.signed().header().timeMillis(), sketch));
                } else if (sendsEventsBack && peer == RETURNER && message instanceof Message.Status) {
                    // The newest first, so that the last to arrive is the oldest.
                    List.copyOf(heard.values()).reversed().forEach(old -> insider.send(RETURNER, old.sketch));
                    eventsSentBack += heard.size();
                }
                replica.pass(peer, message);
            }
        };
    }

    private LongStream roundsOfLife(int life) {
        return heard.values().stream()
                .filter(event -> (int) ((event.millis - Foundation.FOUNDED_MILLIS) / 1000.0 / LIFE_SECONDS) == life)
                .mapToLong(event -> event.sketch.ref().round());
    }
}
