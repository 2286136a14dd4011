package coop.tidewater.client;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.poll.BallotPaper;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The rolls and polls of one space. To open a poll, vote or elect, send an {@link Operation.InPolls} like any other. It blocks.
 *
 * {@snippet :
 * var polls = new SpacePolls(client, space);
 * long roll = polls.draw(polls.membersOfCoop(7), member::sign);
 * client.submit(member.sign(new Operation.OpenPoll(space, roll, question, quorum, closesMillis))).join();
 * }
 */
public record SpacePolls(LedgerClient client, long space) {
    /** A sixth of a second's touches. */
    private static final int PARTS_AT_ONCE = 16;

    public List<Long> membersOfSpace() {
        return Lists.of(client, Sorts.MEMBERS, space).map(Map.Entry::getKey).toList();
    }

    public List<Long> membersOfCoop(int coop) {
        return Lists.of(client, Sorts.ACCOUNTS, coop).map(Map.Entry::getKey).toList();
    }

    /** How many actions {@link #draw} signs at most. */
    public static int partsFor(int accounts) {
        return Math.ceilDiv(accounts, Operation.DrawRoll.MAX_ACCOUNTS);
    }

    /**
     * Publishes a roll of those accounts that are a person's, and gives its number. After a failure call it again: what is left of the first
     * try is not fixed, so no poll can use it, and it can be {@linkplain #clear cleared}.
     *
     * @throws RefusedException if the rules refuse a part
     */
    public long draw(Collection<Long> accounts, Function<Operation, Action> sign) {
        List<List<Long>> parts = accounts.stream()
                .sorted()
                .distinct()
                .gather(Gatherers.windowFixed(Operation.DrawRoll.MAX_ACCOUNTS))
                .toList();
        require(!parts.isEmpty(), "a roll needs at least one account");
        OptionalLong roll = done(send(
                        new Operation.DrawRoll(space, OptionalLong.empty(), parts.getFirst(), parts.size() == 1), sign))
                .created();
        if (parts.size() > 1) {
            var sent = new ArrayDeque<CompletableFuture<Receipt>>();
            for (List<Long> part : parts.subList(1, parts.size() - 1)) {
                if (sent.size() == PARTS_AT_ONCE) {
                    done(sent.remove());
                }
                sent.add(send(new Operation.DrawRoll(space, roll, part, false), sign));
            }
            sent.forEach(SpacePolls::done);
            done(send(new Operation.DrawRoll(space, roll, parts.getLast(), true), sign));
        }
        return roll.orElseThrow();
    }

    /**
     * Gives back the memory of an old poll, or of a roll that nothing uses.
     *
     * @throws RefusedException if it is another's, or must still be kept
     */
    public void clear(long number, Function<Operation, Action> sign) {
        do {
            done(send(new Operation.ClearPoll(space, number), sign));
        } while (poll(number).value().isPresent() || roll(number).value().isPresent());
    }

    public Reading<Poll> poll(long number) {
        return client.read(new Query.OfEntry<>(Sorts.POLLS, space, number)).join();
    }

    public Reading<Roll> roll(long number) {
        return client.read(new Query.OfEntry<>(Sorts.ROLLS, space, number)).join();
    }

    /** To replace it, send a ballot {@linkplain Operation.CastBallot#replacing that names it}. */
    public Reading<BallotPaper> ballot(long poll, long voter) {
        return client.read(new Query.OfEntry<>(Sorts.BALLOTS, space, new PollKey(poll, voter)))
                .join();
    }

    public Stream<Long> voters(long roll) {
        return entries(Sorts.VOTERS, roll).flatMap(page -> page.getValue().accounts(page.getKey()));
    }

    /** Each voter's choices, in order of account. */
    public Stream<Map.Entry<Long, List<Integer>>> ballots(long poll) {
        return entries(Sorts.BALLOTS, poll)
                .map(ballot ->
                        Map.entry(ballot.getKey().account(), ballot.getValue().choices()));
    }

    private <V> Stream<Map.Entry<PollKey, V>> entries(Sort<PollKey, V> sort, long number) {
        return Lists.of(client, sort, space, new PollKey(number, 0))
                .takeWhile(entry -> entry.getKey().number() == number);
    }

    private CompletableFuture<Receipt> send(Operation operation, Function<Operation, Action> sign) {
        return client.submit(sign.apply(operation));
    }

    private static Outcome done(CompletableFuture<Receipt> sent) {
        Outcome outcome = sent.join().outcome();
        if (!outcome.succeeded()) {
            throw new RefusedException(outcome.verdict());
        }
        return outcome;
    }
}
