package coop.tidewater.migrate.v1.ledger;

import coop.tidewater.migrate.v1.ledger.lines.BlockLines;
import coop.tidewater.migrate.v1.ledger.lines.SortedGroups;
import coop.tidewater.migrate.v1.ledger.rules.LedgerRules;
import coop.tidewater.migrate.v1.ledger.state.State;
import coop.tidewater.migrate.v1.protocol.Genesis;
import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v1.protocol.action.Ruling;
import coop.tidewater.migrate.v1.protocol.block.Block;
import coop.tidewater.migrate.v1.protocol.block.BlockBody;
import coop.tidewater.migrate.v1.protocol.block.BlockHeader;
import coop.tidewater.migrate.v1.protocol.proof.Evidence;
import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ForkJoinTask;

/** Turns rounds into blocks, one after the other, and holds each until it is certified. */
public final class BlockMaker {
    public record Link(Applied applied, byte[] body, Outcomes outcomes, SortedGroups lines) {}

    private record EncodedBody(byte[] bytes, Hash hash) {
        EncodedBody(byte[] bytes) {
            this(bytes, BlockBody.hashOf(bytes));
        }
    }

    private final Genesis genesis;
    private final State state;
    private final Deque<Link> uncertified = new ArrayDeque<>();
    private volatile Applied newest;

    BlockMaker(Genesis genesis, State state) {
        this.genesis = genesis;
        this.state = state;
        this.newest = new Applied(state.anchor().header(), state.governance().roster());
    }

    public Applied newest() {
        return newest;
    }

    public Optional<Applied> apply(long epoch, long round, long timeMillis, List<CheckedEvent> events) {
        BlockHeader last = newest.header();
        if (epoch < last.nextEpoch() || (epoch == last.nextEpoch() && round < last.nextRound())) {
            return Optional.empty();
        }
        if (epoch != last.nextEpoch() || round != last.nextRound()) {
            throw new IllegalArgumentException("round " + round + " of epoch " + epoch + " does not follow " + last);
        }
        var eventHashes = new Encoder((events.size() + 1) * Hash.BYTES);
        last.eventsHash().encode(eventHashes);
        var evidence = new ArrayList<Evidence>();
        var actions = new ArrayList<Action>();
        for (CheckedEvent event : events) {
            if (event.epoch() != epoch) {
                throw new IllegalArgumentException("an event of epoch " + event.epoch() + " is ordered in " + epoch);
            }
            event.hash().encode(eventHashes);
            evidence.addAll(event.evidence());
            actions.addAll(event.actions());
        }
        extend(Math.max(last.timeMillis(), timeMillis), Hash.of(eventHashes), evidence, actions, OptionalInt.empty());
        return Optional.of(newest);
    }

    /** Ends the epoch. The next has the same seats, and runs that version. */
    public Applied restart(Hash eventsHash, int version) {
        extend(newest.header().timeMillis(), eventsHash, List.of(), List.of(), OptionalInt.of(version));
        return newest;
    }

    public Applied replay(Block block) {
        BlockHeader certified = block.header();
        boolean isNext = certified.height() == newest.header().height() + 1;
        MalformedException.require(
                !isNext || block.hasItsBody(), "a block's body is not the one that its header names");
        Applied own = isNext ? rerun(block).applied : held(certified.height());
        requireSame(own, certified);
        return own;
    }

    public byte[] uncertifiedBody(long height) {
        return uncertified.stream()
                .filter(link -> link.applied.header().height() == height)
                .findFirst()
                .orElseThrow()
                .body;
    }

    /** Hands over the oldest uncertified block, which must be this one. */
    Link takeCertified(BlockHeader certified) {
        Link oldest = uncertified.peekFirst();
        if (oldest == null || oldest.applied.header().height() != certified.height()) {
            throw new IllegalArgumentException("block " + certified.height() + " is not the next to be certified");
        }
        requireSame(oldest.applied, certified);
        return uncertified.removeFirst();
    }

    /** Runs the actions of the next block, and compares nothing. */
    public Link rerun(Block block) {
        BlockBody body = BlockBody.of(block);
        List<Action> actions =
                body.entries().stream().map(BlockBody.Entry::action).toList();
        OptionalInt restart = body.ruling().filter(Ruling::isRestart).isPresent()
                ? OptionalInt.of(versionAfter(block.header()))
                : OptionalInt.empty();
        extend(block.header().timeMillis(), block.header().eventsHash(), body.evidence(), actions, restart);
        return uncertified.getLast();
    }

    /** A restart's body is the same whether or not it moves to version 2. Its header names the next roster, which tells. */
    private int versionAfter(BlockHeader restart) {
        Roster ending = newest.nextRoster();
        var moved = new Roster(ending.epoch() + 1, 2, ending.seats());
        return restart.nextRoster().equals(Optional.of(moved.hash())) ? moved.version() : ending.version();
    }

    /** What has no effect is left out of the body, so running the body alone gives the same block again. */
    private void extend(
            long timeMillis, Hash eventsHash, List<Evidence> evidence, List<Action> actions, OptionalInt restart) {
        state.requireOpenPage();
        BlockHeader last = newest.header();
        var rules = new LedgerRules(state, genesis.discipline(), last.height() + 1, timeMillis);
        var entries = new ArrayList<BlockBody.Entry>(actions.size());
        state.prefetch(actions);
        for (Action action : actions) {
            rules.apply(action).ifPresent(outcome -> entries.add(new BlockBody.Entry(action, outcome)));
        }
        var convicting = new ArrayList<Evidence>();
        for (Evidence piece : evidence) {
            if (rules.hear(piece)) {
                convicting.add(piece);
            }
        }
        var body = new BlockBody(
                convicting,
                entries,
                restart.isPresent() ? Optional.of(rules.restart(restart.getAsInt())) : rules.close());
        Roster nextRoster = state.governance().roster();

        List<BlockBody.Leaf> leaves = body.leaves();

        // These three have nothing in common. What no other thread has taken up by then, join does here.
        ForkJoinTask<Outcomes> hashing =
                ForkJoinTask.adapt(() -> new Outcomes(leaves)).fork();
        ForkJoinTask<EncodedBody> encoding =
                ForkJoinTask.adapt(() -> new EncodedBody(body.bytes())).fork();
        var lines = new BlockLines(leaves, last.position() + 1, timeMillis);
        Hash stateRoot = state.seal(lines);
        EncodedBody encoded = encoding.join();
        Outcomes outcomes = hashing.join();
        var header = new BlockHeader(
                last.height() + 1,
                last.nextEpoch(),
                last.nextRound(),
                last.position() + outcomes.size(),
                outcomes.size(),
                timeMillis,
                last.hash(genesis.hash()),
                outcomes.root(),
                encoded.hash,
                stateRoot,
                eventsHash,
                nextRoster.epoch() == last.nextEpoch() ? Optional.empty() : Optional.of(nextRoster.hash()));
        newest = new Applied(header, nextRoster);
        uncertified.addLast(new Link(newest, encoded.bytes, outcomes, lines.written()));
    }

    private Applied held(long height) {
        return uncertified.stream()
                .map(Link::applied)
                .filter(applied -> applied.header().height() == height)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("block " + height + " is neither next nor uncertified"));
    }

    private static void requireSame(Applied own, BlockHeader certified) {
        if (!own.header().equals(certified)) {
            throw new Divergence(own.header(), certified);
        }
    }
}
