package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.demo.Ports;
import coop.tidewater.cli.doctor.MachineChecks;
import coop.tidewater.cli.founding.SharedFolder;
import coop.tidewater.cli.user.HexFile;
import coop.tidewater.lab.disk.Folders;
import coop.tidewater.node.Node;
import coop.tidewater.node.Tap;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Proposal;
import coop.tidewater.replica.Effects;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Four co-ops found a network from a shared folder. The one with the lowest id can only dial out. */
@Timeout(120)
class FoundingTest {
    private static final String MEMBERS = "member,coop,code,credits,steward\n";

    private final Path folder;
    private final Terminal terminal;
    private final Ports ports = Terminal.freePorts(4);
    private final List<Node> running = new ArrayList<>();
    private final String ada = NewKey.forEnrolment(SigningKey.generate()).code();

    FoundingTest(@TempDir Path folder) {
        this.folder = folder;
        this.terminal = new Terminal(folder);
    }

    @BeforeEach
    void makeKeys() throws IOException {
        for (int id = 0; id < 4; id++) {
            terminal.succeeds(
                    "coop" + id,
                    "coop init --share @shared --id " + id + " --address "
                            + (id == 0 ? "none" : ports.peers().get(id)));
        }
        share("network.conf", "name = Four\ntime = 2026-01-01T00:00:00Z\n");
    }

    @AfterEach
    void stop() {
        running.forEach(Node::close);
    }

    @Test
    void whatWasImportedIsThereAndTheNodeThatOnlyDialsOutCounts() throws IOException {
        share(
                "members.csv",
                MEMBERS
                        + "Ada,2,%s,500,yes\nBo,3,%s,7,no\n"
                                .formatted(
                                        ada,
                                        NewKey.forEnrolment(SigningKey.generate())
                                                .code()));
        share("spaces.csv", "space;open;admin\nNotices;no;Ada\n");
        share("roles.csv", "space,member,role\nNotices,Bo,moderator\n");
        share("posts.csv", "space,member,text\nNotices,Bo,\"Two lines,\nand a comma\"\n");
        for (int id = 0; id < 4; id++) {
            assertThat(terminal.succeeds("coop" + id, found(id)))
                    .contains("2 members, 507 credits, 1 spaces and 1 posts");
        }
        // The three are only just a supermajority.
        IntStream.range(0, 3).forEach(this::start);

        terminal.succeeds("coop0", "roster public-address none --as operator --timeout 100");
        assertThat(folder.resolve("coop3/accounts.csv")).content().contains("Bo,#1-95");
        assertThat(terminal.succeeds("coop1", "balance 1-95")).contains("7 credits");
        assertThat(terminal.succeeds("coop1", "space read 0")).contains("and a comma");
        assertThat(terminal.succeeds("coop0", "doctor " + node(0).configFile()))
                .contains("only dials out", "can lose 0 more");

        assertThat(terminal.fails("coop0", "roster replace @coop3/descriptor --as operator"))
                .contains("would replace nothing");
        Files.delete(node(3).keyFile());
        terminal.succeeds(
                "coop3",
                "coop init --id 3 --new-node-key --address " + ports.peers().get(3));
        start(3);
        assertThat(terminal.fails(
                        "coop3",
                        "doctor " + node(3).configFile() + " --node "
                                + ports.api().get(1)))
                .contains("they are not those of seat 3");
        assertThat(running.getLast().status().isServing()).isFalse();
    }

    /** The two are linked, and cannot sign. */
    @Test
    void theDoctorDoesNotCountOnNodesThatHaveLostTheirDisks() throws Exception {
        for (int id = 0; id < 4; id++) {
            terminal.succeeds("coop" + id, found(id));
            if (id >= 2) {
                Folders.delete(node(id).data());
                Files.delete(node(id).lastSigned().file());
            }
            start(id);
        }
        while (running.getFirst().status().peers() < 3) {
            Thread.sleep(100);
        }

        assertThat(terminal.fails("coop0", "doctor " + node(0).configFile()))
                .contains("linked to 3", "too few to order anything");
    }

    @Test
    void theDoctorFailsANodeThatRunsAndIsSilentOrLacksItsFoundingState() throws Exception {
        terminal.succeeds("coop0", found(0));
        NodeConfig config = NodeConfig.read(node(0).configFile());
        String doctor = "doctor " + node(0).configFile();
        try (DataFolder _ =
                DataFolder.open(config.dataFolder(), config.readGenesis().hash(), 0)) {
            assertThat(terminal.fails("coop0", doctor))
                    .containsPattern("FAIL +node +it is running")
                    .contains("give no other node a new disk");
        }

        Files.move(config.foundingState().orElseThrow(), folder.resolve("elsewhere"));
        assertThat(terminal.fails("coop0", doctor)).containsPattern("FAIL +founding");
    }

    @Test
    void theDoctorFailsANodeThatHasHalted() throws Exception {
        var parts = new CompletableFuture<Tap.Parts>();
        IntStream.range(0, 4).forEach(id -> terminal.succeeds("coop" + id, found(id)));
        running.add(Node.start(NodeConfig.read(node(0).configFile()), false, new Tap() {
            @Override
            public Effects effects(Tap.Parts real) {
                parts.complete(real);
                return real.effects();
            }
        }));
        IntStream.range(1, 4).forEach(this::start);
        while (running.getFirst().status().signers() < 4) {
            Thread.sleep(100);
        }
        parts.join().effects().halt("a write has failed");

        assertThat(terminal.fails("coop0", "doctor " + node(0).configFile()))
                .contains("it has HALTED: a write has failed")
                .doesNotContain("can lose 1 more");
        assertThat(running.getFirst().status().peers()).isZero();
    }

    /** The node may run on another machine, so its folder here does not show that the key is in use. */
    @Test
    void aNewNodeKeyIsMadeThoughTheOldOneHasSignedNothingHere() throws IOException {
        Path descriptor = folder.resolve("coop1/descriptor");
        Seat before = SharedFolder.readDescriptor(descriptor).seat();

        terminal.succeeds("coop1", "coop init --id 1 --address none --new-node-key");

        Seat after = SharedFolder.readDescriptor(descriptor).seat();
        assertThat(after.nodeKey()).isNotEqualTo(before.nodeKey());
        assertThat(after.blockKey()).isNotEqualTo(before.blockKey());
    }

    @Test
    void andTheDoctorDoesNotAdviseToOverwriteIt() throws IOException {
        terminal.succeeds("coop1", found(1));
        terminal.succeeds("coop1", "coop init --id 1 --address none --new-node-key");
        NodeConfig config = NodeConfig.read(node(1).configFile());

        assertThat(new MachineChecks(config)
                        .keys(config.readGenesis().roster(), true)
                        .toString())
                .contains("they await", "the vote on 'roster replace'", ".retired", "Keep both files");
    }

    @Test
    void butNoneIfItsDescriptorCannotBeShared() throws IOException {
        byte[] before = Files.readAllBytes(node(1).keyFile());

        terminal.fails("coop1", "coop init --id 1 --address none --new-node-key --share @shared");

        assertThat(node(1).keyFile()).hasBinaryContent(before);
    }

    @Test
    void newKeysForTheNodeLeaveTheVoteWithAKeyThatIsKeptElsewhere() throws IOException {
        Path descriptor = folder.resolve("coop1/descriptor");
        Seat before = SharedFolder.readDescriptor(descriptor).seat();
        Files.delete(folder.resolve("coop1/keys/operator.key"));
        Files.delete(node(1).keyFile());

        assertThat(terminal.fails("coop1", "coop init --id 1 --address none")).contains("put that file back");
        terminal.succeeds("coop1", "coop init --id 1 --address none --new-node-key");

        Seat after = SharedFolder.readDescriptor(descriptor).seat();
        assertThat(after.nodeKey()).isNotEqualTo(before.nodeKey());
        assertThat(after.operatorKey()).isEqualTo(before.operatorKey());
    }

    @Test
    void aSeventeenthProposalDoesNotCloseTheFirstUnasked() throws IOException {
        share("members.csv", MEMBERS);
        for (int id = 0; id < 4; id++) {
            terminal.succeeds("coop" + id, found(id));
            start(id);
        }
        String asOperator = " --as operator --timeout 100";
        for (int proposal = 0; proposal < Proposal.MAX_OPEN_PER_OPERATOR; proposal++) {
            terminal.succeeds("coop1", "roster issue 0-98 " + (proposal + 1) + asOperator);
        }

        assertThat(terminal.fails("coop1", "roster issue 0-98 99" + asOperator)).contains("16 proposals open");
        terminal.succeeds("coop1", "roster withdraw 0" + asOperator);
        terminal.succeeds("coop1", "roster issue 0-98 99" + asOperator);
    }

    @Test
    void nothingIsFoundedOnAKeyThatNobodyIsProvedToHold() throws IOException {
        String unproved = new NewKey(
                        SigningKey.generate().publicKey(), NewKey.fromCode(ada).possession())
                .code();
        share("members.csv", MEMBERS + "Ada,0,%s,1,no\nBo,0,%s,1,no\nCy,9,%s,1,no\n".formatted(ada, unproved, ada));
        assertThat(terminal.fails("coop0", found(0)))
                .contains("line 3: the code does not prove", "line 4: no descriptor has the id '9'");
        share("members.csv", MEMBERS);

        Path file = folder.resolve("shared/3.descriptor");
        Candidate honest = SharedFolder.readDescriptor(file);
        HexFile.write(
                file, "", new Candidate(honest.seat(), BlsSecretKey.generate().provePossession())::encode);
        assertThat(terminal.fails("coop0", found(0))).contains("3.descriptor does not prove");

        Files.delete(file);
        terminal.succeeds("usurper", "coop init --share @shared --id 3 --address none");
        assertThat(terminal.fails("coop3", found(3))).contains("your descriptor is not among");
        terminal.succeeds("coop0", found(0));
    }

    /** A spreadsheet's plain "CSV" on Windows is not UTF-8. */
    @Test
    void aTextThatIsNotUtf8IsRefused() throws IOException {
        shareAdasSpace();
        Files.writeString(folder.resolve("shared/posts.csv"), "space,member,text\nBoard,Ada,Küche: 40 £\n", ISO_8859_1);

        assertThat(terminal.fails("coop0", found(0))).contains("posts.csv", "line 2: it is not UTF-8");
    }

    @Test
    void noSpaceIsFoundedWithoutItsAdmin() throws IOException {
        shareAdasSpace();
        share("roles.csv", "space,member,role\nBoard,Ada,member\n");

        assertThat(terminal.fails("coop0", found(0)))
                .contains("roles.csv", "line 2: spaces.csv makes that member the admin");
    }

    @Test
    void anEmptyLastCellClosesNoQuote() throws IOException {
        shareAdasSpace();
        share("posts.csv", "space,member,text\nBoard,Ada,\"One\nBoard,Ada,\"\"\n");
        assertThat(terminal.fails("coop0", found(0))).contains("line 2: a quoted cell never ends");

        share("posts.csv", "space,member,text\nBoard,Ada,\"One,\nand \"\"two\"\"\"\n");
        assertThat(terminal.succeeds("coop0", found(0))).contains("1 posts");
    }

    /** It would make the later rows, with their members' names, part of one post. */
    @Test
    void aQuoteThatIsNotClosedIsRefused() throws IOException {
        shareAdasSpace();
        share("posts.csv", "space,member,text\nBoard,Ada,\"One\nBoard,Ada,Two\n");
        assertThat(terminal.fails("coop0", found(0))).contains("line 2: a quoted cell never ends");

        share("posts.csv", "space,member,text\nBoard,Ada,\"One\nBoard,Ada,\"Two, and more\"\n");
        assertThat(terminal.fails("coop0", found(0))).contains("posts.csv");

        share("posts.csv", "space,member,text\nBoard,Ada,\"One,\nand two\"\r\n,,\r\n");
        assertThat(terminal.succeeds("coop0", found(0))).contains("1 posts");
    }

    private void shareAdasSpace() throws IOException {
        share("members.csv", MEMBERS + "Ada,0," + ada + ",5,no\n");
        share("spaces.csv", "space,open,admin\nBoard,no,Ada\n");
    }

    private String found(int id) {
        return "coop found @shared --api " + ports.api().get(id) + " --listen "
                + ports.peers().get(id);
    }

    private void share(String name, String text) throws IOException {
        Files.writeString(folder.resolve("shared").resolve(name), text);
    }

    private void start(int id) {
        running.add(Node.start(NodeConfig.read(node(id).configFile()), false));
    }

    private NodeFolder node(int id) {
        return new NodeFolder(folder.resolve("coop" + id).resolve("node"));
    }
}
