package coop.tidewater.migrate;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.migrate.v1.ledger.rules.OldAccesses;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.access.Forecast;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seeded votes and changes of keys do under version 1's own rules what today's clients forecast for that version. */
class OldForecastsTest {
    private static final int ACCOUNTS = 4;
    private static final List<PublicKey> KEYS = IntStream.range(0, 40)
            .mapToObj(each -> TinyNetwork.key("key " + each).publicKey())
            .toList();
    private static final List<String> NAMES = List.of("Rent", "rent", "Dues");

    private final Random random = new Random(1);
    private final Set<Forecast.When> seen = EnumSet.noneOf(Forecast.When.class);
    private OldAccesses old;
    private long timeMillis;

    @Test
    void eachForecastComesTrue() {
        for (int life = 0; life < 200; life++) {
            old = new OldAccesses(KEYS.subList(0, ACCOUNTS));
            IntStream.range(0, 150).forEach(_ -> step());
        }

        assertThat(seen).contains(Forecast.When.values());
    }

    private void step() {
        if (random.nextInt(12) == 0) {
            timeMillis += Duration.ofHours(random.nextInt(100)).toMillis();
            old.collect(random.nextInt(ACCOUNTS), timeMillis);
        }
        var electorate = new Electorate(number -> Optional.of(account(number)), timeMillis, Version.FIRST);
        long signer = random.nextInt(ACCOUNTS);
        PublicKey key = oneOf(electorate.accessOf(signer).keys());
        Operation.OfAccess change = anyChange(electorate, random.nextBoolean() ? signer : random.nextInt(ACCOUNTS));
        if (Standing.ofKey(signer, account(signer), key, change, timeMillis, Version.FIRST) != Standing.OPEN) {
            return;
        }
        Forecast forecast = Forecast.of(electorate, signer, key, change);
        var bytes = new Encoder();
        change.encode(bytes);

        assertThat(forecast.verdict().name())
                .as("%d: %s on %s", signer, change, forecast.before())
                .isEqualTo(old.perform(signer, key, bytes.toBytes(), timeMillis));
        assertThat(forecast.next())
                .as("%d: %s on %s", signer, change, forecast.before())
                .isEqualTo(Account.decode(new Decoder(old.recordAt(change.ward(signer), timeMillis)))
                        .accessAt(timeMillis));
        seen.add(forecast.when());
    }

    private Operation.OfAccess anyChange(Electorate electorate, long ward) {
        Access access = electorate.accessOf(ward);
        Motion motion = access.votes().isEmpty() || random.nextBoolean()
                ? anyMotion(electorate, ward)
                : oneOf(access.votes()).motion();
        return switch (random.nextInt(12)) {
            case 0 -> new Operation.AddKey(unproved(oneOf(KEYS)));
            case 1 -> new Operation.RotateKey(unproved(oneOf(KEYS)));
            default ->
                motion instanceof Motion.KeepOnly(PublicKey kept)
                        ? new Operation.Recover(ward, unproved(kept))
                        : new Operation.Vote(ward, motion);
        };
    }

    private Motion anyMotion(Electorate electorate, long ward) {
        PublicKey key = oneOf(electorate
                .accessOf(random.nextInt(4) == 0 ? random.nextInt(ACCOUNTS) : ward)
                .keys());
        return switch (random.nextInt(10)) {
            case 0 -> new Motion.KeepOnly(random.nextBoolean() ? key : oneOf(KEYS));
            case 1 -> new Motion.Revoke(key);
            case 2 -> new Motion.Appoint(anyBoard(electorate, ward));
            case 3, 4, 5 -> new Motion.Grant(new Mandate.Monthly(key, oneOf(NAMES), 0, 50, 0));
            case 6 -> new Motion.Cancel(oneOf(NAMES));
            default -> random.nextInt(6) == 0 ? Motion.HALT : new Motion.Withdraw();
        };
    }

    private Board anyBoard(Electorate electorate, long ward) {
        List<Board.Trustee> trustees = random.longs(0, ACCOUNTS)
                .filter(other -> other != ward)
                .distinct()
                .limit(random.nextInt(2, ACCOUNTS))
                .sorted()
                .mapToObj(other -> new Board.Trustee(
                        other, oneOf(electorate.accessOf(other).keys())))
                .toList();
        if (trustees.stream().map(Board.Trustee::key).distinct().count() < trustees.size()) {
            return Board.NONE;
        }
        return random.nextInt(3) == 0
                ? Board.ofOfficers(trustees, 2)
                : Board.ofGuardians(trustees, 2, Duration.ofDays(3));
    }

    private Account account(long number) {
        return Account.decode(new Decoder(old.recordOf(number)));
    }

    private <T> T oneOf(List<T> some) {
        return some.get(random.nextInt(some.size()));
    }

    private static NewKey unproved(PublicKey key) {
        return new NewKey(key, Signature.of(new byte[Signature.BYTES]));
    }
}
