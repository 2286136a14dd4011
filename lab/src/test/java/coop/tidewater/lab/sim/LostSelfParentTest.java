package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Answers;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * The network gives a node blocks and no events, until its floor has just passed its own newest event. Then it shows it
 * the witnesses of the floor, and no more. An event on those would endorse in the round of the one that it can no longer
 * name, and so could endorse another fork. {@link SendMonitor} sees to it that none is sent.
 */
class LostSelfParentTest {
    private static final int VICTIM = 3;
    private static final int DEPTH = 4;

    private final List<Event> othersWitnesses = new ArrayList<>();
    private long signedRound;
    private int admittedAtTheFloor;

    @Test
    void aNodeWhoseNewestEventIsJustBelowItsFloorSignsNothingOnTheFloor() {
        Result result = new Script(4)
                .withDepth(DEPTH)
                .during(2, 12, new Wiretap(0, _ -> recorder()))
                .during(3, 12, new Wiretap(VICTIM, this::hostileNetwork))
                .run(12);
        assertThat(result.violations()).isEmpty();
        assertThat(admittedAtTheFloor).isPositive();
    }

    private Middleman recorder() {
        return new Middleman() {
            @Override
            public void logged(Event event) {
                if (event.creator() != VICTIM && event.slot().isWitness()) {
                    othersWitnesses.add(event);
                }
            }
        };
    }

    private Middleman hostileNetwork(Machine victim) {
        return new Middleman() {
            private boolean hasShownTheFloor;

            @Override
            public void logged(Event event) {
                if (hasShownTheFloor) {
                    admittedAtTheFloor += event.round() == signedRound + 1 ? 1 : 0;
                }
            }

            @Override
            public void incoming(int peer, Message message, Channel replica) {
                signedRound =
                        hasShownTheFloor ? signedRound : victim.sendMonitor().highestRound();
                long lastRound = signedRound + 1 + DEPTH;
                if (!hasShownTheFloor && victim.ledger().certified().round() == lastRound) {
                    hasShownTheFloor = true;
                    othersWitnesses.stream()
                            .filter(event -> event.round() == signedRound + 1)
                            .forEach(event -> replica.pass(event.creator(), CompactEvent.whole(event)));
                }
                if (message instanceof Message.Slice slice && slice.request() instanceof Message.AskBlock) {
                    replica.pass(
                            peer,
                            Answers.alterBlock(
                                    slice,
                                    block -> Optional.of(block)
                                            .filter(_ -> block.header().round() <= lastRound)));
                } else if (message instanceof Message.Status told) {
                    // The floor also follows the heights that peers claim. In the first epoch a round's block is one
                    // higher.
                    long height = Math.min(told.certifiedHeight(), lastRound + 1);
                    replica.pass(
                            peer,
                            new Message.Status(
                                    told.epoch(),
                                    height,
                                    told.round(),
                                    told.tips(),
                                    told.yourNewest(),
                                    told.votesFirst(),
                                    told.witness(),
                                    told.token()));
                } else if (message instanceof Message.Share share) {
                    replica.pass(
                            peer,
                            new Message.Share(
                                    share.height(),
                                    Math.min(share.certifiedHeight(), lastRound + 1),
                                    share.signature()));
                } else if (!(message instanceof CompactEvent || Answers.isTo(Message.AskOffer.class, message))) {
                    replica.pass(peer, message);
                }
            }
        };
    }
}
