package coop.tidewater.mirror.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongPredicate;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A transactional outbox. A notice is stored with the rows that it tells of, is sent only after their commit, and is deleted once it has been
 * taken. Only the writer's thread calls this.
 */
public final class Notices implements AutoCloseable {
    /** Standard Webhooks advises under 20 kB, and many receivers refuse 100. */
    private static final int MAX_CALL_BYTES = 16_000;

    /** One transaction may tell of a whole pay run. */
    private static final int MAX_UNWRITTEN_EVENTS = 10_000;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<WebhookQueue> webhooks;
    private final PushQueue pushes;
    private final List<ObjectNode> events = new ArrayList<>();

    Notices(Notifier notifier, Database database) {
        this.webhooks = KnownWebhooks.namesIn(database).stream()
                .map(name -> new WebhookQueue(notifier, database, name))
                .toList();
        this.pushes = new PushQueue(notifier, database);
    }

    public void ofLine(long account, StatementLine line) {
        if (line.change() > 0) {
            pushes.add(account, PushQueue.Topic.PAYMENT, line.position());
        } else if (line.verdict() == Verdict.PAYER_SHORT && line.number() == StatementLine.NOT_SIGNED) {
            pushes.add(account, PushQueue.Topic.BOUNCE, line.position());
        }
        if (line.flow() != StatementLine.Flow.NONE && !webhooks.isEmpty()) {
            event("line", line.position())
                    .put("account", AccountName.of(account))
                    .put("time", Instant.ofEpochMilli(line.timeMillis()).toString())
                    .put("verdict", Database.nameOf(line.verdict()))
                    .put("flow", Database.nameOf(line.flow()))
                    .put("counterparty", AccountName.of(line.counterparty()))
                    .put("amount", line.amount())
                    .put("change", line.change())
                    .put("reference", line.reference());
        }
    }

    /** The account's keys, board or votes on those have changed. */
    public void ofAccess(long account, Access access, long position) {
        pushes.add(account, PushQueue.Topic.ACCESS, position);
        ObjectNode event = event("access", position)
                .put("account", AccountName.of(account))
                .put("locked", access.isLocked());
        access.pending()
                .ifPresent(pending -> event.put(
                        "due", Instant.ofEpochMilli(pending.dueMillis()).toString()));
    }

    /** Tells the operator of each new proposal, of its end, and of each approval that may be its proxy's. Only a co-op's mirror is given all of those. */
    public void ofVotes(LedgerFeed.Entry entry) {
        Outcome outcome = entry.leaf().outcome();
        if (!outcome.succeeded() || !(entry.leaf().transaction() instanceof Action action)) {
            return;
        }
        switch (action.operation()) {
            case Operation.Propose(Change change) ->
                describe(
                        change,
                        event("proposal", entry.position())
                                .put("proposal", outcome.created().orElseThrow()));
            case Operation.Enact(long number, Change change) ->
                describe(change, event("enacted", entry.position()).put("proposal", number));
            case Operation.Approve(long number, Change change)
            when change.isRoutine() ->
                describe(
                        change,
                        event("approval", entry.position())
                                .put("proposal", number)
                                .put("account", AccountName.of(action.signer())));
            default -> {}
        }
    }

    private static void describe(Change change, ObjectNode event) {
        event.put("changes", change.title()).put("reason", change.reason());
    }

    /** After each read of an account, at that position. A device whose key has left hears of that, and then no more. */
    public void keepDevices(long account, Access access, long position) {
        pushes.keepOnly(account, access.keys(), position);
    }

    /** All that was told of beyond that position is void. */
    public void ofRescue(long position) {
        event("rescue", position);
        pushes.dropPaymentsAfter(position);
    }

    private ObjectNode event(String type, long position) {
        if (events.size() >= MAX_UNWRITTEN_EVENTS) {
            writeEvents();
        }
        events.add(JsonMapper.shared().createObjectNode().put("type", type).put("position", position));
        return events.getLast();
    }

    private void writeEvents() {
        var call = new ArrayList<String>();
        int bytes = 0;
        for (ObjectNode event : events) {
            String text = event.toString();
            int more = text.getBytes(UTF_8).length + 1;
            if (bytes + more > MAX_CALL_BYTES) {
                writeCall(call);
                bytes = 0;
            }
            call.add(text);
            bytes += more;
        }
        writeCall(call);
        events.clear();
    }

    private void writeCall(List<String> call) {
        if (!call.isEmpty()) {
            String body = "{\"events\":[" + String.join(",", call) + "]}";
            webhooks.forEach(webhook -> webhook.add(body));
            call.clear();
        }
    }

    /**
     * Before each commit.
     *
     * @param rereads has an account that subscribes read again, or says that it is not watched
     */
    public void write(LongPredicate rereads) {
        writeEvents();
        webhooks.forEach(WebhookQueue::writeResults);
        pushes.writeResults();
        pushes.writeSubscriptions(rereads);
    }

    /** After each commit. */
    public void confirm() {
        pushes.confirmSubscriptions();
    }

    /** Begins the calls that are due. Nothing may be uncommitted. */
    public void send() {
        webhooks.forEach(webhook -> webhook.send(threads));
        pushes.send(threads);
    }

    public boolean isSending() {
        return pushes.isSending() || webhooks.stream().anyMatch(WebhookQueue::isSending);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
