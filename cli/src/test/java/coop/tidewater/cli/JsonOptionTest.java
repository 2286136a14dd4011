package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import picocli.CommandLine;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A new command that signs nothing fails here, until it tells its result by {@code Home.tell} or {@code item} and has an example. */
@Timeout(300)
class JsonOptionTest {
    /** A command line, where in its output to look, and what is there. */
    private static final List<String> EXAMPLES = List.of(
            "account alice | /balance | 993",
            "archive show | /archives/required | ",
            "claim arrears steward | /arrears | []",
            "claim list steward | /owedToIt/0/left | 30",
            "credit show steward | /backed | 0",
            "discover | /nodes | []",
            "key code alice | /code | ",
            "key list | /keys/0/account | 0-98",
            "link show LINK | /amount | 4",
            "link request bob 4 | /link | ",
            "list accounts 0 | /entries/1/account | 1-95",
            "list bans 0 | /entries | []",
            "list members 0 | /entries/0/role | member",
            "list moderators 0 | /entries/0/account | 3-89",
            "list tenants steward | /entries/0/rents/0/name | Flat",
            "list wards alice | /entries | []",
            "member export alice @alice.zip | /file | ",
            "outcome 1 | /amount | 7",
            "page hash | /hash | ",
            "pass http://127.0.0.1:1 --as alice | /pass | ",
            "poll ballots 0 1 | /ballots/0/choices/0 | 0",
            "poll list 0 | /polls/0/question | Roof?",
            "poll show 0 1 | /votes/0 | 1",
            "poll voters 0 0 | /voters/0/account | 0-98",
            "receipt @wages.csv ROW @row.receipt | /amount | 2",
            "record get 0 hall --as alice | /records/0/text | Chör\u001b[2J",
            "record list 0 --as alice | /records/0/key | hall",
            "rent list steward | /toIt/0/steps/0/amount | 50",
            "roster show | /roster/seats/3/id | 3",
            "schedule list alice | /schedules/0/unpaid/0/amount | 2",
            "space find Town | /spaces/0/name | Town square",
            "space read 0 | /posts/0/text | Hello",
            "statement alice | /lines/0/reference | Eggs",
            "status | /nodes/0/serving | true",
            "verify @paid.receipt | /reference | Eggs");

    /** They tell their results too, but need a stopped node, a liar, a rescue or a host of the page. */
    private static final Set<String> NEEDING_MORE = Set.of(
            "audit", "doctor", "page check", "rescue given-up", "roster check-evidence", "roster export-evidence");

    /** They change files, or run until they are stopped. */
    private static final Set<String> NOT_READING = Set.of(
            "archive",
            "connect",
            "coop configure",
            "coop contribute",
            "coop found",
            "coop init",
            "key link",
            "key new",
            "link join",
            "mirror",
            "node",
            "page export",
            "prune",
            "rescue endorse",
            "rescue finish",
            "rescue lend",
            "rescue lock",
            "rescue offer",
            "rescue plan",
            "rescue sign",
            "roster await-upgrade",
            "send",
            "up");

    private static SmallNetwork network;
    private static String link;
    private static long row;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
        Files.writeString(folder.resolve("wages.csv"), "account,credits\n1-95,2\n");
        for (String line : List.of(
                "pay bob 7 --reference Eggs --as alice --receipt @paid.receipt",
                "pay @wages.csv --as carol",
                "claim invoice bob Heating 30 --as steward",
                "claim accept steward Heating 30 --as bob",
                "mandate monthly Flat steward 50 --as carol",
                "schedule add @wages.csv --run Later --on " + LocalDate.now().plusDays(9) + " --as alice",
                "space post 0 Hello --as alice",
                "record put 0 hall Chör\u001b[2J --as alice",
                "poll open 0 Roof? Yes No --quorum 1 --until " + LocalDate.now().plusDays(3) + " --as steward",
                "poll vote 0 1 Yes --as alice")) {
            network.succeeds(line);
        }
        link = network.succeeds("link request bob 4").strip();
        row = jsonOf("statement carol", 0).at("/lines/0/position").asLong();
    }

    @AfterAll
    static void stop() {
        network.close();
    }

    @Test
    void everyCommandThatReadsHasAnExample() {
        var unsigning = new TreeSet<String>();
        Commons.commandLine("no-such-command").getSubcommands().values().stream()
                .filter(command -> !command.getCommand().getClass().getName().contains(".lab."))
                .flatMap(JsonOptionTest::withAllBelow)
                .map(CommandLine::getCommandSpec)
                .filter(spec ->
                        spec.findOption("--dir") != null || spec.subcommands().isEmpty())
                .filter(spec -> spec.findOption("--sign-only") == null)
                .forEach(spec -> unsigning.add(spec.qualifiedName().replaceFirst("commons ", "")));
        unsigning.removeIf(name ->
                EXAMPLES.stream().anyMatch(example -> example.startsWith(name + " ") && !name.equals("archive")));

        assertThat(unsigning)
                .containsExactlyInAnyOrderElementsOf(Stream.concat(NEEDING_MORE.stream(), NOT_READING.stream())
                        .toList());
    }

    @ParameterizedTest
    @FieldSource("EXAMPLES")
    void itPrintsOneObjectWithItsResult(String example) {
        String[] parts = example.split(" \\| ", -1);
        JsonNode found = jsonOf(parts[0].replace("LINK", link).replace("ROW", String.valueOf(row)), 0)
                .at(parts[1]);

        assertThat(found.isMissingNode()).isFalse();
        if (!parts[2].isEmpty()) {
            assertThat(found.isString() ? found.stringValue() : found.toString())
                    .isEqualTo(parts[2]);
        }
    }

    @Test
    void aFailureIsAnObjectTooAndSoIsAPayment() {
        assertThat(jsonOf("account 1042-76", 1).path("error").asString()).contains("there is no account");
        assertThat(jsonOf("record get 0 absent --as alice", 1).path("records")).isEmpty();
        assertThat(jsonOf("up", 1).path("error").asString()).contains("--json is for");
        assertThat(jsonOf("pay carol 5000 --as bob --beside-debts", 1)
                        .path("outcome")
                        .asString())
                .isEqualTo("insufficient-funds");
    }

    @Test
    void theDoctorAndAnAuditTellTheirs() {
        network.stopFirst();
        try {
            assertThat(jsonOf("audit " + network.files.configFile(), 0)
                            .path("actions")
                            .asLong())
                    .isPositive();
            assertThat(new Terminal(network.folder)
                            .run("net", "doctor " + network.files.configFile() + " --json")
                            .output())
                    .contains("{\"subject\":\"config\",\"grade\":\"ok\"");
        } finally {
            network.startFirst();
            network.succeeds(
                    "balance bob --timeout 120 --node " + network.config().api());
        }
    }

    private static Stream<CommandLine> withAllBelow(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(JsonOptionTest::withAllBelow));
    }

    private static JsonNode jsonOf(String line, int exitCode) {
        var out = new StringWriter();
        var notes = new StringWriter();
        String[] arguments = network.arguments(line + " --json").toArray(String[]::new);
        int code = Commons.commandLine(arguments)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(notes))
                .execute(arguments);

        assertThat(code).as("%s: %s", line, notes).isEqualTo(exitCode);
        assertThat(out.toString()).matches("[\\n\\x20-\\x7f]*");
        return JsonMapper.builder()
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .build()
                .readTree(out.toString());
    }
}
