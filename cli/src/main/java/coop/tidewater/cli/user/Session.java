package coop.tidewater.cli.user;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Reading;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Governance;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** A client for the length of one command. The wallet remembers its position, so reads never go backward between commands. */
public final class Session implements AutoCloseable {
    private static final String POSITION = "position";

    private final Wallet wallet;
    private final Hash network;
    private final LedgerClient client;

    public Session(Wallet wallet, Wallet.Network network, Duration timeout) throws IOException {
        this.wallet = wallet;
        this.network = network.id();
        this.client = LedgerClient.of(
                network.id(), network.nodes(), new Patience(Patience.STANDARD.askAnotherAfter(), timeout));
        client.haveSeen(wallet.update(network.id(), POSITION, seen -> seen));
    }

    public LedgerClient client() {
        return client;
    }

    public <T> Reading<T> read(Query<T> query) {
        return client.read(query).join();
    }

    /** @param what is named if it is proved not to exist */
    public <T> T find(Query<T> query, String what) {
        Reading<T> reading = read(query);
        return reading.value()
                .orElseThrow(
                        () -> new CommandException("as of position " + reading.position() + " there is no " + what));
    }

    public Governance governance() {
        return find(new Query.OfGovernance(), "roster");
    }

    public Action sign(Wallet.Key key, Operation operation) throws IOException {
        long account = accountOf(key);
        return new Member(network, account, key.secret(), reserveNumbers(account, key, 1)).sign(operation);
    }

    public long accountOf(Wallet.Key key) {
        return key.account().or(() -> operatorAccount(key)).orElseGet(() -> wallet.account(key.name()));
    }

    /** Gives the first of them. */
    public long reserveNumbers(long account, Wallet.Key key, int count) throws IOException {
        long free = client.member(account, key.secret()).join().nextNumber();
        // Another command may have signed with the next number, and not have its receipt yet.
        return wallet.update(network, "next-number-of-" + account, taken -> Math.max(taken, free) + count) - count;
    }

    private Optional<Long> operatorAccount(Wallet.Key key) {
        Governance governance = governance();
        return governance.roster().seats().stream()
                .filter(seat -> seat.operatorKey().equals(key.secret().publicKey()))
                .findFirst()
                .flatMap(seat -> governance.operatorAccount(seat.id()));
    }

    @Override
    public void close() throws IOException {
        client.close();
        wallet.update(network, POSITION, seen -> Math.max(seen, client.position()));
    }
}
