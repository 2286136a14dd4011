package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.event.Event;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A simulated liar could forge any member's signature, which no real one can. */
class HoardsFillerTest {
    private static final int FILLER_BYTES = 15_000;

    private final Set<Long> signers = new HashSet<>();
    private long accounts;

    @Test
    void itIsSignedForNoAccountThatExists() {
        Result result = new Script(7)
                .during(1, 4, new Hoards(List.of(5, 6), List.of(0), 2, FILLER_BYTES, false))
                .during(0, 5, new Wiretap(0, _ -> listener()))
                .during(5, 5, new Moment(world -> accounts = world.cast().accounts()))
                .run(5);

        assertThat(result.violations()).isEmpty();
        assertThat(signers).isNotEmpty().allMatch(signer -> signer >= accounts);
    }

    private Middleman listener() {
        return new Middleman() {
            @Override
            public void logged(Event event) {
                event.payload().items().stream()
                        .filter(item -> item.bytes().length > FILLER_BYTES - 100)
                        .forEach(item -> signers.add(Action.of(item.bytes()).signer()));
            }
        };
    }
}
