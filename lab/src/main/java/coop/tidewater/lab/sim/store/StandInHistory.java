package coop.tidewater.lab.sim.store;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.rules.payments.PaymentPace;
import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.ledger.snapshot.Checked;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.LeanBody;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.LongFunction;

/**
 * The blocks of a large simulation, each made once, by whichever node orders its round first. They are of true size and
 * apply each signer's number at most once, but nothing is computed from the actions except a running hash.
 */
public final class StandInHistory {
    private record Placement(Hash action, long position, long height) {}

    private record Page(
            BlockHeader header,
            List<Event> events,
            List<Integer> placedByEvent,
            byte[] body,
            Committee next,
            long busyUntilMicros) {}

    private final Genesis genesis;
    private final int members;
    private final LongFunction<PublicKey> keyOf;
    private final StandInGovernance governance;
    private final BiFunction<Event, Committee, CheckedEvent> check;
    private final Map<Long, Page> pages = new ConcurrentHashMap<>();
    private final Map<SignerNumber, Placement> placements = new ConcurrentHashMap<>();

    /** Those that have been left out of a body. Nobody changes keys here. */
    private final Map<Long, PublicKey> keys = new ConcurrentHashMap<>();

    public StandInHistory(
            Genesis genesis,
            int members,
            LongFunction<PublicKey> keyOf,
            StandInGovernance governance,
            BiFunction<Event, Committee, CheckedEvent> check) {
        this.genesis = genesis;
        this.members = members;
        this.keyOf = keyOf;
        this.check = check;
        this.governance = governance;
    }

    public NodeLedger newLedger() {
        return new Copy();
    }

    private BlockHeader after(BlockHeader previous, OrderedRound round) {
        Page page = pages.computeIfAbsent(previous.height() + 1, _ -> write(previous, round));
        if (page.header().round() != round.round() || !page.events().equals(round.events())) {
            throw new IllegalStateException("round " + round.round() + " was ordered differently on another node");
        }
        return page.header();
    }

    private Page write(BlockHeader previous, OrderedRound round) {
        var entries = new ArrayList<BlockBody.Entry>();
        int positions = 0;
        long timeMillis = Math.max(previous.timeMillis(), round.timeMillis());
        Page before = pages.get(previous.height());
        var pace = new PaymentPace(before == null ? 0 : before.busyUntilMicros(), timeMillis);
        var evidence = new ArrayList<Evidence>();
        Committee committee = committeeAfter(previous);
        Roster roster = committee.roster();
        var eventsHash = new Encoder();
        previous.eventsHash().encode(eventsHash);
        var placedByEvent = new ArrayList<Integer>();
        for (Event event : round.events()) {
            int placedBefore = entries.size();
            event.hash().encode(eventsHash);
            CheckedEvent checked = check.apply(event, committee);
            evidence.addAll(checked.evidence());
            for (Action action : checked.actions()) {
                // Only treasuries pay in batches here, so each stands for its co-op.
                int payments = action.operation().payments();
                if (pace.hasRoomFor(payments, (int) action.signer())
                        && place(action, previous.position() + positions + 1, previous.height() + 1)) {
                    entries.add(new BlockBody.Entry(action, Outcome.DONE));
                    positions += 1 + payments;
                    pace.spend(payments, (int) action.signer());
                }
            }
            placedByEvent.add(entries.size() - placedBefore);
        }
        byte[] body = new BlockBody(List.of(), entries).bytes();
        Roster next = governance.hear(evidence, roster, timeMillis);
        var header = new BlockHeader(
                previous.height() + 1,
                roster.epoch(),
                round.round(),
                previous.position() + positions,
                positions,
                timeMillis,
                previous.hash(genesis.hash()),
                Hash.ZERO,
                Hash.of(body),
                previous.stateRoot(),
                Hash.of(eventsHash),
                next.equals(roster) ? Optional.empty() : Optional.of(next.hash()));
        return new Page(
                header, round.events(), placedByEvent, body, committee.after(header, next), pace.busyUntilMicros());
    }

    private Roster rosterAfter(BlockHeader block) {
        return committeeAfter(block).roster();
    }

    private Committee committeeAfter(BlockHeader block) {
        return block.height() == 0
                ? Committee.of(genesis)
                : Objects.requireNonNull(pages.get(block.height())).next();
    }

    private boolean place(Action action, long position, long height) {
        return placements.putIfAbsent(SignerNumber.of(action), new Placement(action.id(), position, height)) == null;
    }

    /** One node's progress through the history. What it has seen certified is on its disk at once. */
    private final class Copy implements NodeLedger {
        private final NavigableMap<Long, CertifiedHeader> certified = new TreeMap<>();
        private final StandInSnapshots snapshots = new StandInSnapshots(members);
        private final StandInLines lines =
                new StandInLines(height -> headerAt(height).actionCount());
        private BlockHeader applied = genesis.header();

        /** It may lead on to a snapshot that is being fetched. */
        private Lineage known = Lineage.of(genesis);

        /** It has every block up to here. */
        private long unbrokenHeight;

        @Override
        public Head open() {
            applied = certified();
            return new Head(applied, rosterAfter(applied));
        }

        @Override
        public boolean losePower() {
            return false;
        }

        @Override
        public Optional<Head> apply(Committee committee, OrderedRound round) {
            if (committee.id().number() != applied.nextEpoch()) {
                return Optional.empty();
            }
            applied = after(applied, round);
            return Optional.of(new Head(
                    applied,
                    rosterAfter(applied),
                    Objects.requireNonNull(pages.get(applied.height())).placedByEvent()));
        }

        @Override
        public Head replay(Block block, List<Event> events) {
            applied = block.header();
            return new Head(applied, rosterAfter(applied));
        }

        @Override
        public void certify(CertifiedHeader block) {
            if (block.header().endsEpoch()) {
                known = lineage().thenTrusting(List.of(new EpochChange(block, rosterAfter(block.header()))));
            }
            certified.put(block.header().height(), block);
            snapshots.certified(block);
        }

        @Override
        public BlockHeader certified() {
            return certified.isEmpty()
                    ? genesis.header()
                    : certified.lastEntry().getValue().header();
        }

        @Override
        public BlockHeader durable() {
            return certified();
        }

        @Override
        public List<Block> blocks(long fromHeight, int maxCount, long maxBytes) {
            var blocks = new ArrayList<Block>();
            long bytes = 0;
            for (long height = fromHeight; bytes < maxBytes && blocks.size() < maxCount; height++) {
                CertifiedHeader header = certified.get(height);
                if (header == null) {
                    break;
                }
                blocks.add(new Block(
                        header, Objects.requireNonNull(pages.get(height)).body()));
                bytes += blocks.getLast().body().length;
            }
            return blocks;
        }

        @Override
        public byte[] leanBody(byte[] body, long heldHeight) {
            return LeanBody.of(
                    body,
                    (signer, key) -> keys.computeIfAbsent(signer, _ -> key).equals(key));
        }

        @Override
        public Optional<byte[]> wholeBody(byte[] lean, long heldHeight) {
            return Optional.of(LeanBody.fill(lean, signer -> Optional.ofNullable(keys.get(signer))));
        }

        @Override
        public List<EpochChange> epochChanges(long fromEpoch, int maxCount) {
            return lineage().changes().stream().skip(fromEpoch).limit(maxCount).toList();
        }

        @Override
        public Lineage lineage() {
            return known.upTo(certified().nextEpoch());
        }

        @Override
        public List<Anchor> snapshots() {
            return snapshots.blocks();
        }

        @Override
        public Optional<byte[]> piece(PieceId id) {
            return snapshots.piece(id);
        }

        @Override
        public boolean isRestoring() {
            return !hasState();
        }

        @Override
        public boolean hasState() {
            return snapshots.hasState();
        }

        @Override
        public void restore(Anchor snapshot, List<EpochChange> changes) {
            known = lineage().thenTrusting(changes);
            snapshots.restore(certified(), snapshot);
        }

        @Override
        public Delivery take(PieceId id, byte[] bytes) {
            Optional<CertifiedHeader> target = snapshots.target().flatMap(Anchor::certified);
            Delivery delivery = snapshots.take(id, bytes);
            if (target.isPresent() && hasState()) {
                applied = target.get().header();
                lines.skip(certified().height() + 1, applied.height());
                certified.put(applied.height(), target.get());
            }
            return delivery;
        }

        @Override
        public Shortfall takeShortfall() {
            return snapshots.takeShortfall();
        }

        @Override
        public Arrears arrears() {
            if (!hasState()) {
                return Arrears.UNKNOWN;
            }
            Optional<Arrears.Gap> gap = firstGap();
            return new Arrears(gap, gap.isEmpty() ? lines.next() : Optional.empty(), snapshots.lacksAny());
        }

        private Optional<Arrears.Gap> firstGap() {
            while (certified.containsKey(unbrokenHeight + 1)) {
                unbrokenHeight++;
            }
            long first = unbrokenHeight + 1;
            if (first > certified().height()) {
                return Optional.empty();
            }
            return Optional.of(
                    new Arrears.Gap(first, certified().height(), certified().height() - certified.size()));
        }

        private BlockHeader headerAt(long height) {
            return Objects.requireNonNull(pages.get(height)).header();
        }

        @Override
        public Checked checkSkipped(Block block) {
            return () -> {
                certified.putIfAbsent(block.header().height(), block.certified());
                return Delivery.KEPT;
            };
        }

        @Override
        public Checked checkChains(long firstHeight, long lastHeight, byte[] chains) {
            return () -> lines.keep(firstHeight, lastHeight, chains);
        }

        @Override
        public Optional<byte[]> chainsBefore(long firstHeight, long lastHeight) {
            return lastHeight <= certified().height() ? lines.chainsBefore(firstHeight, lastHeight) : Optional.empty();
        }

        @Override
        public boolean hasEveryLine() {
            return lines.next().isEmpty();
        }

        @Override
        public Applied head() {
            return new Applied(certified(), rosterAfter(certified()));
        }

        @Override
        public long keptFromHeight() {
            return 1;
        }

        @Override
        public NodeLedger copy() {
            var copy = new Copy();
            copy.certified.putAll(certified);
            copy.known = known;
            copy.snapshots.copyShelfOf(snapshots);
            copy.lines.copy(lines);
            return copy;
        }

        @Override
        public void damage() {
            snapshots.outdate();
        }

        /** No member of a stand-in changes keys. */
        @Override
        public KeyBook keys() {
            return new KeyBook() {
                @Override
                public Span span() {
                    return new Span(0, certified().height());
                }

                @Override
                public byte[] keyThroughout(Span blocks, long account) {
                    return keyOf.apply(account).bytes();
                }
            };
        }

        @Override
        public Governance governance() {
            throw new UnsupportedOperationException("only the real ledger has operators");
        }

        @Override
        public void readEveryPost(ArchiveSource archives) {}

        /** Another thread may be placing the action just now, but then beyond what this node has seen certified. */
        @Override
        public ActionStatus status(Action action) {
            Placement placement = placements.get(SignerNumber.of(action));
            if (placement == null || placement.position() > certified().position()) {
                return new ActionStatus.Open();
            }
            return placement.action().equals(action.id())
                    ? new ActionStatus.Receipted(
                            placement.position(),
                            Outcome.DONE,
                            Objects.requireNonNull(pages.get(placement.height()))
                                    .header())
                    : new ActionStatus.Closed(0, false);
        }

        @Override
        public Optional<Answer> read(Query<?> query) {
            return Optional.empty();
        }
    }
}
