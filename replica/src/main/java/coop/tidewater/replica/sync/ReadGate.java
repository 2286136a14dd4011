package coop.tidewater.replica.sync;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.peers.Peers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Keeps a node that has started from answering from the past. A ledger can go back while the event log does not: a loss of power
 * takes its last blocks, and an operator may delete it, or put an old copy back. A round can be decided only once the next has
 * begun, so the ledger is as far as this node's graph can ever have taken it when it has the last round but one of the log.
 *
 * <p>The network may have to move on before that round is certified. So this holds back nothing but answers to clients: the node
 * fetches, signs and tells its peers what it has signed as it otherwise would.
 */
public final class ReadGate {
    private final Certifier certifier;
    private final Peers peers;
    private final long loggedEpoch;
    private final long loggedRound;

    /** As {@link BlockSync}'s, but drawn only once enough peers are no longer behind their own logs. */
    private OptionalLong startingLine = OptionalLong.empty();

    private final List<EpochId> loggedEpochs;

    /** A height alone will not do: a ledger that a rescue went without may be higher than the network's, in an epoch of the same number. */
    private boolean isEpochConfirmed;

    private boolean hasGivenUpItsLog;

    /** By peer, what this node had countersigned when their link came up. After a start, the log stands for that. */
    private final Map<Integer, Long> owedHeights = new TreeMap<>();

    public ReadGate(Certifier certifier, Peers peers, List<Event> logged) {
        this.certifier = certifier;
        this.peers = peers;
        this.loggedEpochs = logged.stream().map(Event::epochId).distinct().toList();
        this.loggedEpoch = logged.stream().mapToLong(Event::epoch).max().orElse(0);
        this.loggedRound = logged.stream()
                .filter(event -> event.epoch() == loggedEpoch)
                .mapToLong(Event::round)
                .max()
                .orElse(0);
    }

    /** Whether the ledger may have been further before the start than it is now. */
    public boolean isBehindItsLog() {
        return isBehindItsLogBy(1);
    }

    /** Whether the log reaches more than so many rounds beyond the ledger. */
    boolean isBehindItsLogBy(int rounds) {
        long epoch = certifier.roster().epoch();
        return epoch < loggedEpoch || (epoch == loggedEpoch && certifier.ledgerRound() < loggedRound - rounds);
    }

    /**
     * The peer may have just started, and will draw its starting line from this node's height among others. Every receipt from
     * before must be under that line, so the height does not count until the ledger has all that this node has countersigned so far.
     */
    public void connected(int peer) {
        if (certifier.countersignedHeight() >= 0) {
            owedHeights.merge(peer, certifier.countersignedHeight(), Math::max);
        }
    }

    /** Whether a receipt from before that peer's link may rest on this node's signature above its ledger. */
    public boolean understatesTo(int peer) {
        return certifier.certified().height() < owedHeights.getOrDefault(peer, 0L);
    }

    /** Gives each peer once, when this node's height has come to count for it. */
    public List<Integer> takeSettledPeers() {
        List<Integer> settled = owedHeights.keySet().stream()
                .filter(peer -> !understatesTo(peer))
                .toList();
        settled.forEach(owedHeights::remove);
        return settled.stream().filter(peers::isConnected).toList();
    }

    public boolean isOpen() {
        return !isBehindItsLog()
                && isEpochConfirmed
                && certifier.certified().height() >= startingLine.orElse(Long.MAX_VALUE);
    }

    public void sweep() {
        long honestHeight = peers.honestHeight();
        if (honestHeight >= 0 && peers.haveEnoughClaimedTheirBestHeight()) {
            startingLine = OptionalLong.of(Math.min(startingLine.orElse(Long.MAX_VALUE), honestHeight));
        }
        isEpochConfirmed = isEpochConfirmed || peers.confirm(certifier.committee());
    }

    /** The first of the log's epochs that the ledger shows to be of another history. */
    public OptionalLong firstForeignEpoch() {
        Lineage lineage = certifier.lineage();
        return loggedEpochs.stream()
                .filter(epoch -> epoch.number() <= lineage.id().number() && !lineage.contains(epoch))
                .mapToLong(EpochId::number)
                .min();
    }

    /** Gives that epoch once, when the peers have shown that of the two it is the ledger that is the network's. */
    public OptionalLong takeAbandonedLog() {
        OptionalLong foreign = firstForeignEpoch();
        if (hasGivenUpItsLog || foreign.isEmpty() || !peers.confirm(certifier.committee())) {
            return OptionalLong.empty();
        }
        hasGivenUpItsLog = true;
        return foreign;
    }

    /** What to tell the operator of a node that cannot find out by itself which history the network has. */
    public Optional<String> dispute() {
        List<Integer> foreign = isEpochConfirmed ? List.of() : peers.foreign();
        return foreign.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "a supermajority to be in its " + certifier.committee().id() + ", while the nodes " + foreign
                                + " name another history. If the other operators say that a rescue has given this one up, empty its data folder");
    }

    public Optional<String> waitingFor() {
        if (isBehindItsLog()) {
            return Optional.of("its ledger to reach its event log, which ends in round " + loggedRound + " of epoch "
                    + loggedEpoch);
        }
        if (startingLine.isPresent() && !isEpochConfirmed) {
            return Optional.of(
                    peers.haveMovedOn()
                            ? "the end of its epoch, which its peers have left"
                            : "a supermajority to be in its epoch");
        }
        return isOpen() ? Optional.empty() : Optional.of("peers whose ledgers are behind their event logs");
    }
}
