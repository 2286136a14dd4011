package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.lines.LineLog;
import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.BlockRules;
import coop.tidewater.ledger.state.State;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Turns rounds into blocks, one after the other, and holds each until it is certified. One block's roots may be hashed while the next one's actions run. */
public final class BlockMaker {
    /** The ledger's clock stops here, whatever the nodes' clocks show, so that no rule's deadline can overflow. */
    public static final long LAST_MILLIS = 3L << 61;

    /** The small objects that even an empty block keeps, for each of the state's tables. */
    private static final int EMPTY_BLOCK_HEAP_BYTES = 8 << 10;

    /** @param heapBytes of all that is kept for it until it is certified, here and in the state */
    public record Link(
            Applied applied, byte[] body, Outcomes outcomes, LineLog lines, PastVersions past, long heapBytes) {}

    /**
     * @param placed which of the actions took a position
     * @param link finishes the block, unless that is done
     */
    private record Making(BitSet placed, Supplier<Link> link) {
        Applied appliedFrom(List<CheckedEvent> events) {
            var placedByEvent = new ArrayList<Integer>(events.size());
            int first = 0;
            for (CheckedEvent event : events) {
                placedByEvent.add(
                        placed.get(first, first + event.actions().size()).cardinality()
                                + event.holds().size());
                first += event.actions().size();
            }
            Applied made = link.get().applied;
            return new Applied(made.header(), made.nextRoster(), placedByEvent);
        }
    }

    /** The state has taken this block, but nothing else knows of it. */
    private record Prepared(Link link, Applied applied, long judgeMillis, PastVersions earlier) {}

    private record EncodedBody(byte[] bytes, Hash hash) {
        EncodedBody(byte[] bytes) {
            this(bytes, BlockBody.hashOf(bytes));
        }
    }

    private final Genesis genesis;
    private final State state;
    private final Deque<Link> uncertified = new ArrayDeque<>();
    private final LongAdder failedActions = new LongAdder();
    private long uncertifiedBytes;
    private volatile Applied newest;
    private volatile Committee committee;

    /** Of the newest block that has begun. Until that is finished it lacks its hashes, which no rule reads. */
    private BlockHeader begun;

    private Runnable finishing = () -> {};
    private boolean isPreparing;
    private Optional<Prepared> prepared = Optional.empty();

    /** As of the newest block that has begun, and as of the certified one. */
    private PastVersions past;

    private PastVersions certifiedPast;

    public BlockMaker(Genesis genesis, State state, Lineage lineage) {
        this.committee = lineage.newest();
        this.past = PastVersions.upTo(state.anchor().header(), lineage);
        this.certifiedPast = past;
        this.genesis = genesis;
        this.state = state;
        this.newest = new Applied(state.anchor().header(), state.governance().roster());
        this.begun = newest.header();
    }

    /** Of those that are finished. */
    public Applied newest() {
        return newest;
    }

    /** What the finished blocks take of the heap, until they are certified. */
    public long uncertifiedBytes() {
        return uncertifiedBytes;
    }

    /** Of the block after the newest. */
    public Committee committee() {
        return committee;
    }

    /** Makes the next block, to be taken up or undone by whatever is applied next. */
    public void prepare(long epoch, long round, long timeMillis, long judgeMillis, List<CheckedEvent> events) {
        finish();
        undoPrepared();
        if (epoch == begun.nextEpoch() && round == begun.nextRound() && !isFirstOfItsVersion()) {
            PastVersions earlier = past;
            isPreparing = true;
            try {
                Making block = run(timeMillis, judgeMillis, events);
                prepared = Optional.of(new Prepared(block.link.get(), block.appliedFrom(events), judgeMillis, earlier));
            } finally {
                isPreparing = false;
                begun = newest.header();
            }
        }
    }

    /** The prepared block becomes the newest if it is the one wanted, and is otherwise undone. */
    private Optional<Applied> takePrepared(Predicate<BlockHeader> isWanted) {
        Optional<Prepared> wanted = prepared.filter(block -> isWanted.test(block.applied.header()));
        wanted.ifPresentOrElse(block -> adopt(block.link), this::undoPrepared);
        prepared = Optional.empty();
        return wanted.map(Prepared::applied);
    }

    /** Goes back to the certified block, which has that committee after it. None of the others may be a conversion. */
    public void undoUncertified(Committee afterCertified) {
        finish();
        undoPrepared();
        while (uncertified.pollLast() != null) {
            state.undoNewest();
        }
        uncertifiedBytes = 0;
        begun = state.anchor().header();
        newest = new Applied(begun, state.governance().roster());
        committee = afterCertified;
        past = certifiedPast;
    }

    private void undoPrepared() {
        prepared.ifPresent(block -> {
            state.undoNewest();
            past = block.earlier;
        });
        prepared = Optional.empty();
    }

    public Optional<BegunBlock> begin(
            long epoch, long round, long timeMillis, long judgeMillis, List<CheckedEvent> events) {
        BlockHeader last = begun;
        if (epoch < last.nextEpoch() || (epoch == last.nextEpoch() && round < last.nextRound())) {
            return Optional.empty();
        }
        if (epoch != last.nextEpoch() || round != last.nextRound()) {
            throw new IllegalArgumentException("round " + round + " of epoch " + epoch + " does not follow " + last);
        }
        if (prepared.filter(block -> block.judgeMillis != judgeMillis).isPresent()) {
            undoPrepared();
        }
        return takePrepared(block -> block.eventsHash().equals(eventsHashWith(events))
                        && block.timeMillis() == blockMillisAt(timeMillis))
                .<BegunBlock>map(made -> () -> made)
                .or(() -> {
                    Making block = run(timeMillis, judgeMillis, events);
                    return Optional.of(() -> block.appliedFrom(events));
                });
    }

    private Making run(long timeMillis, long judgeMillis, List<CheckedEvent> events) {
        Hash eventsHash = eventsHashWith(events);
        var evidence = new ArrayList<Evidence>();
        var holds = new ArrayList<Hold>();
        for (CheckedEvent event : events) {
            evidence.addAll(event.evidence());
            holds.addAll(event.holds());
        }
        long blockMillis = blockMillisAt(timeMillis);
        RoundActions actions = RoundActions.of(events, judgeMillis, state, contextAt(blockMillis));
        Making block = extend(blockMillis, eventsHash, evidence, actions.tried(), holds, noFailures(), false);
        return new Making(actions.amongAll(block.placed), block.link);
    }

    /** Such a block may convert the state, which is never done on a guess. */
    private boolean isFirstOfItsVersion() {
        return committee.roster().version() != past.newest() || Version.isRetired(past.newest());
    }

    private BlockContext contextAt(long timeMillis) {
        int version = committee.roster().version();
        return new BlockContext(
                genesis,
                committee,
                begun,
                timeMillis,
                past.withBlock(version, timeMillis).ends(),
                past.newest());
    }

    private long blockMillisAt(long roundMillis) {
        return Math.max(begun.timeMillis(), Math.min(roundMillis, LAST_MILLIS));
    }

    private Hash eventsHashWith(List<CheckedEvent> events) {
        var hashes = new Encoder((events.size() + 1) * Hash.BYTES);
        begun.eventsHash().encode(hashes);
        for (CheckedEvent event : events) {
            if (event.epoch() != begun.nextEpoch()) {
                throw new IllegalArgumentException(
                        "an event of epoch " + event.epoch() + " is ordered in " + begun.nextEpoch());
            }
            event.hash().encode(hashes);
        }
        return Hash.of(hashes);
    }

    public Applied restart(Hash nonce) {
        finish();
        undoPrepared();
        return extend(
                        begun.timeMillis(),
                        begun.eventsHashOfRestart(nonce),
                        List.of(),
                        List.of(),
                        List.of(),
                        noFailures(),
                        true)
                .link
                .get()
                .applied;
    }

    public BegunBlock begin(BlockToReplay block) {
        BlockHeader certified = block.header();
        Supplier<Link> own = certified.height() == begun.height() + 1
                        && takePrepared(certified::equals).isEmpty()
                ? rerun(certified, block.body())
                : () -> held(certified.height());
        return () -> {
            Applied made = own.get().applied;
            requireSame(made, certified);
            return made;
        };
    }

    /** Hands over the oldest uncertified block, which must be this one. */
    public Link takeCertified(BlockHeader certified) {
        Link oldest = uncertified.peekFirst();
        if (oldest == null || oldest.applied.header().height() != certified.height()) {
            throw new IllegalArgumentException("block " + certified.height() + " is not the next to be certified");
        }
        requireSame(oldest.applied, certified);
        certifiedPast = oldest.past;
        uncertifiedBytes -= oldest.heapBytes;
        return uncertified.removeFirst();
    }

    /** Runs the actions of the next block, and compares nothing. */
    public Link rerun(Block block) {
        undoPrepared();
        return rerun(block.header(), BlockBody.of(block)).get();
    }

    private Supplier<Link> rerun(BlockHeader header, BlockBody body) {
        List<Action> actions =
                body.entries().stream().map(BlockBody.Entry::action).toList();
        boolean isRestart =
                header.endsEpoch() && body.ruling().filter(Ruling::namesNobody).isPresent();
        RuleFailures failures = RuleFailures.in(body, committee.roster().mends());
        try (var _ = ReplayPrefetch.begin(actions, state, committee)) {
            return extend(
                            header.timeMillis(),
                            header.eventsHash(),
                            body.evidence(),
                            actions,
                            body.holds(),
                            failures,
                            isRestart)
                    .link;
        }
    }

    private RuleFailures noFailures() {
        return new RuleFailures(committee.roster().mends());
    }

    /** Whose rules have thrown, in all blocks that it has run. Any thread may ask. */
    public long failedActions() {
        return failedActions.sum();
    }

    /** What has no effect is left out of the body, so running the body alone gives the same block again. */
    private Making extend(
            long timeMillis,
            Hash eventsHash,
            List<Evidence> evidence,
            List<Action> actions,
            List<Hold> holds,
            RuleFailures failures,
            boolean isRestart) {
        state.requireOpenPage();
        BlockHeader last = begun;
        BlockContext context = contextAt(timeMillis);
        past = past.withBlock(committee.roster().version(), timeMillis);
        PastVersions withThis = past;
        ActionPass pass = ActionPass.run(state, context, actions, failures, this::finish);
        failedActions.add(failures.count());
        BlockRules rules = pass.rules;
        BlockDraft draft = pass.draft;
        var convicting = new ArrayList<Evidence>();
        for (Evidence piece : evidence) {
            if (rules.hear(piece)) {
                convicting.add(piece);
            }
        }
        var counted = new ArrayList<Hold>();
        for (Hold hold : holds) {
            if (counted.size() < Hold.MAX_PER_BLOCK && rules.hear(hold)) {
                counted.add(hold);
            }
        }
        Optional<Ruling> ruling = isRestart ? Optional.of(rules.restart(eventsHash)) : rules.close();

        var body = new BlockBody(convicting, draft.entries, ruling, counted);
        Roster nextRoster = state.governance().roster();

        int positions = draft.positions() + (body.ruling().isPresent() ? 1 : 0);
        if (!isRestart) {
            rules.keepHistory(positions);
        }

        // These three have nothing in common. What no other thread has taken up by then, join does here.
        ForkJoinTask<Outcomes> hashing =
                ForkJoinTask.adapt(() -> Outcomes.of(body)).fork();
        ForkJoinTask<EncodedBody> encoding = ForkJoinTask.adapt(() -> new EncodedBody(body.bytes(draft.encodedEntries)))
                .fork();
        finish();
        Supplier<Hash> stateRoot = state.seal(last.position(), last.position() + positions);
        begun = new BlockHeader(
                last.height() + 1,
                last.nextEpoch(),
                last.nextRound(),
                last.position() + positions,
                positions,
                timeMillis,
                newest.header().hash(genesis.hash()),
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                eventsHash,
                nextRoster.epoch() == last.nextEpoch() ? Optional.empty() : Optional.of(nextRoster.hash()));
        ForkJoinTask<Link> link = ForkJoinTask.adapt(
                () -> add(stateRoot.get(), encoding.join(), hashing.join(), nextRoster, draft.lines, withThis));
        finishing = link::invoke;
        if (begun.endsEpoch()) {
            finish(); // Its hash names the next epoch.
        }
        return new Making(pass.placed, link::invoke);
    }

    /** Waits for the roots of the newest block that has begun. */
    void finish() {
        finishing.run();
    }

    private Link add(
            Hash stateRoot,
            EncodedBody body,
            Outcomes outcomes,
            Roster nextRoster,
            LineLog lines,
            PastVersions withIt) {
        begun = new BlockHeader(
                begun.height(),
                begun.epoch(),
                begun.round(),
                begun.position(),
                begun.actionCount(),
                begun.timeMillis(),
                begun.previous(),
                outcomes.root(),
                body.hash,
                stateRoot,
                begun.eventsHash(),
                begun.nextRoster());
        long heapBytes = EMPTY_BLOCK_HEAP_BYTES
                + body.bytes.length
                + outcomes.heapBytes()
                + lines.heapBytes()
                + state.newestHeapBytes();
        var link = new Link(new Applied(begun, nextRoster), body.bytes, outcomes, lines, withIt, heapBytes);
        if (!isPreparing) {
            adopt(link);
        }
        return link;
    }

    private void adopt(Link link) {
        begun = link.applied.header();
        committee = committee.after(begun, link.applied.nextRoster());
        newest = link.applied;
        uncertified.addLast(link);
        uncertifiedBytes += link.heapBytes;
    }

    /** An uncertified block, which must be this one. It does not wait for the roots of a later one. */
    public Link finished(BlockHeader certified) {
        Link link = finishedAt(certified.height());
        requireSame(link.applied, certified);
        return link;
    }

    public Link held(long height) {
        finish();
        return finishedAt(height);
    }

    private Link finishedAt(long height) {
        return uncertified.stream()
                .filter(link -> link.applied.header().height() == height)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("block " + height + " is neither next nor uncertified"));
    }

    private static void requireSame(Applied own, BlockHeader certified) {
        if (!own.header().equals(certified)) {
            throw new DivergenceException(own.header(), certified);
        }
    }
}
