package coop.tidewater.replica.sync;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.peers.Peers;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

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

    /** A height alone will not do: after a rescue, a ledger that it went without may be higher than the network. */
    private long startingEpoch = Long.MAX_VALUE;

    /** Two chains can share an epoch's number. A new block that is certified on top of the ledger shows that it is on the network's. */
    private final long unconfirmedHeight;

    public ReadGate(Certifier certifier, Peers peers, List<Event> logged) {
        this.certifier = certifier;
        this.peers = peers;
        this.unconfirmedHeight =
                certifier.roster().epoch() == 0 ? -1 : certifier.certified().height();
        this.loggedEpoch = logged.stream().mapToLong(Event::epoch).max().orElse(0);
        this.loggedRound = logged.stream()
                .filter(event -> event.epoch() == loggedEpoch)
                .mapToLong(Event::round)
                .max()
                .orElse(0);
    }

    /** Whether the ledger may have been further before the start than it is now. */
    public boolean isBehindItsLog() {
        long epoch = certifier.roster().epoch();
        return epoch < loggedEpoch || (epoch == loggedEpoch && certifier.ledgerRound() < loggedRound - 1);
    }

    public boolean isOpen() {
        return !isBehindItsLog()
                && certifier.certified().height() > unconfirmedHeight
                && certifier.roster().epoch() >= startingEpoch
                && certifier.certified().height() >= startingLine.orElse(Long.MAX_VALUE);
    }

    public void sweep() {
        long honestHeight = peers.honestHeight();
        if (honestHeight >= 0 && peers.haveEnoughClaimedTheirBestHeight()) {
            startingLine = OptionalLong.of(Math.min(startingLine.orElse(Long.MAX_VALUE), honestHeight));
            startingEpoch = Math.min(startingEpoch, certifier.roster().epoch() + (peers.haveMovedOn() ? 1 : 0));
        }
    }

    public Optional<String> waitingFor() {
        if (isBehindItsLog()) {
            return Optional.of("its ledger to reach its event log, which ends in round " + loggedRound + " of epoch "
                    + loggedEpoch);
        }
        if (startingLine.isPresent() && certifier.roster().epoch() < startingEpoch) {
            return Optional.of("the end of its epoch, which its peers have left");
        }
        return isOpen() ? Optional.empty() : Optional.of("peers whose ledgers are behind their event logs");
    }
}
