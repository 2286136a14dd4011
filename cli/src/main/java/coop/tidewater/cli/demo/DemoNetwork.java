package coop.tidewater.cli.demo;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.archive.RunningArchive;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files of a network to try things on: its nodes, and beside them a wallet with everybody's keys. */
public final class DemoNetwork {
    public static final List<String> MEMBERS = List.of("alice", "bob", "carol", "steward");

    private static final String FOUNDING_BALANCE = "1000";
    private static final int COOP = 0;

    /** Seldom, so that the positions which a visitor sees are those of their own actions. */
    private static final Duration ATTESTATION_PERIOD = Duration.ofMinutes(10);

    /** The name of its key, and of its folder. */
    private static final String ARCHIVE = "archive";

    private final Wallet wallet;
    private final boolean isPrivate;
    private final NetworkFolder folder;
    private final Duration clockOffset;

    public DemoNetwork(Wallet wallet, Duration clockOffset) {
        this(wallet, clockOffset, false);
    }

    public DemoNetwork(Wallet wallet, Duration clockOffset, boolean isPrivate) {
        this.isPrivate = isPrivate;
        this.clockOffset = clockOffset;
        this.wallet = wallet;
        this.folder = new NetworkFolder(wallet.path());
    }

    /** Empty if the folder is free for a new network. */
    public Optional<Genesis> genesis() throws IOException {
        if (Files.exists(wallet.networkFile()) && Files.exists(folder.node(0).configFile())) {
            return Optional.of(NodeConfig.read(folder.node(0).configFile()).readGenesis());
        }
        try (Stream<Path> files = Files.list(Files.createDirectories(wallet.path()))) {
            if (files.findAny().isPresent()) {
                throw new CommandException(
                        wallet.path() + " is neither empty nor a local network; choose another --dir");
            }
        }
        return Optional.empty();
    }

    public List<NodeFolder> found(Ports ports) throws IOException {
        return found(ports, Optional.empty(), Unit.CREDITS);
    }

    /** @param archive the address of its one archive, which is then enough */
    public List<NodeFolder> found(Ports ports, Optional<Address> archive, Unit unit) throws IOException {
        return found(ports, archive, unit, _ -> {});
    }

    /** @param crowd adds to the usual members */
    public List<NodeFolder> found(Ports ports, Optional<Address> archive, Unit unit, Consumer<Founding> crowd)
            throws IOException {
        List<NodeKeys> keys =
                Stream.generate(NodeKeys::generate).limit(ports.count()).toList();
        var seats = new ArrayList<Seat>();
        for (int id = 0; id < ports.count(); id++) {
            PublicKey operator = wallet.newKey("operator" + id).secret().publicKey();
            seats.add(keys.get(id).seat(id, operator, ports.peers().get(id)));
        }
        Genesis genesis = foundState(new Roster(0, seats), archive, unit, crowd);
        var nodes = new ArrayList<NodeFolder>();
        for (int id = 0; id < ports.count(); id++) {
            nodes.add(folder.found(
                    genesis,
                    id,
                    keys.get(id),
                    ports.api().get(id),
                    ports.peers().get(id),
                    sharedSettings(ports)));
        }
        wallet.save(Wallet.Network.plain(genesis.hash(), ports.api()));
        return nodes;
    }

    private Map<String, String> sharedSettings(Ports ports) {
        String others = ports.api().stream().map(api -> "http://" + api).collect(Collectors.joining(" "));
        var settings = new HashMap<>(Map.of("other-nodes", others, "reading", isPrivate ? "private" : "open"));
        if (!clockOffset.isZero()) {
            settings.put("clock-offset-millis", String.valueOf(clockOffset.toMillis()));
        }
        return settings;
    }

    private Genesis foundState(Roster roster, Optional<Address> archive, Unit unit, Consumer<Founding> crowd)
            throws IOException {
        try (Founding founding =
                Founding.inFolder(folder.foundingState(), System.currentTimeMillis() + clockOffset.toMillis())) {
            founding.setUnit(unit);
            long square = founding.addSpace("Town square", true);
            for (String name : MEMBERS) {
                Wallet.Key key = wallet.newKey(name);
                boolean steward = name.equals("steward");
                long account = founding.addAccount(
                        steward
                                ? Account.steward(key.secret().publicKey(), COOP, unit.parse(FOUNDING_BALANCE))
                                : Account.member(key.secret().publicKey(), COOP, unit.parse(FOUNDING_BALANCE)));
                founding.grant(account, square, steward ? Role.ADMIN : Role.MEMBER);
                wallet.link(key, account);
            }
            if (archive.isPresent()) {
                Wallet.Key key = wallet.newKey(ARCHIVE);
                long account = founding.addAccount(Account.member(key.secret().publicKey(), COOP, 0));
                wallet.link(key, account);
                founding.setArchives(
                        Archives.NONE.requiring(1).with(new Archives.Archive(account, "http://" + archive.get())));
            }
            crowd.accept(founding);
            // --days-ahead makes the same blocks as a stall, and must let polls and delays end.
            founding.setLongestGap(Genesis.NO_LONGEST_GAP);
            return founding.finish("Demo", roster, Genesis.Discipline.STANDARD);
        }
    }

    public Path archiveFolder() {
        return wallet.path().resolve(ARCHIVE);
    }

    /** At the address that the ledger lists for it. Empty if the operators have struck it off. */
    public Optional<RunningArchive> startArchive() throws IOException {
        Wallet.Network network = wallet.network();
        var client = LedgerClient.of(network.id(), network.nodes(), Archiver.PATIENCE);
        long account = wallet.account(ARCHIVE);
        Optional<Archives.Archive> listed = client.readNewest(new Query.OfGovernance())
                .join()
                .value()
                .orElseThrow()
                .archives()
                .signingAs(account);
        if (listed.isEmpty()) {
            client.close();
            return Optional.empty();
        }
        var attester = new Archiver.Attester(account, wallet.key(ARCHIVE).secret(), ATTESTATION_PERIOD, _ -> {});
        Address listen = Address.parse(URI.create(listed.get().address()).getAuthority());
        return Optional.of(RunningArchive.start(
                new FolderStore(archiveFolder()), listen, Optional.empty(), client, Optional.of(attester), !isPrivate));
    }

    /** The roster's addresses are fixed, so where a port has changed the nodes are told of a detour. */
    public List<NodeFolder> resume(Genesis genesis, Ports ports) throws IOException {
        var extra = new HashMap<>(sharedSettings(ports));
        for (Seat seat : genesis.roster().seats()) {
            String address = ports.peers().get(seat.id()).toString();
            if (!address.equals(seat.address())) {
                extra.put("dial." + seat.id(), address);
            }
        }
        var nodes = new ArrayList<NodeFolder>();
        for (int id = 0; id < ports.count(); id++) {
            DataFolder.open(folder.node(id).data(), genesis.hash(), id).close(); // Fails if the node is running.
            nodes.add(folder.node(id));
        }
        for (int id = 0; id < ports.count(); id++) {
            nodes.get(id)
                    .configure(
                            id,
                            folder.genesisFile(),
                            folder.foundingState(),
                            ports.api().get(id),
                            ports.peers().get(id),
                            extra);
        }
        wallet.save(Wallet.Network.plain(genesis.hash(), ports.api()));
        return nodes;
    }
}
