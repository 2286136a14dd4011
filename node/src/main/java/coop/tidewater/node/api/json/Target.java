package coop.tidewater.node.api.json;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.AccountName;
import coop.tidewater.node.api.read.OpenBlock;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.RollPage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A URL's path and parameters. */
public final class Target {
    /** A line takes ten times its bytes in JSON. */
    private static final int JSON_LINES = 100;

    private static final int JSON_ENTRIES = 1_000;

    /** A bit becomes a dozen bytes. */
    private static final int JSON_ROLL_PAGES = 64;

    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,19}");

    private final QueryStringDecoder url;

    public Target(String pathAndQuery) {
        this.url = new QueryStringDecoder(pathAndQuery);
    }

    public String path() {
        return url.path();
    }

    public long parameter(String name, long otherwise) {
        List<String> values = url.parameters().get(name);
        return values == null ? otherwise : number(values.getFirst());
    }

    public String text(String name) {
        return url.parameters().getOrDefault(name, List.of("")).getFirst();
    }

    /** The accounts and spaces that a feed is to follow. */
    public long[] subjects() {
        return LongStream.concat(
                        values("account").mapToLong(Target::account).map(OpenBlock::accountAsSubject),
                        values("space").mapToLong(Target::number).map(OpenBlock::spaceAsSubject))
                .distinct()
                .toArray();
    }

    private Request list(Sort<Long, ?> sort, long owner) {
        return list(sort, owner, firstAccount());
    }

    private long firstAccount() {
        return text("from").isEmpty() ? 0 : account(text("from"));
    }

    private String firstKey() {
        require(
                text("from").getBytes(UTF_8).length <= RecordWrite.MAX_KEY_BYTES,
                "a record's key has at most 100 bytes");
        return text("from");
    }

    private long required(String name) {
        require(!text(name).isEmpty(), "say which, with ?" + name + "=NUMBER");
        return number(text(name));
    }

    private Request voters(long space) {
        int pages = Math.clamp(parameter("limit", JSON_ROLL_PAGES), 0, JSON_ROLL_PAGES);
        return read(
                new Query.OfEntries<>(Sorts.VOTERS, space, RollPage.keyOf(required("roll"), firstAccount()), pages));
    }

    private Request claims(Sort<ClaimKey, ?> sort, long owner) {
        return list(
                sort,
                owner,
                text("from").isEmpty()
                        ? ClaimKey.firstOf(ClaimKey.ANYBODY)
                        : Decoder.whole(HexFormat.of().parseHex(text("from")), ClaimKey::decode));
    }

    private <K> Request list(Sort<K, ?> sort, long owner, K from) {
        return read(new Query.OfEntries<>(sort, owner, from, limit()));
    }

    private int limit() {
        return Math.clamp(parameter("limit", JSON_ENTRIES), 0, Integer.MAX_VALUE);
    }

    private Stream<String> values(String name) {
        return url.parameters().getOrDefault(name, List.of()).stream();
    }

    /** The request that a GET of this URL stands for, if any. */
    public Optional<Request> read() {
        List<String> parts = List.of(path().split("/", -1));
        if (!path().startsWith("/v1/")) {
            return Optional.empty();
        }
        String name = parts.size() > 3 ? parts.get(3) : "";
        String pattern = IntStream.range(2, parts.size())
                .mapToObj(index -> index == 3 ? "*" : parts.get(index))
                .collect(Collectors.joining("/"));
        return Optional.ofNullable(
                switch (pattern) {
                    case "accounts/*" -> read(new Query.OfAccount(account(name)));
                    case "accounts/*/statement" -> new Request.Lines(account(name), chain(), 0, JSON_LINES);
                    case "accounts/*/action" -> new Request.EntryOf(account(name), parameter("number", 0));
                    case "accounts/*/card" -> read(new Query.OfListedCard(account(name)));
                    case "accounts/*/readers" -> list(Sorts.READERS, account(name));
                    case "accounts/*/credit-lines" -> list(Sorts.CREDIT_LINES, account(name));
                    case "entries/*" -> new Request.EntryAt(number(name));
                    case "spaces/*" -> read(new Query.OfSpace(number(name)));
                    case "spaces/*/newest-post" -> read(new Query.OfNewestPost(number(name)));
                    case "posts/*" -> read(new Query.OfPost(number(name)));
                    case "coops/*" -> read(new Query.OfCoop(number(name)));
                    case "coops/*/accounts" -> list(Sorts.ACCOUNTS, number(name));
                    case "spaces/*/members" -> list(Sorts.MEMBERS, number(name));
                    case "spaces/*/moderators" -> list(Sorts.MODERATORS, number(name));
                    case "spaces/*/invited" -> list(Sorts.INVITED, number(name));
                    case "spaces/*/listings" -> list(Sorts.LISTINGS, number(name));
                    case "spaces/*/records" -> list(Sorts.RECORDS, number(name), firstKey());
                    case "accounts/*/tenants" -> read(new Query.OfTenants(account(name), firstAccount(), limit()));
                    case "accounts/*/accepted-tenants" -> list(Sorts.ACCEPTED_TENANTS, account(name));
                    case "spaces/*/rolls" -> list(Sorts.ROLLS, number(name));
                    case "spaces/*/polls" -> list(Sorts.POLLS, number(name));
                    case "spaces/*/bylaws" -> list(Sorts.BYLAWS, number(name));
                    case "spaces/*/voters" -> voters(number(name));
                    case "spaces/*/ballots" ->
                        list(Sorts.BALLOTS, number(name), new PollKey(required("poll"), firstAccount()));
                    case "accounts/*/claims" -> claims(Sorts.CLAIMS, account(name));
                    case "accounts/*/debts" -> claims(Sorts.DEBTS, account(name));
                    case "accounts/*/offers" -> claims(Sorts.OFFERS, account(name));
                    case "accounts/*/settled" -> claims(Sorts.SETTLED, account(name));
                    case "accounts/*/paid" -> claims(Sorts.PAID, account(name));
                    case "accounts/*/rents" -> claims(Sorts.RENTS, account(name));
                    case "accounts/*/rents-owed" -> claims(Sorts.RENTS_OWED, account(name));
                    case "accounts/*/wards" -> list(Sorts.WARDS, account(name));
                    case "governance" -> read(new Query.OfGovernance());
                    case "council" -> read(new Query.OfCouncil());
                    case "receipts/*" -> new Request.FetchReceipt(Hash.fromHex(name));
                    case "state-hash/*" -> new Request.StateHashAt(number(name));
                    case "blocks" -> new Request.Blocks(parameter("from", 1));
                    case "status" -> new Request.Status();
                    default -> null;
                });
    }

    private Request read(Query<?> query) {
        return new Request.Read(query, parameter("min_position", 0));
    }

    private LineChain chain() {
        require(
                values("chain").findAny().isPresent() || parameter("min_position", 0) == 0,
                "a statement takes no min_position; read the account with it, and begin with that answer's chain");
        return values("chain")
                .map(hex -> Decoder.whole(HexFormat.of().parseHex(hex), LineChain::decode))
                .findFirst()
                .orElse(LineChain.EMPTY);
    }

    private static long account(String name) {
        return name.contains("-") ? AccountName.parse(name) : number(name);
    }

    public static long number(String text) {
        if (!NUMBER.matcher(text).matches()) {
            throw new MalformedException("'" + text + "' is not a number of at most 19 digits");
        }
        return Long.parseLong(text);
    }
}
