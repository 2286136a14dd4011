package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Answers;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Two serving peers of seven lie with their slices. Those with enough accomplices to fill the room are in {@code SlicesTest}. */
class JunkSlicesTest {
    private static final int RETURNER = 6;
    private static final Set<Integer> LIARS = Set.of(0, 1);
    private static final int HEALED_SECOND = 40;

    private long junkBytes;
    private long lagBlocks;
    private final Set<Integer> liarsHeard = new HashSet<>();

    @Test
    void aNodeCatchesUpAmongPeersWhoseAnswersAreJumbledOrNeverEnd() {
        Result result = new Script(7)
                .withLongBlocks()
                .during(3, 25, new SimFault.Crash(List.of(RETURNER), false))
                .during(24, HEALED_SECOND, new UnhelpfulNetwork())
                .during(24, HEALED_SECOND, new SimFault.Lie(List.of(0), _ -> neverEnds()))
                .during(24, HEALED_SECOND, new SimFault.Lie(List.of(1), _ -> jumbles()))
                .run(HEALED_SECOND);

        assertThat(result.violations()).isEmpty();
        assertThat(liarsHeard).isEqualTo(LIARS);
        assertThat(junkBytes).as("more than one peer may have held").isGreaterThan(16 << 20);
        assertThat(result.counts().of(Mark.BLOCKS_REJECTED)).isPositive();
        assertThat(lagBlocks).as("it caught up while they still lied").isLessThan(3);
    }

    /** Once asked, it sends two slices of junk with every other message. */
    private static Middleman neverEnds() {
        var wasAsked = new AtomicBoolean();
        var junkSlices = new AtomicInteger();
        return new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (Answers.isTo(Message.AskBlock.class, message)) {
                    wasAsked.set(true);
                    return;
                }
                links.pass(peer, message);
                if (peer == RETURNER && wasAsked.get()) {
                    for (int i = 0; i < 2; i++) {
                        links.pass(
                                peer,
                                new Message.Slice(
                                        new Message.AskBlock(1, true),
                                        junkSlices.getAndIncrement(),
                                        false,
                                        new byte[Message.Slice.MAX_BYTES]));
                    }
                }
            }
        };
    }

    /** True bytes, but each slice after a block's first has those of the one before. */
    private static Middleman jumbles() {
        return new Middleman() {
            private byte[] previous = new byte[0];

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (message instanceof Message.Slice slice && slice.request() instanceof Message.AskBlock) {
                    links.pass(
                            peer,
                            slice.number() > 0
                                    ? Answers.withBytes(slice, Arrays.copyOf(previous, slice.bytes().length))
                                    : slice);
                    previous = slice.bytes();
                } else {
                    links.pass(peer, message);
                }
            }
        };
    }

    /** It loses every offer of a snapshot, and the honest peers' answers until the returner has tried both liars. */
    private final class UnhelpfulNetwork implements SimFault, Middleman {
        @Override
        public List<Integer> nodes() {
            return List.of(RETURNER);
        }

        @Override
        public void begin(World world) {
            world.machines().get(RETURNER).delayBy(this);
        }

        @Override
        public void end(World world) {
            Machine returner = world.machines().get(RETURNER);
            lagBlocks = world.machines().get(2).ledger().certified().height()
                    - returner.ledger().certified().height();
            returner.delayBy(Middleman.NONE);
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (message instanceof Message.Slice slice && slice.number() > 0 && LIARS.contains(peer)) {
                liarsHeard.add(peer);
                junkBytes += peer == 0 ? slice.bytes().length : 0;
            }
            boolean isDonation = Answers.isTo(Message.AskBlock.class, message);
            boolean isLost = isDonation && !LIARS.contains(peer) && !liarsHeard.equals(LIARS);
            if (!isLost && !Answers.isTo(Message.AskOffer.class, message)) {
                replica.pass(peer, message);
            }
        }
    }
}
