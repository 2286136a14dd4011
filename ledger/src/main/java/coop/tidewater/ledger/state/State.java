package coop.tidewater.ledger.state;

import coop.tidewater.ledger.lines.BlockLines;
import coop.tidewater.ledger.rules.Charge;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.ledger.tree.DenseTree;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NumberPage;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The authenticated state. The writer runs a block's actions on it as {@link Records}, {@linkplain #seal seals} the
 * block, and later {@linkplain #certifyOldest certifies} it. Readers see the newest certified block and nothing newer;
 * they are kept out only while that block changes, and never make the writer wait for the disk.
 */
public final class State implements Records {
    private record Sealed(StateSummary summary, Governance governance) {}

    private final HotArray<Account> accounts;
    private final HotArray<Space> spaces;
    private final HotArray<Governance> governanceArray;
    private final HotArray<Coop> coops;
    private final HotArray<NumberPage> numberPages;
    private final HotArray<RunRecord> runs;
    private final PostArray posts;
    private final Queue<Sealed> uncertified = new ArrayDeque<>();
    private Governance governance;

    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private volatile Sealed certified;
    private volatile Anchor anchor;

    /**
     * Loads the state that the store holds for this block.
     *
     * @throws NotHeldException if that is not the state which the block's root names
     */
    public State(Store store, WriteBehind disk, Anchor anchor, long postCount) {
        this.accounts = new HotArray<>(store, Table.ACCOUNTS, Account::decode);
        this.spaces = new HotArray<>(store, Table.SPACES, Space::decode);
        this.governanceArray = new HotArray<>(store, Table.GOVERNANCE, Governance::decode);
        this.coops = new HotArray<>(store, Table.COOPS, Coop::decode);
        this.numberPages = new HotArray<>(store, Table.NUMBER_PAGES, NumberPage::decode);
        this.runs = new HotArray<>(store, Table.RUNS, RunRecord::decode);
        this.posts = new PostArray(store, disk, postCount);
        var summary = new StateSummary(
                accounts.certifiedExtent(),
                spaces.certifiedExtent(),
                new StateSummary.Extent(postCount, posts.certifiedTree().root()),
                governanceArray.certifiedExtent(),
                coops.certifiedExtent(),
                numberPages.certifiedExtent(),
                runs.certifiedExtent());
        if (!summary.root().equals(anchor.header().stateRoot())) {
            throw new NotHeldException("its state");
        }
        this.governance = Decoder.whole(governanceArray.certifiedBytes(0).orElseThrow(), Governance::decode);
        this.certified = new Sealed(summary, governance);
        this.anchor = anchor;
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
    public Posts posts() {
        return posts;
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

    /** @throws NotHeldException if one of these actions might change a post that has not arrived */
    public void requirePostsFor(List<Action> actions) {
        posts.requirePagesFor(actions);
    }

    public MissingPages missingPages() {
        return posts.missing();
    }

    /** The certified tree over one of the tables that memory holds. Only the writer may use it. */
    public DenseTree certifiedTree(Table table) {
        return switch (table) {
            case ACCOUNTS -> accounts.certifiedTree();
            case SPACES -> spaces.certifiedTree();
            case GOVERNANCE -> governanceArray.certifiedTree();
            case COOPS -> coops.certifiedTree();
            case NUMBER_PAGES -> numberPages.certifiedTree();
            case RUNS -> runs.certifiedTree();
            case POST_PAGE_ROOTS -> posts.certifiedTree();
            default -> throw new IllegalArgumentException(table + " has no tree");
        };
    }

    public StateSummary certifiedSummary() {
        return certified.summary;
    }

    /** Changes nothing, but makes these actions quicker to apply. */
    public void prefetch(List<Action> actions) {
        accounts.loadAhead(actions.stream().mapMultiToLong(State::partiesTo).toArray());
        // A batch may name a thousand and pay none, so its recipients are only brought into the processor's cache.
        accounts.prefetch(
                actions.stream().mapMultiToLong(State::recipientsInBulk).toArray());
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

    /** The chains over the accounts' lines, in the open block. */
    public BlockLines.Chains chains() {
        return new BlockLines.Chains() {
            @Override
            public LineChain get(long account) {
                return accounts.get(account).orElseThrow().lines();
            }

            @Override
            public void set(long account, LineChain chain) {
                accounts.change(account, found -> found.withLines(chain));
            }
        };
    }

    /** Closes the open block, and gives its state root. */
    public Hash seal() {
        var summary = new StateSummary(
                accounts.seal(),
                spaces.seal(),
                posts.seal(),
                governanceArray.seal(),
                coops.seal(),
                numberPages.seal(),
                runs.seal());
        uncertified.add(new Sealed(summary, governance));
        return summary.root();
    }

    /**
     * Shows readers the oldest sealed block, and adds its changes to the batches that will save them.
     *
     * @param beforeReaders must make {@code withBlock} readable, since it has the bodies of the posts
     */
    public void certifyOldest(Anchor block, Batch withBlock, Batch atCheckpoint, Runnable beforeReaders) {
        locked(lock.writeLock(), () -> {
            atCheckpoint.add(accounts.certifyOldest());
            atCheckpoint.add(spaces.certifyOldest());
            atCheckpoint.add(governanceArray.certifyOldest());
            atCheckpoint.add(coops.certifyOldest());
            atCheckpoint.add(numberPages.certifyOldest());
            atCheckpoint.add(runs.certifyOldest());
            posts.certifyOldest(withBlock, atCheckpoint);
            beforeReaders.run();
            certified = uncertified.remove();
            anchor = block;
        });
    }

    /** All that is certified can now be read from the disk. */
    public void checkpointed() {
        locked(lock.writeLock(), posts::checkpointed);
    }

    public Anchor anchor() {
        return anchor;
    }

    public Governance certifiedGovernance() {
        return certified.governance;
    }

    public long certifiedPostCount() {
        return certified.summary.posts().count();
    }

    public Optional<Account> certifiedAccount(long number) {
        return reading(() -> accounts.certified(number));
    }

    public Standing standing(Action action) {
        return reading(() -> Standing.of(
                action,
                accounts.certified(action.signer())
                        .map(signer -> NumberedAccount.of(signer, action.number(), this::certifiedPage)),
                anchor.header().timeMillis()));
    }

    public Optional<Charge> charge(Action action) {
        return reading(() -> accounts.certified(action.signer())
                .map(signer -> new Charge(
                        action,
                        signer,
                        coops.certified(signer.coop()).orElseThrow(),
                        certified.governance,
                        this::certifiedPage,
                        runs::certified,
                        anchor.header().timeMillis())));
    }

    public Optional<Coop> certifiedCoop(long id) {
        return reading(() -> coops.certified(id));
    }

    private NumberPage certifiedPage(long number) {
        return numberPages.certified(number).orElseThrow();
    }

    public Answer read(Query<?> query) {
        while (true) {
            Begun begun = reading(() -> begin(query));
            Optional<StateProof> proof =
                    begun.post.isEmpty() ? Optional.of(begun.proof) : posts.complete(begun.proof, begun.post.get());
            if (proof.isPresent()) {
                return new Answer(proof.get(), begun.anchor);
            }
            // A later block may have changed the page or erased the body meanwhile. If none came, the disk is wrong.
            if (reading(this::anchor).equals(begun.anchor)) {
                throw StoreException.damaged("post " + begun.post.orElseThrow().post() + " is not as certified");
            }
        }
    }

    /** As much of an answer as memory holds. */
    private record Begun(Anchor anchor, StateProof proof, Optional<PostArray.Lookup> post) {}

    private Begun begin(Query<?> query) {
        return switch (query) {
            case Query.OfAccount(long account) -> begin(accounts.prove(account), Post.NONE);
            case Query.OfSpace(long space) -> begin(spaces.prove(space), Post.NONE);
            case Query.OfGovernance() -> begin(governanceArray.prove(0), Post.NONE);
            case Query.OfCoop(long coop) -> begin(coops.prove(coop), Post.NONE);
            case Query.OfNumber(long account, long number) -> begin(proveNumber(account, number), Post.NONE);
            case Query.OfRun(long payer, String name) -> begin(proveRun(payer, name), Post.NONE);
            case Query.OfPost(long post) -> begin(List.of(), post);
            case Query.OfNewestPost(long space) -> begin(spaces.prove(space), newestPostOf(space));
        };
    }

    private Begun begin(List<StateProof.Leaf> leaves, long post) {
        boolean exists = post >= 0 && post < certifiedPostCount();
        var proof = new StateProof(certified.summary, leaves, new byte[0]);
        return new Begun(anchor, proof, exists ? Optional.of(posts.lookUp(post)) : Optional.empty());
    }

    private List<StateProof.Leaf> proveNumber(long account, long number) {
        Stream<StateProof.Leaf> page = accounts.certified(account).stream()
                .flatMap(found -> found.used().pageOf(number).stream().boxed())
                .flatMap(named -> numberPages.prove(named).stream());
        return Stream.concat(accounts.prove(account).stream(), page).toList();
    }

    private List<StateProof.Leaf> proveRun(long payer, String name) {
        var passed = new ArrayList<StateProof.Leaf>();
        var _ = RunRecord.search(payer, name, number -> {
            passed.addAll(runs.prove(number));
            return runs.certified(number);
        });
        return passed;
    }

    private long newestPostOf(long space) {
        return spaces.certifiedBytes(space)
                .map(bytes -> Decoder.whole(bytes, Space::decode).newestPost())
                .orElse(Post.NONE);
    }

    private <T> T reading(Supplier<T> read) {
        lock.readLock().lock();
        try {
            return read.get();
        } finally {
            lock.readLock().unlock();
        }
    }

    private static void locked(Lock lock, Runnable change) {
        lock.lock();
        try {
            change.run();
        } finally {
            lock.unlock();
        }
    }
}
