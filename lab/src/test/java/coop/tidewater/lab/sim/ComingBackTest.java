package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Answers;
import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes that come back without their own disk. lab/mutants shows that the named cases fail without their defences. */
class ComingBackTest {
    private static final int RETURNER = 6;
    private static final List<Integer> ONLY_RETURNER = List.of(RETURNER);
    private static final int LIVES = 4;
    private static final double LIFE_SECONDS = 11;

    private final Script script = new Script(7);
    /** The returner's events, as node 0 gets them. */
    private final Map<EventRef, CompactEvent> heard = new LinkedHashMap<>();

    private int eventsSentBack;

    /**
     * The node may have endorsed one fork in its last round, and cannot know. An event endorses in its own round and the
     * one before, so whatever forks a liar has made, it is safe exactly if its next event is two rounds later. The
     * network cannot move for a while, so that the node is back in the round that it left.
     */
    @Test
    void case2ANodeThatLostItsDiskNeverSignsAgainInARoundThatItMayHaveSignedIn() {
        script.during(0.1, 0.2, new NoListening());
        for (int life = 1; life < LIVES; life++) {
            double end = life * LIFE_SECONDS;
            script.during(end - 1, end + 7, new SimFault.Pause(List.of(1, 2)))
                    .during(
                            end,
                            end + 0.01,
                            new SimFault.LostDisk(ONLY_RETURNER, SimFault.LostDisk.Loss.ONLY_THE_FOUNDING_STATE));
        }
        Result result = runWatchedBy(_ -> new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                note(message);
                replica.pass(peer, message);
            }
        });

        assertThat(result.violations()).isEmpty();
        for (int life = 1; life < LIVES; life++) {
            long lastBefore = roundsOfLife(life - 1).max().orElseThrow();
            assertThat(roundsOfLife(life).min().orElseThrow()).isGreaterThanOrEqualTo(lastBefore + 2);
        }
    }

    @Test
    void aLongAnswerComesInSlicesAndNoBlockIsFetchedTwice() {
        var slices = new ArrayList<Message.Slice>();
        var seesNoSnapshots = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (message instanceof Message.Slice slice && !Answers.isWhole(slice) && slice.bytes().length > 0) {
                    slices.add(slice);
                }
                if (!Answers.isTo(Message.AskOffer.class, message)) {
                    replica.pass(peer, message);
                }
            }
        };
        Result result = script.withLongBlocks()
                .during(3, 25, new SimFault.Crash(ONLY_RETURNER, false))
                .during(24, 30, new SimFault.Lie(ONLY_RETURNER, _ -> seesNoSnapshots))
                .run(30);

        assertThat(result.violations()).isEmpty();
        assertThat(slices)
                .extracting(slice -> slice.request() + " " + slice.number())
                .isNotEmpty()
                .doesNotHaveDuplicates();
        assertThat(result.counts().of(Counters.Mark.BLOCKS_REJECTED)).isZero();
    }

    /** The gate is tried hardest when the node was in the others' highest round, which depends on the moment. */
    @Test
    void case2HoldsAtEveryMomentOfARound() {
        for (long millis = 4_000; millis < 4_200; millis += 13) {
            loseTheDiskInAStall(millis);
        }
    }

    private static void loseTheDiskInAStall(long lossMillis) {
        var before = new LongSummaryStatistics();
        var after = new LongSummaryStatistics();
        var watcher = new Middleman() {
            @Override
            public void logged(Event event) {
                if (event.creator() == 3) {
                    (event.timeMillis() - InitialState.FOUNDED_MILLIS <= lossMillis ? before : after)
                            .accept(event.round());
                }
            }
        };
        double loss = lossMillis / 1000.0;
        Result result = new Script(4)
                .during(0.1, 0.2, new NoListening())
                .during(0.1, 9, new SimFault.Lie(List.of(0), "watching", _ -> watcher))
                .during(loss, 6, new SimFault.Partition(List.of(1), List.of(0, 2), false))
                .during(
                        loss,
                        loss + 0.01,
                        new SimFault.LostDisk(List.of(3), SimFault.LostDisk.Loss.ONLY_THE_FOUNDING_STATE))
                .run(9);

        assertThat(result.violations()).isEmpty();
        assertThat(after.getCount()).isPositive();
        assertThat(after.getMin()).isGreaterThanOrEqualTo(before.getMax() + 2);
    }

    /** Only a liar gets the node's last events before it loses them. It hands them back once the node is signing again. */
    @Test
    void case10AnOlderEventOfItsOwnThatComesBackIsNotTakenForItsNewest() {
        double end = LIFE_SECONDS;
        // Deep enough that the events are still above the floor when they come back.
        script.withDepth(100)
                .during(end - 2, end - 1.9, new SimFault.Backup(ONLY_RETURNER))
                .during(end - 0.3, end + 0.1, new SimFault.Partition(ONLY_RETURNER, List.of(1, 2, 3, 4, 5), true))
                .during(end, end + 0.2, new SimFault.LostDisk(ONLY_RETURNER, SimFault.LostDisk.Loss.ROLLBACK));
        var withheld = new ArrayList<CompactEvent>();
        Result result = runWatchedBy(insider -> new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                Optional<CompactEvent> event = note(message);
                double seconds = event.map(ComingBackTest::secondsOf).orElse(0.0);
                if (seconds > end - 0.3 && seconds < end) {
                    withheld.add(event.orElseThrow());
                    return;
                }
                if (seconds > end + 4 && !withheld.isEmpty()) {
                    insider.send(RETURNER, withheld.removeFirst());
                    eventsSentBack++;
                }
                replica.pass(peer, message);
            }
        });

        assertThat(result.violations()).isEmpty();
        assertThat(eventsSentBack).isPositive();
        assertThat(result.counts().of(Counters.Mark.FORKERS_FOUND)).isZero();
    }

    /** The one fork that no node can avoid. */
    @Test
    void aRolledBackMachineForksInAStallIfOnlyASilentPeerHoldsAnythingNewer() {
        Result result = restoreInAStall(4, SimFault.LostDisk.Loss.ROLLBACK);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of("forks_after_a_rollback")).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "known-2: it cannot know that it has been rolled back",
            withExceptions = AssertionError.class)
    void aRolledBackMachineSignsNoSlotTwice() {
        assertThat(restoreInAStall(4, SimFault.LostDisk.Loss.ROLLBACK).counts().of("forks_after_a_rollback"))
                .isZero();
    }

    @Test
    void aRestoredFolderSitsOutThatSameStall() {
        Result result = restoreInAStall(4, SimFault.LostDisk.Loss.OLD_COPY);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of("forks_after_a_rollback")).isZero();
        assertThat(result.counts().of(Counters.Mark.FORKERS_FOUND)).isZero();
    }

    @Test
    void aNodeThatIsToldOfANewerEventOfItsOwnSitsOutAStall() {
        Result result = restoreInAStall(3.5, SimFault.LostDisk.Loss.ROLLBACK);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Counters.Mark.FORKERS_FOUND)).isZero();
    }

    /** Its former self may have signed in the next epoch too. Here only one peer's word reaches it before that begins. */
    @Test
    void andDoesNotForgetThatWhenTheEpochEnds() {
        var isWitness = new ArrayList<Boolean>();
        Middleman tap = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!(message instanceof Message.Status status && status.epoch().number() == 0 && peer != 1)) {
                    replica.pass(peer, message);
                }
            }

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (message instanceof Message.Status status && status.epoch().number() == 1) {
                    isWitness.add(status.isWitness());
                }
                links.pass(peer, message);
            }
        };
        Result result = new Script(7)
                .during(3, 3.01, new SimFault.Backup(List.of(3)))
                .during(4, 12, new Wiretap(3, _ -> tap))
                .during(4.3, 4.4, new SimFault.LostDisk(List.of(3), SimFault.LostDisk.Loss.ROLLBACK))
                .moving(6, Membership.Kind.REMOVE, 6)
                .moving(10, Membership.Kind.ADMIT, 6)
                .run(12);

        assertThat(result.violations()).isEmpty();
        assertThat(isWitness).startsWith(false).endsWith(true);
    }

    /** From second 4, node 3's events reach only node 1, which nobody hears. */
    private static Result restoreInAStall(double backupSeconds, SimFault.LostDisk.Loss loss) {
        return new Script(4)
                .during(backupSeconds, backupSeconds + 0.01, new SimFault.Backup(List.of(3)))
                .during(4, 12, new SimFault.Partition(List.of(1), List.of(0, 2, 3), true))
                .during(4, 4.4, new SimFault.Partition(List.of(3), List.of(0, 2), true))
                .during(4.3, 4.4, new SimFault.LostDisk(List.of(3), loss))
                .run(13);
    }

    /** The rest are no supermajority, so the node has every block, and still cannot get past its former self. */
    @Test
    void aNodeThatLostItsDiskDoesNotSayThatItServesUntilItMaySign() {
        script.during(0.1, 0.2, new NoListening());
        servesOnlyAfterTheStallAndBy(18);
    }

    @Test
    void norDoesOneThatListensFirst() {
        servesOnlyAfterTheStallAndBy(18 + 15);
    }

    private void servesOnlyAfterTheStallAndBy(int second) {
        var seen = new ArrayList<Progress>();
        Result result = script.during(3, 12, new SimFault.Pause(List.of(1, 2)))
                .during(4, 4.1, new SimFault.LostDisk(ONLY_RETURNER, SimFault.LostDisk.Loss.ONLY_THE_FOUNDING_STATE))
                .during(11, second, new Glance(RETURNER, seen))
                .run(second);

        assertThat(result.violations()).isEmpty();
        assertThat(seen.getFirst().certifiedHeight()).isEqualTo(seen.getFirst().networkHeight());
        assertThat(seen).extracting(Progress::isCurrent).containsExactly(false, true);
    }

    @Test
    void norUntilItHasListenedForItsOriginal() {
        var seen = new ArrayList<Progress>();
        Result result = new Script(4)
                .during(4, 4.1, new SimFault.LostDisk(List.of(3), SimFault.LostDisk.Loss.EMPTY))
                .during(19, 22, new Glance(3, seen))
                .run(22);

        assertThat(result.violations()).isEmpty();
        assertThat(seen).extracting(Progress::isCurrent).containsExactly(false, true);
    }

    /** Leaves a returning node only its rule of rounds, which the 15 s of listening for a copy would hide. */
    private record NoListening() implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            world.machines().forEach(Machine::skipListening);
        }

        @Override
        public void end(World world) {}
    }

    /** No fault at all: it notes where a node stands as it begins and ends. */
    private record Glance(int node, List<Progress> seen) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            seen.add(world.machines().get(node).progress().orElseThrow());
        }

        @Override
        public void end(World world) {
            begin(world);
        }
    }

    /** The final audit finds any block, line or post that an honest node lacks. */
    @Test
    void everyDiskIsReplacedInTurnWhileAPeerForgesWhatItServes() {
        script.during(0.1, 0.2, new NoListening());
        replaceADiskEvery(5);
    }

    @Test
    void alsoIfEachNodeListensAndIsBackBeforeTheNextGoes() {
        replaceADiskEvery(5 + 15);
    }

    @Test
    void alsoIfTheNextGoesWhileItListens() {
        replaceADiskEvery(5);
    }

    private void replaceADiskEvery(int seconds) {
        int end = 1 + 7 * seconds;
        script.during(1, end, new SimFault.LyingSyncServers(List.of(0)));
        for (int node = 0; node < 7; node++) {
            int loss = 2 + seconds * node;
            script.during(loss, loss + 0.5, new SimFault.LostDisk(List.of(node), SimFault.LostDisk.Loss.EMPTY));
        }
        Result result = script.moving(8, Membership.Kind.NEW_KEYS, 5).run(end);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Counters.Mark.SKIPPED_BLOCKS_FETCHED)).isPositive();
        assertThat(result.counts().of(Counters.Mark.STRETCHES_LINED)).isPositive();
    }

    /** As if each peer lacked another of the blocks. And the first answer for a single one is false. */
    @Test
    void linesThatNoPeerGivesTogetherAreFetchedBlockByBlock() {
        var hasLied = new AtomicBoolean();
        var peers = new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (!(message instanceof Message.Slice slice && slice.request() instanceof Message.AskChains asked)) {
                    links.pass(peer, message);
                } else if (asked.firstHeight() < asked.lastHeight()) {
                    links.pass(peer, Answers.withBytes(slice, new byte[0]));
                } else {
                    links.pass(peer, hasLied.getAndSet(true) ? slice : Answers.withBytes(slice, new byte[1]));
                }
            }
        };
        Result result = new Script(4, seedWithASnapshotOfEveryBlock())
                .during(3, 4, new SimFault.LostDisk(List.of(3), SimFault.LostDisk.Loss.EMPTY))
                .during(3, 30, new SimFault.Lie(List.of(0, 1, 2), "withholding", _ -> peers))
                // Or a seal would release those lines first.
                .during(0.1, 25, new SimulatedHistory.BadShardDisk(List.of(0, 1, 2, 3), false))
                .run(30);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Counters.Mark.CHAINS_FORGED)).isOne();
        assertThat(result.counts().of(Counters.Mark.STRETCHES_LINED)).isGreaterThan(1);
    }

    private static long seedWithASnapshotOfEveryBlock() {
        return LongStream.iterate(1, next -> next + 1)
                .filter(any -> InitialState.retentionOf(any).blocksPerCheckpoint() == 1)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aSnapshotThatThePeersHaveDroppedIsReplacedByANewerOne() {
        long seed = seedWithASnapshotOfEveryBlock();
        var withholder = new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (!(message instanceof Message.Slice slice
                        && slice.request() instanceof Message.AskPiece piece
                        && piece.id().kind() == PieceId.Kind.SPACES)) {
                    links.pass(peer, message);
                }
            }
        };
        Result result = new Script(4, seed)
                .during(3, 4, new SimFault.LostDisk(List.of(3), SimFault.LostDisk.Loss.EMPTY))
                .during(3, 25, new SimFault.Lie(List.of(0, 1, 2), "withholding", _ -> withholder))
                .run(26);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Counters.Mark.SNAPSHOTS_REPLACED)).isPositive();
    }

    private Result runWatchedBy(Function<Insider, Middleman> watcher) {
        return script.during(0.1, LIVES * LIFE_SECONDS, new SimFault.Lie(List.of(0), "watching", watcher))
                .run((int) (LIVES * LIFE_SECONDS));
    }

    private Optional<CompactEvent> note(Message message) {
        if (message instanceof CompactEvent compact && compact.ref().creator() == RETURNER) {
            heard.putIfAbsent(compact.ref(), compact);
            return Optional.of(compact);
        }
        return Optional.empty();
    }

    private static double secondsOf(CompactEvent event) {
        return (event.signed().header().timeMillis() - InitialState.FOUNDED_MILLIS) / 1000.0;
    }

    private LongStream roundsOfLife(int life) {
        return heard.values().stream()
                .filter(event -> (int) (secondsOf(event) / LIFE_SECONDS) == life)
                .mapToLong(event -> event.ref().round());
    }
}
