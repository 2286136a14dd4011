package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Answers;
import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.ledger.snapshot.LeanBody;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Attacks that were found by reading the code, each of which once worked. */
class AttacksTest {
    private static final Item JUNK = new Item(new byte[] {0});
    private static final int JUST_IN_TIME_MILLIS = 1_700;

    private long newestHeight;
    private long returnerLagBlocks;

    @Test
    void aWithholdersEventsAreRelayedAndNotPulledOneByOne() {
        Result result = new Script(7)
                .during(3, 9, SimFault.Lie.of(new Fault.Withhold(), List.of(0, 1)))
                .run(9);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Counters.Mark.EVENTS_SERVED))
                .isGreaterThan(2 * result.counts().of(Counters.Mark.EVENTS_PULLED));
    }

    /** Both signatures are valid and the hash is the same, so it is no fork, and each node keeps the one it saw first. */
    @Test
    void aForgeryThatIsSignedTwiceGivesOneBlock() {
        Result result = new Script(4)
                .during(3, 5, new SimFault.Lie(List.of(0), AttacksTest::signsForgeriesTwice))
                .run(5);

        assertThat(result.violations()).isEmpty();
    }

    private static Middleman signsForgeriesTwice(Insider insider) {
        Map<EventRef, Event> own = new HashMap<>();
        return new Middleman() {
            @Override
            public void logged(Event event) {
                if (insider.isOwn(event.ref())) {
                    own.put(event.ref(), event);
                    insider.smuggle(List.of(JUNK));
                }
            }

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                Event event = message instanceof CompactEvent compact && peer == 1 ? own.get(compact.ref()) : null;
                links.pass(peer, event == null ? message : CompactEvent.bare(signedAgain(event)));
            }
        };
    }

    /** A {@link StandInSigner} reads only the first bytes, much as Ed25519 leaves the signer a free choice of nonce. */
    private static Event signedAgain(Event event) {
        byte[] signature = event.signature().bytes().clone();
        signature[Signature.BYTES - 1] ^= 1;
        return new Event(event.ref(), event.header(), Signature.of(signature), event.parents(), event.payload());
    }

    /** No certificate covers that signature, so whoever fetches the block must check it. */
    @Test
    void aBlockWhoseEvidenceHasLostItsSignatureIsNotTaken() {
        Result result = new Script(4)
                .during(3, 3.5, new SimFault.Lie(List.of(0), AttacksTest::signsForgeriesTwice))
                .during(2.9, 4.5, new SimFault.Crash(List.of(3), false))
                .during(4.4, 6, new SimFault.Lie(List.of(0, 1, 2), _ -> spoilsEvidence()))
                .run(6);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Counters.Mark.BLOCKS_REJECTED)).isPositive();
    }

    private static Middleman spoilsEvidence() {
        return new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                links.pass(peer, Answers.alterBlock(message, block -> Optional.of(spoiled(block))));
            }
        };
    }

    private static Block spoiled(Block block) {
        if (block.body().length == 0) {
            return block;
        }
        var in = new Decoder(block.body());
        if (LeanBody.isLean(block.body())) {
            // Its mark, and the length of its first part.
            in.skip(2);
            in.varint();
        }
        Encoder out = new Encoder().raw(block.body(), 0, in.position());
        var junk = Signature.of(new byte[Signature.BYTES]);
        List<Evidence> evidence = BlockBody.decodeEvidence(in).stream()
                .map(Evidence.Forgery.class::cast)
                .<Evidence>map(
                        lie -> new Evidence.Forgery(new SignedHeader(lie.event().header(), junk), lie.excerpt()))
                .toList();
        out.list(evidence, Evidence::encode).raw(block.body(), in.position(), in.remaining());
        return new Block(block.certified(), out.toBytes());
    }

    @Test
    void liarsWhoSeemNearestCannotKeepANodeBehindByGivingItOneBlockAtATime() {
        // Simulated ledgers take snapshots every few blocks. A real one may have none that is new enough.
        var seesNoSnapshots = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!Answers.isTo(Message.AskOffer.class, message)) {
                    replica.pass(peer, message);
                }
            }
        };
        Script script = new Script(13)
                .during(3, 20, new SimFault.Crash(List.of(12), false))
                .during(19, 40, new SimFault.Lie(List.of(12), _ -> seesNoSnapshots));
        assertComesBackAmongWithholders(script, 13);
    }

    @Test
    void liarsWhoSeemNearestCannotTakeTurnsToWithholdASnapshot() {
        Script script = new Script(7).during(3, 20, new SimFault.LostDisk(List.of(6), SimFault.LostDisk.Loss.EMPTY));
        assertComesBackAmongWithholders(script, 7);
    }

    private void assertComesBackAmongWithholders(Script script, int nodes) {
        List<Integer> liars = List.of(0, 3, 1, 4).subList(0, (nodes - 1) / 3);
        Result result = script.during(0.1, 40, new SimFault.Lie(liars, insider -> withholder(insider, nodes - 1)))
                .run(40);

        assertThat(result.violations()).isEmpty();
        assertThat(returnerLagBlocks).as("it caught up while they still lied").isLessThan(3);
    }

    private Middleman withholder(Insider insider, int returner) {
        var heldBack = new TreeMap<Long, Message>();
        return new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                long now = insider.clock().nowMillis();
                while (!heldBack.isEmpty() && heldBack.firstKey() <= now) {
                    links.pass(returner, heldBack.pollFirstEntry().getValue());
                }
                if (Answers.isTo(Message.AskBlock.class, message) && peer == returner) {
                    heldBack.put(now + JUST_IN_TIME_MILLIS, message);
                } else if (message instanceof Message.Echo) {
                    links.pass(peer, new Message.Echo(Integer.MAX_VALUE));
                } else if (!Answers.isTo(Message.AskPiece.class, message)) {
                    links.pass(peer, message);
                }
            }

            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (message instanceof Message.Status status) {
                    newestHeight = Math.max(newestHeight, status.certifiedHeight());
                    returnerLagBlocks = peer == returner ? newestHeight - status.certifiedHeight() : returnerLagBlocks;
                }
                replica.pass(peer, message);
            }
        };
    }

    /** It has signed on its new disk since, so that is as good as an original one, with or without a restart. */
    @Test
    void aNodeThatOnceLostItsDiskCanEndAStallInAnEpochThatItLeaptInto() {
        var hasPruned = new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                links.pass(
                        peer,
                        message instanceof Message.Slice slice && slice.request() instanceof Message.AskBlock
                                ? Answers.withBytes(slice, new byte[0])
                                : message);
            }
        };
        var seconds = new ArrayList<RunRecorder.Second>();
        Result result = new Script(5)
                .during(3, 3.1, new SimFault.LostDisk(List.of(3), SimFault.LostDisk.Loss.EMPTY))
                .during(9, 30, new SimFault.Pause(List.of(3)))
                .during(17, 17.5, new SimFault.Lie(List.of(4), AttacksTest::signsForgeriesTwice))
                .during(29, 50, new SimFault.Crash(List.of(2), false))
                .during(29, 38, new SimFault.Lie(List.of(0, 1, 4), _ -> hasPruned))
                .run(50, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Counters.Mark.EPOCHS_ENTERED)).isPositive();
        assertThat(result.counts().of(Counters.Mark.SNAPSHOTS_RESTORED)).isGreaterThanOrEqualTo(2);
        assertThat(seconds.get(48).receipts()).isGreaterThan(seconds.get(44).receipts());
    }

    /** Bad memory is enough for a wrong share. Never more than one of the four is faulty at a time. */
    @Test
    void nodesThatOnceSentAWrongShareAreHeardAgainWhenTheyAreNeeded() {
        var heights = new HashMap<Long, Long>();
        Result result = new Script(4)
                .during(3, 4, new SimFault.Lie(List.of(0), _ -> spoiler()))
                .during(5, 6, new SimFault.Lie(List.of(1), _ -> spoiler()))
                .during(7, 20, new SimFault.Crash(List.of(2), false))
                .during(7, 20, new SimFault.Lie(List.of(0), insider -> new Middleman() {
                    @Override
                    public void incoming(int peer, Message message, Channel replica) {
                        if (message instanceof Message.Share share) {
                            heights.put(insider.clock().nowMillis() / 1000, share.certifiedHeight());
                        }
                        replica.pass(peer, message);
                    }
                }))
                .run(20);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Counters.Mark.SHARES_SPOILED)).isPositive();
        assertThat(heights.get(19L)).isGreaterThan(heights.get(8L));
    }

    private static Middleman spoiler() {
        var junk = BlsShare.of(new byte[BlsShare.BYTES]);
        return new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                links.pass(
                        peer,
                        message instanceof Message.Share share
                                ? new Message.Share(
                                        share.height(), share.certifiedHeight(), share.wantedRoundMillis(), junk)
                                : message);
            }
        };
    }
}
