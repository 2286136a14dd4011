package coop.tidewater.client.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On the model of a network that docs/window.txt describes. */
class SendWindowTest {
    private static final long HEALTHY_WAIT_MILLIS = 410;

    /** The TypeScript library passes the same file. What this library does is left in target/, to compare or to copy. */
    @Test
    void doesAsTheSharedScenariosSay() throws IOException {
        List<String> expected = Files.readAllLines(Path.of("../docs/window.txt"));
        List<String> done = expected.stream()
                .map(line -> line.contains("->") ? line.replaceAll("->.*", "-> " + new Run(line)) : line)
                .toList();
        Files.write(Path.of("target/window.txt"), done);

        assertThat(done).containsExactlyElementsOf(expected);
    }

    @Test
    void anOverloadCostsItsArithmeticAndNoCopies() {
        var run = new Run("good,good,good,good members 24000 treasury 0 stall 0");

        // 120,000 actions at 8,000 a second take 15 s, and the last was due at 5 s.
        assertThat(run.memberMillis).isLessThan(10_000 + 2 * HEALTHY_WAIT_MILLIS);
        assertThat(run.copies()).isLessThan(120_100);
    }

    @Test
    void aNetworkThatStandsStillIsSentFewCopies() {
        var run = new Run("good,good,good,good members 1000 treasury 0 stall 4000");

        assertThat(run.copies()).isLessThan(5_100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hung", "liar", "full"})
    void aFaultyNodeIsLeftQuickly(String fault) {
        var run = new Run(fault + ",good,good,good members 1000 treasury 0 stall 0");

        assertThat(run.memberMillis).isLessThan(3 * HEALTHY_WAIT_MILLIS);
        assertThat(run.sent[0]).isLessThan(1_800);
    }

    @Test
    void aUsualNodeThatIsOnlySlowIsLeftAndThenTriedSeldom() {
        var run = new Run("slow,good,good,good members 100 treasury 0 stall 0", (_, _) -> 0);

        assertThat(run.sentLast[0]).isLessThan(2);
    }

    @Test
    void controlsPassOverASlowSpare() {
        var run = new Run("good,slow,good,good,good members 100 treasury 0 stall 0");

        assertThat(run.sent[1]).isPositive();
        assertThat(run.sentLast[1]).isZero();
    }

    @Test
    void nodesThatAreAllSlowAreNotLeft() {
        var run = new Run("slow,slow,slow,slow members 1000 treasury 0 stall 0");

        assertThat(run.copies()).isLessThan(5_100);
        assertThat(run.sentLast[0]).isGreaterThan(run.sentLast[1]);
    }

    @Test
    void aNodeWithAQueueIsNotTakenForDeadBetweenTwoAcknowledgements() {
        var evidence = new FaultEvidence();
        evidence.heard(0, 0, 500);
        evidence.heard(1, 520, 530);

        assertThat(evidence.against(0, 10, false, 550)).isEqualTo(FaultEvidence.Finding.NONE);
        assertThat(evidence.against(0, 10, false, 800)).isEqualTo(FaultEvidence.Finding.NODE_OUTRUN);
    }

    @Test
    void aTreasurysThousandsDelayNoMember() {
        var run = new Run("good,good,good,good members 1000 treasury 16000 stall 0");

        assertThat(run.memberMillis).isLessThan(2 * HEALTHY_WAIT_MILLIS);
        assertThat(run.treasuryMillis).isLessThan(4_000);
    }

    @Test
    void theLineGivesAMemberTheNextTurnButOneAndKeepsEachAccountsOrder() {
        var line = new FairLine<Integer>();
        IntStream.range(0, 100).forEach(transfer -> line.add(7, transfer));
        line.add(8, -1);

        List<Integer> order =
                IntStream.rangeClosed(0, 100).mapToObj(_ -> line.remove()).toList();

        assertThat(order.indexOf(-1)).isLessThan(4);
        assertThat(order.stream().filter(transfer -> transfer >= 0).toList()).isSorted();
        assertThat(line.isEmpty()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBusyMemberIsNotOneAmongHundredsOfTreasuries(boolean comeOneByOne) {
        var room = new WaitingRoom<Long>(true);
        var underWay = new ArrayDeque<WaitingRoom.Place<Long>>();
        Runnable admit = () -> Stream.generate(room::next)
                .takeWhile(Optional::isPresent)
                .map(Optional::get)
                .forEach(place -> {
                    room.sent(place);
                    underWay.add(place);
                });
        for (int transfer = 0; transfer < 100; transfer++) {
            LongStream.range(0, 300).forEach(treasury -> room.enter(treasury, treasury));
            if (comeOneByOne) {
                admit.run();
            }
        }
        admit.run();
        List<WaitingRoom.Place<Long>> latest = List.copyOf(underWay).reversed().subList(0, 100);
        IntStream.range(0, 20).forEach(_ -> room.enter(-1, -1L));
        admit.run();

        for (WaitingRoom.Place<Long> receipted : latest) {
            room.leave(receipted);
            admit.run();
        }

        assertThat(underWay.stream().filter(place -> place.request < 0)).hasSize(20);
    }

    @Test
    void bulkGivesWayOnceReceiptsSlowDownAndComesBackWhenThatIsNotItsDoing() {
        var limit = new BulkLimit();
        long now = 0;
        var admitted = new ArrayList<Integer>();
        for (int period = 0; period < 60; period++) {
            admitted.add(IntStream.iterate(0, bulk -> limit.admits(bulk, 0), bulk -> bulk + 1)
                            .max()
                            .orElseThrow()
                    + 1);
            now += 1_000;
            limit.receiptTook(period < 4 ? 200 : 600, now);
        }

        assertThat(admitted.get(4)).isEqualTo(2_048);
        assertThat(admitted.get(11)).isEqualTo(32);
        assertThat(admitted.getLast()).isGreaterThan(2_048);
    }

    private static final class Run {
        private static final long FAULT_MILLIS = 1_000;
        private static final long TREASURY = 0;

        private final TreeMap<Long, List<Runnable>> tasks = new TreeMap<>();
        private final SendWindow window;
        private final String[] faults;
        private final int[] sent;

        /** In the last half second. */
        private final int[] sentLast;

        private final long[] freeHalfMillis;
        private final long stallEndMillis;
        private long now;
        private long memberMillis;
        private long treasuryMillis;
        private int open;

        Run(String line) {
            this(line, FailoverPolicy::favourite);
        }

        Run(String line, ToIntBiFunction<FailoverPolicy, Long> usualNode) {
            String[] words = line.split(" ", -1);
            faults = words[0].split(",", -1);
            sent = new int[faults.length];
            sentLast = new int[faults.length];
            freeHalfMillis = new long[faults.length];
            stallEndMillis = Long.parseLong(words[6]);
            var policy = new FailoverPolicy(faults.length, faults.length, FailoverPolicy.LEAST_PATIENCE_MILLIS, 1);
            window = new SendWindow(
                    policy,
                    Failover.Kind.ACTION,
                    millis -> usualNode.applyAsInt(policy, millis),
                    1,
                    (due, millis) -> at(millis, () -> due.tick(now)));
            long rate = Long.parseLong(words[2]);
            for (long index = 0; index < 5 * rate; index++) {
                long account = index + 1;
                at(1_000 * index / rate, () -> new Submission(account).poll());
            }
            for (int index = Integer.parseInt(words[4]); index > 0; index--) {
                at(FAULT_MILLIS, () -> new Submission(TREASURY).poll());
            }
            while (!tasks.isEmpty()) {
                var first = tasks.pollFirstEntry();
                now = first.getKey();
                first.getValue().forEach(Runnable::run);
            }
            assertThat(open).isZero();
        }

        int copies() {
            return IntStream.of(sent).sum();
        }

        private void at(long millis, Runnable task) {
            tasks.computeIfAbsent(Math.max(millis, now), _ -> new ArrayList<>()).add(task);
        }

        @Override
        public String toString() {
            return "%s, %d, %d".formatted(Arrays.toString(sent), memberMillis, treasuryMillis);
        }

        private final class Submission {
            private final long account;
            private final long dueMillis = now;
            private final Itinerary sending;
            private boolean isOver;

            Submission(long account) {
                this.account = account;
                sending = window.begin(account, this::poll);
                open++;
            }

            void poll() {
                sending.poll(now).forEach(this::send);
                if (sending.dueMillis() != Itinerary.NEVER) {
                    later(sending.dueMillis(), this::poll);
                }
            }

            private void send(int node) {
                sent[node]++;
                sentLast[node] += now >= 4_500 ? 1 : 0;
                String fault = now < FAULT_MILLIS ? "good" : faults[node];
                freeHalfMillis[node] = Math.max(freeHalfMillis[node], 2 * now) + 1;
                long takenMillis = freeHalfMillis[node] / 2 + 10;
                if (fault.equals("full")) {
                    later(takenMillis, () -> {
                        sending.failed(node, 1_000, now);
                        poll();
                    });
                } else if (!fault.equals("hung")) {
                    later(takenMillis, () -> sending.acknowledged(node, now));
                }
                if (fault.equals("good") || fault.equals("slow")) {
                    long receiptMillis = takenMillis + (fault.equals("slow") ? 700 : 400);
                    later(
                            receiptMillis < FAULT_MILLIS
                                    ? receiptMillis
                                    : Math.max(receiptMillis, stallEndMillis - 20 * node),
                            () -> answered(node));
                }
            }

            private void answered(int node) {
                isOver = true;
                open--;
                sending.answered(node, now);
                if (account == TREASURY) {
                    treasuryMillis = Math.max(treasuryMillis, now - dueMillis);
                } else {
                    memberMillis = Math.max(memberMillis, now - dueMillis);
                }
            }

            private void later(long millis, Runnable task) {
                at(millis, () -> {
                    if (!isOver) {
                        task.run();
                    }
                });
            }
        }
    }
}
