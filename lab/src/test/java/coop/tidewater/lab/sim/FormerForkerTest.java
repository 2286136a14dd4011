package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.liar.Tricks;
import coop.tidewater.lab.liar.Twist;
import coop.tidewater.protocol.event.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last of eight seats forks, keeps its seat, and then behaves. Seat 1 leaves, which begins an epoch in which the forker is creator 6. */
class FormerForkerTest {
    private static final int FORKER = 7;
    private static final int FORKER_IN_EPOCH_1 = 6;

    private final List<Event> ownInEpoch1 = new ArrayList<>();

    @Test
    void itIsNotBuiltOnInTheNextEpoch() {
        assertThat(script().run(15).violations()).isEmpty();

        assertThat(ownInEpoch1).hasSizeGreaterThan(20).noneMatch(FormerForkerTest::namesTheForker);
    }

    private Script script() {
        return new Script(8)
                .withoutSuspension()
                .during(2, 3, new SimFault.Lie(List.of(FORKER), insider -> Tricks.twist(insider, Twist.NONE, false)))
                .during(2, 3, new SimFault.Lie(List.of(1), "not expected back", _ -> Middleman.NONE))
                .moving(4, Membership.Kind.REMOVE, 1)
                .during(1, 15, new Wiretap(0, _ -> new Middleman() {
                    @Override
                    public void logged(Event event) {
                        if (event.creator() == 0 && event.epoch() == 1) {
                            ownInEpoch1.add(event);
                        }
                    }
                }));
    }

    private static boolean namesTheForker(Event event) {
        return event.parents().stream().anyMatch(parent -> parent.creator() == FORKER_IN_EPOCH_1);
    }
}
