package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.SevenCoops.Paid;
import coop.tidewater.lab.liar.LyingNode;
import coop.tidewater.lab.liar.Order;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.NodeStatus;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Seven real nodes under load go over to a later build, which this test compiles from the sources with one rule and the peers' messages changed. */
@Tag("long")
@Timeout(500)
class UpgradeTest {
    private static final int PRESENT = Version.newest();
    private static final int LATER = PRESENT + 1;
    private static final int LEFT_BEHIND = 5;
    private static final int LIAR = 6;
    private static final String AS_OPERATOR = " --as operator --timeout 120";

    private final Path later;
    private final SevenCoops coops;

    UpgradeTest(@TempDir Path folder) throws IOException {
        later = Files.createDirectory(folder.resolve("later"));
        coops = new SevenCoops(folder);
    }

    @AfterEach
    void stop() {
        coops.close();
    }

    @Test
    void oneNodeIsLeftBehindAndOneLies() throws Exception {
        compileLaterBuild();
        coops.start(0, 1, 2, 3, 4, LEFT_BEHIND);
        coops.start(LIAR, command -> LyingNode.command(ofLaterBuild(command)));
        coops.startPaying();
        coops.awaitReceipts();

        // The liar's approval cannot force the upgrade, and its refusal cannot block it once the deadline has come.
        coops.awaitBack(LIAR);
        coops.run(LIAR, "roster upgrade " + LATER + AS_OPERATOR);
        new Order(new Fault.Withhold(), List.of(LIAR)).giveTo(coops.node(LIAR));
        for (int id = 0; id < LEFT_BEHIND; id++) {
            assertThat(coops.fails(id, "roster approve 0" + AS_OPERATOR)).contains("Install the new release first");
            install(id);
            coops.run(id, "roster approve 0" + AS_OPERATOR);
            coops.awaitReceipts();
        }
        assertThat(coops.run(0, "roster show")).contains("under version " + PRESENT, "6 of the 7 approvals");
        coops.run(0, "roster upgrade " + LATER + " --grace-days 0" + AS_OPERATOR);
        for (int id = 1; id < LEFT_BEHIND; id++) {
            coops.run(id, "roster approve 1" + AS_OPERATOR);
        }

        coops.awaitStatus(
                LEFT_BEHIND,
                status -> status.phase() == NodeStatus.Phase.HALTED
                        && status.reason().contains("Install a release"));
        coops.awaitReceipts();
        assertThat(coops.run(0, "roster show"))
                .as("this command is of the old build")
                .contains("under version " + LATER, "Install a release");
        new Order(new Fault.Fork(2), List.of(LIAR)).giveTo(coops.node(LIAR));
        while (!coops.run(0, "roster show").contains("has 6 nodes")) {
            coops.awaitReceipts();
        }
        install(LEFT_BEHIND);
        coops.awaitReceipts();

        assertThat(coops.node(0).outputFile())
                .content()
                .contains("node 5, in version " + PRESENT, "node 5, in version " + LATER);
        List<Paid> paid = coops.stopAndCheck(0, 1, 2, 3, 4, LEFT_BEHIND);
        assertThat(paid)
                .allSatisfy(each -> assertThat(each.receipt().outcome().succeeded())
                        .isEqualTo(each.receipt().block().header().epoch() == 0 || SevenCoops.amountOf(each) < 3));
        assertThat(paid).anyMatch(each -> !each.receipt().outcome().succeeded());
    }

    private void install(int id) throws IOException, InterruptedException {
        coops.kill(id);
        coops.start(id, this::ofLaterBuild);
        coops.awaitBack(id);
    }

    private List<String> ofLaterBuild(List<String> command) {
        int classPath = command.indexOf("-cp") + 1;
        command.set(classPath, later + File.pathSeparator + command.get(classPath));
        return command;
    }

    /** Under the later version nobody pays more than 2 credits at once, and peers send every bit the other way up. */
    private void compileLaterBuild() throws IOException {
        String version = patch(
                "protocol/src/main/java/coop/tidewater/protocol/Version.java",
                "return " + PRESENT + ";",
                "return " + LATER + ";");
        String rules = patch(
                "ledger/src/main/java/coop/tidewater/ledger/rules/LedgerRules.java",
                "Outcome perform(ActingAccount signer, Action action, long nextFree) {",
                """
                Outcome perform(ActingAccount signer, Action action, long nextFree) {
                if (block.committee().roster().version() >= %d && action.operation() instanceof Operation.Transfer large && large.amount() > 2) {
                    return Outcome.of(Verdict.INSUFFICIENT_FUNDS);
                }
                """.formatted(LATER));
        String link = patch(
                "node/src/main/java/coop/tidewater/node/net/Link.java",
                "private void write(byte[] frame, boolean isSlice) {",
                "private void write(byte[] plain, boolean isSlice) { byte[] frame = inverted(plain, Integer.BYTES);",
                "private void receive(byte[] frame) {",
                """
                private byte[] inverted(byte[] frame, int from) {
                    byte[] copy = frame.clone();
                    boolean isMessage = copy.length > from + 1;
                    for (int i = from; version >= %d && isMessage && i < copy.length; i++) {
                        copy[i] ^= -1;
                    }
                    return copy;
                }

                private void receive(byte[] sent) {
                    byte[] frame = inverted(sent, 0);""".formatted(LATER));
        String[] arguments = {
            "-proc:none", "-cp", System.getProperty("java.class.path"), "-d", later.toString(), version, rules, link
        };
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .isZero();
    }

    /** Each text to find is followed by the one to put in its place. */
    private String patch(String source, String... changes) throws IOException {
        Path file = Path.of("..", source);
        String text = Files.readString(file);
        for (int i = 0; i < changes.length; i += 2) {
            assertThat(text).containsOnlyOnce(changes[i]);
            text = text.replace(changes[i], changes[i + 1]);
        }
        return Files.writeString(later.resolve(file.getFileName()), text).toString();
    }
}
