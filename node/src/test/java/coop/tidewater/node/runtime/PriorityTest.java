package coop.tidewater.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PriorityTest {
    @Test
    void aHumbleThreadYieldsAndLeavesTheOthersAsTheyWere() throws Exception {
        int before = niceness();

        assertThat(on(Priority.HUMBLE, PriorityTest::niceness)).isEqualTo(Math.min(19, before + 10));
        assertThat(niceness()).isEqualTo(before);
    }

    @Test
    void aThreadDoesNotInheritThePriorityOfTheOneThatStartedIt() throws Exception {
        for (Priority priority : new Priority[] {Priority.NORMAL, Priority.HUMBLE}) {
            assertThat(on(Priority.GRAPH, () -> on(priority, PriorityTest::niceness)))
                    .isEqualTo(on(priority, PriorityTest::niceness));
        }
    }

    @Test
    void theCompilersAndTheCollectorKeepUpWithTheThreadsThatTheyServe() throws Exception {
        int before = niceness();

        Priority.raiseTheJvmsThreads();

        assertThat(nicenessOf("C2 Compiler")).containsOnly(on(Priority.LEDGER, PriorityTest::niceness));
        assertThat(nicenessOf("VM Thread")).containsOnly(on(Priority.GRAPH, PriorityTest::niceness));
        assertThat(niceness()).isEqualTo(before);
    }

    @Test
    void onlyThreadsThatOthersWaitForHaveShortSlices() throws Exception {
        String[] linux = System.getProperty("os.version").split("\\D", -1);
        assumeTrue(100 * Integer.parseInt(linux[0]) + Integer.parseInt(linux[1]) >= 612);

        for (Priority prompt : List.of(Priority.GRAPH, Priority.PROMPT)) {
            assertThat(on(prompt, PriorityTest::sliceNanos)).isEqualTo(TimeSlice.SHORT_NANOS);
            assertThat(on(prompt, () -> on(Priority.NORMAL, PriorityTest::sliceNanos)))
                    .isEqualTo(sliceNanos());
        }
        assertThat(on(Priority.PROMPT, PriorityTest::niceness)).isEqualTo(niceness());
    }

    private static int sliceNanos() throws IOException {
        String figures = Files.readString(Path.of("/proc/thread-self/sched"));
        return Integer.parseInt(figures.replaceAll("(?s).*se\\.slice\\s*:\\s*(\\d+).*", "$1"));
    }

    private static List<Integer> nicenessOf(String name) {
        var found = new ArrayList<Integer>();
        for (File thread : new File("/proc/self/task").listFiles()) {
            try {
                String status = Files.readString(thread.toPath().resolve("stat"));
                if (status.contains("(" + name)) {
                    found.add(nicenessIn(status));
                }
            } catch (IOException hasEnded) {
                // Another test's.
            }
        }
        return found;
    }

    private static int on(Priority priority, Callable<Integer> task) throws Exception {
        try (var thread = Executors.newSingleThreadExecutor(priority.of(Thread::new))) {
            return thread.submit(task).get();
        }
    }

    private static int niceness() throws IOException {
        return nicenessIn(Files.readString(Path.of("/proc/thread-self/stat")));
    }

    private static int nicenessIn(String status) {
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
