package coop.tidewater.migrate.v1.ledger.rules;

import coop.tidewater.migrate.v1.protocol.access.Collected;
import coop.tidewater.migrate.v1.protocol.access.Mandate;
import coop.tidewater.migrate.v1.protocol.access.Motion;
import coop.tidewater.migrate.v1.protocol.action.Operation;
import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.migrate.v1.protocol.state.Coop;
import coop.tidewater.migrate.v1.protocol.state.Governance;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Version 1's own rules of keys and votes, over a few accounts in memory. Operations go in, and records come out, as bytes. */
public final class OldAccesses {
    private record Table<T>(List<T> all) implements Records.Array<T> {
        @Override
        public Optional<T> get(long number) {
            return all.stream().skip(number).findFirst();
        }

        @Override
        public void set(long number, T record) {
            all.set((int) number, record);
        }

        @Override
        public long add(T record) {
            all.add(record);
            return all.size() - 1L;
        }
    }

    private final Table<Account> accounts = new Table<>(new ArrayList<>());
    private final Records records;

    public OldAccesses(List<PublicKey> keys) {
        keys.forEach(key -> accounts.add(Account.member(key, 0, 0)));
        Map<String, Object> parts = Map.of(
                "accounts", accounts,
                "coops", new Table<>(new ArrayList<>(List.of(Coop.NEW))),
                "governance", new Governance(null, 0, List.of(), 0, List.of(), List.of(), 0, 0, null));
        this.records = (Records) Proxy.newProxyInstance(
                Records.class.getClassLoader(),
                new Class<?>[] {Records.class},
                (_, method, _) -> parts.get(method.getName()));
    }

    public byte[] recordOf(long account) {
        return encoded(accounts.get(account).orElseThrow());
    }

    /** With any motion carried out whose time has come. */
    public byte[] recordAt(long number, long timeMillis) {
        Account account = accounts.get(number).orElseThrow();
        return encoded(account.withAccess(account.accessAt(timeMillis)));
    }

    private static byte[] encoded(Account account) {
        var out = new Encoder();
        account.encode(out);
        return out.toBytes();
    }

    /** As if its first rent were collected. */
    public void collect(long payer, long timeMillis) {
        Account account = accounts.get(payer).orElseThrow();
        if (account.accessAt(timeMillis).mandates().stream().findFirst().orElse(null) instanceof Mandate.Monthly rent) {
            Collected collected = account.collected().with(rent, timeMillis);
            accounts.set(payer, account.withCollected(collected));
        }
    }

    /** Gives the verdict's name. */
    public String perform(long signer, PublicKey key, byte[] operation, long timeMillis) {
        var rules = new AccessRules(records, new Meter(records, timeMillis), timeMillis);
        var acting = new ActingAccount(signer, accounts.get(signer).orElseThrow(), key);
        rules.settle(acting);
        var verdict = switch (Operation.decode(new Decoder(operation))) {
            case Operation.AddKey added -> rules.addKey(acting, added.newKey().key());
            case Operation.RotateKey next ->
                rules.rotateKey(acting, next.newKey().key());
            case Operation.Vote vote -> rules.vote(acting, vote.account(), vote.motion());
            case Operation.Recover asked ->
                rules.vote(
                        acting,
                        asked.account(),
                        new Motion.KeepOnly(asked.newKey().key()));
            default -> throw new IllegalArgumentException("it changes no access");
        };
        return verdict.name();
    }
}
