package coop.tidewater.cli.founding;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.user.HexFile;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Words;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.Settings;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.wire.Decoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The folder through which co-ops found a network. It holds nothing secret, and is not trusted: each co-op makes the genesis from it
 * alone, finds its own descriptor there, and compares the hash with the others'.
 */
public record SharedFolder(Path path) {
    public static final String DESCRIPTOR_SUFFIX = ".descriptor";

    public static Candidate readDescriptor(Path file) throws IOException {
        Candidate candidate = HexFile.read(file, "a descriptor", bytes -> Decoder.whole(bytes, Candidate::decode));
        require(candidate.possessesItsBlockKey(), file + " does not prove that its co-op holds its block key");
        return candidate;
    }

    public Roster roster() throws IOException {
        var seats = new ArrayList<Seat>();
        var seen = new HashSet<Object>();
        for (Path file : filesIn(path)) {
            String name = String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
            // macOS leaves a hidden twin of each file on a shared disk.
            if (name.endsWith(DESCRIPTOR_SUFFIX) && !name.startsWith(".")) {
                Seat seat = readDescriptor(file).seat();
                require(
                        Stream.of(seat.id(), seat.nodeKey(), seat.blockKey(), seat.operatorKey(), seat.address())
                                .allMatch(part -> seen.add(part) || part.equals(Seat.NO_ADDRESS)),
                        file + " has the same id, key or address as another descriptor");
                seats.add(seat);
            }
        }
        require(
                seats.size() >= Governance.MIN_SEATS,
                path + " holds " + seats.size() + " descriptors, and a network needs " + Governance.MIN_SEATS);
        seats.sort(Comparator.comparingInt(Seat::id));
        return new Roster(0, seats);
    }

    /** Writes the founding state, in the place of what an earlier try has left. */
    public Genesis found(Roster roster, NetworkFolder out, Contribution own, Home home) throws IOException {
        var settings = new Settings(settingsFile());
        String name = settings.required("name", text -> text);
        Instant time = settings.required("time", SharedFolder::pastTime);
        int version = settings.optional("version", Integer::valueOf).orElse(Version.newest());
        Unit unit = unitIn(settings);
        settings.rejectUnread();
        require(
                version >= Version.oldest() && version <= Version.newest(),
                "this release does not speak version " + version);

        List<FoundingSheet> sheets = FoundingSheet.allIn(path);
        own.requireUnchangedAmong(sheets);
        sheets.stream()
                .filter(sheet -> sheet.subject() == FoundingSheet.Subject.MEMBERS
                        && sheet.coop().isEmpty())
                .forEach(sheet -> home.warn("every founder can read " + sheet.file()
                        + ". If it has real names, remove it, and have each co-op use 'commons coop contribute'"));
        if (Files.exists(out.foundingState())) {
            for (Path left : filesIn(out.foundingState())) {
                Files.delete(left);
            }
            Files.delete(out.foundingState());
        }
        Files.createDirectories(out.path());
        try (Founding founding = Founding.inFolder(out.foundingState(), time.toEpochMilli())) {
            founding.setUnit(unit);
            var imports = new Imports(roster, own, founding, unit);
            String imported = imports.addAll(sheets);
            Genesis genesis =
                    founding.finish(name, new Roster(0, version, roster.seats()), Genesis.Discipline.STANDARD);

            roster.seats().forEach(seat -> home.say("  " + Words.of(seat)));
            home.say(
                    Words.harmless(name) + " is founded by these " + roster.size() + " co-ops, with " + imported + ".");
            if (imports.saveOwnAccounts(own.accountsFile(), own.keptNames())) {
                home.say("Your own members' accounts are in " + own.accountsFile() + ". Keep that file to your co-op.");
            }
            return genesis;
        }
    }

    /** Whole credits, as long as nobody has said otherwise. */
    public Unit unit() {
        return Files.exists(settingsFile()) ? unitIn(new Settings(settingsFile())) : Unit.CREDITS;
    }

    private Path settingsFile() {
        return path.resolve("network.conf");
    }

    private static Unit unitIn(Settings settings) {
        return unitOf(
                settings.optional("unit", text -> text),
                settings.optional("decimals", Settings.wholeNumber(0, Unit.MAX_DECIMALS)));
    }

    public static Unit unitOf(Optional<String> names, Optional<Integer> decimals) {
        require(
                names.isEmpty() || decimals.isPresent(),
                "a unit needs its decimals too, if only 0: they can never be changed");
        return Unit.named(names.orElse("credit/credits"), decimals.orElse(0));
    }

    private static Instant pastTime(String text) {
        try {
            Instant time = Instant.parse(text.replace(' ', 'T'));
            if (time.isAfter(Instant.now()) || time.isBefore(Instant.EPOCH)) {
                throw new IllegalArgumentException("it must be in the past, and after 1970");
            }
            return time;
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(text + " is not like 2027-01-01T00:00:00Z", e);
        }
    }

    static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }
}
