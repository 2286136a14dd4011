package coop.tidewater.ledger;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.blocks.OldHistory;
import coop.tidewater.ledger.blocks.ReceiptIndex;
import coop.tidewater.ledger.blocks.Toll;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.execution.RoundActions;
import coop.tidewater.ledger.execution.Rulebook;
import coop.tidewater.ledger.lines.ArchivedLines;
import coop.tidewater.ledger.lines.LineSource;
import coop.tidewater.ledger.rules.quotas.QuotaCheck;
import coop.tidewater.ledger.snapshot.Backfill;
import coop.tidewater.ledger.snapshot.Donor;
import coop.tidewater.ledger.snapshot.LeanBody;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Restorable;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.state.State;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.quota.OverQuota;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** What any thread may ask of a {@link Ledger}: its certified state, and its receipts, blocks and snapshots. */
public abstract sealed class LedgerReader implements Donor, Restorable permits Ledger {
    final Genesis genesis;
    final Storage vault;
    final StateHolder holder;

    LedgerReader(Genesis genesis, Storage vault, StateHolder holder) {
        this.genesis = genesis;
        this.vault = vault;
        this.holder = holder;
    }

    public Storage vault() {
        return vault;
    }

    public LoadedState books() {
        return holder.books();
    }

    long firstNotSkippedFrom(long height) {
        return holder.skipped.firstOutsideGapsFrom(height);
    }

    public Genesis genesis() {
        return genesis;
    }

    @Override
    public boolean hasState() {
        return holder.loaded() != null;
    }

    /** Whether it holds all that the next block needs. After a snapshot the newest page of posts comes later than the state. */
    public boolean canApply() {
        return hasState() && books().state().holdsOpenPage();
    }

    /** The newest block that this node has computed. */
    public BlockHeader applied() {
        return books().chain().newest().header();
    }

    /** The roster that orders the block after {@link #applied()}. */
    public Roster roster() {
        return books().chain().newest().nextRoster();
    }

    /** The same roster, with its epoch's identity. */
    public Committee committee() {
        return books().chain().committee();
    }

    @Override
    public Applied head() {
        BlockHeader header = certified().header();
        return new Applied(header, vault.history().lineageAfter(header).newest().roster());
    }

    @Override
    public Lineage lineage() {
        return holder.reading(() -> vault.history().lineageAfter(certified().header()));
    }

    /** The block that readers see. */
    public Anchor certified() {
        return holder.certified();
    }

    /** The newest certified block that would survive power loss. */
    public Anchor durable() {
        LoadedState held = holder.loaded();
        return held == null ? holder.lastSeen() : held.archivist().durable();
    }

    public Governance governance() {
        return books().state().certifiedGovernance();
    }

    public CouncilState council() {
        return books().state().certifiedCouncil();
    }

    /** Reads of posts, erasures and trees may wait for the disk; the others never do. */
    public Answer read(Query<?> query) {
        return read(query, ArchiveSource.NONE);
    }

    public Answer read(Query<?> query, ArchiveSource archives) {
        return holder.reading(() -> books().state().read(query, archives));
    }

    /** What reads the pages that an event's actions will need, if they need any, so that applying them waits for no disk. For any thread. */
    public Optional<Runnable> prefetchOf(CheckedEvent event) {
        return Optional.ofNullable(holder.loaded())
                .flatMap(held -> RoundActions.prefetchOf(
                        event, held.state(), held.chain().committee()));
    }

    /** As certified. It waits for the disk only if the member has more roles than a record holds. */
    public Optional<Role> roleIn(long member, long space) {
        var whole = new Query.OfAccount(member);
        return account(member)
                .flatMap(record -> record.roles().settle(space)
                        ? Optional.of(record)
                        : read(whole).open(whole))
                .flatMap(found -> found.roleIn(space));
    }

    /** Whether that is the record of a post of a full page, which this node need not hold. */
    public boolean confirms(long post, Operation.Erase.Authorship proof) {
        return holder.reading(() -> books().state().certifiedPosts().confirms(post, proof));
    }

    /** Whether the certified state's version has such an action at all. A node must carry no other, since that would convict it. */
    public boolean reads(Action action) {
        LoadedState held = holder.loaded();
        return Rulebook.of(
                        held == null
                                ? head().nextRoster()
                                : held.state().certifiedGovernance().roster())
                .reads(action);
    }

    /** Whether an action could still take a position, as far as the certified state shows. It checks no signature. */
    public Standing standing(Action action) {
        LoadedState held = holder.loaded();
        return held == null
                ? Standing.OPEN
                : held.state().standing(action, held.chain().committee().histories());
    }

    /** As far as the certified state shows; empty if it has no such account. It never waits for the disk. */
    public Optional<Affiliation> affiliation(long account) {
        LoadedState held = holder.loaded();
        return held == null
                ? Optional.empty()
                : held.state()
                        .certifiedAccount(account)
                        .flatMap(found -> coop(found.coop())
                                .map(coop -> new Affiliation(
                                        found.coop(), coop.budget().weight())));
    }

    /** Whether reading that account may wait for the disk. */
    public boolean hasMoreRoles(long account) {
        LoadedState held = holder.loaded();
        return held != null && held.state().accountRecords().hasMoreRoles(account);
    }

    /** As certified, and with no proof. */
    public Optional<Account> account(long number) {
        LoadedState held = holder.loaded();
        return held == null ? Optional.empty() : held.state().certifiedAccount(number);
    }

    /** As certified, and with no proof. */
    public Optional<Space> space(long number) {
        LoadedState held = holder.loaded();
        return held == null ? Optional.empty() : held.state().certifiedSpace(number);
    }

    /** Of its present state, which a snapshot may replace. */
    public KeyBook keys() {
        LoadedState held = holder.loaded();
        return held == null ? KeyBook.NONE : held.state().keys();
    }

    /** As certified; empty above the highest id. */
    public Optional<Coop> coop(int id) {
        LoadedState held = holder.loaded();
        return held == null ? Optional.empty() : held.state().certifiedCoop(id);
    }

    /** The quota, if any, for which an entry node should refuse an action whose {@linkplain #standing standing} is open. */
    public Optional<OverQuota> overQuota(Action action) {
        return overQuota(action, QuotaCheck::refusal);
    }

    /** The quota, if any, for which the rules would give such an action no position. */
    public Optional<OverQuota> passesOver(Action action) {
        return overQuota(action, QuotaCheck::obstacle);
    }

    private Optional<OverQuota> overQuota(Action action, Function<QuotaCheck, Optional<OverQuota>> question) {
        LoadedState held = holder.loaded();
        return held == null ? Optional.empty() : held.state().overQuota(action, question);
    }

    /** The receipt of one of the last 33 million actions or so. It may wait for the disk. */
    public Optional<Receipt> receipt(Hash actionId) {
        return receipt(actionId, Toll.FREE);
    }

    public Optional<Receipt> receipt(Hash actionId, Toll toll) {
        LongFunction<Optional<Receipt>> lookAt = height -> vault.history().receipt(height, actionId, toll);
        return holder.reading(() -> books().index()
                .search(actionId, lookAt)
                .or(() -> holder.skipped.index().search(actionId, lookAt)));
    }

    /** The statements' lines that it keeps. Reading them may wait for the disk. */
    public LineSource lines() {
        return vault.lines();
    }

    /** Whether it has yet to fetch some of the blocks that a snapshot took it past. */
    public boolean isFillingIn() {
        return holder.skipped.areLacking();
    }

    /** Whether a snapshot lately took this ledger past blocks whose receipts other nodes still give. */
    public boolean lacksRecentReceipts() {
        return books().archivist().checkpoint().followsAGap(certified().header());
    }

    /** For an action whose number is used, and that has no receipt here: whether another node may well have one. */
    public boolean mayHaveSkipped(Action action, Toll toll) {
        return lacksRecentReceipts() && !holdsRivalOf(action, toll);
    }

    /** Whether another action is known to have used this one's number. It is noted only while recent receipts are lacking. */
    private boolean holdsRivalOf(Action action, Toll toll) {
        Hash number = ReceiptIndex.numberOf(action);
        return holder.reading(() -> books().index()
                        .search(
                                number,
                                height -> vault.history().block(height, toll).stream()
                                        .flatMap(block -> BlockBody.of(block).entries().stream())
                                        .map(BlockBody.Entry::action)
                                        .filter(user ->
                                                user.signer() == action.signer() && user.number() == action.number())
                                        .findFirst()))
                .filter(user -> !user.id().equals(action.id()))
                .isPresent();
    }

    public List<Block> blocks(long fromHeight, long maxBytes) {
        return blocks(fromHeight, Integer.MAX_VALUE, maxBytes);
    }

    @Override
    public List<Block> blocks(long fromHeight, int maxCount, long maxBytes) {
        return holder.reading(
                () -> vault.history().blocks(fromHeight, certified().header().height(), maxCount, maxBytes));
    }

    @Override
    public byte[] leanBody(byte[] body, long heldHeight) {
        try {
            State state = books().state();
            return LeanBody.of(body, (signer, key) -> state.accountRecords().hasHadKeySince(heldHeight, signer, key));
        } catch (NotHeldException | MalformedException e) {
            return body; // If it is damaged, the peer will see that.
        }
    }

    /** Puts the keys back into a peer's {@link LeanBody}. Empty while this ledger has no state of that height or later. */
    public Optional<byte[]> wholeBody(byte[] lean, long heldHeight) {
        try {
            return Optional.of(books().state())
                    .filter(state -> state.anchor().header().height() >= heldHeight)
                    .map(state -> LeanBody.fill(lean, state.accountRecords()::certifiedKey));
        } catch (NotHeldException beingRestored) {
            return Optional.empty();
        }
    }

    /** The first block from that height on that is on this node's own disk. */
    public Optional<Block> firstKeptBlock(long fromHeight) {
        return holder.reading(() ->
                vault.history().firstKeptFrom(fromHeight, certified().header().height()));
    }

    /** Empty if that position is not yet certified here, or its block is not kept. */
    public Optional<Hash> stateHashAt(long position) {
        return stateHashAt(position, Toll.FREE);
    }

    public Optional<Hash> stateHashAt(long position, Toll toll) {
        BlockHeader newest = certified().header();
        return position < 0 || position > newest.position()
                ? Optional.empty()
                : holder.reading(() -> vault.history().stateHashAt(position, newest.height(), toll));
    }

    /** The block with the action at that position; empty if it is not yet certified here, or is not kept. */
    public Optional<Block> blockAt(long position) {
        long highest =
                vault.lines().heightAbove(position).orElse(certified().header().height());
        return holder.reading(() -> vault.history().blockAt(position, highest));
    }

    // These three turn to the archives for what is released and not kept, and throw ArchivedException if none gives it.

    public List<Block> blocks(long fromHeight, long maxBytes, ArchiveSource archives) {
        List<Block> kept = blocks(fromHeight, maxBytes);
        return kept.isEmpty() ? oldHistory(archives).blocks(Math.max(1, fromHeight), maxBytes) : kept;
    }

    public Optional<Block> blockAt(long position, ArchiveSource archives) {
        return blockAt(position)
                .or(() -> isCertified(position) ? oldHistory(archives).blockAt(position) : Optional.empty());
    }

    public Optional<Hash> stateHashAt(long position, Toll toll, ArchiveSource archives) {
        return stateHashAt(position, toll)
                .or(() -> isCertified(position) ? oldHistory(archives).stateHashAt(position, toll) : Optional.empty());
    }

    /** Throws unless the archive truly holds that block, and the lines of one of its positions. */
    public void checkBlockIn(ArchiveReader archive, long height, RandomGenerator random) {
        Block block = oldHistory(ArchiveSource.NONE).read(archive, height, 0).getFirst();
        new ArchivedLines(archive).spotCheck(block, random);
    }

    /** Throws unless the archive truly holds that full page of posts. */
    public void checkPageIn(ArchiveReader archive, long page) {
        try {
            holder.reading(() -> {
                books().state().certifiedPosts().checkPageIn(archive, page);
                return page;
            });
        } catch (UnprovedException e) {
            // A later block may have erased a text. The page then proves that itself.
            Answer later = ArchivedPosts.answer(archive, page);
            if (later.anchor().header().height() <= certified().header().height()
                    || !lineage().certifies(later.anchor())
                    || later.open(new Query.OfPage(page)).isEmpty()) {
                throw e;
            }
        }
    }

    private boolean isCertified(long position) {
        return position >= 1 && position <= certified().header().position();
    }

    private OldHistory oldHistory(ArchiveSource archives) {
        return new OldHistory(lineage(), vault.history(), governance().archives(), archives);
    }

    @Override
    public List<EpochChange> epochChanges(long fromEpoch, int maxCount) {
        return holder.reading(() -> vault.history().epochChanges(fromEpoch, maxCount));
    }

    @Override
    public List<Anchor> snapshots() {
        return vault.shelf().blocks();
    }

    @Override
    public Optional<Answer> provedGovernance() {
        return Optional.ofNullable(holder.loaded())
                .map(held -> held.state().read(new Query.OfGovernance(), ArchiveSource.NONE));
    }

    @Override
    public Optional<byte[]> piece(PieceId id) {
        try {
            if (id.kind() != PieceId.Kind.POSTS) {
                return vault.shelf()
                        .piece(id, Optional.ofNullable(holder.loaded()).map(LoadedState::state));
            }
            return holder.reading(
                            () -> books().state().certifiedPosts().beginningOf(id.number(), id.offset(), id.root()))
                    .map(page -> Backfill.answerTo(id, page));
        } catch (NotHeldException beingRestored) {
            return Optional.empty();
        }
    }

    @Override
    public Optional<byte[]> chainsBefore(long firstHeight, long lastHeight) {
        return holder.reading(() -> holder.skippedLines.chainsBefore(firstHeight, lastHeight));
    }
}
