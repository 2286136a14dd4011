package coop.tidewater.node.api.json;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.poll.BallotPaper;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.poll.RollPage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Shows a space's rolls, polls and ballots to people. */
final class JsonPolls {
    private static final List<Sort<?, ?>> SORTS =
            List.of(Sorts.ROLLS, Sorts.POLLS, Sorts.BYLAWS, Sorts.VOTERS, Sorts.BALLOTS);

    private JsonPolls() {}

    /** Empty if the query is for none of those. */
    static Optional<ObjectNode> of(Query<?> query, Object value) {
        if (!(query instanceof Query.OfEntries<?, ?> asked) || !SORTS.contains(asked.sort())) {
            return Optional.empty();
        }
        var range = (Entries.Range<?, ?>) value;
        // One poll's ballots are followed by the next one's.
        Predicate<Object> isAskedFor =
                key -> !(key instanceof PollKey found) || found.number() == ((PollKey) asked.from()).number();
        Function<Object, String> nameOf =
                key -> key instanceof PollKey found ? AccountName.of(found.account()) : key.toString();
        return Optional.of(Json.object()
                .put("next", range.next().filter(isAskedFor).map(nameOf).orElse(null))
                .set(
                        "entries",
                        Json.array(
                                range.entries().stream()
                                        .filter(entry -> isAskedFor.test(entry.getKey()))
                                        .toList(),
                                entry -> entry(entry.getKey(), entry.getValue()))));
    }

    static ObjectNode entry(Object key, Object value) {
        return switch (value) {
            case Poll poll -> poll((Long) key, poll);
            case Roll roll ->
                Json.object()
                        .put("number", (Long) key)
                        .put("keeper", AccountName.of(roll.keeper()))
                        .put("stage", Json.slug(roll.stage()))
                        .put("size", roll.size())
                        .put("uses", roll.uses());
            case RollPage page -> Json.object().set("accounts", names(page.accounts((PollKey) key)));
            case BallotPaper ballot ->
                Json.object()
                        .put("account", AccountName.of(((PollKey) key).account()))
                        .put("mark", HexFormat.of().toHexDigits(ballot.mark()))
                        .set("choices", Json.array(ballot.choices(), JsonNodeFactory.instance::numberNode));
            default -> bylaws((Long) key, ((Constitution) value).bylaws());
        };
    }

    private static ObjectNode bylaws(long treasury, Optional<Bylaws> bylaws) {
        ObjectNode json = Json.object().put("treasury", AccountName.of(treasury));
        bylaws.ifPresent(given -> json.put("space", given.space())
                .put("roll", given.roll())
                .put("quorum", given.quorum())
                .put("seconds", given.seconds()));
        return json;
    }

    private static ObjectNode poll(long number, Poll poll) {
        ObjectNode json = Json.object()
                .put("number", number)
                .put("convener", AccountName.of(poll.convener()))
                .put("roll", poll.roll())
                .put("voters", poll.voters())
                .put("question", poll.question().text())
                .set("options", Json.array(poll.question().options(), JsonNodeFactory.instance::stringNode))
                .put("mostChoices", poll.question().mostChoices())
                .put("quorum", poll.quorum())
                .put("closes", Json.time(poll.closesMillis()))
                .put("announced", Json.time(poll.announcedMillis()))
                .put("ballots", poll.count().ballots())
                .set("votes", Json.array(poll.count().votes(), JsonNodeFactory.instance::numberNode));
        poll.election()
                .map(Poll.Contest::slate)
                .ifPresent(slate -> json.set(
                        "election",
                        Json.object()
                                .put("treasury", AccountName.of(slate.treasury()))
                                .set(
                                        "officers",
                                        names(slate.board().trustees().stream().map(Board.Trustee::account)))
                                .put("deciding", slate.board().quorum())));
        poll.amendment().ifPresent(asked -> json.set("amendment", bylaws(asked.treasury(), asked.bylaws())));
        return json;
    }

    private static JsonNode names(Stream<Long> accounts) {
        return Json.array(accounts.map(AccountName::of).toList(), JsonNodeFactory.instance::stringNode);
    }
}
