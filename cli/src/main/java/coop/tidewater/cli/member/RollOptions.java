package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.PollWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.SpacePolls;
import coop.tidewater.protocol.poll.Roll;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that draws up a roll. */
final class RollOptions {
    @Option(
            names = "--coop",
            paramLabel = "COOP",
            description = "The voters are this co-op's members (default: the space's).")
    private @Nullable Integer coop;

    @Option(
            names = "--without",
            paramLabel = "ACCOUNT",
            split = ",",
            description = "Leave these out, such as a shop's till or somebody's second account.")
    private List<String> without = new ArrayList<>();

    boolean areGiven() {
        return coop != null || !without.isEmpty();
    }

    long draw(Acting acting, Session session, long space, long quorum) throws IOException {
        var polls = new SpacePolls(session.client(), space);
        var accounts = new TreeSet<>(coop == null ? polls.membersOfSpace() : polls.membersOfCoop(coop));
        without.forEach(name -> accounts.remove(acting.wallet().account(name)));
        if (accounts.isEmpty()) {
            throw new CommandException("nothing was sent, because nobody would be on the roll");
        }
        if (accounts.size() < quorum) {
            throw new CommandException(
                    "nothing was sent, because the quorum is more than the roll of at most %,d. Lower it, or choose other voters with --coop"
                            .formatted(accounts.size()));
        }
        long roll = polls.draw(accounts, session.member(acting.key(), SpacePolls.partsFor(accounts.size()))::sign);
        Roll drawn = polls.roll(roll).value().orElseThrow();
        acting.home()
                .say(PollWords.of(roll, drawn)
                        + ". %,d accounts are left out, as closed, not taken up yet, or not a person's."
                                .formatted(accounts.size() - drawn.size()));
        return roll;
    }
}
