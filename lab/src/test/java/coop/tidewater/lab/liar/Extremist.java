package coop.tidewater.lab.liar;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Makes well-formed messages of every kind with extreme numbers in them, from what it hears. */
public final class Extremist {
    private static final int BEAT_MILLIS = 10;
    private static final int MESSAGES_PER_BEAT = 6;

    private final Insider insider;
    private final RandomGenerator random;
    private final Distorter distorter;
    private final Consumer<Message> witness;
    private long beatMillis;

    /** @param witness sees each message that is made */
    public Extremist(Insider insider, Consumer<Message> witness) {
        this.insider = insider;
        this.random = insider.random();
        this.distorter = new Distorter(random);
        this.witness = witness;
    }

    /** Behaves, but sends such messages besides. Its distorted events are forks. */
    public Middleman asALiar(boolean distortsEvents) {
        return new Middleman() {
            @Override
            public void logged(Event event) {
                distorter.learn(event.ref());
                distorter.learn(event.signedHeader());
                event.payload().items().stream().limit(1).forEach(distorter::learn);
                if (distortsEvents && insider.isOwn(event.ref())) {
                    wellFormed(() -> distort(event)).ifPresent(insider::sendToAll);
                }
            }

            @Override
            public void incoming(int peer, Message message, Channel replica) {
                distorter.learn(message);
                replica.pass(peer, message);
                if (message instanceof Message.Request) {
                    wellFormed(() -> distort(message)).ifPresent(insider::sendToAll);
                }
                if (insider.clock().nowMillis() >= beatMillis) {
                    beatMillis = insider.clock().nowMillis() + BEAT_MILLIS;
                    for (int sent = 0; sent < MESSAGES_PER_BEAT; sent++) {
                        wellFormed(Extremist.this::invent).ifPresent(invented -> insider.send(peer, invented));
                    }
                }
            }

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                distorter.learn(message);
                if (!(message instanceof CompactEvent)) {
                    wellFormed(() -> distort(message)).ifPresent(distorted -> links.pass(peer, distorted));
                }
                links.pass(peer, message);
            }
        };
    }

    /** For an honest node that is catching up. Answers prove themselves, so those of every peer may be distorted. */
    public Middleman onAnswers() {
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                distorter.learn(message);
                if (message instanceof Message.Slice slice && random.nextBoolean()) {
                    wellFormed(() -> distortAnswer(slice)).ifPresent(distorted -> replica.pass(peer, distorted));
                }
                replica.pass(peer, message);
            }
        };
    }

    private Message invent() {
        Message message = distorter.invent(Message.class);
        return random.nextBoolean() ? message : distort(message);
    }

    private Message distort(Message message) {
        return message instanceof Message.Slice slice && random.nextBoolean()
                ? distortAnswer(slice)
                : distorter.distort(message, Message.class);
    }

    private Message distortAnswer(Message.Slice slice) {
        if (random.nextInt(3) == 0 || !Answers.isWhole(slice)) {
            return Answers.withBytes(slice, distorter.distort(slice.bytes()));
        }
        return switch (slice.request()) {
            case Message.AskBlock _, Message.AskSkipped _ ->
                Answers.alterBlock(slice, block -> Optional.of(distorter.distort(block, Block.class)));
            case Message.AskOffer _ ->
                Answers.alterOffer(slice, offer -> distorter.distort(offer, Message.Offer.class));
            case Message.AskEpochs _ ->
                Answers.alterEpochs(
                        slice,
                        changes -> changes.stream()
                                .map(change -> distorter.distort(change, EpochChange.class))
                                .toList());
            default -> Answers.withBytes(slice, distorter.distort(slice.bytes()));
        };
    }

    private Message distort(Event own) {
        Slot slot = random.nextBoolean()
                ? own.slot()
                : new Slot(own.creator(), Slot.roundOf(distorter.slot()), random.nextInt(8) / 7);
        List<EventRef> parents = own.parents().stream()
                .map(parent -> random.nextInt(8) == 0 ? distorter.distort(parent, EventRef.class) : parent)
                .toList();
        var hold = new Hold(insider.self(), random.nextInt(3), distorter.extreme(), Hold.Claim.DOUBT);
        List<Item> items = List.of(distorter.distort(hold, Hold.class).toItem(own.epochId()));
        Event event = insider.sign(slot, parents, distorter.extreme(), Payload.of(items));
        return random.nextBoolean() ? CompactEvent.bare(event) : CompactEvent.whole(event);
    }

    /** As a peer would read it. Empty if it cannot be written, or would be refused. */
    private Optional<Message> wellFormed(Supplier<Message> maker) {
        var out = new Encoder();
        try {
            maker.get().encode(out);
        } catch (Distorter.Unmade | MalformedException | IllegalArgumentException | IndexOutOfBoundsException e) {
            return Optional.empty();
        }
        try {
            Message message = Decoder.whole(out.toBytes(), in -> Message.decode(in, insider.network()));
            witness.accept(message);
            return Optional.of(message);
        } catch (MalformedException refused) {
            return Optional.empty();
        }
    }
}
