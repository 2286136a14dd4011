package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.demo.Ports;
import coop.tidewater.lab.disk.Folders;
import coop.tidewater.node.Node;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every change of docs/OPERATING.md, by the operators' own commands, on a running network of whole nodes. */
@Timeout(600)
class OperatorsTest {
    private static final int SPARE_ADDRESS = 6;
    private static final String AS_OPERATOR = " --as operator --timeout 120";

    private final Path folder;
    private final Terminal terminal;
    private final Ports ports = Terminal.freePorts(SPARE_ADDRESS + 1);
    private final Map<Integer, Node> running = new HashMap<>();
    private String network = "";
    private int proposals;

    OperatorsTest(@TempDir Path folder) {
        this.folder = folder;
        this.terminal = new Terminal(folder);
    }

    @AfterEach
    void stopAll() {
        running.values().forEach(Node::close);
    }

    @Test
    void aMemberWhoKnowsOnlyTheGenesisHashFollowsEveryChange() throws Exception {
        found();
        succeeds("coop0", "key new steward");
        succeeds("coop0", "roster appoint-steward steward --as operator --timeout 120");
        enact("issue steward 1000", 0, 1, 2);
        succeeds("coop0", "key new bob");
        succeeds("coop0", "enrol bob --as steward");
        succeeds("coop0", "pay bob 25 --as steward --receipt @old");
        assertThat(terminal.run("coop0", "roster remove 3 --as operator").output())
                .contains("NOT done");

        thinkBetterOfAProposal();
        spendABudgetAndVoteForMore();
        admitTwoBeforeEitherRuns();
        changeKeyAndAddress();
        removeTwoFounders();

        // With one of the four stopped, all the others must sign: the newcomers, and the new key or the new address.
        stop(3);
        succeeds("coop0", "pay bob 1 --as steward --timeout 120 --node " + api(4));
        start(3);
        stop(2);
        succeeds("coop0", "pay bob 2 --as steward --timeout 120 --receipt @new --node " + api(5));
        start(2);

        // An empty disk knows only the genesis roster, of which no node is left with both its key and its address.
        stop(4);
        Folders.delete(nodeOf(4).data());
        start(4);
        assertThat(succeeds("coop0", "balance bob --timeout 120 --node " + api(4)))
                .contains("28 credits");

        assertThat(succeeds("stranger", "verify @old --network " + network)).contains("pays 25 credits", "of 4 nodes");
        assertThat(succeeds("stranger", "verify @new --network " + network)).contains("pays 2 credits");
        succeeds("stranger", "connect " + network + " " + api(5));
        assertThat(succeeds("stranger", "roster show")).contains("Epoch 5 has 4 nodes", "1,000 credits");
    }

    /** The last approval is sent by itself, which is all that is left of a command that was cut short. */
    @Test
    void aNodeMovesByAVoteThatIsEnactedByHand() throws Exception {
        found();
        stop(3);
        Address moved = ports.peers().get(SPARE_ADDRESS);
        succeeds("coop3", "coop init --id 3 --address " + moved);
        listenAt(3, moved);
        start(3);
        succeeds("coop0", "roster replace @coop3/descriptor" + AS_OPERATOR);
        succeeds("coop1", "roster approve 0" + AS_OPERATOR);
        Files.writeString(folder.resolve("approval"), succeeds("coop2", "roster approve 0 --sign-only" + AS_OPERATOR));
        succeeds("coop2", "send @approval --timeout 120");
        assertThat(succeeds("coop2", "roster show")).contains("Epoch 0 has 4 nodes", "Proposal 0");

        succeeds("coop2", "roster enact 0" + AS_OPERATOR);

        assertThat(succeeds("coop2", "roster show"))
                .contains("Epoch 1 has 4 nodes", moved.toString())
                .doesNotContain("Proposal", ports.peers().get(3).toString());
        // With one of the four stopped, the node must sign at its new address.
        stop(0);
        succeeds("coop3", "key new steward");
        succeeds("coop3", "roster appoint-steward steward --node " + api(3) + AS_OPERATOR);
    }

    /** A tab stands for a space within one argument. */
    @Test
    void aCoopIsAdmittedWithItsBudgetAndCreditByOneCommandOfEachVoter() throws Exception {
        found();
        describe(4, "");
        assertThat(terminal.fails("coop0", "roster propose budget\t4\t--memory\t200MB" + AS_OPERATOR))
                .contains("there is no co-op 4");
        assertThat(terminal.fails("coop0", "roster propose ceiling\t5" + AS_OPERATOR))
                .contains("in 'ceiling", "--coop");
        succeeds(
                "coop0",
                "roster propose admit\t@coop4/descriptor budget\t4\t--memory\t200MB ceiling\t5000\t--coop\t4 --reason A_\"bakery\""
                        + AS_OPERATOR);
        succeeds("coop0", "roster budgets posts 200" + AS_OPERATOR);

        assertThat(terminal.fails("coop1", "roster approve 1 0 7" + AS_OPERATOR))
                .contains("there is no open proposal 7");
        assertThat(succeeds("coop1", "roster approve 1 0" + AS_OPERATOR))
                .contains(
                        "3 changes, all or none",
                        "5 nodes instead of 4",
                        "200.0 MB",
                        "5,000 credits",
                        "\"A_'bakery'\"",
                        "2 of the 3");
        assertThat(metricsOf(1))
                .contains("approved_here=\"true\",change=\"admit, set budget, set ceiling\",proposal=\"0\"} 1.0");
        succeeds("coop2", "roster approve 1 0" + AS_OPERATOR);

        assertThat(succeeds("coop2", "roster show"))
                .contains("Epoch 1 has 5 nodes")
                .doesNotContain("Proposal");
        assertThat(succeeds("coop2", "status --coop 4")).contains("200.0 MB of memory", "5,000");
    }

    @Test
    void aBudgetPassesByProxyWhileOneSeatObjectsInTime() throws Exception {
        found();
        succeeds("coop2", "roster proxy 0 --wait 5" + AS_OPERATOR);
        succeeds("coop3", "roster proxy 1" + AS_OPERATOR);
        succeeds("coop1", "roster budgets posts 200" + AS_OPERATOR);
        assertThat(succeeds("coop1", "roster show"))
                .contains("to co-op 1, with 3 days to object", "Unless they object, [3] follow by proxy");
        succeeds("coop3", "roster object 0" + AS_OPERATOR);
        assertThat(succeeds("coop0", "roster approve 0" + AS_OPERATOR)).contains("Against it: [3]");
        while (!metricsOf(2).contains("approved_here=\"by proxy\",change=\"scale budgets\",proposal=\"0\"} 0.0")) {
            Thread.sleep(100);
        }

        succeeds("coop3", "roster enact 0" + AS_OPERATOR);

        succeeds("coop3", "roster proxy none" + AS_OPERATOR);
        assertThat(succeeds("coop3", "roster show")).doesNotContain("Proposal", "to co-op 1");
    }

    @Test
    void aLostMachineReturnsWithNoVote() throws Exception {
        found();
        stop(3);
        Folders.delete(nodeOf(3).path());
        describe(3, " --new-node-key");
        assertThat(terminal.fails("coop3", "roster rekey @coop3/descriptor" + AS_OPERATOR))
                .contains("is not a file of new keys");

        succeeds("coop3", "roster rekey @coop3/new-keys" + AS_OPERATOR);

        succeeds("coop3", "coop configure @coop0/founded --newcomer --network " + network + " --api " + api(3));
        start(3);
        // With one of the four stopped, the new keys must sign.
        stop(0);
        succeeds("coop3", "key new steward");
        succeeds("coop3", "roster appoint-steward steward" + AS_OPERATOR);
        assertThat(terminal.fails("coop3", "roster rekey @coop3/new-keys" + AS_OPERATOR))
                .contains("have their seat already");
    }

    @Test
    void aSeatsCardIsShownAsTextBesideItsNumber() throws Exception {
        found();
        succeeds("coop3", "roster card Mill\"}%s\\ tel.12" + AS_OPERATOR);
        succeeds("coop3", "roster budget 3 --weight 7" + AS_OPERATOR);
        String named = "3 \"Mill'}%s\\\"";

        assertThat(succeeds("coop3", "status"))
                .contains("node " + named + " is serving", "by co-op " + named, "give co-op " + named);
        assertThat(metricsOf(3))
                .contains("commons_seat_card{contact=\"tel.12\",name=\"Mill\\\"}%s\\\\\",seat=\"3\"} 1.0");
        stop(3);
        assertThat(terminal.run("coop0", "doctor " + nodeOf(0).configFile()).output())
                .contains("of seat " + named + " (contact \"tel.12\")");
    }

    private String metricsOf(int id) throws IOException {
        try (var answer = URI.create("http://" + api(id) + "/metrics").toURL().openStream()) {
            return new String(answer.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    @Test
    void anAddressThatNobodyCouldCallIsRefused() {
        assertThat(terminal.fails("coop0", "coop init --id 0 --address host:99999"))
                .contains("65535");
        assertThat(terminal.fails("coop0", "roster move host:0 --as operator")).contains("65535");
    }

    private void listenAt(int id, Address address) {
        succeeds(
                "coop" + id,
                "coop configure @coop%d/founded --network %s --api %s --listen %s"
                        .formatted(id, network, api(id), address));
    }

    private void thinkBetterOfAProposal() {
        succeeds("coop0", "roster issue bob 7 --as operator");
        assertThat(succeeds("coop1", "roster approve 1 --as operator")).contains("2 of the 3 approvals");
        succeeds("coop1", "roster withdraw 1 --as operator");
        assertThat(succeeds("coop1", "status"))
                .contains("Proposal 1, by co-op 0, is to issue 7 credits", "1,000 credits now", "1 of the 3");
        succeeds("coop0", "roster withdraw 1 --as operator");
        assertThat(succeeds("coop0", "status")).doesNotContain("Proposal");
        assertThat(terminal.fails("coop0", "roster upgrade 99 --as operator"))
                .contains("Install the new release first");
        proposals++;
    }

    private void spendABudgetAndVoteForMore() {
        assertThat(succeeds("coop0", "status --coop 0")).contains("weight 700, 30.1 GB of memory");
        enact("budget 0 --memory 45kB", 0, 1, 2);
        succeeds("coop0", "key new dora");
        assertThat(terminal.fails("coop0", "enrol dora --as steward"))
                .contains("the co-op has used up its memory budget", "voted a larger budget");
        assertThat(succeeds("coop0", "status")).contains("4 co-ops use", "co-op 0: memory 49.2 kB (109%)");

        enact("budgets memory 200", 0, 1, 2);
        succeeds("coop0", "enrol dora --as steward");
        assertThat(succeeds("coop0", "status --account steward")).contains("of co-op 0, uses memory 0 bytes");
    }

    private void found() throws IOException {
        for (int id = 0; id < 4; id++) {
            describe(id, " --share @shared");
        }
        Files.writeString(folder.resolve("shared/network.conf"), "name = Tidewater\ntime = 2026-01-01T00:00:00Z\n");
        Files.writeString(folder.resolve("shared/coops.csv"), "coop,members\n0,700\n1,100\n2,100\n3,100\n");
        String said = "";
        for (int id = 0; id < 4; id++) {
            said = succeeds("coop" + id, "coop found @shared --api " + api(id));
        }
        network = Pattern.compile("\\p{XDigit}{64}")
                .matcher(said)
                .results()
                .toList()
                .getLast()
                .group();
        for (int id = 0; id < 4; id++) {
            connect(id);
            start(id);
        }
    }

    /** Four nodes of six cannot move, so the newcomers cannot wait for the others to move without them. */
    private void admitTwoBeforeEitherRuns() {
        describe(4, "");
        describe(5, "");
        enact("admit @coop4/descriptor", 0, 1, 2);
        enact("admit @coop5/descriptor", 0, 1, 2, 3);
        for (int id : List.of(4, 5)) {
            succeeds(
                    "coop" + id, "coop configure @coop0/founded --newcomer --network " + network + " --api " + api(id));
            connect(id);
            start(id);
        }
    }

    private boolean keepsAnOldKey(int id) throws IOException {
        try (Stream<Path> files = Files.list(nodeOf(id).path())) {
            return files.anyMatch(file -> file.toString().endsWith(".retired"));
        }
    }

    private void changeKeyAndAddress() throws IOException, InterruptedException {
        Path away = Files.move(nodeOf(2).keyFile(), nodeOf(2).path().resolve("away"));
        assertThat(terminal.fails("coop2", "coop init --id 2 --address none")).contains("put that file back");
        Files.move(away, nodeOf(2).keyFile());
        describe(2, " --new-node-key");
        assertThat(keepsAnOldKey(2)).isTrue();
        enact("replace @coop2/descriptor", 0, 1, 2, 3, 4);
        stop(2);
        start(2);
        while (keepsAnOldKey(2)) {
            Thread.sleep(100);
        }

        stop(3);
        Address moved = ports.peers().get(SPARE_ADDRESS);
        listenAt(3, moved);
        start(3);
        succeeds("coop3", "roster move " + moved + " --as operator --timeout 120");
        // The peers whose turn it is to call have only just learnt where.
        for (int polls = 0; running.get(3).status().peers() < 5; polls++) {
            assertThat(polls)
                    .as("tenths of a second until its peers have called")
                    .isLessThan(600);
            Thread.sleep(100);
        }
        assertThat(succeeds("coop3", "doctor " + nodeOf(3).configFile())).contains(moved + " answers");
    }

    private void removeTwoFounders() throws IOException, InterruptedException {
        prepareARun();
        enact("remove 0", 1, 2, 3, 4, 5);
        enact("remove 1", 2, 3, 4, 5);
        terminal.fails("coop1", "roster remove 2 --as operator");
        // It can learn nothing more, so it must not go on giving ever older reads.
        while (running.get(0).status().isServing()) {
            Thread.sleep(100);
        }
        assertThat(running.get(0).status().reason()).contains("a seat in the roster");
        payARunWithTheRemovedNodesListedFirst();
        stop(0);
        stop(1);
    }

    /** A co-op that has lost its seat enrols nobody, so this comes first. */
    private void prepareARun() throws IOException {
        succeeds("coop0", "key new carol");
        String carol = Pattern.compile("\\d+-\\d\\d")
                .matcher(succeeds("coop0", "enrol carol --as steward"))
                .results()
                .findFirst()
                .orElseThrow()
                .group();
        Files.writeString(folder.resolve("run.csv"), "Account,Credits\n" + (carol + ",1\n").repeat(500));
    }

    private void payARunWithTheRemovedNodesListedFirst() {
        assertThat(succeeds("coop0", "pay @run.csv --as steward")).contains("500 of 500 rows done");
    }

    private void enact(String change, int proposer, int... approvers) {
        succeeds("coop" + proposer, "roster " + change + AS_OPERATOR);
        for (int approver : approvers) {
            succeeds("coop" + approver, "roster approve " + proposals + AS_OPERATOR);
        }
        proposals++;
        assertThat(succeeds("coop" + approvers[approvers.length - 1], "roster show"))
                .doesNotContain("Proposal");
    }

    private void describe(int id, String flags) {
        succeeds(
                "coop" + id,
                "coop init --id " + id + " --address " + ports.peers().get(id) + flags);
    }

    private void connect(int id) {
        String everyNode =
                ports.api().stream().limit(SPARE_ADDRESS).map(Address::toString).collect(Collectors.joining(" "));
        succeeds("coop" + id, "connect " + network + " " + everyNode);
    }

    private void start(int id) {
        running.put(id, Node.start(NodeConfig.read(nodeOf(id).configFile()), false));
    }

    private void stop(int id) {
        running.remove(id).close();
    }

    private NodeFolder nodeOf(int id) {
        return new NodeFolder(folder.resolve("coop" + id).resolve("node"));
    }

    private Address api(int id) {
        return ports.api().get(id);
    }

    private String succeeds(String wallet, String line) {
        return terminal.succeeds(wallet, line);
    }
}
