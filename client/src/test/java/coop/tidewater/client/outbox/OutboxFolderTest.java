package coop.tidewater.client.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutboxFolderTest {
    private static final Hash STORED_NETWORK =
            Hash.fromHex("5ee70c1abef38cc1d46fc0dac61f9bd818007de14caaa59e87d2696239c74ad1");

    @Test
    void ofEqualActionsThatAreSignedTogetherOneIsKeptAndItIsNotForgotten(@TempDir Path path) throws Exception {
        var folder = new OutboxFolder(path, Hash.ZERO);
        SigningKey key = SigningKey.generate();
        var block = new CertifiedHeader(
                new BlockHeader(
                        1, 0, 0, 50, 50, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Optional.empty()),
                new Certificate(
                        BitSet.valueOf(new long[] {1}), BlsSecretKey.generate().sign(Hash.ZERO)));
        var numbers = new AtomicLong();
        var together = new CyclicBarrier(2);
        try (var commands = Executors.newFixedThreadPool(2)) {
            for (int round = 1; round <= 50; round++) {
                var payment = new Operation.Transfer(1, round);
                Callable<Optional<Action>> keep = () -> {
                    Action action = Action.sign(Hash.ZERO, 0, key, numbers.getAndIncrement(), payment);
                    together.await();
                    return keepFirst(folder, action) ? Optional.of(action) : Optional.empty();
                };
                List<Action> kept = commands.invokeAll(Collections.nCopies(2, keep)).stream()
                        .flatMap(each -> each.resultNow().stream())
                        .toList();
                assertThat(kept).hasSize(1);
                Action action = kept.getFirst();
                var inclusion = new Inclusion(action.id(), round, Outcome.DONE, List.of());
                folder.close(action, Optional.of(new Sent(action, new Receipt(inclusion, block), false)));
                assertThat(folder.fileOf(action)).exists();
                assertThat(folder.lastDone(0, payment).map(Sent::action).map(folder::fileOf))
                        .contains(folder.fileOf(action));
                // Nor does a command that looked before it was kept get to keep a second.
                assertThat(keepFirst(folder, Action.sign(Hash.ZERO, 0, key, numbers.getAndIncrement(), payment)))
                        .isFalse();
            }
        }
    }

    @Test
    void aFolderOfVersion4StillKnowsItsPaymentsInAnySpelling(@TempDir Path path) throws IOException {
        copyFolderOfVersion4(path);
        // Another network's client must not take them for its own.
        var another = new OutboxFolder(path, Hash.ZERO);
        another.refileOlderPayments(0, new Operation.Transfer(3, 3));
        var folder = new OutboxFolder(path, STORED_NETWORK);
        folder.refileOlderPayments(0, new Operation.Transfer(3, 3));

        long position = 5;
        for (Operation repeat : List.of(
                new Operation.Transfer(3, 1),
                new Operation.Transfer(3, 2, "Eggs"),
                new Operation.Transfer(2, 10, "no. 7"),
                new Operation.Transfer(1, 11, "rent"),
                new Operation.PayRequest(3, 4, "milk", 0))) {
            assertThat(folder.lastDone(0, repeat).map(done -> done.receipt().position()))
                    .contains(position++);
            assertThat(another.lastDone(0, repeat)).isEmpty();
        }
        assertThat(folder.pending(action -> folder.asksFor(action, new Operation.Transfer(2, 12, "no. 7"))))
                .hasSize(1);
        assertThat(folder.lastDone(0, new Operation.Transfer(3, 3))).isEmpty();
    }

    @Test
    void whatVersion4PaysFromTheFolderLaterIsKnownToo(@TempDir Path path) throws IOException {
        var folder = new OutboxFolder(path, STORED_NETWORK);
        var payment = new Operation.Transfer(3, 2, "Eggs");
        folder.refileOlderPayments(0, payment);
        copyFolderOfVersion4(path);

        folder.refileOlderPayments(0, payment);

        assertThat(folder.lastDone(0, payment)).isPresent();
    }

    @Test
    void aDamagedFileOfVersion4StopsOnlyItsOwnPayment(@TempDir Path path) throws IOException {
        copyFolderOfVersion4(path);
        try (var files = Files.newDirectoryStream(path.resolve("closed"), "*.last")) {
            for (Path file : files) {
                Files.writeString(file, "0");
            }
        }
        var folder = new OutboxFolder(path, STORED_NETWORK);

        folder.refileOlderPayments(0, new Operation.Transfer(3, 3));

        assertThatThrownBy(() -> folder.refileOlderPayments(0, new Operation.Transfer(3, 1)))
                .hasMessageContaining("is damaged");
    }

    private static void copyFolderOfVersion4(Path into) throws IOException {
        Path stored = Path.of("../migrate/fixtures/outboxes-4/java");
        try (Stream<Path> files = Files.walk(stored)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path copy = into.resolve(stored.relativize(file));
                Files.createDirectories(copy.resolveSibling(""));
                Files.copy(file, copy);
            }
        }
    }

    private static boolean keepFirst(OutboxFolder folder, Action action) throws IOException {
        return folder.keepAfter(
                List.of(), Optional.empty(), action, each -> Intention.asksFor(each, action.operation()));
    }

    @Test
    void anUpgradeThatIsProposedAgainIsEqualThoughItsTimeHasMoved() {
        Action first = Action.sign(
                Hash.ZERO, 0, SigningKey.generate(), 0, new Operation.Propose(new Change.Upgrade(2, 1_000)));
        assertThat(Intention.asksFor(first, new Operation.Propose(new Change.Upgrade(2, 2_000))))
                .isTrue();
        assertThat(Intention.asksFor(first, new Operation.Propose(new Change.Upgrade(3, 1_000))))
                .isFalse();
    }
}
