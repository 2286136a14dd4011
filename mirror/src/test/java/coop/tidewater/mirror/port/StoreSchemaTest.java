package coop.tidewater.mirror.port;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.Member;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreSchemaTest {
    @Test
    void twoOlderTillsWithOneFirstOrderStayApartAndTwoCopiesDoNot(@TempDir Path folder) throws IOException {
        SigningKey first = SigningKey.generate();

        assertThat(identityOf(folder.resolve("first"), first))
                .isEqualTo(identityOf(folder.resolve("copy"), first))
                .isNotEqualTo(identityOf(folder.resolve("second"), SigningKey.generate()));
    }

    private static long identityOf(Path file, SigningKey key) throws IOException {
        Action paid = new Member(Hash.ZERO, 0, key, 1).sign(new Operation.Transfer(1, 25));
        try (var older = new SharedCommits(file)) {
            older.await(() -> {
                older.execute("create table network (id)");
                older.execute("create table operations (key primary key, request, action, opening, ending, receipt)");
                older.execute("create table newest_receipts (signer, time)");
                older.execute("create table unfiled (signer, position, time, payee, amount)");
                older.update("insert into network values (?)", Hash.ZERO.bytes());
                return older.update(
                        "insert into operations values ('order-17', ?, ?, null, null, null)",
                        Hash.ZERO.bytes(),
                        paid.bytes());
            });
        }
        try (var store = new SqliteKeys(file, Hash.ZERO, Set.of(0L))) {
            return store.identity();
        }
    }
}
