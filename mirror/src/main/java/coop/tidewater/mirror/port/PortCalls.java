package coop.tidewater.mirror.port;

import static coop.tidewater.mirror.port.PortOperation.require;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Deadline;
import coop.tidewater.client.Ending;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.client.outbox.KeyedOutbox;
import coop.tidewater.client.outbox.KeyedStore;
import coop.tidewater.client.outbox.OutboxFolder;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Bad input is an {@link IllegalArgumentException}, which comes before anything is signed. Every other failure is an answer. */
final class PortCalls {
    static final int MAX_BATCH = 1_000;

    /** Ten seconds of the rate that it is made for. */
    private static final int MAX_OPEN = 20_000;

    private static final Pattern KEY = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");
    private static final Set<String> OF_BATCH_ITEM = Set.of("key", "operation");

    /** The request is at fault in a way that only a new key shows. */
    private static final class Unfit extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient PortAnswer answer;

        Unfit(PortAnswer answer) {
            this.answer = answer;
        }
    }

    /** What a request says of all its operations. */
    record Call(Optional<String> run, Optional<Deadline> deadline) {}

    private record Keyed(String key, PortOperation operation) {}

    private final LedgerClient client;
    private final KeyedOutbox outbox;
    private final Semaphore room = new Semaphore(MAX_OPEN);

    PortCalls(LedgerClient client, KeyedOutbox outbox) {
        this.client = client;
        this.outbox = outbox;
    }

    PortAnswer perform(String key, JsonNode operation, Call call) {
        return perform(new Keyed(checked(key), PortOperation.of(operation)), call);
    }

    /** The whole list is checked before any of it is signed. Each then succeeds or fails by itself, in any order. */
    List<PortAnswer> performAll(JsonNode items, Call call) {
        require(items.isArray() && items.size() <= MAX_BATCH, "a batch is a JSON array of at most " + MAX_BATCH);
        var keys = new HashSet<String>();
        List<Keyed> all = items.valueStream().map(item -> itemOf(item, keys)).toList();
        return all.stream()
                .map(each -> CompletableFuture.supplyAsync(() -> perform(each, call), Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private static Keyed itemOf(JsonNode item, Set<String> earlierKeys) {
        int number = earlierKeys.size() + 1;
        try {
            PortOperation.requireOnly(OF_BATCH_ITEM, item);
            String key = checked(PortOperation.textIn(item, "key"));
            require(earlierKeys.add(key), "an earlier item has the same key");
            return new Keyed(key, PortOperation.of(item.path("operation")));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("item " + number + ": " + e.getMessage(), e);
        }
    }

    private PortAnswer perform(Keyed asked, Call call) {
        PortOperation operation = asked.operation;
        PortAnswer answer = answering(() -> PortAnswer.of(outbox.perform(new KeyedOutbox.Request(
                asked.key,
                operation.digest(),
                operation.from(),
                operation.terms(),
                key -> intentionOf(operation, key),
                call.run,
                call.deadline))));
        answer.json().put("key", asked.key);
        return answer;
    }

    private Intention intentionOf(PortOperation operation, SigningKey key) {
        try {
            return operation.intentionOf(key, client);
        } catch (IllegalArgumentException e) {
            throw new Unfit(PortAnswer.malformed(e));
        }
    }

    PortAnswer outcomeOf(String key, Optional<String> run) {
        checked(key);
        PortAnswer answer = answering(() -> outbox.outcomeOf(key, run)
                .map(PortAnswer::of)
                .orElseGet(() -> PortAnswer.error(
                        404,
                        "not-found",
                        outbox.accounts().stream()
                                .sorted()
                                .map(AccountName::of)
                                .collect(Collectors.joining(
                                        ", ", "no request with that key has been taken so far to pay from ", "")))));
        answer.json().put("key", key);
        return answer;
    }

    /** For {@code commons verify}. */
    Optional<byte[]> receiptFileOf(String key) throws IOException {
        Optional<KeyedStore.Filed> filed = outbox.outcomeOf(checked(key), Optional.empty());
        return filed.flatMap(KeyedStore.Filed::ending).orElse(null) instanceof Ending.Applied applied
                ? Optional.of(client.fileOf(
                                applied.action(),
                                applied.receipt(),
                                filed.orElseThrow().opening())
                        .bytes())
                : Optional.empty();
    }

    private PortAnswer answering(OutboxFolder.Step<PortAnswer> step) {
        if (!room.tryAcquire()) {
            return PortAnswer.error(
                    503, "unknown", "too many operations are open. Repeat the request, with the same key");
        }
        try {
            return step.take();
        } catch (Unfit unfit) {
            return new PortAnswer(unfit.answer.status(), unfit.answer.json().deepCopy());
        } catch (IOException | RuntimeException failure) {
            return PortAnswer.of(failure);
        } finally {
            room.release();
        }
    }

    private static String checked(String key) {
        require(
                KEY.matcher(key).matches(),
                "an idempotency key begins with a letter or digit, and has at most 128 of those and . _ : -");
        return key;
    }
}
