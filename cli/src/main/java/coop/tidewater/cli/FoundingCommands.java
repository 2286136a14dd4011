package coop.tidewater.cli;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.HexFile;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.ledger.Founding;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.wire.Decoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "coop", description = "Set up your co-op's node, for a new network or one that is running.")
final class FoundingCommands {
    private static final String OPERATOR = "operator";
    private static final String DESCRIPTOR = "descriptor";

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
                            paramLabel = "HOST:PORT",
                            description = "Where other nodes reach yours.")
                    String address)
            throws IOException {
        require(id >= 0 && id <= Seat.MAX_ID, "--id is from 0 to " + Seat.MAX_ID);
        Address reachedAt = Address.parse(address);
        Wallet wallet = home.wallet();
        NodeFolder node = nodeIn(wallet);
        Files.createDirectories(node.path());
        if (!Files.exists(node.keyFile())) {
            NodeKeys.generate().write(node.keyFile());
        }
        NodeKeys keys = NodeKeys.read(node.keyFile());
        Wallet.Key operator = wallet.hasKey(OPERATOR) ? wallet.key(OPERATOR) : wallet.newKey(OPERATOR);
        var candidate = new Candidate(
                keys.seat(id, operator.secret().publicKey(), reachedAt),
                keys.blockKey().provePossession());
        Path file = wallet.path().resolve(DESCRIPTOR);
        HexFile.write(file, Words.of(candidate.seat()), candidate::encode);
        home.say(file + " describes " + Words.of(candidate.seat()) + ". Hand over that file, and no other.");
    }

    @Command(
            name = "found",
            description = "Assemble a genesis. The same options and descriptors give the same hash on every machine.")
    void found(
            @Mixin Home home,
            @Option(names = "--name", required = true, paramLabel = "NAME", description = "The network's name.")
                    String name,
            @Option(
                            names = "--time",
                            required = true,
                            paramLabel = "TIME",
                            description = "When it is founded, as in 2027-01-01T00:00:00Z.")
                    Instant time,
            @Option(
                            names = "--out",
                            required = true,
                            paramLabel = "FOLDER",
                            description = "A new folder for the genesis.")
                    Path out,
            @Option(
                            names = "--members",
                            split = ",",
                            paramLabel = "ID=COUNT",
                            description =
                                    "Each co-op's membership, by which the budgets are divided (default: equally).")
                    @Nullable
                    Map<Integer, Integer> members,
            @Parameters(paramLabel = "DESCRIPTOR", arity = "4..*", description = "One from each co-op.")
                    List<Path> descriptors)
            throws IOException {
        require(
                !time.isAfter(Instant.now()) && !time.isBefore(Instant.EPOCH),
                "--time must be in the past, and after 1970");
        Roster roster = rosterOf(descriptors);
        require(
                members == null
                        || (members.size() == roster.size()
                                && roster.seats().stream().allMatch(seat -> members.getOrDefault(seat.id(), 0) > 0)),
                "--members must give a count of at least 1 for each descriptor's id, and for no other");
        var folder = new NetworkFolder(Files.createDirectory(out));
        try (Founding founding = Founding.inFolder(folder.foundingState(), time.toEpochMilli())) {
            if (members != null) {
                members.forEach(founding::weigh);
            }
            Genesis genesis = founding.finish(name, roster, Genesis.Discipline.STANDARD);
            Files.write(folder.genesisFile(), genesis.bytes());
            roster.seats().forEach(seat -> home.say("  " + Words.of(seat)));
            home.say("The genesis hash is " + genesis.hash());
        }
    }

    private static Roster rosterOf(List<Path> descriptors) throws IOException {
        var seats = new ArrayList<Seat>();
        var seen = new HashSet<Object>();
        for (Path file : descriptors) {
            Seat seat = readDescriptor(file).seat();
            if (!Stream.of(seat.id(), seat.nodeKey(), seat.blockKey(), seat.operatorKey(), seat.address())
                    .allMatch(seen::add)) {
                throw new CommandException(file + " has the same id, key or address as an earlier descriptor");
            }
            seats.add(seat);
        }
        seats.sort(Comparator.comparingInt(Seat::id));
        return new Roster(0, seats);
    }

    @Command(name = "configure", description = "Write your node's configuration for a genesis.")
    void configure(
            @Mixin Home home,
            @Parameters(paramLabel = "FOLDER", description = "What 'coop found' made. The node goes on reading it.")
                    Path founded,
            @Option(
                            names = "--network",
                            required = true,
                            paramLabel = "HASH",
                            description = "The genesis hash that the co-ops agree on.")
                    String network,
            @Option(
                            names = "--api",
                            paramLabel = "HOST:PORT",
                            defaultValue = "0.0.0.0:8700",
                            description = "Where to serve clients (default: ${DEFAULT-VALUE}).")
                    String api)
            throws IOException {
        var folder = new NetworkFolder(founded);
        Genesis genesis = Genesis.fromBytes(Files.readAllBytes(folder.genesisFile()));
        require(
                genesis.hash().equals(Hash.fromHex(network)),
                "the genesis in " + founded + " has the hash " + genesis.hash());
        Seat seat = readDescriptor(home.wallet().path().resolve(DESCRIPTOR)).seat();
        NodeFolder node = nodeIn(home.wallet());
        Address apiAddress = Address.parse(api);
        var listen = new Address("0.0.0.0", Address.parse(seat.address()).port());
        node.configure(seat.id(), folder.genesisFile(), folder.foundingState(), apiAddress, listen, Map.of());
        home.say("Start your node with: commons node " + node.configFile());
    }

    static Candidate readDescriptor(Path file) throws IOException {
        Candidate candidate = HexFile.read(file, "a descriptor", bytes -> Decoder.whole(bytes, Candidate::decode));
        require(candidate.possessesItsBlockKey(), file + " does not prove that its co-op holds its block key");
        return candidate;
    }

    private static NodeFolder nodeIn(Wallet wallet) {
        return new NodeFolder(wallet.path().resolve("node"));
    }
}
