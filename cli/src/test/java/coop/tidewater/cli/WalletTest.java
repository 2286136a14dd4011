package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.PendingFile;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.WholeFile;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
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
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands that use one folder at the same time. */
@Timeout(120)
class WalletTest {
    @Test
    void aNewKeyReplacesNone(@TempDir Path folder) throws Exception {
        var wallet = new Wallet(folder);
        var together = new CyclicBarrier(2);
        try (var commands = Executors.newFixedThreadPool(2)) {
            for (int round = 0; round < 50; round++) {
                String name = "dana" + round;
                Callable<Optional<PublicKey>> make = () -> {
                    together.await();
                    try {
                        return Optional.of(wallet.newKey(name).secret().publicKey());
                    } catch (CommandException taken) {
                        return Optional.empty();
                    }
                };
                assertThat(commands.invokeAll(Collections.nCopies(2, make)).stream()
                                .map(Future::resultNow)
                                .flatMap(Optional::stream))
                        .containsExactly(wallet.key(name).secret().publicKey());
            }
        }
    }

    @Test
    void ofEqualActionsThatAreSignedTogetherOneIsKeptAndItIsNotForgotten(@TempDir Path folder) throws Exception {
        var wallet = new Wallet(folder);
        wallet.save(new Wallet.Network(Hash.ZERO, wallet.endpoints(List.of("127.0.0.1:1"))));
        SigningKey key = SigningKey.generate();
        var block = new CertifiedHeader(
                new BlockHeader(
                        1, 0, 0, 50, 50, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Optional.empty()),
                new Certificate(
                        BitSet.valueOf(new long[] {1}),
                        NodeKeys.generate().blockKey().sign(Hash.ZERO)));
        var numbers = new AtomicLong();
        var together = new CyclicBarrier(2);
        try (var commands = Executors.newFixedThreadPool(2)) {
            for (int round = 1; round <= 50; round++) {
                var payment = new Operation.Transfer(1, round);
                Callable<Optional<PendingFile>> keep = () -> {
                    Action action = Action.sign(Hash.ZERO, 0, key, numbers.getAndIncrement(), payment);
                    together.await();
                    return PendingFile.keepAfter(
                            List.of(), Optional.empty(), wallet, action, each -> PendingFile.asksFor(each, payment));
                };
                List<PendingFile> kept = commands.invokeAll(Collections.nCopies(2, keep)).stream()
                        .map(Future::resultNow)
                        .flatMap(Optional::stream)
                        .toList();
                assertThat(kept).hasSize(1);
                PendingFile file = kept.getFirst();
                var inclusion = new Inclusion(file.action().id(), round, Outcome.DONE, List.of());
                file.close(Optional.of(new Receipt(inclusion, block)));
                assertThat(file.path()).exists();
                assertThat(PendingFile.lastDone(wallet, 0, payment)
                                .map(PendingFile.Receipted::file)
                                .map(PendingFile::path))
                        .contains(file.path());
                // Nor does a command that looked before it was kept get to keep a second.
                Action late = Action.sign(Hash.ZERO, 0, key, numbers.getAndIncrement(), payment);
                assertThat(PendingFile.keepAfter(
                                List.of(), Optional.empty(), wallet, late, each -> PendingFile.asksFor(each, payment)))
                        .isEmpty();
            }
        }
    }

    @Test
    void anUpgradeThatIsProposedAgainIsEqualThoughItsTimeHasMoved() {
        Action first = Action.sign(
                Hash.ZERO, 0, SigningKey.generate(), 0, new Operation.Propose(new Change.Upgrade(2, 1_000)));
        assertThat(PendingFile.asksFor(first, new Operation.Propose(new Change.Upgrade(2, 2_000))))
                .isTrue();
        assertThat(PendingFile.asksFor(first, new Operation.Propose(new Change.Upgrade(3, 1_000))))
                .isFalse();
    }

    @Test
    void aFileBehindALinkThatLeadsNowhereYetIsWrittenWholeOrNotAtAll(@TempDir Path books) throws IOException {
        Path link = Files.createSymbolicLink(books.resolve("link.csv"), Path.of("may.csv"));
        assertThatThrownBy(() -> WholeFile.write(link, draft -> {
                    Files.writeString(draft, "half");
                    throw new IOException("no node has the rest");
                }))
                .hasMessageContaining("the rest");
        assertThat(books.resolve("may.csv")).doesNotExist();

        WholeFile.write(link, "whole");
        assertThat(link).isSymbolicLink().hasContent("whole");
    }
}
