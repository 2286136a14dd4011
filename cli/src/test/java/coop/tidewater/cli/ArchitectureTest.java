package coop.tidewater.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final List<String> MODULES =
            List.of("protocol", "hashgraph", "ledger", "client", "node", "lab", "cli");
    private static final String[] STATE_MACHINES = {"coop.tidewater.hashgraph..", "coop.tidewater.node.core.."};
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("coop.tidewater");

    @Test
    void eachModuleUsesOnlyThoseAboveIt() {
        for (int user = 0; user < MODULES.size(); user++) {
            for (String below : MODULES.subList(user + 1, MODULES.size())) {
                noClasses()
                        .that()
                        .resideInAPackage("coop.tidewater." + MODULES.get(user) + "..")
                        .should()
                        .dependOnClassesThat()
                        .resideInAPackage("coop.tidewater." + below + "..")
                        .allowEmptyShould(true)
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
