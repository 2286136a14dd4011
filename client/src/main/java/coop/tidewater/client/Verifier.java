package coop.tidewater.client;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Decides which blocks to believe, from the genesis hash alone. Share one between all connections to a network: a
 * block's certificate is then checked once, however many nodes and answers name the block. It is thread-safe.
 */
public final class Verifier {
    private static final int CACHED_BLOCKS = 4096;

    private final Hash network;

    private final AtomicReferenceArray<@Nullable Anchor> believed = new AtomicReferenceArray<>(CACHED_BLOCKS);
    private volatile @Nullable Lineage lineage;

    public Verifier(Hash network) {
        this.network = network;
    }

    public Hash network() {
        return network;
    }

    /** Empty until a node has sent it, which each does before its first proof. */
    public Optional<Genesis> genesis() {
        return lineage().map(Lineage::genesis);
    }

    /** The epochs that it knows. Empty as long as the genesis is. */
    public Optional<Lineage> lineage() {
        return Optional.ofNullable(lineage);
    }

    /** The way to the roster of an epoch that is known. */
    public RosterChain lineage(long epoch) {
        Lineage known = lineage().orElseThrow();
        return new RosterChain(known.genesis(), known.changes().subList(0, Math.toIntExact(epoch)));
    }

    /** How many epochs' rosters it holds, which a node is told so that it sends only the others. */
    public int rosterCount() {
        return lineage().map(known -> 1 + known.changes().size()).orElse(0);
    }

    /**
     * What to install, if the network has certified a version of the protocol that this library does not know. It goes on as
     * before, and may meet what it cannot read.
     */
    public Optional<String> upgradeAdvice() {
        return lineage()
                .flatMap(known -> Version.adviceFor(known.newest().roster().version()));
    }

    /** @throws LedgerException if it is not the genesis of this network */
    public synchronized void learn(Genesis offered) {
        if (!offered.hash().equals(network)) {
            throw LedgerException.forged("the genesis is that of network " + offered.hash() + ", not " + network);
        }
        lineage = lineage().orElseGet(() -> Lineage.of(offered));
    }

    /**
     * Ignores an epoch that is already known.
     *
     * @throws LedgerException if it does not follow from the last one known
     */
    public synchronized void learn(EpochChange change) {
        if (change.next().epoch() < rosterCount()) {
            return;
        }
        try {
            lineage = lineage()
                    .orElseThrow(() -> new UnprovedException("there is no genesis"))
                    .then(List.of(change));
        } catch (UnprovedException e) {
            throw LedgerException.forged(
                    "the roster of epoch " + change.next().epoch() + " was not certified by the one before");
        }
    }

    /** The same, from a node that was told how many rosters this one holds. */
    public void learn(EpochEdit edit) {
        long epoch = edit.lastBlock().header().epoch();
        if (epoch < rosterCount() - 1) {
            return;
        }
        learn(edit.applyTo(roster(epoch)
                .orElseThrow(() -> LedgerException.forged("epoch " + epoch + " ended before its roster was sent"))));
    }

    /**
     * The block, with a certificate that holds, or empty. That may be another node's certificate for the same header,
     * so keep what this returns, not what was offered.
     */
    public Optional<Anchor> verified(Anchor offered) {
        BlockHeader header = offered.header();
        Lineage epochs = lineage;
        if (epochs == null || epochs.excludes(header)) {
            return Optional.empty();
        }
        int slot = (int) (header.height() % CACHED_BLOCKS);
        Anchor known = believed.get(slot);
        if (known != null && known.header().equals(header)) {
            return Optional.of(known);
        }
        if (!epochs.certifies(offered)) {
            return Optional.empty();
        }
        believed.set(slot, offered);
        return Optional.of(offered);
    }

    public Optional<CertifiedHeader> verified(CertifiedHeader offered) {
        return verified(Anchor.of(offered)).flatMap(Anchor::certified);
    }

    /** Whether the known end of its epoch shuts that block out, even if it was believed before. */
    public boolean isGivenUp(BlockHeader header) {
        return lineage().filter(known -> known.excludes(header)).isPresent();
    }

    public Optional<Roster> roster(long epoch) {
        return lineage().flatMap(known -> known.committee(epoch)).map(Committee::roster);
    }
}
