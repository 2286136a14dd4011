package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A liar has honest nodes vouch for a good event, and gives one node a fork of it that holds a forgery. */
class ForgedForkTest {
    /** Not the next after the liar on the ring, as that is the node which checks its events. */
    private static final int VICTIM = 2;

    private @Nullable Event good;
    private @Nullable Event forged;
    private int vouchesForTheSlot;

    /** The vouches must come before the victim checks the fork by itself, which depends on the moment. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void theWordGivenForOneForkIsNotTakenForAnother(int seed) {
        Result result = new Script(4, seed)
                .withoutSuspension()
                .during(3, 6, new SimFault.Lie(List.of(3), "a forged fork", this::forker))
                .during(3, 6, new Wiretap(VICTIM, _ -> vouchCounter()))
                .run(6);
        assertThat(vouchesForTheSlot).isPositive();
        assertThat(result.violations()).isEmpty();
    }

    private Middleman forker(Insider insider) {
        return new Middleman() {
            @Override
            public void logged(Event event) {
                if (good == null
                        && insider.isOwn(event.ref())
                        && !event.payload().isEmpty()) {
                    byte[] action = event.payload().items().getFirst().bytes().clone();
                    action[action.length - 1] ^= 1;
                    good = event;
                    forged = insider.sign(
                            event.slot(), event.parents(), event.timeMillis(), Payload.of(List.of(new Item(action))));
                }
            }

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                boolean isSwapped = peer == VICTIM
                        && good != null
                        && message instanceof CompactEvent compact
                        && compact.ref().equals(good.ref());
                links.pass(peer, isSwapped ? CompactEvent.whole(forged) : message);
            }
        };
    }

    /** Nobody vouches for a known forker. So from the fork until the first vouch, what the victim sends is delayed. */
    private Middleman vouchCounter() {
        var delayed = new ArrayList<Runnable>();
        return new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                delayed.add(() -> links.pass(peer, message));
                if (good == null || vouchesForTheSlot > 0) {
                    delayed.forEach(Runnable::run);
                    delayed.clear();
                }
            }

            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (good != null
                        && peer != good.creator()
                        && message instanceof Vouch vouch
                        && Arrays.binarySearch(vouch.slots(), good.ref().packedSlot()) >= 0) {
                    vouchesForTheSlot++;
                }
                replica.pass(peer, message);
            }
        };
    }
}
