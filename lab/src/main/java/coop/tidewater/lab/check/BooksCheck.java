package coop.tidewater.lab.check;

import coop.tidewater.client.Fate;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * P8. It notes, from the final order, a sample of the actions and a digest of every account's lines, and then holds what the nodes give
 * against that. It derives the lines by itself, and not by the ledger's code.
 */
public final class BooksCheck {
    public static final int RECEIPTS = 1_000;
    public static final int STATEMENTS = 100;

    /** An action, and where the final order has it. */
    public record Drawn(Action action, Placement placement) {}

    private final IntToLongFunction startingCredits;
    private final Findings findings;
    private final SplittableRandom random;
    /** By account: the sum of its lines' digests, and how many actions it signed and payments it got. */
    private final long[] digests;

    private final int[] signed;
    private final int[] received;
    private final List<Drawn> drawn = new ArrayList<>();
    private long actions;
    private long lastPosition;

    public BooksCheck(int accounts, IntToLongFunction startingCredits, long seed, Findings findings) {
        this.startingCredits = startingCredits;
        this.findings = findings;
        this.random = new SplittableRandom(seed);
        this.digests = new long[accounts];
        this.signed = new int[accounts];
        this.received = new int[accounts];
    }

    public void follow(BlockHeader header, BlockBody body) {
        long position = header.firstPosition();
        for (BlockBody.Entry entry : body.entries()) {
            note(entry, position++, header.timeMillis());
            for (Payment payment : entry.payments()) {
                if (!entry.outcomeOf(payment).succeeded()) {
                    position++;
                    continue;
                }
                long amount = payment.payer() == payment.recipient() ? 0 : payment.amount();
                add(payment.payer(), digest(position, header.timeMillis(), -1, Verdict.DONE, -amount));
                paid(payment.recipient(), amount, position++, header.timeMillis());
            }
        }
        lastPosition = header.position();
    }

    private void note(BlockBody.Entry entry, long position, long timeMillis) {
        Action action = entry.action();
        long amount = 0;
        if (ChainCheck.paidBy(entry).orElse(null) instanceof Operation.Transfer transfer
                && transfer.recipient() != action.signer()) {
            amount = transfer.amount();
            paid(transfer.recipient(), amount, position, timeMillis);
        }
        add(
                action.signer(),
                digest(position, timeMillis, action.number(), entry.outcome().verdict(), -amount));
        count(signed, action.signer());

        long place = actions < RECEIPTS ? actions : random.nextLong(actions + 1);
        actions++;
        if (place == drawn.size() && place < RECEIPTS) {
            drawn.add(new Drawn(action, Placement.of(position, entry.outcome())));
        } else if (place < RECEIPTS) {
            drawn.set((int) place, new Drawn(action, Placement.of(position, entry.outcome())));
        }
    }

    private void paid(long account, long amount, long position, long timeMillis) {
        if (amount > 0) {
            add(account, digest(position, timeMillis, -1, Verdict.DONE, amount));
            count(received, account);
        }
    }

    private void add(long account, long digest) {
        if (account < digests.length) {
            digests[(int) account] += digest;
        }
    }

    private static void count(int[] counts, long account) {
        if (account < counts.length) {
            counts[(int) account]++;
        }
    }

    private static long digest(long position, long timeMillis, long number, Verdict verdict, long change) {
        long digest = 0;
        for (long field : new long[] {position, timeMillis, number, verdict.code(), change}) {
            digest = new SplittableRandom(digest + field).nextLong();
        }
        return digest;
    }

    /** Uniformly from the whole order. */
    public List<Drawn> receiptsToFetch() {
        return drawn;
    }

    /** The busiest signer, the busiest payee, and others that have lines. */
    public List<Integer> accountsToFetch() {
        var others = new ArrayList<>(IntStream.range(0, digests.length)
                .filter(account -> signed[account] + received[account] > 0)
                .boxed()
                .toList());
        Collections.shuffle(others, random);
        return Stream.concat(Stream.of(busiest(signed), busiest(received)), others.stream())
                .distinct()
                .limit(STATEMENTS)
                .toList();
    }

    private static int busiest(int[] counts) {
        return IntStream.range(0, counts.length).reduce(0, (best, next) -> counts[next] > counts[best] ? next : best);
    }

    /** Any thread may call this, and the next. */
    public void fetched(Drawn wanted, Fate fate) {
        if (!(fate instanceof Fate.Applied(Receipt receipt)
                && Placement.of(receipt.position(), receipt.outcome()).equals(wanted.placement))) {
            findings.add(
                    Promise.P8,
                    "%s is ordered as %s, but is now said to be %s".formatted(wanted.action, wanted.placement, fate));
        }
    }

    /** @param newestFirst all of the account's lines. Those after the final order are passed over */
    public void fetched(int account, Stream<Statement.Entry> newestFirst) {
        long digest = 0;
        long opening = startingCredits.applyAsLong(account);
        for (Statement.Entry entry : (Iterable<Statement.Entry>) newestFirst::iterator) {
            StatementLine line = entry.line();
            if (line.position() <= lastPosition) {
                digest += digest(line.position(), line.timeMillis(), line.number(), line.verdict(), line.change());
            }
            opening = entry.balance() - line.change();
        }
        if (digest != digests[account] || opening != startingCredits.applyAsLong(account)) {
            findings.add(Promise.P8, "the statement of account " + account + " is not what the final order gives");
        }
    }
}
