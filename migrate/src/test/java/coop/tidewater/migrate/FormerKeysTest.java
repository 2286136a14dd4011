package coop.tidewater.migrate;

import static coop.tidewater.migrate.TinyNetwork.key;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Account;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FormerKeysTest {
    /** A limit in the guarantees: the member's record is all that version 1 kept of an account that was opened with one key and rotated to another. */
    @Test
    void aKeyThatLeftUnderVersion1CanOpenASecondAccount(@TempDir Path folder) {
        try (Ledger ledger = TinyNetwork.open(folder, Version.FIRST, founding -> {
            founding.addAccount(Account.steward(key("steward").publicKey(), 0, 0));
            founding.addAccount(Account.member(key("second").publicKey(), 0, 0));
        })) {
            var again = new Operation.Enrol(NewKey.forEnrolment(key("first")));

            assertThat(TinyNetwork.perform(ledger, 0, key("steward"), again)).isEqualTo(Verdict.DONE);
        }
    }
}
