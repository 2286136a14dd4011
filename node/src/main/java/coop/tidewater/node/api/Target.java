package coop.tidewater.node.api;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A URL's path and parameters. */
final class Target {
    private static final Pattern STATEMENT = Pattern.compile("/v1/accounts/([^/]+)/statement");

    private final QueryStringDecoder url;

    Target(String pathAndQuery) {
        this.url = new QueryStringDecoder(pathAndQuery);
    }

    String path() {
        return url.path();
    }

    long parameter(String name, long otherwise) {
        List<String> values = url.parameters().get(name);
        return values == null ? otherwise : number(values.getFirst());
    }

    OptionalLong accountParameter() {
        List<String> values = url.parameters().get("account");
        return values == null ? OptionalLong.empty() : OptionalLong.of(account(values.getFirst()));
    }

    /** Whose statement this is the URL of, if anyone's. */
    OptionalLong statementAccount() {
        Matcher match = STATEMENT.matcher(path());
        return match.matches() ? OptionalLong.of(account(match.group(1))) : OptionalLong.empty();
    }

    /** The request that a GET of this URL stands for, if any. */
    Optional<Request> read() {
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
                    case "spaces/*" -> read(new Query.OfSpace(number(name)));
                    case "spaces/*/newest-post" -> read(new Query.OfNewestPost(number(name)));
                    case "posts/*" -> read(new Query.OfPost(number(name)));
                    case "coops/*" -> read(new Query.OfCoop(number(name)));
                    case "governance" -> read(new Query.OfGovernance());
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

    private static long account(String name) {
        return name.contains("-") ? AccountName.parse(name) : number(name);
    }

    static long number(String text) {
        require(text.matches("[0-9]{1,18}"), "'" + text + "' is not a number of at most 18 digits");
        return Long.parseLong(text);
    }
}
