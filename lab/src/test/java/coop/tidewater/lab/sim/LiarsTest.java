package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.check.Violation;
import coop.tidewater.lab.liar.Flooder;
import coop.tidewater.lab.liar.Hoarder;
import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.liar.Tricks;
import coop.tidewater.lab.liar.Twist;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each lie by itself, with proof that the defence against it ran. lab/mutants shows what happens without. */
class LiarsTest {
    private static final List<Integer> GANG = List.of(5, 6);

    private static Result among7(SimFault lie) {
        return kept(new Script(7).withoutSuspension().during(4, 14, lie).run(14));
    }

    private static Result kept(Result result) {
        assertThat(result.violations()).isEmpty();
        assertThat(result.waits().receipted()).isEqualTo(result.waits().offered());
        return result;
    }

    /** Node 0 alone takes the liar's events, and only if its floor is high enough. The rest cannot do without it. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void case3AParentThatDoesNotExistIsClaimedAtTheFloor(int depth) {
        var liar = new SimFault.Lie(
                List.of(3),
                "nonexistent parents",
                insider -> Tricks.onlyTo(0, Tricks.twist(insider, Twist.GHOST_AT_THE_FLOOR, true)));
        Result result = kept(new Script(4)
                .withDepth(depth)
                .withoutSuspension()
                .during(3, 20, liar)
                .run(20));

        assertThat(result.counts().of(Mark.EVENTS_PULLED)).isPositive();
    }

    /** The liar's events reach the others only through node 0, so it is often the first that can decide a round. */
    @Test
    void case6OnlyOneNodeCanDecideAnEpochsLastBlock() {
        var script = new Script(4)
                .during(3, 30, new SimFault.Lie(List.of(3), "private", _ -> Tricks.onlyTo(0, Middleman.NONE)));
        for (int change = 0; change < 4; change++) {
            script.moving(4, Membership.Kind.NEW_KEYS, 1 + change % 2);
        }

        assertThat(kept(script.run(30)).counts().of(Mark.EPOCHS_ENTERED)).isGreaterThanOrEqualTo(3 * 4);
    }

    @Test
    void case7AnEventComesWithoutItsPayload() {
        Result result = among7(
                new SimFault.Lie(GANG, "no payload", insider -> Tricks.twist(insider, Twist.PAYLOAD_WITHHELD, false)));

        assertThat(result.counts().of(Mark.EVENTS_REJECTED)).isPositive();
    }

    /** Each client that the liar served gets the original receipt elsewhere, and the audit finds nothing applied twice. */
    @Test
    void case9AnEntryNodeHasAnActionOrderedAndWithholdsTheReceipt() {
        Result result = among7(new SimFault.Lie(GANG, "no receipts", _ -> Tricks.withholdReceipts()));

        assertThat(result.waits().millisAt(99)).as("clients had to ask again").isGreaterThan(2_000);
    }

    @Test
    void aForkBombIsTakenOnlyAsFarAsItsFrontAnswersForIt() {
        int healthy = kept(new Script(7).run(14)).maxEventsHeld();
        var unadmitted = new HashSet<EventRef>();
        var admitted = new HashSet<EventRef>();
        var listener = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (message instanceof CompactEvent event && event.ref().creator() == GANG.getLast()) {
                    unadmitted.add(event.ref());
                }
                replica.pass(peer, message);
            }

            @Override
            public void logged(Event event) {
                admitted.add(event.ref());
            }
        };
        Result result = kept(new Script(7)
                .withoutSuspension()
                .during(4, 14, SimFault.Lie.of(new Fault.ForkBomb(), GANG))
                .during(4, 14, new Wiretap(0, _ -> listener))
                .run(14));
        unadmitted.removeAll(admitted);

        assertThat(result.counts().of(Mark.FORKERS_FOUND)).isPositive();
        assertThat(result.counts().of(Mark.EVENTS_OVER_LIMIT))
                .as("events that were refused")
                .isPositive();
        assertThat(unadmitted)
                .as("the bomber's events that came, and were kept out of the graph")
                .isNotEmpty();
        assertThat(result.maxEventsHeld()).isLessThan(2 * healthy);
    }

    /** Nothing is pushed to them, so each would pull every event. */
    @Test
    void provedForkersAreLeftToFollowTheBlocks() {
        var heard = new HashSet<Class<?>>();
        var listener = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                heard.add(message.getClass());
                replica.pass(peer, message);
            }
        };

        kept(new Script(4)
                .withoutSuspension()
                .during(3, 8, SimFault.Lie.of(new Fault.Fork(2), List.of(3)))
                .during(6, 8, new Wiretap(3, _ -> listener))
                .run(8));

        assertThat(heard).contains(Message.Slice.class).doesNotContain(CompactEvent.class);
    }

    /** Node 5 is never shown the fork, and ignores every warning. */
    @Test
    void whoeverGoesOnNamingAForkerIsWarnedAndThenShunned() {
        Function<Insider, Middleman> forker = insider -> new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                links.pass(peer, message);
                if (peer != 5
                        && message instanceof CompactEvent compact
                        && insider.isOwn(compact.ref())
                        && compact.ref().index() == 0) {
                    links.pass(
                            peer, CompactEvent.whole(insider.sign(compact.ref().slot(), List.of(), 0, Payload.EMPTY)));
                }
            }
        };
        var deaf = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!(message instanceof Message.ForkAlert)) {
                    replica.pass(peer, message);
                }
            }
        };
        Script forked = new Script(7).withoutSuspension().during(4, 10, new SimFault.Lie(List.of(6), "fork", forker));

        assertThat(kept(forked.run(10)).counts().of(Mark.FORKERS_FOUND))
                .as("node 5 heeds a warning")
                .isEqualTo(6);
        forked.during(4, 10, new SimFault.Lie(List.of(5), "deaf", _ -> deaf));
        assertThat(kept(forked.run(10)).counts().of(Mark.ACCOMPLICES_SHUNNED)).isPositive();
    }

    /** Node 6 forks once, so late in the epoch that no proof can be ordered in it. Its index is another in the next. */
    @Test
    void aProofOfAForkThatMissesItsEpochIsOrderedInTheNext() {
        var lastMillis = new AtomicLong();
        Function<Insider, Middleman> timer = insider -> new Middleman() {
            @Override
            public void logged(Event event) {
                if (event.epoch() == 0) {
                    lastMillis.set(insider.clock().nowMillis());
                }
            }
        };
        Function<Insider, Middleman> forker = insider -> new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                links.pass(peer, message);
                if (insider.clock().nowMillis() > lastMillis.get() - 250
                        && message instanceof CompactEvent compact
                        && compact.epoch() == 0
                        && insider.isOwn(compact.ref())) {
                    links.pass(
                            peer, CompactEvent.whole(insider.sign(compact.ref().slot(), List.of(), 0, Payload.EMPTY)));
                }
            }
        };
        Counts without = whileNode0Leaves(timer);
        Counts with = whileNode0Leaves(forker);

        assertThat(with.of(Mark.FORKERS_FOUND)).isPositive();
        assertThat(with.of(Mark.EPOCHS_ENTERED))
                .as("the five that stay saw the forker suspended")
                .isEqualTo(without.of(Mark.EPOCHS_ENTERED) + 5);
    }

    private static Counts whileNode0Leaves(Function<Insider, Middleman> node6) {
        return kept(new Script(7)
                        .moving(3, Membership.Kind.REMOVE, 0)
                        .during(1, 2, new SimFault.Lie(List.of(0), "not expected back", _ -> Middleman.NONE))
                        .during(1, 12, new SimFault.Lie(List.of(6), node6))
                        .run(12))
                .counts();
    }

    @Test
    void aFloodOfEventsIsCutToOneASlot() {
        int healthy = kept(new Script(7).run(14)).maxEventsHeld();
        Result result =
                among7(new SimFault.Lie(GANG, "orphans", insider -> new Flooder(insider, Flooder.Kind.ORPHANS)));

        assertThat(result.counts().of(Mark.EVENTS_OVER_LIMIT)).isPositive();
        assertThat(result.maxEventsHeld()).isLessThan(2 * healthy);
    }

    /** The yardstick is a network in which the same nodes are down, and so cost the others nothing. */
    @Test
    void chainsThatAreShownToOnePeerGoUnnamedAndHardlySlowTheRounds() {
        List<Integer> gang = List.of(1, 4, 7, 10);
        long without = roundReached(new SimFault.Crash(gang, false));
        long with = roundReached(new SimFault.Lie(gang, "hoarding", insider -> new Hoarder(insider, 2, 20)));

        assertThat(with).isGreaterThan(without * 8 / 10);
    }

    private static long roundReached(SimFault fault) {
        var seconds = new ArrayList<RunRecorder.Second>();
        kept(new Script(13).withoutSuspension().during(3, 14, fault).run(14, seconds::add));
        return seconds.get(13).round() - seconds.get(3).round();
    }

    @Test
    void aFloodOfStatusesGoesUnanswered() {
        Result result =
                among7(new SimFault.Lie(GANG, "statuses", insider -> new Flooder(insider, Flooder.Kind.STATUSES)));

        assertThat(result.counts().of(Mark.MESSAGES_OVER_LIMIT)).isPositive();
    }

    @Test
    void slanderConvictsNobody() {
        var slander = new SimFault.Lie(GANG, "slander", insider -> new Flooder(insider, Flooder.Kind.SLANDER));
        Result result = kept(new Script(7).during(4, 8, slander).run(12));

        assertThat(result.counts().of(Mark.FORWARDS_SPOILED)).isPositive();
        assertThat(result.counts().of(Mark.EVENTS_REJECTED)).isPositive();
        assertThat(result.counts().of(Mark.FORKERS_FOUND)).isZero();
    }

    @Test
    void falseVouchesGetNoForgeryTrusted() {
        assertThat(among7(new SimFault.Lie(GANG, "vouches", Tricks::vouchFalsely))
                        .counts()
                        .of(Mark.ITEMS_TRUSTED))
                .isPositive();
    }

    /** Beyond the bound. The first run is the control: nodes that share the checking are fooled. */
    @Test
    void nodesThatCheckEverySignatureAreNotFooledByHalfOfTheNodesVouchingFalsely() {
        Script script = new Script(4)
                .withoutSuspension()
                .during(3, 6, new SimFault.Lie(List.of(2, 3), "vouches", Tricks::vouchFalsely));
        assertThat(script.run(6).violations()).extracting(Violation::promise).contains(Promise.P3);
        assertThat(script.checkingEverySignature().run(6).violations()).isEmpty();
    }

    @Test
    void spoiledSharesAreFoundAndLeftOut() {
        Result result = among7(new SimFault.Lie(List.of(0, 1), "spoiled", _ -> Tricks.spoilShares()));

        assertThat(result.counts().of(Mark.SHARES_SPOILED)).isPositive();
    }

    @Test
    void twinsAreCaughtAndSuspended() {
        Result result = kept(new Script(7)
                .during(4, 12, new Twins(GANG, List.of(0, 1), false))
                .run(12));

        assertThat(result.counts().of(Mark.FORKERS_FOUND)).isPositive();
        assertThat(result.counts().of(Mark.EPOCHS_ENTERED)).isGreaterThanOrEqualTo(5);
    }

    @Test
    void aHostileSchedulerSplitsElectionsAndOnlyDelaysThem() {
        long usual = kept(new Script(7).run(14)).counts().of(Mark.ROUNDS_DECIDED_LATE);

        assertThat(among7(new SimFault.SplitVotes()).counts().of(Mark.ROUNDS_DECIDED_LATE))
                .isGreaterThan(usual);
    }

    /** The control: the checker is not blind. Each honest node makes a supermajority with one set of twins. */
    @Test
    void withHalfOfTheNodesForkingTheCheckerSeesTwoOrders() {
        Result result = new Script(4)
                .during(4, 14, new Twins(List.of(2, 3), List.of(1), true))
                .during(4, 14, new SimFault.Partition(List.of(0), List.of(1), false))
                .run(14);

        assertThat(result.violations()).extracting(Violation::promise).contains(Promise.P2);
    }
}
