package coop.tidewater.node.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.SpaceLink;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Instant;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Shows responses to people. Where one can be verified, {@code proof} holds its bytes; the other fields only repeat it. */
public final class Json {
    private Json() {}

    public static ObjectNode of(Request request, Response response) {
        return switch (response) {
            case Problem problem -> of(problem);
            case Response.Receipted(Receipt receipt) -> of(receipt);
            case Response.Closed closed ->
                of(problemIn(request, closed).orElseThrow()).put("proof", hex(closed.signer()::encode));
            case Response.Value(Answer answer) -> of(((Request.Read) request).query(), answer);
            case Response.StateHash(Hash hash) ->
                object().put("position", ((Request.StateHashAt) request).position())
                        .put("stateHash", hash.toString());
            case Response.Blocks(List<Block> blocks) -> object().set("blocks", array(blocks, Json::of));
            case Response.Headers headers -> object().put("proof", hex(headers::encode));
            case Response.Lines(LinePage page) -> JsonRecords.of(page);
            case Response.Earlier(Anchor block) ->
                object().put("earlierThan", time(block.header().timeMillis()));
            case Response.Entry(Transaction transaction, Receipt receipt) ->
                of(transaction, receipt.inclusion()).setAll(of(receipt));
            case Response.Status status -> of(status);
        };
    }

    /** Present if HTTP shows the response as an error. */
    public static Optional<Problem> problemIn(Request request, Response response) {
        if (response instanceof Response.Closed closed && request instanceof Request.Submit(Item item, boolean _)) {
            Action action = Action.of(item.bytes());
            return Optional.of(closed.asProblem(action));
        }
        return response instanceof Problem problem ? Optional.of(problem) : Optional.empty();
    }

    /** As in RFC 9457. */
    public static ObjectNode of(Problem problem) {
        Code code = problem.code();
        ObjectNode json = object().put("type", "urn:commons:problem:" + code.slug())
                .put("title", code.title())
                .put("status", code.httpStatus())
                .put("detail", problem.detail())
                .put("refused", code.isRefusal());
        problem.overQuota()
                .ifPresent(over -> json.put("quota", over.quota().slug())
                        .put("quotaOf", over.isCoops() ? "coop" : "account")
                        .put("retryAfterSeconds", over.retryAfterSeconds()));
        return json;
    }

    public static ObjectNode of(Receipt receipt) {
        Outcome outcome = receipt.outcome();
        ObjectNode json = object().put("actionId", receipt.actionId().toString())
                .put("position", receipt.position())
                .put("outcome", slug(outcome.verdict()));
        putDetails(outcome, json);
        return json.set("block", of(receipt.block().header())).put("proof", hex(receipt::encode));
    }

    /** What a position holds, without its proof. */
    public static ObjectNode of(Transaction transaction, Inclusion inclusion) {
        Outcome outcome = inclusion.outcome();
        ObjectNode json = object().put("position", inclusion.position()).put("outcome", slug(outcome.verdict()));
        putDetails(outcome, json);
        transaction.actor().ifPresent(account -> json.put("signer", AccountName.of(account)));
        transaction.credit(outcome).ifPresent(credit -> {
            if (credit.payer() >= 0) {
                json.put("payer", AccountName.of(credit.payer()));
            }
            json.put(
                            credit.recipient() == Operation.Credit.ESCROW ? "heldFor" : "recipient",
                            AccountName.of(credit.shown(credit.recipient())))
                    .put("amount", credit.amount())
                    .put("reference", credit.reference());
        });
        SpaceLink.spaceOf(new BlockBody.Leaf(transaction, outcome)).ifPresent(space -> json.put("space", space));
        switch (transaction) {
            case Action _ -> {}
            case Payment payment -> json.put("row", payment.row());
            case Ruling ruling -> {
                ruling.convicted().forEach(json.putArray("convicted")::add);
                ruling.suspended().forEach(json.putArray("suspended")::add);
            }
        }
        return json.put("action", HexFormat.of().formatHex(transaction.bytes()));
    }

    public static ObjectNode of(CertifiedHeader block) {
        return of(block.header()).put("proof", hex(block::encode));
    }

    private static ObjectNode of(Query<?> query, Answer answer) {
        long timeMillis = answer.anchor().header().timeMillis();
        return object().set(
                        "value",
                        answer.open(query)
                                .map(value -> JsonPolls.of(query, value)
                                        .or(() -> JsonSpaceRecords.of(query, value, timeMillis))
                                        .or(() -> JsonTenants.of(query, value, timeMillis))
                                        .orElseGet(() -> JsonRecords.asOf(value, timeMillis)))
                                .orElse(null))
                .put("position", answer.position())
                .set("block", of(answer.anchor().header()))
                .put("proof", hex(answer::encode));
    }

    private static ObjectNode of(BlockHeader header) {
        return object().put("height", header.height())
                .put("epoch", header.epoch())
                .put("round", header.round())
                .put("position", header.position())
                .put("actionCount", header.actionCount())
                .put("time", time(header.timeMillis()))
                .put("stateRoot", header.stateRoot().toString());
    }

    private static ObjectNode of(Block block) {
        return of(block.header()).put("proof", hex(block::encode));
    }

    public static ObjectNode of(Response.Status status) {
        NodeStatus node = status.node();
        return object().put("network", status.network().toString())
                .put("node", node.id())
                .put("phase", slug(node.phase()))
                .put("reason", node.reason())
                .put("epoch", status.epoch())
                .put("height", status.height())
                .put("position", status.position())
                .put("round", node.round())
                .put("peers", node.peers())
                .put("signers", node.signers())
                .put("eventsHeld", node.eventsHeld())
                .put("newestVersion", node.newestVersion())
                .put("pendingActions", status.pendingActions());
    }

    public static ObjectNode of(Genesis genesis) {
        return object().put("network", genesis.hash().toString())
                .put("name", genesis.name())
                .put("time", time(genesis.timeMillis()))
                .set(
                        "unit",
                        object().put("singular", genesis.unit().singular())
                                .put("plural", genesis.unit().plural())
                                .put("sign", genesis.unit().sign())
                                .put("decimals", genesis.unit().decimals()))
                .set("roster", JsonRecords.of(genesis.roster()))
                .put("proof", hex(genesis::encode));
    }

    public static ObjectNode of(EpochChange change) {
        return object().set("lastBlock", of(change.lastBlock().header()))
                .set("next", JsonRecords.of(change.next()))
                .put("proof", hex(change::encode));
    }

    /** A record of the state, as a read shows it. */
    public static ObjectNode ofRecord(Object value, long timeMillis) {
        return JsonRecords.asOf(value, timeMillis);
    }

    /** One entry of a list. */
    public static ObjectNode ofEntry(Object key, Object value) {
        return switch (value) {
            case SpaceRecord record -> JsonSpaceRecords.entry((String) key, record);
            case Poll _, Roll _, Constitution _ -> JsonPolls.entry(key, value);
            default -> JsonRecords.entry(key, value);
        };
    }

    public static ObjectNode of(StatementLine line) {
        return JsonRecords.line(line);
    }

    public static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    public static <T> ArrayNode array(Collection<T> elements, Function<T, JsonNode> show) {
        return JsonNodeFactory.instance
                .arrayNode()
                .addAll(elements.stream().map(show).toList());
    }

    public static String slug(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static String time(long millis) {
        return Instant.ofEpochMilli(millis).toString();
    }

    public static String hex(Consumer<Encoder> encode) {
        var out = new Encoder();
        encode.accept(out);
        return HexFormat.of().formatHex(out.buffer(), 0, out.size());
    }

    static byte[] pretty(JsonNode json) {
        return (json.toPrettyString() + "\n").getBytes(UTF_8);
    }

    public static byte[] line(JsonNode json) {
        return (json + "\n").getBytes(UTF_8);
    }

    private static void putDetails(Outcome outcome, ObjectNode json) {
        outcome.created().ifPresent(number -> json.put("created", number));
        if (!outcome.skippedRows().isEmpty()) {
            outcome.skippedRows().forEach(json.putArray("skippedRows")::add);
        }
    }
}
