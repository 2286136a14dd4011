package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.log.EventLog;
import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Start;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each way of setting a node up wrongly gets an error that says what to put right. */
class SetupTest {
    private TestNetwork network;
    private NodeFolder node;

    @BeforeEach
    void found(@TempDir Path folder) throws IOException {
        network = new TestNetwork(folder, 4);
        node = network.node(0);
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id = 0      |                          | id is not set
            id = 0      | id = zero                | line 1: id: zero is not a whole number from 0 to 65535
            id = 0      | id                       | line 1: expected name = value
            id = 0      | id = 1                   | belongs to node 0 of network
            data = data | keys = other             | line 5: keys is set twice
            ^api.*      | api = localhost          | api: localhost is not of the form host:port
            ^api.*      | api = localhost:70000    | 70000 is not a whole number from 1 to 65535
            \\z         | lisen = localhost:1      | line 9: there is no setting called lisen
            \\z         | checking = loud          | loud is not one of
            \\z         | dial-from = somewhere    | dial-from:
            ^genesis.*  | genesis = nowhere        | nowhere: there is no such file
            ^genesis.*  | genesis = node.conf      | node.conf is not a genesis
            ^keys.*     | keys = node.conf         | node-key is not set
            ^data.*     | data = node.conf         | a file of that name is in the way
            ^founding.* | founding-state = nowhere | nowhere
            """)
    void aBadConfiguration(String line, String replacement, String error) throws IOException {
        String text = Files.readString(node.configFile());
        Files.writeString(node.configFile(), text.replaceFirst("(?m)" + line, replacement == null ? "" : replacement));
        assertRefused(error);
    }

    @Test
    void aPortInUse() throws IOException {
        NodeConfig config = NodeConfig.read(node.configFile());
        for (Address address : List.of(config.api(), config.listen())) {
            try (var _ = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
                assertRefused(address.toString(), "in use");
            }
        }
        start().close();
    }

    @Test
    void aFolderThatAnotherNodeHasLocked() throws IOException {
        try (var _ = start()) {
            assertRefused("another node is running");
            network.start(0);
            assertThat(network.awaitExit(0)).isEqualTo(1);
            assertThat(network.outputOf(0)).contains("another node is running").doesNotContain("\tat ");
        }
    }

    /** As in a folder of keys that takes no new files. Its operator may well try again without the option. */
    @Test
    void aRollbackThatCannotBeNotedBesideTheKeyIsStillNotedWithTheData() throws IOException {
        NodeConfig config = NodeConfig.read(node.configFile());
        Path note = Path.of(node.lastSigned().file().toString().replace(".signed", ".restored.signed"));
        Files.createDirectory(note);

        Throwable refusal = catchThrowable(() -> Node.start(config, true));

        try (var data = DataFolder.open(node.data(), config.readGenesis().hash(), 0)) {
            assertThat(data.origin()).isEqualTo(DataFolder.Origin.RESTORED);
        }
        assertThat(refusal).isInstanceOf(SetupException.class).hasMessageContaining("note the rollback in " + note);
    }

    /** The node may change over to newer keys before it signs, and their file is as old. */
    @Test
    void aRollbackThatIsNotedBesideTheKeyIsNotedInTheNextDataFolderToo() throws IOException {
        node.lastSigned().doubt();

        start().close();

        Hash hash = NodeConfig.read(node.configFile()).readGenesis().hash();
        try (var data = DataFolder.open(node.data(), hash, 0)) {
            assertThat(data.origin()).isEqualTo(DataFolder.Origin.RESTORED);
        }
    }

    /** Nothing else would take an erased text out of it. */
    @Test
    void whatAKilledAuditHasLeftIsDeleted() throws IOException {
        Path scratch = Files.createDirectories(node.data().resolve("scratch"));
        Files.writeString(scratch.resolve("000007.sst"), "a text");

        start().close();

        assertThat(scratch).doesNotExist();
    }

    @Test
    void aFolderThatHasReachedALaterVersion() throws IOException {
        Files.writeString(node.data().resolve("version"), "99\n");
        assertRefused("Install a release", "protocol 99");
    }

    @Test
    void aFolderWhoseVersionIsDamaged() throws IOException {
        Files.writeString(node.data().resolve("version"), "\0\0");
        assertRefused("version is damaged", "delete it");
    }

    @Test
    void aFolderWithEventsButNoOwner() throws IOException {
        Files.createDirectories(node.data().resolve("events"));
        Files.delete(node.data().resolve("owner"));
        assertRefused("no owner file");
    }

    @Test
    void aFolderOfAnotherNetwork() {
        assertThatThrownBy(() -> DataFolder.open(node.data(), Hash.ZERO, 0))
                .hasMessageContaining("belongs to node 0 of network " + network.genesis.hash());
    }

    @Test
    void keysInsideTheDataFolder() throws IOException {
        Files.writeString(node.configFile(), Files.readString(node.configFile()).replace("node.key", "data/node.key"));
        assertRefused("outside the data folder");
    }

    @Test
    void onlyAFoundedFolderOrOneWithAnOwnEventIsOriginal(@TempDir Path empty) throws IOException {
        try (var data = DataFolder.open(empty, network.genesis.hash(), 0)) {
            assertThat(data.origin().remembers(false)).isFalse();
        }
        try (var data = DataFolder.open(node.data(), network.genesis.hash(), 0)) {
            assertThat(data.origin().remembers(false)).isTrue();
            data.declare(DataFolder.Origin.RESTORED);
            assertThat(data.origin().remembers(true)).isFalse();
            data.declare(DataFolder.Origin.CONTINUED);
            assertThat(data.origin().remembers(true)).isTrue();
            assertThat(data.origin().remembers(false)).isFalse();
        }
    }

    /** Its ledger is the founding state again. It would take epoch 0 for one in which it has signed nothing, and tell its peers so. */
    @Test
    void aLedgerThatIsOlderThanTheLogsFirstEpochIsInAnEpochThatTheNodeHasForgotten() throws Exception {
        assertThat(startAfterSigningIn(1).greeting.isWitness()).isFalse();
    }

    /** A crash may take the block that ended the epoch, and the node be needed to certify it again. */
    @Test
    void butNotOneThatTheLogReachesBackTo() throws Exception {
        assertThat(startAfterSigningIn(0, 1).greeting.isWitness()).isTrue();
    }

    /** The rescue needs its signers, and this one has no seat before the restart. */
    @Test
    void norOneThatIsBehindARestartWhichTheNodeHasLocked() throws Exception {
        node.lastSigned().prepareRestartAt(2, Hash.ZERO);

        assertThat(startAfterSigningIn(1).start.firstRememberedEpoch()).isLessThanOrEqualTo(2);
    }

    private record Started(Start start, Message.Status greeting) {}

    private Started startAfterSigningIn(long... signedEpochs) throws Exception {
        Hash hash = network.genesis.hash();
        SigningKey key = NodeKeys.read(node.keyFile()).nodeKey();
        try (var disk = new FolderDisk(node.data().resolve("events"))) {
            EventLog log = EventLog.open(disk, hash, EventLog.SEGMENT_BYTES, new Random(1), _ -> {});
            for (long epoch : signedEpochs) {
                log.append(
                        Event.create(
                                hash,
                                new EpochId(epoch, hash),
                                new Slot(0, 0, 0),
                                List.of(),
                                1,
                                Payload.EMPTY,
                                own -> key.sign(own.bytes())),
                        true);
            }
            log.sync();
        }
        var started = new CompletableFuture<Started>();
        var meetsAPeer = new Tap() {
            @Override
            public Effects effects(Parts real) {
                real.post()
                        .accept(replica -> replica.connected(
                                1, real.start().roster().seat(1).nodeKey()));
                return (Effects) Proxy.newProxyInstance(
                        Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, method, arguments) -> {
                            if (method.getName().equals("send") && arguments[1] instanceof Message.Status status) {
                                started.complete(new Started(real.start(), status));
                            }
                            return method.invoke(real.effects(), arguments);
                        });
            }
        };
        try (Node _ = Node.start(NodeConfig.read(node.configFile()), false, meetsAPeer)) {
            return started.get(1, TimeUnit.MINUTES);
        }
    }

    private Node start() {
        return Node.start(NodeConfig.read(node.configFile()), false);
    }

    private void assertRefused(String... error) {
        assertThatThrownBy(this::start).isInstanceOf(SetupException.class).hasMessageContainingAll(error);
    }
}
