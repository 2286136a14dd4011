package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Statement;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.node.FreePorts;
import coop.tidewater.node.archive.ArchiveAudit;
import coop.tidewater.node.archive.ArchiveServer;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.archive.HttpArchive;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A scripted node, a store that is served as an archive, and a client that soon gives up. */
@Timeout(180)
abstract class WithAnArchive {
    static final int MEMBERS = 8;
    static final long ARCHIVIST = MEMBERS + 1;

    final Store archive = new Store();
    final Address address = FreePorts.next();
    final Deque<AutoCloseable> opened = new ArrayDeque<>();
    ScriptedNode node;
    LedgerClient client;

    /** A store that can be made to fail. */
    static final class Store implements ArchiveStore {
        private final MemoryArchive objects = new MemoryArchive();
        final LongAdder readBytes = new LongAdder();
        volatile Consumer<String> onRead = _ -> {};
        volatile Consumer<String> onWrite = _ -> {};

        @Override
        public Optional<byte[]> range(String name, long offset, int length) {
            onRead.accept(name);
            Optional<byte[]> bytes = objects.range(name, offset, length);
            bytes.ifPresent(read -> readBytes.add(read.length));
            return bytes;
        }

        @Override
        public void put(String name, byte[] bytes) {
            onWrite.accept(name);
            objects.put(name, bytes);
        }

        @Override
        public OptionalLong size(String name) {
            return objects.size(name);
        }

        @Override
        public void delete(String name) {
            objects.delete(name);
        }

        List<String> names() {
            return objects.names();
        }

        byte[] bytesOf(String name) {
            return get(name).orElseThrow();
        }

        void flip(String name) {
            flip(name, bytesOf(name).length / 2);
        }

        void flip(String name, int offset) {
            byte[] bytes = bytesOf(name);
            bytes[offset] ^= 1;
            put(name, bytes);
        }
    }

    void start(ScriptedNode scripted) throws IOException {
        node = closedAfterwards(scripted);
        closedAfterwards(new ArchiveServer(archive, address));
        // A process's first read loads the HTTP client, which would count against whichever test came first.
        var _ = new HttpArchive("http://" + address).range("genesis", 0, 1);
        client = clientOf(node);
    }

    LedgerClient clientOf(ScriptedNode... nodes) {
        return closedAfterwards(new LedgerClient(
                nodes[0].network,
                Stream.of(nodes).map(each -> each.api.address()).toList(),
                Patience.STANDARD.givingUpAfter(Duration.ofSeconds(2))));
    }

    <T extends AutoCloseable> T closedAfterwards(T resource) {
        opened.push(resource);
        return resource;
    }

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable resource : opened) {
            resource.close();
        }
    }

    Archiver newArchiver() {
        return new Archiver(archive, Optional.empty(), client, Optional.empty());
    }

    Archiver caughtUp() {
        Archiver archiver = newArchiver();
        archiver.catchUp();
        return archiver;
    }

    /** It alone is then enough to release what it attests to. */
    void listTheArchive() {
        vote(new Change.SetArchive(ARCHIVIST, "http://" + address));
        vote(new Change.RequireArchives(1));
    }

    void attestAndDrop(Archiver archiver) {
        node.order(List.of(node.sign(ARCHIVIST, node.attestation(archiver.held()))));
        dropWhatIsReleased();
    }

    /** With nothing sealed, as version 1 left it. */
    void leaveToTheArchive() {
        caughtUp();
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();
    }

    void dropWhatIsReleased() {
        passTo(node.ledger.applied().height() + Ledger.MIN_SNAPSHOTS + 2);
    }

    ArchiveAudit.Report audit() {
        return new ArchiveAudit(archive, node.network).run(Optional.empty());
    }

    void vote(Change change) {
        long proposal = node.ledger.governance().proposalCount();
        var actions = new ArrayList<>(List.of(node.sign(MEMBERS, new Operation.Propose(change))));
        IntStream.range(1, 4)
                .forEach(id -> actions.add(node.sign(MEMBERS + id, new Operation.Approve(proposal, change))));
        actions.add(node.sign(MEMBERS, new Operation.Enact(proposal, change)));
        node.order(actions);
    }

    void passTo(long height) {
        LongStream.range(node.ledger.applied().height(), height).forEach(_ -> node.order(List.of()));
    }

    Receipt pay() {
        return node.order(List.of(node.payment(0))).receipt(0);
    }

    Receipt receiptAt(Receipt receipt) {
        return client.entryAt(receipt.position()).join().receipt();
    }

    List<Long> statementFrom(long timeMillis) {
        var present = client.readNewest(new Query.OfAccount(0)).join();
        return Statement.of(client, 0, new Statement.Period(timeMillis, Long.MAX_VALUE), present)
                .entries()
                .map(entry -> entry.line().position())
                .toList();
    }

    /** The founding post is the first. One text may be left out, as if its action had come in a block. */
    void postPages(int pages, long postWithoutText) {
        node.order(LongStream.range(1, (long) pages * Post.PER_PAGE)
                .mapToObj(post -> {
                    Action whole = node.sign(0, Operation.Publish.of(ScriptedNode.SQUARE, textOf(post)));
                    return post == postWithoutText ? Action.of(whole.bareBytes()) : whole;
                })
                .toList());
    }

    static byte[] textOf(long post) {
        return ("post " + post + ".").getBytes(UTF_8);
    }

    byte[] read(long post) {
        return client.readNewest(new Query.OfPost(post))
                .join()
                .value()
                .orElseThrow()
                .text();
    }
}
