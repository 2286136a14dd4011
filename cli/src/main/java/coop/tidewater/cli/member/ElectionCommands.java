package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Sorts;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "election",
        description = "Let the members replace a treasury's officers. They vote with 'commons poll vote'.")
public final class ElectionCommands {
    private static final String AMENDING =
            "Once there are bylaws, that quorum only opens a poll of their roll. Unless more vote against than for, any officer then repeats this command.";

    @Command(
            name = "bylaws",
            description = {
                "As an officer, approve that this roll elects the treasury's officers. A quorum must.",
                "Check it first with 'commons poll voters': more than half of a quorum of them can take the treasury.",
                AMENDING
            })
    void bylaws(
            @Mixin Acting acting,
            @Parameters(paramLabel = "TREASURY") String treasury,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "ROLL") long roll,
            @Option(
                            names = "--quorum",
                            required = true,
                            paramLabel = "N",
                            description = "How many ballots an election needs.")
                    long quorum,
            @Option(
                            names = "--length",
                            defaultValue = "604800",
                            paramLabel = "SECONDS",
                            description = "How long one is open (default: a week).")
                    long seconds)
            throws IOException {
        acting.perform(new Operation.AdoptBylaws(
                acting.wallet().account(treasury), Optional.of(new Bylaws(space, roll, quorum, seconds))));
    }

    @Command(
            name = "abolish",
            description = {"As an officer, approve that no more elections are called.", AMENDING})
    void abolish(@Mixin Acting acting, @Parameters(paramLabel = "TREASURY") String treasury) throws IOException {
        acting.perform(new Operation.AdoptBylaws(acting.wallet().account(treasury), Optional.empty()));
    }

    @Command(
            name = "call",
            description = "As a voter, propose a whole board. It wins with more than half of the ballots.")
    void call(
            @Mixin Acting acting,
            @Parameters(paramLabel = "TREASURY") String treasury,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "OFFICER", arity = "2..*", description = "Two to fifteen accounts.")
                    List<String> officers,
            @Option(
                            names = "--decide",
                            paramLabel = "N",
                            description = "How many of the officers decide (default: more than half).")
                    @Nullable
                    Integer deciding)
            throws IOException {
        long number = acting.wallet().account(treasury);
        acting.perform(session -> {
            Bylaws bylaws = session.find(
                            new Query.OfEntry<>(Sorts.BYLAWS, space, number),
                            "roll in space " + space + " that elects that treasury's officers")
                    .bylaws()
                    .orElseThrow();
            List<Board.Trustee> named = officers.stream()
                    .map(acting.wallet()::account)
                    .map(session::asTrustee)
                    .toList();
            Board board = Board.ofOfficers(named, Objects.requireNonNullElse(deciding, named.size() / 2 + 1));
            return new Operation.CallElection(space, bylaws.roll(), new Slate(number, board));
        });
    }

    @Command(
            name = "seat",
            description = {
                "Put a board that has won in office, within 14 days. Anybody may.",
                "The old board's votes and approvals end, and monthly payments are held until the new one confirms them.",
                "The treasury's own keys end too. The new officers give it one with 'commons access recover'."
            })
    void seat(
            @Mixin Acting acting,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "POLL") long number)
            throws IOException {
        acting.home().warn(HandOver.KEEP_THE_KEY);
        acting.perform(session -> new Operation.SeatBoard(
                space,
                number,
                PollCommands.find(session, space, number)
                        .election()
                        .orElseThrow(() -> new CommandException("that poll is no election"))
                        .slate()));
    }
}
