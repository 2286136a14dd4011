package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.OutputFile;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.PollWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Lists;
import coop.tidewater.client.RefusedException;
import coop.tidewater.client.SpacePolls;
import coop.tidewater.client.TallyProof;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Sorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "poll",
        description = {"Put a question to the members, vote, and prove the tally.", PollWords.OPEN_BALLOTS})
public final class PollCommands {
    @Command(
            name = "roll",
            description =
                    "Publish a list of voters, for several polls or for a treasury's bylaws. It can never change.")
    void roll(@Mixin Acting acting, @Mixin RollOptions voters, @Parameters(paramLabel = "SPACE") long space)
            throws IOException {
        try (Session session = acting.open()) {
            requireUnencrypted(session, space);
            voters.draw(acting, session, space, 0);
        }
    }

    @Command(
            name = "open",
            description = {"Open a poll. Its words can never be erased.", PollWords.OPEN_BALLOTS})
    void open(
            @Mixin Acting acting,
            @Mixin RollOptions voters,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "QUESTION") String text,
            @Parameters(paramLabel = "OPTION", arity = "0..*", description = "Default: Yes and No.") @Nullable
                    List<String> options,
            @Option(
                            names = "--until",
                            required = true,
                            paramLabel = "TIME",
                            converter = TypedTime.class,
                            description = "When it closes: " + TypedTime.HELP + ".")
                    long closesMillis,
            @Option(
                            names = "--quorum",
                            required = true,
                            paramLabel = "N",
                            description = "How many ballots it needs to be valid.")
                    long quorum,
            @Option(
                            names = "--choose",
                            defaultValue = "1",
                            paramLabel = "N",
                            description = "How many options a ballot may choose (default: 1).")
                    int mostChoices,
            @Option(names = "--roll", paramLabel = "ROLL", description = "Use this roll, and draw up none.") @Nullable
                    Long givenRoll)
            throws IOException {
        var question = new Question(text, Objects.requireNonNullElse(options, List.of("Yes", "No")), mostChoices);
        if (givenRoll != null && voters.areGiven()) {
            throw new CommandException("a roll can never change, so --roll goes with neither --coop nor --without");
        }
        long roll;
        try (Session session = acting.open()) {
            requireUnencrypted(session, space);
            long lengthMillis = closesMillis - session.lastReadMillis();
            if (lengthMillis <= 0 || lengthMillis > Poll.MAX_LENGTH.toMillis()) {
                throw new CommandException("nothing was sent, because --until must be within the next "
                        + Poll.MAX_LENGTH.toDays() + " days");
            }
            // A repeat would draw up another roll, so the outbox would not know it.
            finishEarlier(acting, session, space, question);
            Optional<Map.Entry<Long, Poll>> equal = Lists.of(session.client(), Sorts.POLLS, space)
                    .filter(entry -> entry.getValue().convener() == acting.signersAccount()
                            && entry.getValue().question().equals(question)
                            && entry.getValue().isOpenAt(session.lastReadMillis()))
                    .findFirst();
            if (equal.isPresent()) {
                throw new CommandException("no second poll was opened, because you have opened that already, as poll "
                        + equal.get().getKey());
            }
            roll = givenRoll == null ? voters.draw(acting, session, space, quorum) : givenRoll;
        }
        try {
            acting.perform(new Operation.OpenPoll(space, roll, question, quorum, closesMillis));
        } catch (CommandException failure) {
            if (givenRoll == null && failure.getCause() instanceof RefusedException) {
                acting.home().say("Roll " + roll + " is of no use without its poll.");
                clear(acting, space, roll);
            }
            throw failure;
        }
    }

    private static void finishEarlier(Acting acting, Session session, long space, Question question)
            throws IOException {
        Outbox outbox = session.outbox();
        for (Action earlier : outbox.folder()
                .pending(action -> action.signer() == acting.signersAccount()
                        && action.operation() instanceof Operation.OpenPoll poll
                        && poll.space() == space
                        && poll.question().equals(question))) {
            session.explaining(
                    () -> outbox.deliver(earlier, acting.key().secret().publicKey()));
            session.keepPosition();
            outbox.folder().remove(earlier);
        }
    }

    @Command(
            name = "vote",
            description = {
                "Cast your ballot, or replace it while the poll is open. It cannot be withdrawn or erased.",
                PollWords.OPEN_BALLOTS
            })
    void vote(
            @Mixin Acting acting,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "POLL") long number,
            @Parameters(paramLabel = "OPTION", arity = "0..*", description = "Its words, or its number.") @Nullable
                    List<String> typed,
            @Option(names = "--abstain", description = "Choose none, and count for the quorum.") boolean abstains,
            @Option(
                            names = "--roll",
                            paramLabel = "ROLL",
                            description =
                                    "The poll's roll, to cast a first ballot where the network's version lets you read no poll. Give the options by number.")
                    @Nullable
                    Long roll)
            throws IOException {
        List<String> chosen = Objects.requireNonNullElse(typed, List.of());
        if (chosen.isEmpty() != abstains) {
            throw new CommandException("name what you choose, or else give --abstain");
        }
        acting.perform(session -> {
            if (roll != null) {
                return new Operation.CastBallot(
                        space, number, roll, placesOf(chosen, Collections.nCopies(Question.MAX_OPTIONS, "")));
            }
            Poll poll = find(session, space, number);
            var first = new Operation.CastBallot(
                    space, number, poll.roll(), placesOf(chosen, poll.question().options()));
            return session.read(new Query.OfEntry<>(Sorts.BALLOTS, space, new PollKey(number, acting.signersAccount())))
                    .value()
                    .filter(_ -> session.governance().roster().version() > Version.THIRD)
                    .map(first::replacing)
                    .orElse(first);
        });
    }

    private static List<Integer> placesOf(List<String> chosen, List<String> options) {
        return chosen.stream()
                .map(typed -> placeOf(typed, options))
                .sorted()
                .distinct()
                .toList();
    }

    /** An option may be called "2", and then only "#2" is sure to mean the second. */
    private static int placeOf(String typed, List<String> options) {
        List<Integer> fitting = IntStream.range(0, options.size())
                .filter(place -> typed.matches("#?" + (place + 1))
                        || (!typed.matches("#[0-9]+") && typed.equalsIgnoreCase(options.get(place))))
                .boxed()
                .toList();
        if (fitting.size() != 1) {
            throw new CommandException("'" + typed + "' is " + (fitting.isEmpty() ? "none" : "more than one")
                    + " of the options. Give its number in 'commons poll show', as in '#1'");
        }
        return fitting.getFirst();
    }

    @Command(
            name = "list",
            description = "A space's rolls, the treasuries that they elect officers for, and its polls.")
    void list(@Mixin Online online, @Parameters(paramLabel = "SPACE") long space) throws IOException {
        Home home = online.home();
        String name = "space " + space;
        try (Session session = online.open()) {
            home.beginList("rolls");
            session.list(
                    Sorts.ROLLS,
                    space,
                    name,
                    (number, roll) ->
                            home.item(PollWords.of(number, roll), json -> json.setAll(Json.ofEntry(number, roll))));
            home.beginList("bylaws");
            session.list(
                    Sorts.BYLAWS,
                    space,
                    name,
                    (treasury, constitution) -> home.item(
                            "The treasury " + AccountName.of(treasury) + " is to "
                                    + PollWords.of(constitution.bylaws()),
                            json -> json.setAll(Json.ofEntry(treasury, constitution))));
            home.beginList("polls");
            long count = session.list(
                    Sorts.POLLS,
                    space,
                    name,
                    (number, poll) -> home.item(
                            PollWords.headline(number, poll, session.lastReadMillis()),
                            json -> json.setAll(Json.ofEntry(number, poll))));
            home.say("That is all %,d polls (proved at %s).".formatted(count, session.asOf()));
        }
    }

    @Command(name = "show", description = "A poll and its tally.")
    void show(
            @Mixin Online online,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "POLL") long number,
            @Option(
                            names = "--out",
                            converter = OutputFile.OfTally.class,
                            paramLabel = "FILE",
                            description =
                                    "Save its proof, for 'commons verify'. That may show some members and ballots too.")
                    @Nullable
                    Path out)
            throws IOException {
        try (Session session = online.open()) {
            find(session, space, number);
            byte[] file = TallyProof.fetch(session.client(), space, number);
            session.keepPosition();
            TallyProof tally =
                    TallyProof.verify(file, session.client().verifier().network());
            online.home().tell(json -> Facts.put(tally, json));
            online.home().say(PollWords.of(tally));
            if (out != null) {
                WholeFile.publish(out, file);
            }
        }
    }

    @Command(name = "voters", description = "The accounts on a roll.")
    void voters(
            @Mixin Online online,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "ROLL") long number)
            throws IOException {
        try (Session session = online.open()) {
            Roll roll = session.find(
                    new Query.OfEntry<>(Sorts.ROLLS, space, number), "roll " + number + " in space " + space);
            online.home().beginList("voters");
            new SpacePolls(session.client(), space)
                    .voters(number)
                    .map(AccountName::of)
                    .forEach(voter -> online.home().item(voter, json -> json.put("account", voter)));
            online.home().tell(PollWords.of(number, roll), json -> json.setAll(Json.ofEntry(number, roll)));
        }
    }

    @Command(name = "ballots", description = "Each ballot of a poll, and their count.")
    void ballots(
            @Mixin Online online,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "POLL") long number)
            throws IOException {
        try (Session session = online.open()) {
            List<String> options = find(session, space, number).question().options().stream()
                    .map(Words::harmless)
                    .toList();
            var votes = new long[options.size()];
            online.home().beginList("ballots");
            new SpacePolls(session.client(), space).ballots(number).forEach(ballot -> {
                ballot.getValue().forEach(choice -> votes[choice]++);
                online.home()
                        .item(
                                AccountName.of(ballot.getKey()) + " "
                                        + ballot.getValue().stream()
                                                .map(options::get)
                                                .toList(),
                                json -> ballot.getValue()
                                        .forEach(json.put("account", AccountName.of(ballot.getKey()))
                                                .putArray("choices")::add));
            });
            online.home().tell(json -> Arrays.stream(votes).forEach(json.putArray("votes")::add));
            online.home().say("That is all. Counted here, " + options + " have " + Arrays.toString(votes) + ".");
        }
    }

    @Command(
            name = "clear",
            description =
                    "Get back the memory of your poll, 400 days after it has closed, or of your roll once nothing uses it.")
    void clear(
            @Mixin Acting acting,
            @Parameters(paramLabel = "SPACE") long space,
            @Parameters(paramLabel = "POLL-OR-ROLL") long number)
            throws IOException {
        try (Session session = acting.open()) {
            new SpacePolls(session.client(), space).clear(number, session.signerOf(acting.key(), true));
            acting.home().say("It is cleared. The history still has each of its actions.");
        }
    }

    static Poll find(Session session, long space, long number) {
        return session.find(new Query.OfEntry<>(Sorts.POLLS, space, number), "poll " + number + " in space " + space);
    }

    /** The rules would refuse it too, but the nodes would then have seen it. */
    private static void requireUnencrypted(Session session, long space) {
        if (session.find(new Query.OfSpace(space), "space " + space).secrecy().isPresent()) {
            throw new CommandException(
                    "nothing was sent: operators can read a poll, so a closed space takes none. Use a space by invitation");
        }
    }
}
