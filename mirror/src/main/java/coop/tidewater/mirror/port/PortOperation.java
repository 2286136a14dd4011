package coop.tidewater.mirror.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.SharedLink;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a program asks for. Whatever could be read in two ways is refused, with an {@link IllegalArgumentException}.
 *
 * @param from the account that signs
 * @param payer that account, or a treasury that it may pay from
 * @param link the request that it pays, which has the same payee and reference
 */
public record PortOperation(
        long from,
        long payer,
        Operation.Transfer terms,
        Optional<SharedLink.PaymentRequest> link,
        boolean isPublic,
        boolean isBesideDebts) {
    static final Set<String> OF_TRANSFER =
            Set.of("kind", "from", "treasury", "amount", "public", "besideDebts", "to", "reference");
    static final Set<String> OF_LINK = Set.of("kind", "from", "treasury", "amount", "public", "besideDebts", "link");

    private static final int MAX_DEPTH = 4;
    private static final int MAX_DIGITS = 40;
    private static final int MAX_TEXT_CHARACTERS = 4_096;

    static final JsonMapper JSON = JsonMapper.builder(JsonFactory.builder()
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_DEPTH)
                            .maxNumberLength(MAX_DIGITS)
                            .maxNameLength(MAX_DIGITS)
                            .maxStringLength(MAX_TEXT_CHARACTERS)
                            .build())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    public static JsonNode treeOf(byte[] body) {
        try {
            return JSON.readTree(body);
        } catch (JacksonException e) {
            throw new IllegalArgumentException("the body is not JSON that can be taken: " + e.getOriginalMessage(), e);
        }
    }

    public static PortOperation of(JsonNode json) {
        require(json.isObject(), "an operation is a JSON object");
        String kind = textIn(json, "kind");
        require(kind.equals("transfer") || kind.equals("payLink"), "kind is \"transfer\" or \"payLink\"");
        requireOnly(kind.equals("transfer") ? OF_TRANSFER : OF_LINK, json);
        JsonNode amount = json.path("amount");
        require(
                amount.isIntegralNumber() && amount.canConvertToLong() && amount.longValue() > 0,
                "amount is a whole number above 0, without quotes, in the unit's smallest part: 1801.50 is 180150");
        long from = accountIn(json, "from");
        try {
            Optional<SharedLink.PaymentRequest> link =
                    kind.equals("payLink") ? Optional.of(linkIn(json, amount.longValue())) : Optional.empty();
            var asked = new PortOperation(
                    from,
                    json.has("treasury") ? accountIn(json, "treasury") : from,
                    link.map(shared -> new Operation.Transfer(shared.account(), amount.longValue(), shared.reference()))
                            .orElseGet(() -> new Operation.Transfer(
                                    accountIn(json, "to"),
                                    amount.longValue(),
                                    json.has("reference") ? textIn(json, "reference") : "")),
                    link,
                    flagIn(json, "public"),
                    flagIn(json, "besideDebts"));
            // The protocol refuses some only now, and a batch must be checked whole before any of it is signed.
            asked.operationAt(() -> 0);
            return asked;
        } catch (MalformedException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Stored keys hold it, so it must never change. Spaces, the order of fields, and defaults that are spelt out make no difference. */
    public Hash digest() {
        var out = new Encoder().text("commons/port/1").varint(from).varint(payer);
        terms.encode(out.flag(isPublic).flag(isBesideDebts));
        link.ifPresent(asked -> asked.encode(out));
        return Hash.of(out);
    }

    /** It blocks. */
    Intention intentionOf(SigningKey key, LedgerClient client) {
        link.ifPresent(asked -> check(asked, client));
        Intention plain = Intention.of(
                from,
                key,
                operationAt(() -> client.readNewest(new Query.OfCard(payer))
                        .join()
                        .block()
                        .timeMillis()));
        Intention shown = isPublic ? plain.withPublicReference() : plain;
        return isBesideDebts ? shown.besideRent() : shown;
    }

    private Operation operationAt(LongSupplier nowMillis) {
        if (link.flatMap(SharedLink.PaymentRequest::debt).isPresent()) {
            return link.orElseThrow().paymentBy(from, payer, terms.amount());
        }
        if (payer == from) {
            return terms;
        }
        return new Operation.PayFrom(
                payer,
                new Operation.PayRequest(
                        terms.recipient(), terms.amount(), terms.reference(), nowMillis.getAsLong() / 1000));
    }

    private static void check(SharedLink.PaymentRequest link, LedgerClient client) {
        require(
                link.networkTag()
                        == SharedLink.PaymentRequest.tagOf(client.verifier().network()),
                "that link is of another network");
        require(
                link.card().stream()
                        .allMatch(card -> card.isOf(link.account(), client).join()),
                "the name in that link does not hold for its account");
    }

    private static SharedLink.PaymentRequest linkIn(JsonNode json, long amount) {
        if (!(SharedLink.parse(textIn(json, "link")) instanceof SharedLink.PaymentRequest link)) {
            throw new IllegalArgumentException("that link is no request for payment");
        }
        require(
                link.amount() == 0 || link.amount() == amount || link.code().isPresent(),
                "that link asks for " + link.amount() + ", and only an invoice can be paid in parts");
        return link;
    }

    static void requireOnly(Set<String> fields, JsonNode json) {
        for (String field : json.propertyNames()) {
            if (!fields.contains(field)) {
                throw new IllegalArgumentException(
                        "there is no field \"" + field + "\" here, only " + new TreeSet<>(fields));
            }
        }
    }

    static String textIn(JsonNode json, String field) {
        require(json.path(field).isString(), field + " is needed, as a string");
        String text = json.path(field).stringValue();
        require(UTF_8.newEncoder().canEncode(text), field + " has half of a character");
        return text;
    }

    private static long accountIn(JsonNode json, String field) {
        return AccountName.parse(textIn(json, field));
    }

    private static boolean flagIn(JsonNode json, String field) {
        require(!json.has(field) || json.path(field).isBoolean(), field + " is true or false");
        return json.has(field) && json.path(field).booleanValue();
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
