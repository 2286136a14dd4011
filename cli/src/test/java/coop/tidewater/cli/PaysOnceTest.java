package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.Deadline;
import coop.tidewater.client.Due;
import coop.tidewater.client.Dues;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.SharedLink;
import coop.tidewater.client.Statement;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.schedule.Escrow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A program that is run again, after a crash at any step and whatever has become of its folder, pays once and calls nothing unpaid that is paid. */
@Timeout(600)
class PaysOnceTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final long BOB = 1;
    private static final long CAROL = 2;

    /** The last step that the first run takes. */
    private enum Crash {
        KEPT,
        SENT,
        CLOSED
    }

    private enum Folder {
        WHOLE,
        /** Each action's file has lost its second half. */
        TORN,
        /** As it was one step earlier. */
        OLDER,
        /** Or the repeat is another device's. An action that was kept arrives after it. */
        LOST
    }

    /**
     * @param watched the account whose balance shows what is paid
     * @param asking gives the operation of the trial with that number, from what the ledger shows now
     * @param isEqualEachTime each trial asks for the same once more
     * @param needsItsFolder nothing on the ledger tells its repeat from another payment
     */
    private record Way(
            String signer,
            String watched,
            BiFunction<LedgerClient, Integer, Operation> asking,
            boolean isEqualEachTime,
            boolean needsItsFolder) {}

    @TempDir
    static Path folder;

    private static SmallNetwork network;

    @BeforeAll
    static void start() throws IOException {
        network = new SmallNetwork(folder, true);
        network.succeeds("roster issue steward 10000 --as operator0");
        network.succeeds("roster approve 0 --as operator1");
        network.succeeds("roster approve 0 --as operator2");
        YearMonth now = YearMonth.now(ZoneOffset.UTC);
        for (String tenant : List.of("tenant", "late", "lodger", "saver")) {
            network.succeeds(
                    "rent offer %s 2 --name Rent --from %s-01 --as bob".formatted(enrol(tenant), now.plusMonths(1)));
            network.succeeds("rent accept bob 2 --name Rent --as " + tenant);
        }
        // Each is then more than four years behind.
        network.skipTo(now.plusMonths(55).atDay(10));
    }

    @AfterAll
    static void stop() {
        network.close();
    }

    @Test
    void inEveryWayToPay() throws Exception {
        List<Way> ways = List.of(
                own(enrol("plain"), (_, trial) -> new Operation.Transfer(CAROL, trial), false, true),
                own(enrol("sealed"), (_, trial) -> new Operation.Transfer(CAROL, 2, "Eggs " + trial), false, false),
                linkOf(enrol("linked")),
                own(invoiced("named"), (_, _) -> new Operation.Transfer(BOB, 2, "no.7"), true, false),
                partOf(invoiced("part"), "part"),
                own("tenant", (_, _) -> new Operation.Transfer(BOB, 2, "rent"), true, false),
                own("late", (_, _) -> new Operation.Transfer(BOB, 4, "rent"), true, false),
                anothersInvoice(enrol("friend")),
                fromTreasury(treasury("mill"), trial -> "Seed " + trial, false),
                fromTreasury(treasury("shop"), _ -> "no.7", true),
                partOf(treasury("farm") + "-books", "farm"),
                heldBy(enrol("holder")));
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Way> each : threads.invokeAll(
                    ways.stream().<Callable<Way>>map(way -> () -> tryAll(way)).toList())) {
                each.get();
            }
        }
    }

    private Way tryAll(Way way) throws IOException {
        var random = new Random(SEED + way.signer.hashCode());
        List<Integer> order = IntStream.range(0, Crash.values().length * Folder.values().length)
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(order, random);
        try (LedgerClient client = connect()) {
            var program = new Program(way, client);
            for (int each : order) {
                Folder fate = Folder.values()[each / Crash.values().length];
                if (!way.needsItsFolder || fate.compareTo(Folder.OLDER) < 0) {
                    program.tryOne(Crash.values()[each % Crash.values().length], fate, random.nextBoolean());
                }
            }
        }
        return way;
    }

    private static final class Program {
        private final Way way;
        private final LedgerClient client;
        private final long account;
        private final SigningKey key;
        private final long watched;
        private OptionalLong previous = OptionalLong.empty();
        private int trial;

        Program(Way way, LedgerClient client) {
            this.way = way;
            this.client = client;
            this.account = network.wallet().account(way.signer);
            this.key = network.wallet().key(way.signer).secret();
            this.watched = network.wallet().account(way.watched);
            client.readAs(account, key)
                    .readAs(watched, network.wallet().key(way.watched).secret());
        }

        void tryOne(Crash crash, Folder fate, boolean hasDeadline) throws IOException {
            String title = "%s, trial %d: %s, %s".formatted(way.signer, ++trial, crash, fate);
            Path path = folder.resolve(way.signer + trial);
            Path older = folder.resolve(way.signer + trial + "-older");
            long before = balance();
            Outbox first = open(path);
            Action action;
            if (crash == Crash.KEPT) {
                if (!way.signer.equals("sealed")) {
                    // It has signed something else before, so its number stops no other device's action.
                    first.reserveNumbers(account, key, 1);
                }
                action = first.signOnly(intention());
                Path file = first.folder().fileOf(action);
                Files.createDirectories(file.resolveSibling(""));
                Files.writeString(file, HexFormat.of().formatHex(action.bytes()));
            } else {
                Sent sent = first.perform(intention());
                assertThat(sent.succeeded()).as(title).isTrue();
                action = sent.action();
                if (crash == Crash.CLOSED) {
                    copy(path, older);
                    first.close(sent);
                }
            }
            if (fate == Folder.TORN) {
                tear(path);
            }

            boolean saidNever = runAgain(
                    switch (fate) {
                        case WHOLE, TORN -> path;
                        case OLDER -> older;
                        case LOST -> folder.resolve(way.signer + trial + "-new");
                    },
                    hasDeadline);
            client.settle(action).join();
            if (crash == Crash.KEPT && balance() == before) {
                // A part of another's invoice that was only signed may be refused.
                runAgain(folder.resolve(way.signer + trial + "-last"), false);
            }

            assertThat(Math.abs(balance() - before))
                    .as(title)
                    .isEqualTo(action.operation().credit(account).orElseThrow().amount());
            assertThat(saidNever).as(title).isFalse();
            previous = OptionalLong.of(lastPayment());
        }

        /** Whether it is told that the payment never will be made. */
        private boolean runAgain(Path path, boolean hasDeadline) {
            try {
                Outbox outbox = open(path);
                Sent sent = hasDeadline
                        ? outbox.perform(intention(), Deadline.in(Duration.ofMinutes(2)))
                        : outbox.perform(intention());
                outbox.close(sent);
                return sent.isNever();
            } catch (OutboxException e) {
                return e.isDefinite();
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("is damaged");
                return false;
            }
        }

        private Outbox open(Path path) throws IOException {
            var outbox = new Outbox(client, path);
            outbox.heedOtherDevices(way.signer.equals("sealed"));
            return outbox;
        }

        private Intention intention() {
            Intention asked = Intention.of(account, key, way.asking.apply(client, trial));
            return way.isEqualEachTime && previous.isPresent() ? asked.againAfter(previous.getAsLong()) : asked;
        }

        private long balance() {
            return client.readNewest(new Query.OfAccount(watched))
                    .join()
                    .value()
                    .orElseThrow()
                    .balance();
        }

        private long lastPayment() {
            return Statement.unopened(client, watched)
                    .filter(line -> line.change() != 0)
                    .findFirst()
                    .orElseThrow()
                    .position();
        }
    }

    @Test
    void howeverManyLinesHaveFollowed() throws IOException {
        treasury("busy");
        invoiced("chatty");
        List<String> commands = List.of(
                "pay bob 2 --reference No.7 --from busy --as busy-books", "pay bob 2 --reference No.7 --as chatty");
        commands.forEach(network::succeeds);
        for (String payee : List.of("busy", "chatty")) {
            long account = network.wallet().account(payee);
            Files.writeString(
                    folder.resolve("sales.csv"),
                    IntStream.range(0, 1_001)
                            .mapToObj(row -> AccountName.of(account) + ",1,Sale " + row + "\n")
                            .collect(Collectors.joining("", "account,credits,reference\n", "")));
            network.succeeds("pay @sales.csv --run " + payee + " --as steward");
        }
        forgetPayments();

        assertThat(commands).allSatisfy(line -> assertThat(network.fails(line)).contains("your statement shows"));
    }

    @Test
    void exitCode3IsNotGivenForWhatIsPaid() throws IOException {
        network.succeeds("access officers alice bob carol --quorum 2 --as " + enrol("club"));
        enrol("clerk");
        asOfficers("mandate allowance Supplies clerk 10 --for club");
        List<String> commands = List.of(
                "pay carol 4 --reference Chalk --from club --as clerk --deadline 60",
                "pay carol 6 --reference Paper --from club --as clerk --deadline 60");
        for (String line : commands) {
            network.succeeds(line);
            assertThat(exitCodeOf(line)).isOne();
            forgetPayments();
            // The ledger says of the first that it is paid, and of the second that the allowance is spent.
            assertThat(exitCodeOf(line)).isOne();
        }
        assertThat(exitCodeOf("pay carol 9999 --deadline 60 --as clerk")).isEqualTo(3);
    }

    @Test
    void aRentInAnotherSpellingIsPaidMonthAfterMonth() {
        String line = "pay bob 2 --reference rent --timeout 20 --as lodger";
        network.succeeds(line);
        String advice = network.fails(line);

        network.succeeds(
                line + " " + advice.substring(advice.indexOf("--again")).strip());
    }

    @Test
    void equalPartsOfTwoMonthsAreEachPaidOnce() throws IOException {
        long account = network.wallet().account("saver");
        SigningKey key = network.wallet().key("saver").secret();
        var endings = new ArrayList<Boolean>();
        try (LedgerClient client = connect().readAs(account, key)) {
            var outbox = new Outbox(client, folder.resolve("instalments"));
            List<Debt> months = Dues.ofAnyAge(client, account).owedBy().stream()
                    .limit(2)
                    .map(Due::debt)
                    .toList();
            for (int turn = 0; turn < 4; turn++) {
                Debt month = months.get(turn % 2);
                long paid =
                        Dues.ofAnyAge(client, account).find(month).orElseThrow().paid();
                try {
                    var part = new Operation.PayDebt(account, month, paid, 1, false);
                    endings.add(outbox.perform(Intention.of(account, key, part)).succeeded());
                } catch (OutboxException _) {
                    endings.add(false);
                }
            }
        }

        assertThat(endings).containsExactly(true, true, false, false);
    }

    private static int exitCodeOf(String line) {
        return new Terminal(folder).run(SmallNetwork.WALLET, line).exitCode();
    }

    private static void forgetPayments() throws IOException {
        Path closed = folder.resolve(SmallNetwork.WALLET).resolve("closed");
        Files.move(closed, Files.createTempDirectory(folder, "lost").resolve("closed"));
    }

    private static LedgerClient connect() throws IOException {
        LedgerClient client = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD);
        // It reads nothing older than what the commands have set up.
        new Outbox(client, folder.resolve(SmallNetwork.WALLET)).keepPosition();
        return client;
    }

    private static Way own(
            String name, BiFunction<LedgerClient, Integer, Operation> asking, boolean isEqual, boolean needsItsFolder) {
        return new Way(name, name, asking, isEqual, needsItsFolder);
    }

    private static Way linkOf(String name) {
        long payer = network.wallet().account(name);
        return own(
                name,
                (_, trial) -> Operation.PayDebt.of(payer, new Debt.Request(CAROL, "Milk " + trial, 2, 0)),
                false,
                false);
    }

    private static Way partOf(String signer, String debtor) {
        long payer = network.wallet().account(debtor);
        return new Way(
                signer,
                debtor,
                (client, _) -> Dues.ofAnyAge(client, payer).owedBy().getFirst().namedPayment(2),
                true,
                false);
    }

    private static Way anothersInvoice(String name) {
        var link =
                (SharedLink.PaymentRequest) SharedLink.parse(network.succeeds("claim invoice alice Gift 100 --as bob")
                        .lines()
                        .toList()
                        .getLast());
        long payer = network.wallet().account(name);
        return own(name, (_, _) -> link.paymentBy(payer, payer, 2), true, false);
    }

    private static Way fromTreasury(String name, IntFunction<String> reference, boolean isEqual) {
        long treasury = network.wallet().account(name);
        return new Way(
                name + "-books",
                name,
                (client, trial) -> new Operation.PayFrom(
                        treasury,
                        new Operation.PayRequest(
                                isEqual ? BOB : CAROL,
                                2,
                                reference.apply(trial),
                                client.clock().newestBlockMillis() / 1000)),
                isEqual,
                false);
    }

    private static Way heldBy(String name) {
        String payee = enrol(name + "-payee");
        network.succeeds("schedule add %s 90 --run Deposit --hold-through 2040-12-31 --as %s".formatted(payee, name));
        long payer = network.wallet().account(name);
        return new Way(
                name,
                payee,
                (client, trial) -> new Operation.SettleEscrow(
                        payer,
                        new Escrow.Payout(
                                Dues.ofAnyAge(client, payer)
                                        .schedules()
                                        .escrows()
                                        .getFirst(),
                                true,
                                trial)),
                false,
                true);
    }

    private static String enrol(String name) {
        network.succeeds("key new " + name);
        network.succeeds("enrol " + name + " --as steward");
        network.succeeds("pay " + name + " 100 --as steward");
        return name;
    }

    private static String invoiced(String name) {
        network.succeeds("claim invoice " + enrol(name) + " No.7 100 --as bob");
        network.succeeds("claim accept bob No.7 100 --as " + name);
        return name;
    }

    /** It owes an invoice, and has a bookkeeper who may read it. */
    private static String treasury(String name) {
        String books = enrol(name + "-books");
        network.succeeds("access officers alice bob carol --quorum 2 --as " + invoiced(name));
        asOfficers("mandate allowance Supplies " + books + " 100 --for " + name);
        asOfficers("access reader " + books + " --for " + name);
        return name;
    }

    private static void asOfficers(String line) {
        Stream.of("alice", "bob").forEach(officer -> network.succeeds(line + " --as " + officer));
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    private static void tear(Path path) throws IOException {
        try (Stream<Path> files = Files.walk(path)) {
            for (Path file : files.filter(each -> each.toString().matches(".*\\.(action|last)"))
                    .toList()) {
                String whole = Files.readString(file);
                Files.writeString(file, whole.substring(0, whole.length() / 2));
            }
        }
    }
}
