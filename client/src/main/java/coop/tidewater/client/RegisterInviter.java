package coop.tidewater.client;

import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.OfferWithBalance;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Opens an account for each row of a {@link MemberRegister}, and gives the links to them. The steward's statement shows which rows have
 * theirs, and the ledger opens none twice. So it keeps no record, and is safe to run again at any time. It blocks.
 *
 * {@snippet :
 * List<Invited> links = new RegisterInviter(client, steward, steward.registerSecret(), nodes, Duration.ofDays(14)).invite(register, _ -> {});
 * }
 *
 * @param secret the links follow from it. Keep the first, to go on after a change of keys
 */
public record RegisterInviter(LedgerClient client, Member steward, Hash secret, List<String> nodes, Duration life) {
    private static final int OPEN_AT_ONCE = 1_024;

    /** These go ahead. Whatever has all rows refused is then found before it uses up the steward's allowance for failures. */
    private static final int FIRST_ROWS = 16;

    /** What an account takes of its co-op's budget. */
    private static final long ACCOUNT_BYTES = 16 << 10;

    private static final int MAX_SIGNINGS = 4;

    public enum Status {
        WAITING,
        TAKEN,
        LAPSED,
        /** It waits, behind a link that was made since. */
        REPLACED
    }

    /** @param link present while it is waiting */
    public record Invited(long account, Status status, Optional<SharedLink.Invitation> link) {}

    /**
     * In the order of the rows.
     *
     * @param progress is told how many rows are done
     * @throws IllegalStateException if the rows do not fit what was opened before, the steward's funds or the co-op's ceiling
     */
    public List<Invited> invite(MemberRegister register, IntConsumer progress) {
        List<MemberRegister.Row> rows = register.rows();
        List<SigningKey> tickets = register.ticketSeeds(secret).parallelStream()
                .map(seed -> SigningKey.fromSeed(seed.bytes()))
                .toList();
        Map<Integer, Long> opened = check(register, tickets);
        var invited = new Invited[rows.size()];
        int[] done = {0};
        Consumer<Collection<Integer>> settle = some -> some.stream()
                .gather(Gatherers.mapConcurrent(
                        OPEN_AT_ONCE,
                        row -> Map.entry(
                                row,
                                opened.get(row) instanceof Long account
                                        ? lookUp(account, rows.get(row), tickets.get(row))
                                        : open(register, rows.get(row), tickets.get(row)))))
                .forEach(result -> {
                    invited[result.getKey()] = result.getValue();
                    progress.accept(++done[0]);
                });
        settle.accept(opened.keySet());
        // The debts come first, since they pay the steward.
        for (boolean isDebt : List.of(true, false)) {
            List<Integer> all = IntStream.range(0, rows.size())
                    .filter(row -> !opened.containsKey(row) && (rows.get(row).balance() < 0) == isDebt)
                    .boxed()
                    .toList();
            int first = Math.min(FIRST_ROWS, all.size());
            List.of(all.subList(0, first), all.subList(first, all.size())).forEach(settle);
        }
        return List.of(invited);
    }

    /** Gives a new link to each account that is not taken, and ends its old one. Nothing can make these links again. */
    public List<Invited> renew(MemberRegister register, List<Invited> invited) {
        return IntStream.range(0, invited.size())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        OPEN_AT_ONCE, row -> renew(register.rows().get(row), invited.get(row))))
                .toList();
    }

    private Invited renew(MemberRegister.Row row, Invited before) {
        if (before.status == Status.TAKEN) {
            return before;
        }
        var ticket = SigningKey.generate();
        perform(new Operation.OfferAccount(
                NewKey.forEnrolment(ticket), life.toSeconds(), OptionalLong.of(before.account)));
        return lookUp(before.account, row, ticket);
    }

    /** Gives the accounts that are open already, by row. */
    private Map<Integer, Long> check(MemberRegister register, List<SigningKey> tickets) {
        Reading<Account> own =
                client.readNewest(new Query.OfAccount(steward.account())).join();
        require(!Version1Forms.isInVersion1(client.verifier()), "the network has not yet moved to version 2");
        require(own.value().filter(Account::steward).isPresent(), Verdict.NOT_A_STEWARD.reason());
        var unmatched = new HashMap<String, StatementLine>();
        var ofOthers = new HashMap<String, List<MemberRegister.Opening>>();
        Statement.asOf(client, steward.account(), 0, own)
                .read(entry -> MemberRegister.Opening.in(entry.line()).ifPresent(opening -> {
                    if (PaymentName.same(opening.register(), register.name())) {
                        unmatched.put(opening.mark(), opening.line());
                    } else {
                        ofOthers.computeIfAbsent(PaymentName.fold(opening.register()), _ -> new ArrayList<>())
                                .add(opening);
                    }
                }));

        var opened = new HashMap<Integer, Long>();
        var fresh = new ArrayList<MemberRegister.Row>();
        Unit unit = client.unit().join();
        for (int index = 0; index < tickets.size(); index++) {
            MemberRegister.Row row = register.rows().get(index);
            StatementLine line =
                    unmatched.remove(MemberRegister.markOf(tickets.get(index).publicKey()));
            if (line == null) {
                fresh.add(row);
            } else if (line.change() == -row.balance()) {
                opened.put(index, line.counterparty());
            } else {
                throw refusal(
                        "%s has account %s already, which was opened with %s. Put that back, and pay any difference"
                                .formatted(
                                        row.name(), AccountName.of(line.counterparty()), unit.format(-line.change())));
            }
        }
        if (!fresh.isEmpty() && !unmatched.isEmpty()) {
            throw refusal(
                    "this register has opened account "
                            + AccountName.of(
                                    unmatched.values().iterator().next().counterparty())
                            + " for a name that is not in the file, a namesake whose row has changed, or from another device, and that could be "
                            + fresh.getFirst().name()
                            + ". Use the names and the device as they were, or give only the new members, as a register of another name");
        }
        if (opened.isEmpty()) {
            ofOthers.values().forEach(openings -> requireNotRenamed(register, openings));
        }
        requireRoomFor(fresh, own.value().orElseThrow(), unit);
        return opened;
    }

    /** Separate lists may share a name or two. One that has all of another's people is that one, and would open and pay each again. */
    private void requireNotRenamed(MemberRegister register, List<MemberRegister.Opening> earlier) {
        if (earlier.size() < 2 || earlier.size() > register.rows().size()) {
            return;
        }
        String other = earlier.getFirst().register();
        Set<String> marks = new MemberRegister(other, register.rows())
                .ticketSeeds(secret).parallelStream()
                        .map(seed -> MemberRegister.markOf(
                                SigningKey.fromSeed(seed.bytes()).publicKey()))
                        .collect(Collectors.toSet());
        require(
                !earlier.stream().allMatch(opening -> marks.contains(opening.mark())),
                "the file has all " + earlier.size() + " people of the register \"" + other
                        + "\", who have their accounts. Give it that name, or take them out");
    }

    private void requireRoomFor(List<MemberRegister.Row> rows, Account own, Unit unit) {
        long net = rows.stream().mapToLong(MemberRegister.Row::balance).reduce(0, Math::addExact);
        long backed = rows.stream().mapToLong(MemberRegister.Row::backed).reduce(0, Math::addExact);
        Coop coop =
                client.readNewest(new Query.OfCoop(own.coop())).join().value().orElseThrow();
        long room = Math.max(0, coop.backing().room());
        long places = Math.max(0, (coop.budget().memory().bytes() - coop.usage().of(Quota.MEMORY)) / ACCOUNT_BYTES - 1);
        require(
                rows.size() <= places,
                "the co-op's memory budget has room for " + places
                        + " more accounts. The operators can vote it a larger one");
        require(
                net <= own.spendable(),
                "the balances come to " + unit.format(net) + ", and the steward can spend "
                        + unit.format(own.spendable()));
        require(
                backed <= room,
                "the debts and limits come to " + unit.format(backed) + ", and the co-op's ceiling has room for "
                        + unit.format(room));
    }

    private Invited open(MemberRegister register, MemberRegister.Row row, SigningKey ticket) {
        Outcome outcome = perform(new OfferWithBalance(
                NewKey.forEnrolment(ticket),
                life.toSeconds(),
                row.balance(),
                row.creditLimit(),
                register.referenceFor(ticket.publicKey())));
        if (!outcome.succeeded()) {
            String reason = outcome.verdict() == Verdict.ALREADY_ENROLLED
                    ? "another run of this register has just opened that account"
                    : outcome.verdict().reason();
            throw new IllegalStateException(
                    "it has stopped at " + row.name() + ", because " + reason + ". A repeat goes on from there");
        }
        return waiting(outcome.created().orElseThrow(), row, ticket);
    }

    /** Another of the steward's devices may use a number first. */
    private Outcome perform(Operation offer) {
        for (int signings = 1; ; signings++) {
            try {
                return client.submit(steward.sign(offer)).join().outcome();
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof ActionClosedException) || signings == MAX_SIGNINGS) {
                    throw e;
                }
            }
        }
    }

    private Invited lookUp(long account, MemberRegister.Row row, SigningKey ticket) {
        Reading<AccountCard> card = Cards.of(client, account).join();
        Access access = card.value().orElseThrow().accessAt(card.block().timeMillis());
        if (access.isOffered() && access.keys().contains(ticket.publicKey())) {
            return waiting(account, row, ticket);
        }
        return new Invited(
                account,
                access.isOffered() ? Status.REPLACED : access.hasLapsed() ? Status.LAPSED : Status.TAKEN,
                Optional.empty());
    }

    private Invited waiting(long account, MemberRegister.Row row, SigningKey ticket) {
        var link = SharedLink.Invitation.of(
                client.verifier().network(), nodes, account, ticket, steward.attest(account, row.name()));
        return new Invited(account, Status.WAITING, Optional.of(link));
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw refusal(otherwise);
        }
    }

    private static IllegalStateException refusal(String reason) {
        return new IllegalStateException("nothing was sent, because " + reason);
    }
}
