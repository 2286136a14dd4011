package coop.tidewater.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outsider who guesses all of a space's members right must not get its tree's hash. */
class SpaceSaltsTest {
    private static final long ADMIN = 0;
    private static final long GUEST = 1;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {Version.FIRST, Version.FIRST + 1, Version.FOURTH})
    void twoSpacesOfTheSameMembersDifferAndAnOldSaltIsOfNoUse(int version) {
        try (Ledger ledger = TinyNetwork.open(folder, version, SpaceSaltsTest::addTwins)) {
            TinyNetwork.perform(ledger, ADMIN, TinyNetwork.key("admin"), new Operation.Transfer(GUEST, 1));
            Hash first = hashOf(ledger, 0);
            assertThat(hashOf(ledger, 1)).isNotEqualTo(first);

            for (Operation change : List.of(new Operation.Invite(0, GUEST), new Operation.Expel(0, GUEST, false))) {
                assertThat(TinyNetwork.perform(ledger, ADMIN, TinyNetwork.key("admin"), change))
                        .isEqualTo(Verdict.DONE);
            }
            assertThat(hashOf(ledger, 0)).isNotEqualTo(first);
        }
    }

    @Test
    void aRightGuessAtEveryFoundingAccountIsNotEnough() {
        assertThat(Stream.of("founders", "outsider").map(who -> {
                    try (Ledger ledger = TinyNetwork.open(folder.resolve(who), Version.newest(), founding -> {
                        addTwins(founding);
                        founding.addSecret(who.getBytes(UTF_8));
                    })) {
                        return hashOf(ledger, 0);
                    }
                }))
                .doesNotHaveDuplicates();
    }

    private static void addTwins(Founding founding) {
        founding.addAccount(Account.member(TinyNetwork.key("admin").publicKey(), 0, 0));
        founding.addAccount(Account.member(TinyNetwork.key("guest").publicKey(), 0, 0));
        founding.grant(ADMIN, founding.addSpace("board", false), Role.ADMIN);
        founding.grant(ADMIN, founding.addSpace("board", false), Role.ADMIN);
    }

    private static Hash hashOf(Ledger ledger, long space) {
        var query = new Query.OfSpace(space);
        return ledger.read(query)
                .open(query)
                .orElseThrow()
                .tree()
                .orElseThrow()
                .page()
                .hash();
    }
}
