package coop.tidewater.migrate.v1.ledger.state;

import coop.tidewater.migrate.v1.ledger.lines.BlockLines;
import coop.tidewater.migrate.v1.ledger.rules.PaymentPace;
import coop.tidewater.migrate.v1.ledger.rules.Records;
import coop.tidewater.migrate.v1.ledger.store.Batch;
import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.migrate.v1.ledger.store.Store;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v1.protocol.action.Operation;
import coop.tidewater.migrate.v1.protocol.proof.Anchor;
import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.migrate.v1.protocol.state.Coop;
import coop.tidewater.migrate.v1.protocol.state.Erasures;
import coop.tidewater.migrate.v1.protocol.state.Governance;
import coop.tidewater.migrate.v1.protocol.state.NumberPage;
import coop.tidewater.migrate.v1.protocol.state.RunRecord;
import coop.tidewater.migrate.v1.protocol.state.Space;
import coop.tidewater.migrate.v1.protocol.state.StateSummary;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * The authenticated state. The writer runs a block's actions on it as {@link Records}, {@linkplain #seal seals} the
 * block, and later {@linkplain #certifyOldest certifies} it.
 */
public final class State implements Records {
    private record Sealed(StateSummary summary, Governance governance) {}

    private final HotArray<Account> accounts;
    private final HotArray<Space> spaces;
    private final HotArray<Governance> governanceArray;
    private final HotArray<Coop> coops;
    private final HotArray<NumberPage> numberPages;
    private final HotArray<RunRecord> runs;
    private final ErasureArray erasures;
    private final PostArray posts;
    private final Queue<Sealed> uncertified = new ArrayDeque<>();
    private Governance governance;

    private Sealed certified;
    private Anchor anchor;

    /**
     * Loads the state that the store holds for this block.
     *
     * @throws NotHeldException if that is not the state which the block's root names
     */
    public State(Store store, Anchor anchor, long postCount) {
        this.accounts = new HotArray<>(store, Table.ACCOUNTS, Account::decode);
        this.spaces = new HotArray<>(store, Table.SPACES, Space::decode);
        this.governanceArray = new HotArray<>(store, Table.GOVERNANCE, Governance::decode);
        this.coops = new HotArray<>(store, Table.COOPS, Coop::decode);
        this.numberPages = new HotArray<>(store, Table.NUMBER_PAGES, NumberPage::decode);
        this.runs = new HotArray<>(store, Table.RUNS, RunRecord::decode);
        this.erasures = new ErasureArray(store);
        this.posts = new PostArray(store, postCount);
        this.governance = storedGovernance();
        var summary = new StateSummary(
                accounts.certifiedExtent(),
                spaces.certifiedExtent(),
                new StateSummary.Extent(postCount, posts.certifiedTree().root()),
                governanceArray.certifiedExtent(),
                coops.certifiedExtent(),
                numberPages.certifiedExtent(),
                runs.certifiedExtent(),
                erasures.certifiedExtent(),
                governance.archives().released().volumes());
        if (!summary.root().equals(anchor.header().stateRoot())) {
            throw new NotHeldException("its state");
        }
        this.certified = new Sealed(summary, governance);
        this.anchor = anchor;
    }

    /** It is not known yet to be the certified one. */
    private Governance storedGovernance() {
        try {
            return Decoder.whole(governanceArray.certifiedBytes(0).orElse(new byte[0]), Governance::decode);
        } catch (MalformedException notWhole) {
            throw new NotHeldException("its state");
        }
    }

    @Override
    public Array<Account> accounts() {
        return accounts;
    }

    @Override
    public Array<Space> spaces() {
        return spaces;
    }

    @Override
    public Array<Coop> coops() {
        return coops;
    }

    @Override
    public Array<NumberPage> numberPages() {
        return numberPages;
    }

    @Override
    public Array<RunRecord> runs() {
        return runs;
    }

    @Override
    public PostArray posts() {
        return posts;
    }

    @Override
    public Array<Erasures> erasures() {
        return erasures;
    }

    @Override
    public Governance governance() {
        return governance;
    }

    @Override
    public void setGovernance(Governance changed) {
        governance = changed;
        governanceArray.set(0, changed);
    }

    /** @throws NotHeldException if the page of posts that is not full yet has not arrived */
    public void requireOpenPage() {
        posts.requireOpenPage();
    }

    public boolean holdsOpenPage() {
        return posts.holdsOpenPage();
    }

    /** Changes nothing, but makes these actions quicker to apply. */
    public void prefetch(List<Action> actions) {
        // Batches may name any number of recipients and pay none.
        LongStream payees =
                actions.stream().mapMultiToLong(State::recipientsInBulk).limit(PaymentPace.MOST_ROWS_IN_BLOCK);
        accounts.loadAhead(LongStream.concat(actions.stream().mapMultiToLong(State::partiesTo), payees)
                .toArray());
    }

    private static void partiesTo(Action action, LongConsumer parties) {
        parties.accept(action.signer());
        if (action.operation() instanceof Operation.Transfer transfer) {
            parties.accept(transfer.recipient());
        }
    }

    private static void recipientsInBulk(Action action, LongConsumer recipients) {
        if (action.operation() instanceof Operation.PayBatch batch) {
            batch.rows().forEach(row -> recipients.accept(row.recipient()));
        }
    }

    /** Closes the open block, writing its lines into the accounts' chains, and gives its state root. */
    public Hash seal(BlockLines lines) {
        var summary = new StateSummary(
                accounts.seal(first -> {
                    BlockLines.Slice slice = lines.sliceFrom(first);
                    return (number, account) -> account.withLines(slice.write(number, account.lines()));
                }),
                spaces.seal(),
                posts.seal(),
                governanceArray.seal(),
                coops.seal(),
                numberPages.seal(),
                runs.seal(),
                erasures.seal(),
                governance.archives().released().volumes());
        uncertified.add(new Sealed(summary, governance));
        return summary.root();
    }

    /** Adds the changes of the oldest sealed block to the batches that will save them. */
    public void certifyOldest(Anchor block, Batch withBlock, Batch atCheckpoint) {
        atCheckpoint.add(accounts.certifyOldest());
        atCheckpoint.add(spaces.certifyOldest());
        atCheckpoint.add(governanceArray.certifyOldest());
        atCheckpoint.add(coops.certifyOldest());
        atCheckpoint.add(numberPages.certifyOldest());
        atCheckpoint.add(runs.certifyOldest());
        atCheckpoint.add(erasures.certifyOldest());
        posts.certifyOldest(block.header().height(), withBlock, atCheckpoint);
        certified = uncertified.remove();
        anchor = block;
    }

    /** What a checkpoint saves beside the blocks' changes. It differs from node to node. */
    public Run takeMissingBodies() {
        return posts.missing().takeUnsaved();
    }

    /** All that is certified can now be read from the disk. */
    public void checkpointed() {
        posts.checkpointed();
        erasures.checkpointed();
    }

    public Anchor anchor() {
        return anchor;
    }

    public long certifiedPostCount() {
        return certified.summary.posts().count();
    }
}
