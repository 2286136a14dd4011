package coop.tidewater.cli;

import static coop.tidewater.cli.PortCaller.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** The seeded life of one till: runs of its port, the orders that it takes, and what happens to its store. {@link PortLivesTest} judges it. */
final class PortLife {
    static final long PAYEE = 1;
    private static final long BY_HAND = 1;

    enum Way {
        BARE,
        SEALED,
        PUBLIC,
        LINK,
        TREASURY
    }

    /** How a run ends. */
    enum End {
        STOP,
        KILL,
        KILL_AT_THE_NEXT_FENCE,
        KILL_BEFORE_SENDING,
        KILL_BEFORE_THE_RECEIPT,
        STALL
    }

    /** What the next run finds. */
    enum Store {
        SOUND,
        NEW_SIGNING_KEY,
        LOST,
        OLDER,
        BACKUP,
        TORN,
        LOST_WITH_THE_KEY
    }

    /** No two orders of a network have the same amount. */
    record Order(String key, long amount, String body, Optional<String> run, List<JsonNode> answers) {}

    final List<Order> orders = new ArrayList<>();
    final List<String> story = new ArrayList<>();

    private final SmallNetwork network;
    private final Set<Enum<?>> seen;
    private final Random random;
    private final int seed;
    private final Path folder;
    private final long account;
    private final List<String> acceptedGaps = new ArrayList<>();
    private final List<byte[]> copies = new ArrayList<>();
    private final List<byte[]> backups = new ArrayList<>();
    private final List<Order> repeatable = new ArrayList<>();
    private final List<Request.Tagged> late = new ArrayList<>();
    private String keyName;
    private boolean isSound = true;

    private volatile Predicate<Request> isDropped = _ -> false;
    private volatile CompletableFuture<Request.Tagged> dropped = new CompletableFuture<>();

    /** @param seen gets each way, end and store that it comes to */
    PortLife(SmallNetwork network, int seed, Set<Enum<?>> seen) {
        this.network = network;
        this.seen = seen;
        this.seed = seed;
        this.random = new Random(new Random(seed).nextLong());
        this.folder = network.folder.resolve("till" + seed);
        this.keyName = "till" + seed;
        command("key new " + keyName);
        command("enrol " + keyName + " --as steward");
        command("pay " + keyName + " 200 --as steward");
        for (String officer : List.of("alice", "steward")) {
            // It is soon used up.
            command("mandate allowance Till%d %s %d --for shop --as %s".formatted(seed, keyName, 3 * seed, officer));
        }
        this.account = network.wallet().account(keyName);
    }

    private String command(String line) {
        synchronized (network) {
            return network.succeeds(line);
        }
    }

    void live(int runs) throws IOException, InterruptedException {
        for (int run = 0; run < runs; run++) {
            End end = pick(End.values());
            try (var node = new FalseNode(this::pass);
                    LedgerClient client = LedgerClient.of(
                            network.wallet().network().id(),
                            List.of(Endpoint.parse(node.listen())),
                            Patience.STANDARD)) {
                byte[] left = runOnce(client, end);
                if (end == End.KILL_AT_THE_NEXT_FENCE) {
                    Till.putBack(left, folder);
                    drop(asked -> isSubmitOf(asked, true));
                    try (Till till = open(client)) {
                        late.add(dropped.join());
                        left = till.snapshot();
                    }
                }
                copies.add(left);
                isDropped = _ -> false;
            }
            strike(pick(Store.values()), copies.getLast());
        }
    }

    /** With no fault, it pays one order that a rescue is to give up, or repeats every order. */
    void visit(boolean isGivenUp) throws IOException, InterruptedException {
        try (LedgerClient client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD);
                Till till = open(client)) {
            if (isGivenUp) {
                payByHand(client);
                Order undone = newOrder(till, Way.BARE, !isSound);
                payAndExpect(till, undone);
                undone.answers.clear();
                return;
            }
            repeatAll(till);
            payAndExpect(till, newOrder(till, Way.BARE, !isSound));
        }
    }

    private byte[] pass(Request.Tagged asked) throws IOException, InterruptedException {
        if (isDropped.test(asked.request())) {
            dropped.complete(asked);
            return new byte[0];
        }
        return network.ask(asked);
    }

    private void drop(Predicate<Request> which) {
        dropped = new CompletableFuture<>();
        isDropped = which;
    }

    private static boolean isSubmitOf(Request asked, boolean aFence) {
        return asked instanceof Request.Submit submit
                && Action.of(submit.action().bytes()).operation() instanceof Fence == aFence;
    }

    /** Gives the file that it leaves. */
    private byte[] runOnce(LedgerClient client, End end) throws IOException, InterruptedException {
        try (Till till = open(client)) {
            Optional<String> gap = till.gap();
            assertThat(gap.isEmpty() || !isSound)
                    .as("a sound store is doubted: %s", story)
                    .isTrue();
            repeatAll(till);
            sendTheLate();
            for (int each = 0; each < 2; each++) {
                copies.add(till.snapshot());
                payAndExpect(till, newOrder(till, pick(Way.values()), gap.isPresent() || random.nextBoolean()));
                if (random.nextBoolean()) {
                    payByHand(client);
                    backups.add(till.backup());
                }
            }
            Optional<byte[]> killed = strike(till, end, gap.isPresent());
            if (gap.isPresent() && random.nextBoolean()) {
                story.add("accepted");
                acceptedGaps.add(gap.get());
                repeatable.removeIf(order -> order.run.isEmpty());
                isSound = true;
            }
            if (killed.isPresent()) {
                return killed.get();
            }
        }
        return Files.readAllBytes(Till.storeIn(folder));
    }

    private Optional<byte[]> strike(Till till, End end, boolean needsRun) throws IOException, InterruptedException {
        boolean namesRun = needsRun || random.nextBoolean();
        switch (end) {
            case STOP -> {
                return Optional.empty();
            }
            case KILL, KILL_AT_THE_NEXT_FENCE -> {}
            case KILL_BEFORE_SENDING, KILL_BEFORE_THE_RECEIPT -> {
                Order open = newOrder(till, Way.SEALED, namesRun);
                drop(asked -> isSubmitOf(asked, false));
                Thread.startVirtualThread(new FutureTask<>(() -> till.pay(open.key, open.body, open.run, "")));
                late.add(dropped.join());
                if (end == End.KILL_BEFORE_THE_RECEIPT) {
                    sendTheLate();
                }
            }
            case STALL -> {
                Order hurried = newOrder(till, Way.BARE, namesRun);
                drop(_ -> true);
                hurried.answers.add(till.pay(hurried.key, hurried.body, hurried.run, "?deadline=2"));
                isDropped = _ -> false;
                payAndExpect(till, newOrder(till, Way.BARE, needsRun));
            }
        }
        return Optional.of(till.snapshot());
    }

    private void strike(Store store, byte[] left) throws IOException {
        if (store == Store.NEW_SIGNING_KEY || store == Store.LOST_WITH_THE_KEY) {
            String next = "till" + seed + "-" + story.size();
            command("key new " + next);
            command("key rotate " + next + " --as " + keyName);
            keyName = next;
        }
        byte[] older = copies.get(random.nextInt(copies.size()));
        Till.putBack(
                switch (store) {
                    case SOUND, NEW_SIGNING_KEY -> left;
                    case LOST, LOST_WITH_THE_KEY -> new byte[0];
                    case OLDER -> older;
                    case BACKUP -> backups.isEmpty() ? older : backups.getLast();
                    case TORN -> {
                        // Its first pages are from the middle of this run.
                        byte[] first = copies.get(copies.size() - 2);
                        byte[] torn = Arrays.copyOf(left, left.length);
                        System.arraycopy(first, 0, torn, 0, 4_096 * random.nextInt(1, first.length / 4_096));
                        yield torn;
                    }
                },
                folder);
        isSound &= store == Store.SOUND || store == Store.NEW_SIGNING_KEY;
    }

    private Till open(LedgerClient client) throws IOException {
        try {
            return new Till(client, folder, account, key(), acceptedGaps);
        } catch (IOException damaged) {
            assertThat(isSound).as("%s: %s", damaged, story).isFalse();
            story.add("refused");
            Files.delete(Till.storeIn(folder));
            return new Till(client, folder, account, key(), acceptedGaps);
        }
    }

    private SigningKey key() {
        return network.wallet().key(keyName).secret();
    }

    private void payByHand(LedgerClient client) {
        Action paid = client.member(account, key()).join().sign(new Operation.Transfer(PAYEE, BY_HAND));
        assertThat(client.submit(paid).join().outcome().succeeded()).isTrue();
    }

    private void sendTheLate() throws IOException, InterruptedException {
        for (Request.Tagged asked : late) {
            network.ask(asked);
        }
        late.clear();
    }

    private Order newOrder(Till till, Way way, boolean namesRun) throws IOException, InterruptedException {
        long amount = 100L * seed + orders.size() + 1;
        String key = "order-" + amount;
        String reference = ", \"reference\": \"" + key + "\"";
        String body = switch (way) {
            case BARE -> transfer(account, PAYEE, amount, "");
            case SEALED -> transfer(account, PAYEE, amount, reference);
            case PUBLIC -> transfer(account, PAYEE, amount, reference + ", \"public\": true");
            case TREASURY ->
                transfer(
                        account,
                        PAYEE,
                        amount,
                        reference + ", \"treasury\": \""
                                + AccountName.of(network.wallet().account("shop")) + "\"");
            case LINK ->
                "{\"kind\": \"payLink\", \"from\": \"%s\", \"link\": \"%s\", \"amount\": %d}"
                        .formatted(
                                AccountName.of(account),
                                command("link request bob --reference " + key)
                                        .replaceFirst("(?s).*?(#go/\\S+).*", "$1"),
                                amount);
        };
        var order =
                new Order(key, amount, body, namesRun ? Optional.of(till.run()) : Optional.empty(), new ArrayList<>());
        story.add(key + (namesRun ? " with its run" : ""));
        orders.add(order);
        repeatable.add(order);
        return order;
    }

    private void payAndExpect(Till till, Order order) throws IOException, InterruptedException {
        JsonNode answer = till.pay(order.key, order.body, order.run, "");
        order.answers.add(answer);
        assertThat(answer.path("verdict").asString())
                .as("%s: %s", answer, story)
                .isIn(order.body.contains("treasury") ? List.of("done", "no-mandate") : List.of("done"));
    }

    private void repeatAll(Till till) throws IOException, InterruptedException {
        for (Order order : repeatable) {
            if (order.run.isEmpty()) {
                JsonNode looked = till.outcomeOf(order.key);
                assertThat(looked.path("status").asInt() != 404 || !isAnswered(order))
                        .as("%s is not found: %s", order.key, story)
                        .isTrue();
            }
            order.answers.add(till.pay(order.key, order.body, order.run, ""));
        }
    }

    private static boolean isAnswered(Order order) {
        return order.answers.stream().anyMatch(answer -> answer.has("outcome"));
    }

    private <T extends Enum<T>> T pick(T[] choices) {
        T picked = choices[random.nextInt(choices.length)];
        seen.add(picked);
        story.add(picked.name());
        return picked;
    }

    /** @param paid the positions of what the payee has received, by amount */
    void judge(Map<Long, List<Long>> paid) {
        for (Order order : orders) {
            List<Long> positions = paid.getOrDefault(order.amount, List.of());
            assertThat(positions).as("payments of %s: %s", order.key, story).hasSizeLessThan(2);
            for (JsonNode answer : order.answers) {
                int status = answer.path("status").asInt();
                if (status == 200 || status == 402) {
                    assertThat(positions)
                            .as("%s got %d: %s", order.key, status, story)
                            .isEqualTo(
                                    status == 200
                                            ? List.of(answer.path("position").asLong())
                                            : List.of());
                }
            }
        }
    }
}
