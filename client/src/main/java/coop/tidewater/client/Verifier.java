package coop.tidewater.client;

import coop.tidewater.client.verify.Version1Rescues;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsPublicKey;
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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which blocks to believe, from the genesis hash alone. Share one between all connections to a network: a
 * block's certificate is then checked once, however many nodes and answers name the block. It is thread-safe.
 */
public final class Verifier {
    private static final int CACHED_BLOCKS = 4096;

    /** The blocks go with the lineage under which they were checked. */
    private record Belief(Lineage lineage, AtomicReferenceArray<@Nullable Anchor> blocks) {
        Belief(Lineage lineage) {
            this(lineage, new AtomicReferenceArray<>(CACHED_BLOCKS));
        }
    }

    private final Hash network;

    private final AtomicLong newestBlockMillis = new AtomicLong();
    private final Set<Hash> trustedRestarts = ConcurrentHashMap.newKeySet();
    private final Version1Rescues oldRescues = new Version1Rescues();
    private volatile @Nullable Belief belief;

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
        return Optional.ofNullable(belief).map(Belief::lineage);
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
        if (belief == null) {
            believe(Lineage.of(offered));
        }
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
            believe(lineage()
                    .orElseThrow(() -> new UnprovedException("there is no genesis"))
                    .then(List.of(change)));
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
     * Follows the history that has the restart of this hash, even where the keys that it knows do not vouch for that. Take the hash from
     * the operators, with as much care as the network's id.
     */
    public void trustRestart(Hash restart) {
        trustedRestarts.add(restart);
    }

    private void believe(Lineage next) {
        Belief held = belief;
        belief = held != null && next.contains(held.lineage.id()) ? new Belief(next, held.blocks) : new Belief(next);
    }

    /** Takes up what a client of the same owner had come to believe by the time of that block. */
    synchronized void recall(Lineage kept, long blockMillis) {
        learn(kept.genesis());
        Lineage own = lineage().orElseThrow();
        if (kept.contains(own.id()) || (!own.contains(kept.id()) && blockMillis > newestBlockMillis.get())) {
            believe(kept);
        }
        newestBlockMillis.accumulateAndGet(blockMillis, Math::max);
    }

    /** Goes over to a node's checked lineage, if that block shows it to have replaced this one. Says whether the two now agree. */
    public synchronized boolean weigh(Lineage rival, Anchor shown) {
        Lineage own = lineage().orElseThrow();
        if (!own.contains(rival.id())) {
            if (!rival.contains(own.id()) && !hasReplaced(own, rival, shown)) {
                return false;
            }
            believe(rival);
        }
        return true;
    }

    /**
     * Keys that have retired can certify a restart, and one that a later rescue has given up stays certified. So the rival must have run
     * since its restart, with an honest key of the newest roster that is known; and of two restarts, the one that ran last counts.
     */
    private boolean hasReplaced(Lineage own, Lineage rival, Anchor shown) {
        long parting = own.partsFrom(rival).orElseThrow();
        List<BlockHeader> ownRestarts = own.restartsFrom(parting);
        List<BlockHeader> rivalRestarts = rival.restartsFrom(parting);
        if (isAnyTrusted(ownRestarts) != isAnyTrusted(rivalRestarts)) {
            return isAnyTrusted(rivalRestarts);
        }
        return !rivalRestarts.isEmpty()
                && shown.header().epoch() >= rival.branch().number()
                && (ownRestarts.isEmpty() || shown.header().timeMillis() > newestBlockMillis.get())
                && rival.certifies(shown)
                && hasAnHonestSigner(shown, rival, own.newest().roster());
    }

    private boolean isAnyTrusted(List<BlockHeader> restarts) {
        return restarts.stream().anyMatch(restart -> trustedRestarts.contains(restart.hash(network)));
    }

    /** A certificate of the first version does not say which history it is for. */
    private static boolean hasAnHonestSigner(Anchor block, Lineage rival, Roster known) {
        Roster signers = rival.committee(block.header().epoch()).orElseThrow().roster();
        Set<BlsPublicKey> signed = block.certificate().orElseThrow().signers().stream()
                .mapToObj(creator -> signers.seat(creator).blockKey())
                .collect(Collectors.toSet());
        return signers.version() > Version.FIRST
                && known.seats().stream()
                                .filter(seat -> signed.contains(seat.blockKey()))
                                .count()
                        > known.tolerated();
    }

    /**
     * The block, with a certificate that holds, or empty. That may be another node's certificate for the same header,
     * so keep what this returns, not what was offered.
     */
    public Optional<Anchor> verified(Anchor offered) {
        BlockHeader header = offered.header();
        Belief held = belief;
        if (held == null || held.lineage.excludes(header)) {
            return Optional.empty();
        }
        int slot = (int) (header.height() % CACHED_BLOCKS);
        Anchor known = held.blocks.get(slot);
        if (known != null && known.header().equals(header)) {
            return Optional.of(known);
        }
        if (!held.lineage.certifies(offered)) {
            return Optional.empty();
        }
        held.blocks.set(slot, offered);
        newestBlockMillis.accumulateAndGet(header.timeMillis(), Math::max);
        return Optional.of(offered);
    }

    public Optional<CertifiedHeader> verified(CertifiedHeader offered) {
        return verified(Anchor.of(offered)).flatMap(Anchor::certified);
    }

    /** Whether a verified block is yet to be {@linkplain #settle settled}, since a rescue under version 1 may have abandoned it. */
    public boolean isInDoubt(BlockHeader block) {
        Belief held = belief;
        return held != null && oldRescues.isInDoubt(block, held.lineage);
    }

    /** Takes the answer to {@link Request.HeadersAround}, and gives the doubt that is left. */
    Optional<Version1Rescues.Doubt> settle(Version1Rescues.Doubt doubt, Response response) {
        return oldRescues.settle(doubt, response, lineage().orElseThrow());
    }

    /** Whether the known end of its epoch shuts that block out, even if it was believed before. */
    public boolean isGivenUp(BlockHeader header) {
        return lineage().filter(known -> known.excludes(header)).isPresent();
    }

    /** The same for a block that was verified once, also if a rescue has given up the whole of its epoch. */
    public boolean isGivenUp(CertifiedHeader block) {
        return lineage()
                .filter(known -> known.branch().number() > 0)
                .filter(known -> block.header().epoch() <= known.id().number()
                        ? verified(block).isEmpty()
                        : block.header().timeMillis() < newestBlockMillis.get())
                .isPresent();
    }

    public Optional<Roster> roster(long epoch) {
        return lineage().flatMap(known -> known.committee(epoch)).map(Committee::roster);
    }
}
