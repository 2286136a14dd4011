package coop.tidewater.cli;

import static coop.tidewater.cli.SevenCoops.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.disk.Folders;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Seven real nodes under load lose three disks at once, and are rescued as docs/OPERATING.md says. */
@Tag("long")
@Timeout(400)
class RescueTest {
    private static final int[] SURVIVORS = {0, 1, 2, 3};
    private static final int[] LOST = {4, 5, 6};

    private final Path folder;
    private final SevenCoops coops;
    private String plan = "";

    RescueTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        coops = new SevenCoops(folder);
    }

    @BeforeEach
    void start() throws Exception {
        coops.start(ALL);
        coops.startPaying();
        coops.awaitReceipts();
        coops.awaitReceipts();
    }

    @AfterEach
    void stop() {
        coops.close();
    }

    @Test
    void noReceiptIsLostAndFewerThanASupermajorityCanDoNothing() throws Exception {
        coops.kill(LOST);
        loseDisks(LOST);
        coops.start(LOST);
        coops.awaitStatus(4, status -> !status.isServing() && status.reason().contains("the others to move"));
        assertThat(coops.fails(0, step("offer", 0))).contains("another node is running");
        coops.kill(ALL);

        each("offer", 0, 1, 2, 3, 4, 5);
        Files.writeString(folder.resolve("rescue/6.offer"), "nonsense");
        assertThat(coops.fails(0, step("plan", 0))).contains("6.offer is passed over", "[6] have not offered");
        each("offer", 6);
        plan();
        assertThat(coops.fails(0, step("endorse", 0).replace(plan, Hash.ZERO.toString())))
                .contains("another hash");
        each("endorse", ALL);
        assertThat(coops.fails(0, step("lock", 0).replace(plan, Hash.ZERO.toString())))
                .contains("another hash");
        each("lock", ALL);
        assertThat(coops.fails(0, step("sign", 0).replace(plan, Hash.ZERO.toString())))
                .contains("another hash");
        each("sign", SURVIVORS);
        assertThat(coops.fails(0, step("finish", 0))).contains("only 4 have signed, and 5 are needed");
        each("sign", 4);
        // It starts from the genesis, in the epoch that it has given up.
        coops.start(4);
        coops.awaitStatus(4, status -> status.reason().contains("a seat in the roster"));
        coops.kill(4);
        each("finish", ALL);

        // Just a supermajority, one of which has lost its disk.
        coops.start(0, 1, 2, 3, 4);
        coops.awaitReceipts();
        coops.start(5, 6);
        coops.awaitBack(5);
        coops.awaitBack(6);
        coops.stopAndCheck(ALL);
        assertThat(coops.run(0, "roster show")).contains("Epoch 1 has 7 nodes").doesNotContain("proved to lie");
        coops.kill(0);
        assertThat(coops.fails(0, step("sign", 0))).contains("nothing was signed");
        assertThat(Commons.commandLine()
                        .execute("audit", coops.node(0).configFile().toString()))
                .isZero();
    }

    /** The survivors get the ledger of one that stopped early. So members hold receipts whose certificates no node has any more. */
    @Test
    void blocksThatOnlyTheEventLogsDecideAreSaved() throws Exception {
        coops.kill(0);
        coops.awaitReceipts();
        var newestBlock = new Encoder();
        Anchor.of(coops.newestReceipt().block()).encode(newestBlock);
        coops.kill(1, 2, 3, 4, 5, 6);
        loseDisks(LOST);
        for (int id : List.of(1, 2, 3)) {
            Folders.delete(coops.node(id).data().resolve("ledger"));
            String from = coops.node(0).data().resolve("ledger").toString();
            assertThat(new ProcessBuilder(
                                    "cp", "-R", from, coops.node(id).data().toString())
                            .start()
                            .waitFor())
                    .isZero();
        }

        each("offer", ALL);
        // A liar shows the certificate of a later block than any ledger has, and keeps the block.
        byte[] bare = new Encoder()
                .varint(0)
                .raw(newestBlock.toBytes())
                .varint(0)
                .varint(0)
                .toBytes();
        Files.write(
                folder.resolve("rescue/99.offer"),
                new Encoder()
                        .bytes(bare)
                        .bytes(new byte[0])
                        .raw(new byte[Signature.BYTES])
                        .toBytes());
        assertThat(plan()).containsPattern("saves [1-9]\\d* blocks");
        each("endorse", ALL);
        each("lock", ALL);
        each("sign", ALL);
        each("finish", ALL);
        coops.start(ALL);
        coops.awaitReceipts();
        coops.stopAndCheck(ALL);
    }

    private void loseDisks(int... ids) throws IOException {
        for (int id : ids) {
            Folders.delete(coops.node(id).data());
            Files.delete(coops.node(id).lastSigned().file());
        }
    }

    private String plan() {
        String said = coops.run(0, step("plan", 0)).strip();
        plan = said.substring(said.lastIndexOf(' ') + 1);
        return said;
    }

    private void each(String step, int... ids) {
        for (int id : ids) {
            coops.run(id, step(step, id));
        }
    }

    private String step(String name, int id) {
        return "rescue " + name + " " + coops.node(id).configFile() + " @rescue"
                + (List.of("offer", "plan").contains(name) ? "" : " --plan " + plan)
                + (name.equals("endorse") ? " --epoch 0" : "");
    }
}
