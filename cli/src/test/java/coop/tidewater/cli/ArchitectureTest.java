package coop.tidewater.cli;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final List<String> MODULES = List.of(
            "protocol",
            "verifier",
            "hashgraph",
            "ledger",
            "replica",
            "client",
            "mirror",
            "migrate",
            "node",
            "lab",
            "cli");
    private static final List<String> REPLICAS_PARTS =
            List.of("wire", "host", "peers", "fetch", "mempool", "certify", "sync", "dag", "verify", "create");
    private static final List<String> DOORS_ROOMS =
            List.of("privacy", "request", "fair", "relay", "read", "submit", "session", "json", "explorer", "http");
    private static final String[] STATE_MACHINES = {
        "coop.tidewater.hashgraph..", "coop.tidewater.client.failover..", "coop.tidewater.replica.."
    };
    private static final String FROZEN = "coop.tidewater.migrate.v1..";
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("coop.tidewater");

    @Test
    void eachModuleUsesOnlyThoseAboveIt() {
        requireLayers("coop.tidewater.", MODULES);
    }

    @Test
    void theReplicasPartsAreHiddenAndEachUsesOnlyThoseAboveIt() {
        requireLayers("coop.tidewater.replica.", REPLICAS_PARTS);
        for (String part : REPLICAS_PARTS.subList(REPLICAS_PARTS.indexOf("peers"), REPLICAS_PARTS.size())) {
            noClasses()
                    .that()
                    .resideOutsideOfPackage("coop.tidewater.replica..")
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage("coop.tidewater.replica." + part)
                    .check(PRODUCT);
        }
    }

    @Test
    void theDoorsRoomsUseOnlyThoseAboveThemAndItsCoreHasNoSocketsThreadsOrClock() {
        String door = "coop.tidewater.node.api.";
        requireLayers(door, DOORS_ROOMS);
        noClasses()
                .that()
                .resideInAnyPackage(DOORS_ROOMS.stream()
                        .takeWhile(room -> !room.equals("json"))
                        .map(door::concat)
                        .toArray(String[]::new))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Executors.class)
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(System.class, "nanoTime")
                .check(PRODUCT);
    }

    @Test
    void noTwoClassesShareAName() throws IOException {
        var names = new ArrayList<String>();
        for (String module : MODULES) {
            try (Stream<Path> files = Files.walk(Path.of("..", module, "src"))) {
                files.filter(file -> !file.toString().matches(".*/migrate/v\\d/.*"))
                        .map(file -> file.getFileName().toString())
                        .filter(name -> name.endsWith(".java") && !name.equals("package-info.java"))
                        .forEach(names::add);
            }
        }
        assertThat(names).contains("Replica.java").doesNotHaveDuplicates();
    }

    @Test
    void whatIsFrozenOfVersion1UsesNoLiveCodeThatCouldChangeAndIsUsedOnlyThroughItsModule() {
        noClasses()
                .that()
                .resideInAPackage(FROZEN)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "coop[.]tidewater[.](?!migrate[.]v1[.]|protocol[.](crypto|wire)[.]|ledger[.]store[.](RocksStore|RocksFolder|StoreException)$).*")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideOutsideOfPackage("coop.tidewater.migrate..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage(FROZEN)
                .check(PRODUCT);
    }

    @Test
    void theFrozenRulesOfVersions2And3DecideByNoLiveRuleOrRecordAndAreUsedOnlyThroughTheirModule() {
        noClasses()
                .that()
                .resideInAnyPackage("coop.tidewater.migrate.v3.ledger..", "coop.tidewater.migrate.v3.protocol..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("coop[.]tidewater[.](?!migrate[.]v3[.]|protocol[.](crypto|wire|roster)[.]"
                        + "|protocol[.]tree[.](?!Sorts$)|protocol[.]state[.](Owner|PageRef)|protocol[.]Genesis[$]Discipline"
                        + "|protocol[.](statement[.]LineChain|proof[.]Evidence|event[.]Item)$).*")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideOutsideOfPackage("coop.tidewater.migrate..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("coop.tidewater.migrate.v3..")
                .check(PRODUCT);
    }

    /** A roster is the only source of the version, so a rule that cannot ask one cannot depend on it. */
    @Test
    void noLiveRuleAsksWhichVersionItIs() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "coop.tidewater.ledger.rules..",
                        "coop.tidewater.protocol.access..",
                        "coop.tidewater.protocol.action..",
                        "coop.tidewater.protocol.claim..",
                        "coop.tidewater.protocol.poll..",
                        "coop.tidewater.protocol.quota..",
                        "coop.tidewater.protocol.records..")
                .should()
                .accessTargetWhere(target(owner(type(Roster.class))).and(target(name("version"))))
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Version.class)
                .check(PRODUCT);
    }

    private static void requireLayers(String prefix, List<String> layers) {
        for (int user = 0; user < layers.size(); user++) {
            for (String below : layers.subList(user + 1, layers.size())) {
                noClasses()
                        .that()
                        .resideInAPackage(prefix + layers.get(user) + "..")
                        .should()
                        .dependOnClassesThat()
                        .resideInAPackage(prefix + below + "..")
                        .check(PRODUCT);
            }
        }
    }

    @Test
    void theStateMachinesHaveNoSocketsFilesClocksOrThreads() {
        noClasses()
                .that()
                .resideInAnyPackage(STATE_MACHINES)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "java.net..", "java.nio.file..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, java.time.Clock.class, java.util.concurrent.Executor.class)
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(System.class, "nanoTime")
                .allowEmptyShould(true)
                .check(PRODUCT);
    }
}
