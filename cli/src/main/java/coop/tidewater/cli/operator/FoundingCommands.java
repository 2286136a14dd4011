package coop.tidewater.cli.operator;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.founding.Contribution;
import coop.tidewater.cli.founding.SharedFolder;
import coop.tidewater.cli.member.SheetOptions;
import coop.tidewater.cli.user.HexFile;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.RetiredKeys;
import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.NewNodeKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "coop", description = "Set up your co-op's node, for a new network or one that is running.")
public final class FoundingCommands {
    private static final String OPERATOR = "operator";
    private static final String DESCRIPTOR = "descriptor";

    /** Where the node listens. */
    static final class Listening {
        @Option(
                names = "--api",
                paramLabel = "HOST:PORT",
                defaultValue = "0.0.0.0:8700",
                description = "Where to serve clients (default: ${DEFAULT-VALUE}).")
        private String api;

        @Option(
                names = "--listen",
                paramLabel = "HOST:PORT",
                description =
                        "Where to take peers' calls (default: the port of your descriptor's address, or else 9700).")
        private @Nullable String peers;

        Address peers(Seat seat) {
            if (peers != null) {
                return Address.parse(peers);
            }
            return new Address(
                    "0.0.0.0",
                    seat.address().equals(Seat.NO_ADDRESS)
                            ? 9700
                            : Address.parse(seat.address()).port());
        }
    }

    @Command(
            name = "init",
            description =
                    "Make your node's keys and your operator's key, and a descriptor that holds only their public halves.")
    void init(
            @Mixin Home home,
            @Option(
                            names = "--id",
                            required = true,
                            paramLabel = "N",
                            description = "Your co-op's number, which no other has.")
                    int id,
            @Option(
                            names = "--address",
                            required = true,
                            paramLabel = "HOST:PORT|none",
                            description = "Where other nodes reach yours; none if it can only dial out.")
                    String address,
            @Option(
                            names = "--share",
                            paramLabel = "FOLDER",
                            description = "The founders' shared folder, to put the descriptor in.")
                    @Nullable
                    Path shared,
            @Option(
                            names = "--new-node-key",
                            description =
                                    "Make a new node key, for 'roster rekey'. One that is in use is kept until then, and the node destroys it afterwards.")
                    boolean newNodeKey)
            throws IOException {
        require(id >= 0 && id <= Seat.MAX_ID, "--id is from 0 to " + Seat.MAX_ID);
        String reachedAt = RosterCommands.moveTo(address).address();
        Wallet wallet = home.wallet();
        NodeFolder node = nodeIn(wallet);
        Path file = wallet.path().resolve(DESCRIPTOR);
        require(
                shared == null || !Files.exists(shared.resolve(id + SharedFolder.DESCRIPTOR_SUFFIX)),
                shared + " has a descriptor for node " + id + " already, so nothing was changed");
        // A key that has signed nothing here may be in use all the same, since the node may run on another machine.
        if (newNodeKey && Files.exists(node.keyFile())) {
            retireKeys(home, node);
        }
        if (!Files.exists(node.keyFile())) {
            require(
                    newNodeKey || !(wallet.hasKey(OPERATOR) || Files.exists(file)),
                    "a node was set up here before, but there is no " + node.keyFile()
                            + ". To move or restore a node, put that file back"
                            + " and do not run this command. If it is gone for good, add --new-node-key");
            Files.createDirectories(node.path());
            NodeKeys.generate().write(node.keyFile());
            home.say("Made a new node key, " + node.keyFile() + ". Back it up: no earlier backup can stand in for it.");
        }
        NodeKeys keys = NodeKeys.read(node.keyFile());
        var seat = new Seat(
                id, keys.nodeKey().publicKey(), keys.blockKey().publicKey(), operatorKey(home, file), reachedAt);
        var candidate = new Candidate(seat, keys.blockKey().provePossession());
        HexFile.write(file, Words.of(seat), candidate::encode);
        if (shared != null) {
            // A copy would have the permissions of the original, where a new file gets those of the shared folder.
            Files.write(
                    Files.createDirectories(shared).resolve(id + SharedFolder.DESCRIPTOR_SUFFIX),
                    Files.readAllBytes(file),
                    StandardOpenOption.CREATE_NEW);
        }
        home.say(file + " describes " + Words.of(seat) + ". Hand over that file, and no other.");
        Path signed = wallet.path().resolve(RekeyCommand.FILE);
        if (newNodeKey || Files.exists(signed)) {
            HexFile.write(signed, Words.of(seat), NewNodeKeys.sign(seat, keys.nodeKey(), keys.blockKey())::encode);
            home.say("Your own operator seats these keys with: commons roster rekey " + signed + " --as operator");
        }
    }

    private static void retireKeys(Home home, NodeFolder node) throws IOException {
        Path retired = new RetiredKeys(node.keyFile()).retire();
        home.say("The old node key waits in " + retired + ". The node destroys it once the new one has its seat.");
        home.say(
                "A running node keeps to it until then. One that starts meanwhile waits, unless 'keys' in node.conf names that file.");
    }

    @Command(
            name = "contribute",
            description =
                    "Put your members, spaces and posts in the founders' shared folder. The members' names stay with you.")
    void contribute(
            @Mixin Home home,
            @Parameters(
                            paramLabel = "SHEETS",
                            description =
                                    "A folder of your own, with members.csv or members.xlsx: see docs/OPERATING.md.")
                    Path sheets,
            @Option(
                            names = "--share",
                            required = true,
                            paramLabel = "FOLDER",
                            description = "The founders' shared folder.")
                    Path shared,
            @Mixin SheetOptions saved)
            throws IOException {
        var own = new Contribution(home.wallet().path(), ownSeat(home.wallet()).id());
        var folder = new SharedFolder(shared);
        home.say(shared + " has your " + own.share(sheets, saved.in(folder.unit()), folder)
                + ", without the members' names.");
    }

    @Command(
            name = "found",
            description =
                    "Make the genesis from the founders' shared folder, and configure your node for it. Every co-op gets the same hash.")
    void found(
            @Mixin Home home,
            @Parameters(paramLabel = "FOLDER", description = "The shared folder: see docs/OPERATING.md.") Path path,
            @Mixin Listening listening)
            throws IOException {
        var shared = new SharedFolder(path);
        Seat own = ownSeat(home.wallet());
        Roster roster = shared.roster();
        require(roster.seats().contains(own), "your descriptor is not among those in " + path);
        var folder = new NetworkFolder(home.wallet().path().resolve("founded"));
        require(
                !Files.exists(folder.genesisFile()),
                folder.path() + " already holds a genesis. If your node has never run, remove it and "
                        + nodeIn(home.wallet()).data());
        Genesis genesis =
                shared.found(roster, folder, new Contribution(home.wallet().path(), own.id()), home);
        nodeIn(home.wallet()).declareNew(genesis.hash(), own.id());
        FolderDisk.syncFolder(folder.foundingState());
        FolderDisk.syncWithItsFolder(Files.write(folder.genesisFile(), genesis.bytes()));
        home.say("The genesis hash is " + genesis.hash());
        configure(home, folder, genesis, own, listening);
    }

    @Command(
            name = "configure",
            description = "Write your node's configuration, for a network that others have founded.")
    void configure(
            @Mixin Home home,
            @Parameters(
                            paramLabel = "FOLDER",
                            description = "A copy of a founder's founded/. The node goes on reading it.")
                    Path founded,
            @Option(
                            names = "--network",
                            required = true,
                            paramLabel = "HASH",
                            description = "The genesis hash that the co-ops agree on.")
                    String network,
            @Mixin Listening listening,
            @Option(
                            names = "--newcomer",
                            description =
                                    "Your node joins with keys that have never run. Never say so after losing a disk.")
                    boolean newcomer)
            throws IOException {
        var folder = new NetworkFolder(founded);
        Genesis genesis = Genesis.fromBytes(Files.readAllBytes(folder.genesisFile()));
        require(
                genesis.hash().equals(Hash.fromHex(network)),
                "the genesis in " + founded + " has the hash " + genesis.hash());
        Seat own = ownSeat(home.wallet());
        if (newcomer) {
            require(
                    genesis.roster().seats().stream()
                            .noneMatch(first -> first.nodeKey().equals(own.nodeKey())),
                    "your node's key is in the genesis, so it is no newcomer");
            nodeIn(home.wallet()).declareNew(genesis.hash(), own.id());
        }
        configure(home, folder, genesis, own, listening);
    }

    /** The other commands then ask the co-op's own node, unless they have been told of others. */
    private static void configure(Home home, NetworkFolder folder, Genesis genesis, Seat own, Listening listening)
            throws IOException {
        Wallet wallet = home.wallet();
        NodeFolder node = nodeIn(wallet);
        node.configure(
                own.id(),
                folder.genesisFile(),
                folder.foundingState(),
                Address.parse(listening.api),
                listening.peers(own),
                Map.of());
        if (!Files.exists(wallet.networkFile()) || !wallet.network().id().equals(genesis.hash())) {
            wallet.save(Wallet.Network.plain(
                    genesis.hash(), List.of(Address.parse(listening.api.replace("0.0.0.0", "127.0.0.1")))));
        }
        home.say("Start your node with: commons node " + node.configFile());
    }

    /** That key is best kept on another machine, so its absence here does not mean that a new one is wanted. */
    private static PublicKey operatorKey(Home home, Path descriptor) throws IOException {
        Wallet wallet = home.wallet();
        if (wallet.hasKey(OPERATOR)) {
            return wallet.key(OPERATOR).secret().publicKey();
        }
        if (Files.exists(descriptor)) {
            home.say(
                    "The operator's key stays, though it is not here. For a new one, run 'commons key new operator', and then this again.");
            return ownSeat(wallet).operatorKey();
        }
        home.say("Made a new operator's key, which is the co-op's vote. Keep it on another machine.");
        return wallet.newKey(OPERATOR).secret().publicKey();
    }

    private static Seat ownSeat(Wallet wallet) throws IOException {
        return SharedFolder.readDescriptor(wallet.path().resolve(DESCRIPTOR)).seat();
    }

    private static NodeFolder nodeIn(Wallet wallet) throws IOException {
        NodeFolder node = wallet.ownNode();
        if (Files.exists(node.path())) {
            DataFolder.requireOwnedByThisUser(node.path());
        }
        return node;
    }
}
