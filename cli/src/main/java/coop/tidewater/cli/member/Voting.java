package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.AccessWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Forecasts;
import coop.tidewater.protocol.access.Forecast;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the steps of every command that votes on an account's access. */
final class Voting {
    @Mixin
    private Acting acting;

    @Option(
            names = "--for",
            paramLabel = "ACCOUNT",
            description = "The account that you are a guardian or an officer of (default: your own).")
    private @Nullable String account;

    @Option(names = "--dry-run", description = "Only say what it would do, and when.")
    private boolean isDryRun;

    Acting acting() {
        return acting;
    }

    boolean isDryRun() {
        return isDryRun;
    }

    long ward() {
        return account == null ? acting.signersAccount() : acting.wallet().account(account);
    }

    void vote(Function<Session, Motion> motion) throws IOException {
        cast(session -> new Operation.Vote(ward(), motion.apply(session)));
    }

    /** A vote that is done may have changed nothing yet, so it shows where the account stands. */
    void cast(Function<Session, Operation.OfAccess> vote) throws IOException {
        if (isDryRun) {
            try (Session session = acting.open()) {
                Forecast forecast = Forecasts.of(
                        session.client(),
                        acting.signersAccount(),
                        acting.key().secret().publicKey(),
                        vote.apply(session));
                acting.home().say("Nothing was sent.");
                AccessWords.linesOf(forecast, session.unit())
                        .forEach(line -> acting.home().say("  " + line));
            }
        } else if (acting.perform(vote::apply).isPresent()) {
            try (Session session = acting.open()) {
                AccessWords.linesOf(session.access(ward()), session)
                        .forEach(line -> acting.home().say("  " + line));
            } catch (CompletionException e) {
                acting.home()
                        .warn("the vote is cast, but no node has shown where the account stands: " + Words.explain(e));
            }
        }
    }
}
