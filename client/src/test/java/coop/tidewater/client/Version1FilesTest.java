package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.CheckedItem;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class Version1FilesTest {
    private final Properties files = new Properties();

    @BeforeEach
    void load() throws IOException {
        try (var in = Version1FilesTest.class.getResourceAsStream("/version-1.properties")) {
            files.load(in);
        }
    }

    @Test
    void aReceiptFromAfterAChangeOfRosterStillVerifies() {
        Roster signers = ReceiptFile.fromBytes(bytes("receipt")).verify(hash("receiptNetwork"));

        assertThat(signers.version()).isEqualTo(Version.FIRST);
        assertThat(signers.epoch()).isOne();
    }

    @Test
    void evidenceStillVerifiesWithTheSameBytesAndHash() {
        for (String lie : List.of("fork", "forgery")) {
            assertThat(evidence(lie).verify(hash("evidenceNetwork")).id()).isZero();
            assertThat(evidence(lie).bytes()).isEqualTo(bytes(lie));
        }
        var body = new BlockBody(
                List.of(evidence("fork").evidence(), evidence("forgery").evidence()), List.of());
        assertThat(BlockBody.hashOf(body.bytes())).isEqualTo(hash("bodyHash"));
    }

    @Test
    void aNodeThatCarriedAnOldProofIsNoForger() {
        assertThatThrownBy(() -> evidence("slander").verify(hash("evidenceNetwork")))
                .isInstanceOf(UnprovedException.class);
    }

    @Test
    void oldProofsConvictNobodyUnderTheNewVersion() {
        List<Seat> seats = evidence("fork").lineage().genesis().roster().seats();
        Committee now = Committee.first(hash("evidenceNetwork"), new Roster(0, Version.SECOND, seats));

        assertThat(List.of("fork", "forgery"))
                .noneMatch(lie -> evidence(lie).evidence().holds(now));
        assertThat(CheckedItem.of(new Item(bytes("forkAsItem")), now)).isNotInstanceOf(CheckedItem.ProvenFork.class);
    }

    private EvidenceFile evidence(String name) {
        return EvidenceFile.fromBytes(bytes(name));
    }

    private Hash hash(String name) {
        return Hash.fromBytes(bytes(name));
    }

    private byte[] bytes(String name) {
        return HexFormat.of().parseHex(files.getProperty(name));
    }
}
