package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * One liar of four writes two chains of events, within its budget: one for node 0, and one for nodes 1 and 2. They come out of
 * turn, so nobody builds on them. Then it gives node 0 one event in turn, and says nothing more. Node 0 builds on that, and is the only
 * sponsor of its whole branch at the two others, who cannot end a round without it.
 */
class OneLiarsHoardTest {
    private static final int VICTIM = 0;
    private static final int LIAR = 3;

    private enum Filling {
        NONE,
        PROOFS,
        LONG_POSTS
    }

    private static Script attack(int roundsHoarded, Filling filling) {
        var lie = new SimFault.Lie(List.of(LIAR), liar -> new TwoChains(liar, roundsHoarded, filling));
        return new Script(4).during(10, 50, new SimFault.ForGood(lie));
    }

    private static void goesOn(Script script) {
        assertThat(script.run(2).violations()).isEmpty();
    }

    @Test
    void aShortHoardIsPulled() {
        goesOn(attack(6, Filling.NONE));
    }

    /** Some 700 events, 200 KB in all. */
    @Test
    void aHoardAsLongAsTheDepthIsPulledToo() {
        goesOn(attack(24, Filling.NONE));
    }

    /** 180 MB, which is more than a sender's room in the buffer too. So a larger budget for the sponsor is not enough. */
    @Test
    void andSoIsAHeavyOne() {
        goesOn(attack(24, Filling.PROOFS).withStandIns());
    }

    /** Those are so many that the victim keeps off the liar for that alone. These are checked as fast as they come. */
    @Test
    void andOneOfLongItems() {
        goesOn(attack(24, Filling.LONG_POSTS).withStandIns());
    }

    private static final class TwoChains implements Middleman {
        /** Ordering the proof hurries a few rounds. After those they take a second each. */
        private static final int QUIET_ROUNDS = 12;

        private final Insider liar;
        private final int rounds;
        private final int lastIndex;
        private final Payload payload;
        private final EventRef[] tops = new EventRef[2];
        private int witnessesSeen;

        TwoChains(Insider liar, int rounds, Filling filling) {
            boolean isHeavy = filling != Filling.NONE;
            this.liar = liar;
            this.rounds = rounds;
            this.lastIndex = isHeavy ? 8 : EventLimits.maxIndex(4);
            // Proofs for another epoch, which the ledger ignores.
            var header =
                    liar.sign(new Slot(LIAR, 0, 0), List.of(), 0, Payload.EMPTY).signedHeader();
            Item item = filling == Filling.LONG_POSTS
                    ? StandInSigner.sign(liar.network(), 0, 0, Operation.Publish.unsalted(0, new byte[16_000]))
                            .toItem()
                    : new ForkProof(99, 0, header, header).toItem();
            this.payload = Payload.of(Collections.nCopies(isHeavy ? Payload.MAX_BYTES / item.encodedBytes() : 0, item));
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {}

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (peer == VICTIM
                    && message instanceof CompactEvent event
                    && event.ref().creator() == VICTIM
                    && event.ref().index() == 0) {
                onWitness(event.ref(), witnessesSeen++ - QUIET_ROUNDS);
            }
        }

        private void onWitness(EventRef witness, int step) {
            if (step == -QUIET_ROUNDS) {
                // Or they would seek the victim's branch as it grows, and show it theirs.
                var proof = new ForkProof(
                        liar.sign(new Slot(LIAR, 1_000_000, 0), List.of(), 0, Payload.EMPTY)
                                .signedHeader(),
                        liar.sign(new Slot(LIAR, 1_000_000, 0), List.of(), 1, Payload.EMPTY)
                                .signedHeader());
                liar.send(1, new Message.ForkAlert(proof));
                liar.send(2, new Message.ForkAlert(proof));
            }
            if (step >= 0 && step < rounds) {
                write(0, witness).reversed().forEach(event -> liar.send(VICTIM, event));
                for (CompactEvent event : write(1, witness)) {
                    liar.send(1, event);
                    liar.send(2, event);
                }
            } else if (step == rounds + 1) {
                liar.send(VICTIM, write(0, witness).getFirst());
            }
        }

        private List<CompactEvent> write(int branch, EventRef witness) {
            var events = new ArrayList<CompactEvent>();
            for (int index = 0; index <= lastIndex; index++) {
                EventRef top = tops[branch];
                List<EventRef> parents =
                        top == null ? List.of(witness) : index == 0 ? List.of(top, witness) : List.of(top);
                Event event = liar.sign(
                        new Slot(LIAR, witness.round(), index),
                        parents,
                        branch,
                        branch == 0 && index > 0 ? payload : Payload.EMPTY);
                tops[branch] = event.ref();
                events.add(CompactEvent.whole(event));
            }
            return events;
        }
    }
}
