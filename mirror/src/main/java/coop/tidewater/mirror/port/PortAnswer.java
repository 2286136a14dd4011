package coop.tidewater.mirror.port;

import coop.tidewater.client.Due;
import coop.tidewater.client.Ending;
import coop.tidewater.client.outbox.KeyException;
import coop.tidewater.client.outbox.KeyedStore;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import tools.jackson.databind.node.ObjectNode;

/** Only a payment that is made has the status 200, so a program that looks no further cannot take anything else for one. */
record PortAnswer(int status, ObjectNode json) {
    private static final String REPEAT = ". Repeat the request, with the same key";

    static PortAnswer of(KeyedStore.Filed filed) {
        if (filed.wasPaidByItsTreasury()) {
            return error(
                    409,
                    "paid-before",
                    "the treasury has made the very same payment. If you mean one more, give it another key and reference");
        }
        Ending ending = filed.ending().orElseThrow();
        PortAnswer answer = filed.isNever()
                ? outcome(402, ending instanceof Ending.Never why ? nameOf(why) : "refused")
                : successOf(ending);
        if (ending instanceof Ending.Applied(Action action, Receipt receipt)) {
            return withProof(answer, action, receipt);
        }
        answer.json.put("detail", "it was not applied and never will be. To try again, use a new key");
        return answer;
    }

    private static PortAnswer successOf(Ending ending) {
        return switch (ending instanceof Ending.Applied applied
                ? applied.receipt().outcome().verdict()
                : null) {
            case DONE -> outcome(200, "done");
            case APPROVED -> outcome(202, "approved");
            case null, default -> throw new IllegalStateException("it is neither made nor proved unpaid");
        };
    }

    private static PortAnswer withProof(PortAnswer answer, Action action, Receipt receipt) {
        Verdict verdict = receipt.outcome().verdict();
        answer.json
                .put("verdict", nameOf(verdict))
                .put("detail", verdict.reason())
                .put("position", receipt.position())
                .put(
                        "time",
                        Instant.ofEpochMilli(receipt.block().header().timeMillis())
                                .toString())
                .put("action", HexFormat.of().formatHex(action.bytes()))
                .put("receipt", HexFormat.of().formatHex(SqliteKeys.bytesOf(receipt::encode)));
        return answer;
    }

    static PortAnswer of(Throwable failure) {
        return switch (failure) {
            case CompletionException wrapped when wrapped.getCause() != null -> of(wrapped.getCause());
            case KeyException refused -> of(refused);
            case OutboxException refused -> of(refused);
            default -> error(503, "unknown", failure.getMessage() + REPEAT);
        };
    }

    private static PortAnswer of(KeyException refused) {
        String detail = String.valueOf(refused.getMessage());
        return switch (refused.reason()) {
            case TAKEN -> error(422, "key-taken", detail);
            case NO_SIGNER -> error(403, "no-key", detail);
            case OVERTAKEN -> error(409, "cannot-tell", detail + ". See on the payer's statement whether it has paid");
            case CANNOT_TELL ->
                error(
                        409,
                        "cannot-tell",
                        detail + ". See on the payer's statement whether it has paid. A new key needs the header "
                                + PortServer.RUN_HEADER + ", or else the mirror needs --accept-gap");
        };
    }

    private static PortAnswer of(OutboxException refused) {
        return switch (refused.reason()) {
            case OutboxException.LooksLikeRent(List<Due> offers) -> {
                PortAnswer answer = error(
                        409,
                        "debt-unnamed",
                        "the payer owes the payee these. Give one's name as the reference, or set besideDebts");
                var names = answer.json.putArray("debts");
                offers.stream().map(due -> due.claim().name()).distinct().forEach(names::add);
                yield answer;
            }
            case OutboxException.PaidBefore(StatementLine line) -> {
                PortAnswer answer = error(
                        409,
                        "paid-before",
                        "the statement shows the very same payment. If you mean one more, give it another key and reference");
                answer.json.put("position", line.position());
                yield answer;
            }
            default -> error(503, "unknown", refused.getMessage() + REPEAT);
        };
    }

    static PortAnswer malformed(IllegalArgumentException why) {
        return error(400, "malformed", String.valueOf(why.getMessage()));
    }

    static PortAnswer error(int status, String name, String detail) {
        return new PortAnswer(status, withStatus(status).put("error", name).put("detail", detail));
    }

    private static PortAnswer outcome(int status, String name) {
        return new PortAnswer(status, withStatus(status).put("outcome", name));
    }

    private static ObjectNode withStatus(int status) {
        return PortOperation.JSON.createObjectNode().put("status", status);
    }

    private static String nameOf(Enum<?> choice) {
        return choice.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
