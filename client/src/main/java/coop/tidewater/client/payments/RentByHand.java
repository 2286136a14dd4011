package coop.tidewater.client.payments;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Reading;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.SealedReference;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds a payment that looks like a month's rent, but that the ledger does not count as that. The rent would then be paid twice. */
public final class RentByHand {
    /** So long before its month begins, a payment may be meant as the rent. */
    private static final Duration IN_ADVANCE = Duration.ofDays(7);

    private final LedgerClient client;
    private final long account;
    private final long firstMonth;
    private final Map<Long, List<StatementLine>> linesByCounterparty = new HashMap<>();

    /** By position, the sealed references that have been opened. */
    private final Map<Long, String> openedTexts = new HashMap<>();

    private long readMillis;
    private long readPosition;

    /** For the collections that this account signs, for this month or later ones. It reads each line of the statement once, however many there are. */
    public RentByHand(LedgerClient client, long account, long firstMonth) {
        this.client = client;
        this.account = account;
        this.firstMonth = firstMonth;
        this.readMillis = Math.max(0, startMillisOf(firstMonth) - IN_ADVANCE.toMillis());
    }

    public boolean isFor(long signer, long collectedMonth) {
        return account == signer && firstMonth <= collectedMonth;
    }

    /** A payment between the two that has the rent's amount or name, and that the ledger has not counted. It goes by the lines that are {@linkplain #readNewLines read}. */
    public synchronized Optional<StatementLine> lookalikeOf(
            Operation.Collect rent, long month, Supplier<List<Tenancy>> rentsBetween) {
        List<StatementLine> alike = paymentsLike(rent)
                .filter(line -> line.timeMillis() >= startMillisOf(month) - IN_ADVANCE.toMillis())
                .filter(line -> line.amount() == rent.amount() || mayBeCalled(line, rent.name()))
                .toList();
        List<Tenancy> rents = alike.isEmpty() ? List.of() : rentsBetween.get();
        return alike.stream()
                .filter(line -> rents.stream()
                        .noneMatch(other -> PaymentName.same(other.name(), line.reference())
                                && (!PaymentName.same(other.name(), rent.name()) || isCounted(line, other, month))))
                .findFirst();
    }

    private Stream<StatementLine> paymentsLike(Operation.Collect rent) {
        boolean isPayer = account == rent.payer();
        return linesByCounterparty.getOrDefault(isPayer ? rent.recipient() : rent.payer(), List.of()).stream()
                .filter(line -> line.flow() == (isPayer ? StatementLine.Flow.PAID : StatementLine.Flow.RECEIVED));
    }

    /** A sealed one that did not open may be called anything. */
    private boolean mayBeCalled(StatementLine line, String name) {
        return isUnopened(line) || PaymentName.same(openedTexts.getOrDefault(line.position(), line.reference()), name);
    }

    private boolean isUnopened(StatementLine line) {
        return SealedReference.in(line.reference()).isPresent() && !openedTexts.containsKey(line.position());
    }

    /** Opens the sealed references between those parties, many at a time. */
    public synchronized void openReferencesFor(List<Operation.Collect> rents) {
        List<StatementLine> sealed = rents.stream()
                .flatMap(this::paymentsLike)
                .filter(this::isUnopened)
                .distinct()
                .toList();
        if (sealed.isEmpty()) {
            return;
        }
        var references = new SealedReferences(client, account);
        sealed.stream()
                .gather(Gatherers.mapConcurrent(
                        SealedReferences.READS_AT_ONCE, line -> Map.entry(line.position(), references.open(line))))
                .forEach(found ->
                        found.getValue().ifPresent(opening -> openedTexts.put(found.getKey(), opening.text())));
    }

    /** Whatever bears a rent's name goes to it, once it has begun. Version 1 counted only collections. */
    private boolean isCounted(StatementLine line, Tenancy rent, long month) {
        if (Version1Forms.isOfVersion1(line.position(), client.verifier())) {
            return line.amount() == rent.amount() && line.timeMillis() < startMillisOf(month);
        }
        // Once a later month is paid, nothing shows whether the rent had begun before this one.
        if (rent.nextMonth() > month + 1 && line.timeMillis() < startMillisOf(month)) {
            return isSignedByRecipient(line);
        }
        // A month from before this mandate is owed under an earlier one.
        return rent.hasBegun() || line.timeMillis() >= startMillisOf(Math.min(month, rent.nextMonth()));
    }

    private static boolean isSignedByRecipient(StatementLine line) {
        return (line.flow() == StatementLine.Flow.PAID) == (line.number() == StatementLine.NOT_SIGNED);
    }

    private static long startMillisOf(long month) {
        return Statement.Period.startOf(Months.named(month).atDay(1));
    }

    public synchronized void readNewLines() {
        Reading<Account> own = client.readNewest(new Query.OfAccount(account)).join();
        long newest = own.value().orElseThrow().lines().position();
        if (newest <= readPosition || own.block().timeMillis() < readMillis) {
            return;
        }
        Statement.of(client, account, new Statement.Period(readMillis, Long.MAX_VALUE), own)
                .unopenedEntries()
                .map(Statement.Entry::line)
                .takeWhile(line -> line.position() > readPosition)
                .forEach(line -> linesByCounterparty
                        .computeIfAbsent(line.counterparty(), _ -> new ArrayList<>())
                        .add(line));
        readPosition = newest;
        readMillis = own.block().timeMillis();
    }

    /**
     * The ledger counts a transfer as a rent only if it has its name. At a month's end it may count one for a month that
     * is not the payer's.
     */
    public static Optional<Mandate.Monthly> mistakenFor(
            Operation.Transfer transfer, Access payer, long timeMillis, ZoneId zone) {
        return mistakenFor(
                transfer, transfer.reference(), payer.monthlies().toList(), timeMillis, Months.at(timeMillis, zone));
    }

    private static Optional<Mandate.Monthly> mistakenFor(
            Operation.Transfer paid, String reference, List<Mandate.Monthly> rents, long timeMillis, long meant) {
        Optional<Mandate.Monthly> counted = rents.stream()
                .filter(rent -> rent.isFor(reference, paid.recipient(), rent.amount()))
                .findFirst();
        if (counted.isPresent()) {
            return counted.filter(rent -> rent.firstDueAt(timeMillis).orElse(meant) != meant);
        }
        return rents.stream()
                .filter(rent -> rent.recipient() == paid.recipient() && rent.isDueIn(meant + 1))
                .filter(rent -> rent.amount() == paid.amount() || PaymentName.same(rent.name(), reference))
                .findFirst();
    }

    /** The first such row. */
    public static OptionalInt rowIn(PaymentRun run, Access payer, long timeMillis) {
        List<Mandate.Monthly> rents = payer.monthlies().toList();
        long meant = Months.at(timeMillis, ZoneId.systemDefault());
        return IntStream.range(0, rents.isEmpty() ? 0 : run.rows().size())
                .filter(place -> {
                    Operation.Transfer row = run.rows().get(place);
                    String shown = row.reference().isEmpty() ? run.id().name() : row.reference();
                    return mistakenFor(row, shown, rents, timeMillis, meant).isPresent();
                })
                .findFirst();
    }
}
