package coop.tidewater.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The members of lab/move. They pay and post until the standard input ends. Then every node must still have all that they were told,
 * and none of it twice.
 */
public final class MoveCheck {
    private static final int MEMBERS = 140;
    private static final int COOPS = 7;
    private static final long CREDITS = 1_000_000;
    private static final int ACTIONS_PER_POST = 11;
    private static final int READS_AT_ONCE = 32;

    /** Of the others, each node is asked for its part. */
    private static final int POSITIONS_AROUND_THE_MOVE = 500;

    private static final Patience PATIENCE = Patience.BULK.givingUpAfter(Duration.ofMinutes(10));

    private record Done(Action action, Optional<String> text, Receipt receipt, long nanos) {}

    private final Hash network;
    private final List<Endpoint> nodes;

    private MoveCheck(Hash network, List<Endpoint> nodes) {
        this.network = network;
        this.nodes = nodes;
    }

    /** Without arguments it prints the first rows of members.csv, and with a number so many more. Otherwise: NETWORK ACTIONS-A-SECOND NODE... */
    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length == 0) {
            printMembers("m", IntStream.range(0, MEMBERS));
            return;
        }
        if (arguments.length == 1) {
            printMembers("i", IntStream.range(MEMBERS, MEMBERS + Integer.parseInt(arguments[0])));
            return;
        }
        var check = new MoveCheck(
                Hash.fromHex(arguments[0]),
                Arrays.stream(arguments).skip(2).map(Endpoint::parse).toList());
        List<Done> done = check.load(Integer.parseInt(arguments[1]));
        check.verify(done);
        long pauseNanos = IntStream.range(1, done.size())
                .mapToLong(at -> done.get(at).nanos - done.get(at - 1).nanos)
                .max()
                .orElseThrow();
        System.out.println("longest pause in ms: " + TimeUnit.NANOSECONDS.toMillis(pauseNanos));
    }

    private static void printMembers(String prefix, IntStream members) {
        members.parallel()
                .mapToObj(member -> "%s%d,%d,%s,%d,no"
                        .formatted(
                                prefix,
                                member,
                                member % COOPS,
                                NewKey.forEnrolment(keyOf(member)).code(),
                                CREDITS))
                .forEachOrdered(System.out::println);
    }

    private static SigningKey keyOf(int member) {
        return SigningKey.fromSeed(
                Hash.of(new Encoder().text("a member of lab/move").varint(member))
                        .bytes());
    }

    /** In the order in which the receipts came. */
    private List<Done> load(int perSecond) throws InterruptedException {
        List<SigningKey> keys =
                IntStream.range(0, MEMBERS).mapToObj(MoveCheck::keyOf).toList();
        var sent = new ArrayList<CompletableFuture<Done>>();
        Thread input = Thread.ofPlatform().daemon().start(IO::readln);
        try (var client = LedgerClient.of(network, nodes, PATIENCE)) {
            for (int count = 0; !input.join(Duration.ofSeconds(1).dividedBy(perSecond)); count++) {
                int member = count % MEMBERS;
                Optional<String> text = count % ACTIONS_PER_POST == 0 ? Optional.of("Post " + count) : Optional.empty();
                Operation operation = text.<Operation>map(words -> Operation.Publish.of(0, words.getBytes(UTF_8)))
                        .orElse(new Operation.Transfer((member + 1) % MEMBERS, 1));
                Action action = Action.sign(network, member, keys.get(member), count / MEMBERS, operation);
                sent.add(
                        client.submit(action).thenApply(receipt -> new Done(action, text, receipt, System.nanoTime())));
            }
            return sent.stream()
                    .map(CompletableFuture::join)
                    .sorted(Comparator.comparingLong(Done::nanos))
                    .toList();
        }
    }

    private void verify(List<Done> done) {
        List<Done> old = done.stream()
                .filter(each -> each.receipt.block().header().epoch() == 0)
                .toList();
        require(!old.isEmpty() && old.size() < done.size(), "both versions gave receipts");
        require(done.stream().allMatch(each -> each.receipt.outcome().succeeded()), "every action succeeded");
        long last =
                old.stream().mapToLong(each -> each.receipt.position()).max().orElseThrow();
        for (Endpoint node : nodes) {
            try (var client = LedgerClient.of(network, List.of(node), Patience.BULK)) {
                // Version 2 is private.
                IntStream.range(0, MEMBERS).forEach(member -> client.readAs(member, keyOf(member)));
                List<Done> asked = done.stream()
                        .filter(each -> each.receipt.position() % nodes.size() == nodes.indexOf(node)
                                || Math.abs(each.receipt.position() - last) <= POSITIONS_AROUND_THE_MOVE)
                        .toList();
                boolean isKept = asked.stream()
                        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, each -> isKept(each, client)))
                        .allMatch(Boolean::booleanValue);
                require(isKept, node + " has each receipt and post as it was given");
                IntStream.range(0, MEMBERS).forEach(member -> verifyAccount(member, done, client));
            }
        }
        System.out.println(
                old.size() + " receipts of version 1 and " + (done.size() - old.size()) + " of later ones are kept");
    }

    /** The action is sent again too, which its account would show if it were done twice. */
    private static boolean isKept(Done done, LedgerClient client) {
        Receipt kept = client.submit(done.action)
                .exceptionallyCompose(_ -> client.entryOf(done.action.signer(), done.action.number())
                        .thenApply(Response.Entry::receipt))
                .join();
        return kept.actionId().equals(done.action.id())
                && kept.position() == done.receipt.position()
                && kept.block().header().equals(done.receipt.block().header())
                && done.text.stream().allMatch(text -> text.equals(textOf(kept, client)));
    }

    private static String textOf(Receipt post, LedgerClient client) {
        var query = new Query.OfPost(post.outcome().created().orElseThrow());
        return new String(client.read(query).join().value().orElseThrow().text(), UTF_8);
    }

    private static void verifyAccount(int member, List<Done> done, LedgerClient client) {
        var expected = new TreeMap<Long, Long>();
        for (Done each : done) {
            long payer = each.action.signer();
            if (payer == member) {
                expected.put(each.receipt.position(), each.text.isEmpty() ? -1L : 0L);
            } else if (each.text.isEmpty() && (payer + 1) % MEMBERS == member) {
                expected.put(each.receipt.position(), 1L);
            }
        }
        client.haveSeen(expected.lastKey());
        Statement statement = Statement.of(client, member, Statement.Period.ALL);
        var lines = new TreeMap<Long, Long>();
        long opening = statement.read(
                entry -> lines.put(entry.line().position(), entry.line().change()));
        require(opening == CREDITS && lines.equals(expected), "the statement of m" + member + " has each payment once");
    }

    private static void require(boolean holds, String promise) {
        if (!holds) {
            throw new IllegalStateException("it is not true that " + promise);
        }
    }
}
