package coop.tidewater.node.startup;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.migrate.V1Event;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.node.Node;
import coop.tidewater.node.net.VersionProbe;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.replica.wire.Message;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Takes a ledger through the last few blocks of version 1, which one peer alone may hold. A snapshot would let the network go on before
 * they are on a second disk, and then no rescue could make them again from their signers' logs.
 */
final class MissedEnding {
    /** A ledger that is further behind has signed none of the last blocks, and is quicker with a snapshot. */
    static final int MAX_BLOCKS = 256;

    private static final System.Logger LOG = System.getLogger(Node.class.getName());
    private static final Duration ASKING_PERIOD = Duration.ofMillis(200);
    private static final Duration WARNING_PERIOD = Duration.ofSeconds(10);

    private final V1Ledger ledger;
    private final List<V1Event> logged;
    private final VersionProbe peers;
    private final Queue<BlockHeader> decided = new ArrayDeque<>();
    private long foldedEpoch = -1;
    private long quietSinceNanos = System.nanoTime();

    MissedEnding(V1Ledger ledger, List<V1Event> logged, VersionProbe peers) {
        this.ledger = ledger;
        this.logged = logged;
        this.peers = peers;
    }

    Lineage awaitHistory() throws InterruptedException {
        while (!peers.provesTheMoveWithin(ASKING_PERIOD)) {
            warnIfDue();
        }
        return peers.proof();
    }

    /** Returns once the ledger has them, or a snapshot can lose nothing. */
    void fetch(Lineage history) throws InterruptedException {
        long end = history.changes().stream()
                .filter(change -> !Version.isRetired(change.next().version()))
                .findFirst()
                .orElseThrow()
                .lastBlock()
                .header()
                .height();
        if (end - height() > MAX_BLOCKS || !history.certifies(ledger.certified())) {
            return;
        }
        while (height() < end) {
            long next = height() + 1;
            Optional<Block> block = peers.ask(
                    new Message.AskSkipped(next),
                    Block::decode,
                    given -> given.header().height() == next && history.certifies(given));
            if (block.isPresent()) {
                if (!take(block.get(), history)) {
                    return;
                }
            } else if (hasGoneOn(end, history)) {
                return;
            } else {
                warnIfDue();
                Thread.sleep(ASKING_PERIOD);
            }
        }
        LOG.log(INFO, "it has fetched the last blocks of version 1");
    }

    /** False if the ledger or the log is of a branch that a rescue gave up, which version 1's signatures do not show. */
    private boolean take(Block block, Lineage history) {
        BlockHeader header = block.header();
        if (!header.previous()
                .equals(ledger.certified().header().hash(history.genesis().hash()))) {
            return false;
        }
        if (header.epoch() > foldedEpoch) {
            // The events go first, since a block holds no posts' texts. They may decide more than a restart has saved.
            BlockHeader last =
                    history.endOf(header.epoch()).orElseThrow().lastBlock().header();
            long lastDecided = last.isRestart() ? last.height() - 1 : last.height();
            decided.addAll(ledger.applyDecided(logged, newest -> newest.height() >= lastDecided));
            foldedEpoch = header.epoch();
        }
        if (decided.isEmpty()) {
            ledger.replay(block);
        } else if (!decided.remove().equals(header)) {
            return false;
        }
        ledger.certify(block.certified());
        quietSinceNanos = System.nanoTime();
        return true;
    }

    /** Once a later block is certified, waiting saves nothing, and the peers may have dropped what is released. */
    private boolean hasGoneOn(long end, Lineage history) throws InterruptedException {
        Predicate<Anchor> isLater = block -> block.header().height() > end && history.certifies(block);
        return history.changes().getLast().lastBlock().header().height() > end
                || peers.ask(
                                new Message.AskBlock(end + 1, false),
                                Block::decode,
                                block -> isLater.test(Anchor.of(block.certified())))
                        .isPresent()
                || peers.ask(
                                new Message.AskOffer(),
                                Message.Offer::decode,
                                offer -> offer.newest().stream().anyMatch(isLater))
                        .isPresent();
    }

    private void warnIfDue() {
        if (System.nanoTime() - quietSinceNanos >= WARNING_PERIOD.toNanos()) {
            quietSinceNanos = System.nanoTime();
            LOG.log(
                    WARNING,
                    "waiting for a peer to give block " + (height() + 1)
                            + ", one of the last of version 1. If no node that has it"
                            + " comes back, a rescue makes it again from the event logs. CHANGELOG.md has the steps");
        }
    }

    private long height() {
        return ledger.certified().header().height();
    }
}
