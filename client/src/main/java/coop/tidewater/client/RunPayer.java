package coop.tidewater.client;

import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.client.payments.Version1Rows;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.statement.StatementLine;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.PrimitiveIterator;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Pays whatever is unpaid of a run. It keeps nothing: the ledger knows which batches are paid, and pays none twice. So any
 * machine can take a run up, even while another is at it. Unlike the rest of the client, it blocks.
 *
 * {@snippet :
 * var run = new PaymentRun("wages, May", rows);
 * new RunPayer(client, treasury, key, run).pay(new RunPayer.Listener() {});
 * Receipt third = client.receipt(run.payment(treasury, 2)).join();
 * }
 */
public final class RunPayer {
    /** A run begins as if its receipts took this long. */
    public static final long SLOW_RECEIPT_MILLIS = 2_000;

    private static final long YIELD_MILLIS = 1_000;
    private static final int LEAST_ROUND_TRIPS = 8;
    private static final int MOST_ROUND_TRIPS = 15;
    private static final int MAX_WINDOW = 512;

    public interface Listener {
        /** The batch's payments have the positions just after this receipt's. */
        default void paid(int batch, Action action, Receipt receipt) throws IOException {}

        /** Counts what others have paid too. */
        default void progress(int paidRows) {}

        /** Gives the first of so many action numbers, for a program that shares them with others. */
        default long reserveNumbers(long nextFree, int count) throws IOException {
            return nextFree;
        }
    }

    private record Reply(int batch, Action action, CompletableFuture<Receipt> receipt, long waitMillis) {}

    private final LedgerClient client;
    private final long payer;
    private final SigningKey key;
    private PaymentRun run;
    private boolean isBesideRent;
    private boolean hasSearchedVersion1;

    public RunPayer(LedgerClient client, long payer, SigningKey key, PaymentRun run) {
        this.client = client;
        this.payer = payer;
        this.key = key;
        this.run = run;
    }

    /** The payer's word that the rows which name no debt to their payees are for none. */
    public void payBesideRent() {
        isBesideRent = true;
    }

    /** The rows that the ledger has {@linkplain #skipped left out} so far. */
    public List<Integer> skippedRows() {
        return List.copyOf(skipped().keySet());
    }

    /** By row, why the ledger has left it out: it was paid already, or its claim has less left, or its rent has not begun. */
    public SortedMap<Integer, Verdict> skipped() {
        var skipped = new TreeMap<Integer, Verdict>();
        receiptsOf(record().skipping())
                .forEach((batch, receipt) -> receipt.outcome()
                        .skipped()
                        .forEach((place, why) -> skipped.put(batch * RunId.BATCH_ROWS + place, why)));
        return skipped;
    }

    /** Of batches that are paid. Nodes soon stop finding a receipt by its id, but a statement's lines stay. */
    public Map<Integer, Receipt> receiptsOf(BitSet batches) {
        var found = new HashMap<Integer, Receipt>();
        if (batches.isEmpty()) {
            return found;
        }
        Iterator<Response.Entry> signed = Statement.asOf(
                        client,
                        payer,
                        0,
                        client.readNewest(new Query.OfAccount(payer)).join())
                .unopenedEntries()
                .map(Statement.Entry::line)
                .filter(line -> line.flow() == StatementLine.Flow.NONE && line.verdict() == Verdict.DONE)
                .map(line -> client.entryAt(line.position()).join())
                .iterator();
        while (found.size() < batches.cardinality()) {
            Response.Entry entry = signed.next();
            if (entry.transaction() instanceof Action action
                    && action.operation() instanceof Operation.PayBatch batch
                    && batch.run().equals(run.id())
                    && batches.get(batch.index())) {
                found.put(batch.index(), entry.receipt());
            }
        }
        return found;
    }

    /** After {@link #check}, it is in the form in which the ledger has it. Its payments' ids depend on that. */
    public PaymentRun run() {
        return run;
    }

    /**
     * How many batches to keep in flight. A window in proportion to the run makes runs that begin together end together, and
     * keeps their sum steady. It is an eighth while receipts are quick, and shrinks to a fifteenth as they slow: every other
     * member waits as long. A window without those bounds swings (journal 312).
     *
     * @param waitMillis what the last receipt took
     */
    public static int window(RunId run, long waitMillis) {
        double trips = Math.clamp(
                (double) waitMillis * MOST_ROUND_TRIPS / SLOW_RECEIPT_MILLIS, LEAST_ROUND_TRIPS, MOST_ROUND_TRIPS);
        return Math.min(MAX_WINDOW, (int) Math.ceil(run.batches() / trips));
    }

    /**
     * The run as the ledger has it, or as it will begin, once it is checked that the rest can be paid.
     *
     * @throws RunRefusedException if the name is bound to other rows, a recipient does not exist, or the funds or a treasury's mandate would run out.
     *     Or, as <em>mandate exists</em>, if a row of a new run goes to a creditor and names none of those debts. A treasury's officers have answered that.
     *     Or, as <em>cannot tell</em>, if one may repeat a request of {@linkplain Version1Rows version 1}
     */
    public RunRecord check() {
        // The balance is read first: a batch that is paid between the two reads then only leaves more to spare.
        Reading<Account> account = client.readNewest(new Query.OfAccount(payer)).join();
        run = Version1Forms.ifNeeded(run, client.verifier());
        long balance = account.value().map(Account::spendable).orElse(0L);
        Optional<Access> access =
                account.value().map(found -> found.accessAt(account.block().timeMillis()));
        run = run.asKnown(access.stream().flatMap(Access::runs));
        long approved = access.map(this::approvedCredits).orElse(0L);
        RunRecord record = record();
        boolean isToAsk = record.paidRows() == 0
                && !isBesideRent
                && access.filter(own -> !own.board().areOfficers()).isPresent();
        OptionalInt rent = isToAsk ? Dues.ofAnyAge(client, payer).firstRowBesideDebts(run) : OptionalInt.empty();
        if (rent.isPresent()) {
            throw new RunRefusedException(Verdict.MANDATE_EXISTS, rent.getAsInt(), record, account.block());
        }
        List<Operation.Transfer> rows = run.rows();
        for (int row = 0; row < rows.size(); row++) {
            long amount =
                    record.unpaid().get(row / RunId.BATCH_ROWS) ? rows.get(row).amount() : 0;
            if ((balance -= amount) < 0) {
                throw new RunRefusedException(Verdict.INSUFFICIENT_FUNDS, row, record, account.block());
            }
            if ((approved -= amount) < 0) {
                throw new RunRefusedException(Verdict.NO_MANDATE, row, record, account.block());
            }
        }
        for (int row : outermostOf(rows)) {
            if (Cards.of(client, rows.get(row).recipient()).join().value().isEmpty()) {
                throw new RunRefusedException(Verdict.NO_SUCH_ACCOUNT, row, record, account.block());
            }
        }
        if (record.paidRows() == 0 && !hasSearchedVersion1) {
            SortedMap<Integer, StatementLine> paid = new Version1Rows(client, payer).in(run, account);
            if (!paid.isEmpty()) {
                throw new RunRefusedException(Verdict.CANNOT_TELL, paid.firstKey(), record, account.block());
            }
            hasSearchedVersion1 = true;
        }
        return record;
    }

    /** The rows whose recipients stand for all: accounts are numbered without gaps within a series, and the first begins at 0. */
    private static SortedSet<Integer> outermostOf(List<Operation.Transfer> rows) {
        Comparator<Integer> byRecipient =
                Comparator.comparingLong(row -> rows.get(row).recipient());
        var lowest = new HashMap<Long, Integer>();
        var highest = new HashMap<Long, Integer>();
        for (int row = 0; row < rows.size(); row++) {
            long series = Numbering.seriesOf(rows.get(row).recipient());
            highest.merge(series, row, BinaryOperator.maxBy(byRecipient));
            if (series > 0) {
                lowest.merge(series, row, BinaryOperator.minBy(byRecipient));
            }
        }
        var outermost = new TreeSet<>(highest.values());
        outermost.addAll(lowest.values());
        return outermost;
    }

    /**
     * Returns when every row is proved to be paid, by the run or {@linkplain #skippedRows before it}. After any failure it is safe to call it again.
     *
     * @return false if the run was finished already, so that nothing new was paid
     * @throws IOException only from the listener
     * @throws RunRefusedException as {@link #check} does, or if the ledger refuses a batch
     * @throws CompletionException around a {@link LedgerException}, if the nodes give no answer in time
     */
    public boolean pay(Listener listener) throws IOException, InterruptedException {
        RunRecord before = check();
        for (RunRecord record = before; !record.unpaid().isEmpty(); record = check()) {
            Optional<Reply> setback = sendUnpaid(record, listener);
            if (setback.isPresent()) {
                requireRace(setback.get(), record);
                yieldToOthers(listener);
            }
        }
        listener.progress(run.id().rows());
        return !before.unpaid().isEmpty();
    }

    /** A refusal stands, unless the run has moved on since that record: the batch may then have lost to another's. */
    private void requireRace(Reply setback, RunRecord before) {
        if (setback.receipt().isCompletedExceptionally()) {
            if (setback.receipt().exceptionNow() instanceof ActionClosedException) {
                return;
            }
            throw new CompletionException(setback.receipt().exceptionNow());
        }
        Receipt refusal = setback.receipt().join();
        RunRecord now = check();
        if (now.paidRows() == before.paidRows()) {
            throw new RunRefusedException(
                    refusal.outcome().verdict(),
                    setback.batch() * RunId.BATCH_ROWS,
                    now,
                    refusal.block().header());
        }
    }

    /** It stops early at the first batch that is not paid, and gives that. */
    private Optional<Reply> sendUnpaid(RunRecord record, Listener listener) throws IOException, InterruptedException {
        int count = record.unpaid().cardinality();
        // Downward: once the first batch is applied, anything else that signs for the account starts above them all.
        long number = listener.reserveNumbers(client.member(payer, key).join().nextNumber(), count) + count;
        PrimitiveIterator.OfInt unsent = record.unpaid().stream().iterator();
        int paidRows = record.paidRows();
        long waitMillis = SLOW_RECEIPT_MILLIS;
        var replies = new LinkedBlockingQueue<Reply>();
        Reply setback = null;
        for (int inFlight = 0; inFlight > 0 || (unsent.hasNext() && setback == null); inFlight--) {
            for (; unsent.hasNext() && setback == null && inFlight < window(run.id(), waitMillis); inFlight++) {
                submit(unsent.nextInt(), --number, replies);
            }
            Reply reply = replies.take();
            waitMillis = reply.waitMillis();
            if (!reply.receipt().isCompletedExceptionally()
                    && reply.receipt().join().outcome().succeeded()) {
                listener.paid(reply.batch(), reply.action(), reply.receipt().join());
                paidRows += run.id().rowsIn(reply.batch());
                listener.progress(paidRows);
            } else if (setback == null) {
                setback = reply;
            }
        }
        return Optional.ofNullable(setback);
    }

    private void submit(int batch, long number, BlockingQueue<Reply> replies) {
        Action action =
                new Member(client.verifier().network(), payer, key, number, client.clock()).sign(run.batch(batch));
        long sentNanos = System.nanoTime();
        CompletableFuture<Receipt> receipt = client.submit(action);
        var _ = receipt.whenComplete((_, _) -> replies.add(
                new Reply(batch, action, receipt, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentNanos))));
    }

    /** Two who race for every batch would pay it once all the same, but use up the account's allowance for failed actions. */
    private void yieldToOthers(Listener listener) throws InterruptedException {
        for (int before = -1, paidRows;
                (paidRows = record().paidRows()) != before
                        && paidRows < run.id().rows();
                before = paidRows) {
            listener.progress(paidRows);
            Thread.sleep(ThreadLocalRandom.current().nextLong(YIELD_MILLIS, 3 * YIELD_MILLIS));
        }
    }

    private long approvedCredits(Access access) {
        if (!access.board().areOfficers()) {
            return Long.MAX_VALUE;
        }
        return access.approvalOf(run.id()).map(Mandate.ForRun::credits).orElse(0L);
    }

    private RunRecord record() {
        Reading<RunRecord> known =
                client.readNewest(new Query.OfRun(payer, run.id().name())).join();
        RunRecord record = known.value().orElseGet(() -> RunRecord.begun(payer, run.id()));
        if (!record.id().equals(run.id())) {
            run = asBegun(record.id())
                    .orElseThrow(() -> new RunRefusedException(Verdict.RUN_DIFFERS, 0, record, known.block()));
        }
        return record;
    }

    /** It may have been begun under another spelling of its name, or by version 1, whose rows had no references. */
    private Optional<PaymentRun> asBegun(RunId begun) {
        return Stream.of(run.rows(), run.withoutReferences().rows())
                .map(rows -> new PaymentRun(begun.name(), rows))
                .filter(form -> form.id().equals(begun))
                .findFirst();
    }
}
