package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.AccessWords;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "access", description = "Name guardians or officers, lock an account, and recover one.")
public final class AccessCommands {
    private static final String TRUSTEES_HELP =
            "Two to seven guardians, or up to fifteen officers. Each votes with its first key, or with the one that replaces it.";
    private static final String QUORUM_HELP = "How many of them decide (default: ${DEFAULT-VALUE}).";

    @Command(name = "guardians", description = "Name those who can lock your account, and recover it after a delay.")
    void guardians(
            @Mixin Voting voting,
            @Parameters(paramLabel = "ACCOUNT", arity = "0..*", description = TRUSTEES_HELP + " Or none.") @Nullable
                    List<String> accounts,
            @Option(names = "--quorum", paramLabel = "N", defaultValue = "2", description = QUORUM_HELP) int quorum,
            @Option(
                            names = "--delay",
                            paramLabel = "SECONDS",
                            defaultValue = "259200",
                            description = "How long there is to object to a change (default: three days).")
                    int delaySeconds)
            throws IOException {
        List<String> named = Objects.requireNonNullElse(accounts, List.of());
        voting.vote(session -> new Motion.Appoint(Board.ofGuardians(
                trustees(voting, session, named), named.isEmpty() ? 0 : quorum, Duration.ofSeconds(delaySeconds))));
    }

    @Command(
            name = "officers",
            description = {
                "Make the account a treasury, which pays only what its officers approve.",
                "Name more officers than decide: once too few have their accounts, its credits are lost for good."
            })
    void officers(
            @Mixin Voting voting,
            @Parameters(paramLabel = "ACCOUNT", arity = "2..*", description = TRUSTEES_HELP) List<String> accounts,
            @Option(names = "--quorum", paramLabel = "N", defaultValue = "2", description = QUORUM_HELP) int quorum)
            throws IOException {
        voting.vote(session -> new Motion.Appoint(Board.ofOfficers(trustees(voting, session, accounts), quorum)));
    }

    @Command(name = "halt", description = "Lock the account, and object to any change that is pending.")
    void halt(@Mixin Voting voting) throws IOException {
        voting.vote(_ -> Motion.HALT);
    }

    @Command(name = "withdraw", description = "Take all your votes back, or one of them.")
    void withdraw(
            @Mixin Voting voting,
            @Option(
                            names = "--only",
                            paramLabel = "WORDS",
                            description = "Only the vote that has these words, as 'commons account' shows it.")
                    @Nullable
                    String words)
            throws IOException {
        voting.vote(
                session -> words == null ? Motion.WITHDRAW : Motion.Withdraw.of(ownVoteWith(words, voting, session)));
    }

    private static Motion ownVoteWith(String words, Voting voting, Session session) {
        Acting acting = voting.acting();
        Access access = session.access(voting.ward());
        List<Motion> found =
                access
                        .voter(
                                voting.ward(),
                                acting.signersAccount(),
                                acting.key().secret().publicKey())
                        .stream()
                        .boxed()
                        .flatMap(voter -> access.motionsOf(voter).stream())
                        .filter(motion -> AccessWords.of(motion, session.unit()).contains(words))
                        .toList();
        if (found.size() != 1) {
            throw new CommandException(found.size() + " of your open votes have those words, and nothing was sent");
        }
        return found.getFirst();
    }

    @Command(name = "revoke", description = "Vote to remove a device's key, a guardian's or an officer's.")
    void revoke(
            @Mixin Voting voting,
            @Mixin HandOver handOver,
            @Parameters(paramLabel = "PUBLIC-KEY", description = "As 'commons account' shows it.") String key)
            throws IOException {
        PublicKey revoked = PublicKey.fromHex(key);
        voting.vote(session -> {
            prepareRemoval(
                    voting,
                    handOver,
                    session,
                    keys -> keys.stream().filter(each -> !each.equals(revoked)).toList());
            return new Motion.Revoke(revoked);
        });
    }

    @Command(
            name = "recover",
            description = "Vote that one key replaces all others. Take it only from the owner, face to face.")
    void recover(
            @Mixin Voting voting,
            @Mixin HandOver handOver,
            @Parameters(paramLabel = "KEY", description = KeyCommands.DEVICE_HELP) String key)
            throws IOException {
        long ward = voting.ward();
        NewKey newKey = voting.acting().wallet().keyFor(ward, key);
        voting.cast(session -> {
            prepareRemoval(voting, handOver, session, _ -> List.of(newKey.key()));
            return new Operation.Recover(ward, newKey);
        });
    }

    /** A guardian or an officer has none of the account's keys, so cannot tell what they open. */
    private static void prepareRemoval(
            Voting voting, HandOver handOver, Session session, UnaryOperator<List<PublicKey>> change) {
        if (voting.ward() != voting.acting().signersAccount()) {
            HandOver.warnOfRemoval(voting.acting(), session, voting.ward(), change);
        } else if (!voting.isDryRun()) {
            handOver.prepare(voting.acting(), session, change, "removed");
        }
    }

    @Command(
            name = "reader",
            description = {
                "Let another account read yours and its statements, for as long as the key that signs this is yours.",
                "For a treasury, its quorum names a reader, and one officer can end that."
            })
    void reader(
            @Mixin Voting voting,
            @Parameters(paramLabel = "ACCOUNT") String account,
            @Option(names = "--remove", description = "End that.") boolean removes)
            throws IOException {
        Acting acting = voting.acting();
        long reader = acting.wallet().account(account);
        if (voting.ward() != acting.signersAccount()) {
            voting.vote(session -> {
                session.requireVersion4("a treasury has no readers but its officers");
                return removes
                        ? new Motion.Cancel(Mandate.Reader.nameFor(reader))
                        : new Motion.Grant(new Mandate.Reader(MandateCommands.senderOf(voting, session), reader));
            });
        } else if (voting.isDryRun()) {
            throw new CommandException("--dry-run is for a vote, and your own reader takes none");
        } else {
            acting.perform(new Operation.NameReader(reader, !removes));
        }
    }

    private static List<Board.Trustee> trustees(Voting voting, Session session, List<String> accounts) {
        // Those who vote for one board must name it alike, though a trustee changes keys between their votes.
        List<Long> wanted =
                accounts.stream().map(voting.acting().wallet()::account).toList();
        return session.access(voting.ward()).votes().stream()
                .flatMap(vote ->
                        vote.motion() instanceof Motion.Appoint(Board board) ? Stream.of(board) : Stream.empty())
                .map(Board::trustees)
                .filter(moved -> moved.stream()
                        .map(Board.Trustee::account)
                        .sorted()
                        .toList()
                        .equals(wanted.stream().sorted().toList()))
                .findFirst()
                .orElseGet(() -> wanted.stream().map(session::asTrustee).toList());
    }
}
