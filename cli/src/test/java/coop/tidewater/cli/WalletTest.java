package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.crypto.PublicKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
