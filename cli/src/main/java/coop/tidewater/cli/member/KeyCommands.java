package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Member;
import coop.tidewater.client.closed.Succession;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "key", description = "Make, list and change keys.")
public final class KeyCommands {
    static final String DEVICE_HELP =
            "The link that a device's page shows, a key's code, or the name of a key of yours.";

    @Command(name = "new", description = "Make a key. A steward can then enrol it by its code.")
    void create(@Mixin Home home, @Parameters(paramLabel = "NAME") String name) throws IOException {
        home.say("The code of " + name + ", which is no secret, is "
                + NewKey.forEnrolment(home.wallet().newKey(name).secret()).code());
        home.requireWritten();
    }

    @Command(name = "code", description = "Show a key's code, which proves that you hold it.")
    void code(
            @Mixin Home home,
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--for",
                            paramLabel = "ACCOUNT",
                            description = "To act for this account, instead of for a new one.")
                    @Nullable
                    String account) {
        SigningKey secret = home.wallet().key(name).secret();
        NewKey key = account == null
                ? NewKey.forEnrolment(secret)
                : NewKey.forRotation(secret, home.wallet().account(account));
        home.tell(key.code(), json -> json.put("code", key.code()));
        home.requireWritten();
    }

    @Command(name = "list", description = "List your keys: name, account, public key.")
    void list(@Mixin Home home) throws IOException {
        home.beginList("keys");
        for (Wallet.Key key : home.wallet().keys()) {
            home.item(
                    "%-12s %-10s %s"
                            .formatted(
                                    key.name(),
                                    key.account().map(AccountName::of).orElse("-"),
                                    key.secret().publicKey()),
                    json -> json.put("name", key.name())
                            .put("account", key.account().map(AccountName::of).orElse(null))
                            .put("key", key.secret().publicKey().toString()));
        }
    }

    @Command(name = "link", description = "Note the account that a steward has opened for a key of yours.")
    void link(
            @Mixin Online online,
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "ACCOUNT") String account)
            throws IOException {
        Wallet wallet = online.home().wallet();
        try (Session session = online.open()) {
            Member member = session.client()
                    .member(wallet.account(account), wallet.key(name).secret())
                    .join();
            wallet.link(wallet.key(name), member.account());
            online.home().say("The key " + name + " speaks for " + AccountName.of(member.account()) + ".");
            if (!HandOver.takeOver(online.home(), session, wallet.key(name), Optional.empty())) {
                online.home().warn("keep the account's earlier keys until 'commons key hand-over' has succeeded");
            }
        }
    }

    @Command(
            name = "add",
            description = "Let another device act for your account. 'commons access revoke' removes one.")
    void add(
            @Mixin Acting acting,
            @Mixin HandOver handOver,
            @Parameters(paramLabel = "KEY", description = DEVICE_HELP) String key)
            throws IOException {
        long account = acting.signersAccount();
        NewKey added = acting.wallet().keyFor(account, key);
        acting.perform(
                session -> {
                    handOver.prepare(
                            acting,
                            session,
                            keys -> Stream.concat(keys.stream(), Stream.of(added.key()))
                                    .toList(),
                            "added");
                    return new Operation.AddKey(added);
                },
                _ -> acting.linkIfHere(key, account));
    }

    @Command(
            name = "hand-over",
            description = {
                "Let your account's other keys read all the closed spaces and sealed references that this one can.",
                "It first takes over what the account's other keys in this folder open, even those that have been removed."
            })
    void handOver(
            @Mixin Acting acting,
            @Option(
                            names = "--from",
                            paramLabel = "KEY",
                            description = "Take over from this earlier key too. Copy its file into the folder's keys/.")
                    @Nullable
                    String former,
            @Option(
                            names = "--to",
                            paramLabel = "KEY",
                            description =
                                    "Hand over to this key too, before officers or guardians put it in this one's place. "
                                            + DEVICE_HELP)
                    @Nullable
                    String successor)
            throws IOException {
        acting.requirePlain("a hand-over");
        Wallet wallet = acting.wallet();
        Wallet.Key key = acting.key();
        long account = acting.signersAccount();
        Optional<Wallet.Key> named = Optional.ofNullable(former).map(wallet::key);
        Optional<PublicKey> next = Optional.ofNullable(successor)
                .map(name -> wallet.keyFor(account, name).key());
        try (Session session = acting.open()) {
            Access access = session.access(account);
            if (!access.empowers(key.secret().publicKey())) {
                throw new CommandException("this key cannot act for the account now. Keep it, and once another can, run"
                        + " 'commons key hand-over --from " + key.name() + "' with that one");
            }
            boolean isDone = HandOver.takeOver(acting.home(), session, key, named);
            Succession succession = session.succession(key, true);
            isDone &= session.keepKeys(() -> next.ifPresent(succession::handOverForGood));
            for (PublicKey heir : access.keys()) {
                if (access.keeps(heir) && !heir.equals(key.secret().publicKey())) {
                    isDone &= session.keepKeys(() -> succession.handOver(heir));
                }
            }
            if (!isDone) {
                throw new CommandException("not all was handed over. Repeat the command later or with another --node");
            }
            acting.home().say("Your other keys read all that this one can.");
        }
    }

    @Command(
            name = "rotate",
            description =
                    "Replace your key by a new one. The old one stops working. Other keys and monthly payments stay, even a thief's: against a thief, use 'commons access recover'.")
    void rotate(
            @Mixin Acting acting,
            @Mixin HandOver handOver,
            @Parameters(paramLabel = "KEY", description = DEVICE_HELP) String key)
            throws IOException {
        new Rotation(acting, key, acting.wallet().keyFor(acting.signersAccount(), key), handOver).perform();
    }
}
