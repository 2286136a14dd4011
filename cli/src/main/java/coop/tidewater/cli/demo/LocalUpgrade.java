package coop.tidewater.cli.demo;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.ActionClosedException;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Proposal;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;

/**
 * Takes a running local network to the newest version, by the votes of the operators whose keys its wallet holds. A vote that was cut
 * short goes on where it stopped.
 */
public record LocalUpgrade(Wallet wallet, Session session) {
    /** Its deadline is past, so a supermajority carries it. */
    private static final Change.Upgrade UPGRADE = new Change.Upgrade(Version.newest(), 0);

    public boolean isDue() {
        return session.governance().roster().version() < Version.newest();
    }

    /** @throws CommandException if the wallet's operators cannot carry it */
    public void carryOut() throws IOException {
        Governance governance = session.governance();
        SortedMap<Integer, Wallet.Key> operators = operatorsIn(governance);
        if (operators.size() < governance.roster().supermajority()) {
            throw new CommandException("this folder holds the keys of too few operators");
        }
        Wallet.Key first = operators.firstEntry().getValue();
        Optional<Proposal> begun = governance.proposalsOpenAt(session.lastReadMillis()).stream()
                .filter(proposal -> proposal.change().equals(UPGRADE))
                .findFirst();
        long number = begun.isPresent()
                ? begun.get().number()
                : perform(first, new Operation.Propose(UPGRADE)).created().orElseThrow();
        List<Integer> approvers = begun.map(Proposal::approvers).orElse(List.of(operators.firstKey()));
        for (Map.Entry<Integer, Wallet.Key> operator : operators.entrySet()) {
            if (!approvers.contains(operator.getKey())) {
                perform(operator.getValue(), new Operation.Approve(number, UPGRADE));
            }
        }
        perform(first, new Operation.Enact(number, UPGRADE));
    }

    /** By seat, a key that can sign for its operator now. */
    private SortedMap<Integer, Wallet.Key> operatorsIn(Governance governance) {
        List<Wallet.Key> keys = wallet.soundKeys();
        var operators = new TreeMap<Integer, Wallet.Key>();
        for (Seat seat : governance.roster().seats()) {
            long account = governance.operatorAccount(seat.id()).orElseThrow();
            var present =
                    session.card(account).accessAt(session.lastReadMillis()).keys();
            keys.stream()
                    .filter(key -> present.contains(key.secret().publicKey()))
                    .findFirst()
                    .ifPresent(key ->
                            operators.put(seat.id(), new Wallet.Key(key.name(), key.secret(), Optional.of(account))));
        }
        return operators;
    }

    private Outcome perform(Wallet.Key key, Operation operation) throws IOException {
        Outcome outcome = outcomeOf(key, operation);
        if (!outcome.succeeded()) {
            throw new CommandException(key.name() + ": " + outcome.verdict().reason());
        }
        return outcome;
    }

    /** The first block after a start may be days later than the one that the action's expiry was worked out from. */
    private Outcome outcomeOf(Wallet.Key key, Operation operation) throws IOException {
        while (true) {
            try {
                return session.client()
                        .submit(session.sign(key, operation))
                        .join()
                        .outcome();
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof ActionClosedException closed) || closed.standing() != Standing.EXPIRED) {
                    throw e;
                }
            }
        }
    }
}
