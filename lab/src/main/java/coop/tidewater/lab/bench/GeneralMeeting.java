package coop.tidewater.lab.bench;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.SpacePolls;
import coop.tidewater.lab.crowd.Waits;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.Question;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** 300,000 members of the largest co-ops vote on one question, at an even pace and through all nodes. */
record GeneralMeeting(Sideshow show, Consumer<Hash> sent) {
    private static final int VOTERS = 300_000;
    private static final int SPACE = 0;
    private static final double LAST_RECEIPT_SECONDS = 5;
    private static final Question QUESTION = new Question("Which roof?", List.of("Tiles", "Slate", "Tin"), 1);

    void hold() throws InterruptedException {
        Population population = show.plan().cast().population();
        List<Long> voters = IntStream.range(0, population.workload().coops())
                .flatMap(coop -> IntStream.of(population.membersOf(coop)))
                .filter(member -> member != population.adminOf(SPACE))
                .limit(VOTERS)
                .asLongStream()
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(voters, population.workload().random("voters"));
        List<LedgerClient> clients = IntStream.range(0, show.nodes().size())
                .mapToObj(show::clientPreferring)
                .toList();
        try {
            Member chair = show.member(population.adminOf(SPACE));
            var polls = new SpacePolls(clients.getFirst(), SPACE);
            long roll = polls.draw(voters, part -> sign(chair, part));
            long closesMillis = show.clock().instantAt(show.endSeconds()).toEpochMilli();
            long poll = clients.getFirst()
                    .submit(sign(chair, new Operation.OpenPoll(SPACE, roll, QUESTION, voters.size(), closesMillis)))
                    .join()
                    .outcome()
                    .created()
                    .orElseThrow();
            show.progress()
                    .accept("assembly: a poll of %,d is open after %.1f s"
                            .formatted(voters.size(), show.clock().seconds() - show.startSeconds()));
            Map<Long, List<Integer>> receipted = vote(voters, poll, roll, clients);
            // Reading them all is no part of the load.
            show.clock().sleepUntil(population.workload().seconds());
            recount(polls, poll, receipted);
        } finally {
            clients.forEach(LedgerClient::close);
        }
    }

    private Map<Long, List<Integer>> vote(List<Long> voters, long poll, long roll, List<LedgerClient> clients)
            throws InterruptedException {
        RunClock clock = show.clock();
        RandomGenerator random = show.plan().workload().random("choices");
        var receipted = new ConcurrentHashMap<Long, List<Integer>>();
        var waits = new ArrayList<CompletableFuture<Double>>();
        double firstSeconds = clock.seconds();
        double gapSeconds = (show.endSeconds() - LAST_RECEIPT_SECONDS - firstSeconds) / voters.size();
        for (long voter : voters) {
            double dueSeconds = firstSeconds + gapSeconds * waits.size();
            clock.sleepUntil(dueSeconds);
            List<Integer> choices = List.of(random.nextInt(QUESTION.options().size()));
            Action ballot = sign(show.member((int) voter), new Operation.CastBallot(SPACE, poll, roll, choices));
            waits.add(clients.get(random.nextInt(clients.size())).submit(ballot).thenApply(receipt -> {
                if (receipt.outcome().succeeded()) {
                    receipted.put(voter, choices);
                }
                return clock.seconds() - dueSeconds;
            }));
        }
        var all = new Waits();
        waits.forEach(wait -> all.add(wait.join()));
        show.progress()
                .accept("assembly: %,d ballots are counted after %.1f s; p50 %.0f ms, p99 %.0f ms"
                        .formatted(
                                receipted.size(),
                                clock.seconds() - show.startSeconds(),
                                all.millisAt(50),
                                all.millisAt(99)));
        return receipted;
    }

    private void recount(SpacePolls polls, long poll, Map<Long, List<Integer>> receipted) {
        List<Long> votes = IntStream.range(0, QUESTION.options().size())
                .mapToObj(option -> receipted.values().stream()
                        .filter(choices -> choices.contains(option))
                        .count())
                .toList();
        Poll.Count proved = polls.poll(poll).value().orElseThrow().count();
        show.progress()
                .accept("assembly: the receipts add up to " + votes + ", and the proved tally is " + proved.votes());
        show.expect(
                proved.equals(new Poll.Count(receipted.size(), votes, false)),
                "the tally is not that of the ballots that have receipts");
        show.expect(
                polls.ballots(poll)
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))
                        .equals(receipted),
                "the listed ballots are not those that have receipts");
    }

    private Action sign(Member member, Operation operation) {
        Action action = member.sign(operation);
        sent.accept(action.id());
        return action;
    }
}
