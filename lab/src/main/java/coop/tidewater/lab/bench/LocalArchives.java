package coop.tidewater.lab.bench;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.lab.check.ArchiveCheck;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.archive.RunningArchive;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Reach;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** A run's three archives, in folders. They run inside the runner, and reach the nodes and are read by them over real sockets. */
final class LocalArchives implements AutoCloseable {
    static final int COUNT = 3;

    private final BenchPlan plan;
    private final Path folder;
    private final List<Address> addresses;
    private final List<Long> accounts = new ArrayList<>();
    private final List<RunningArchive> running = new CopyOnWriteArrayList<>();
    private final Queue<Hash> attestations = new ConcurrentLinkedQueue<>();

    LocalArchives(BenchPlan plan, Path folder, List<Address> addresses) {
        this.plan = plan;
        this.folder = folder;
        this.addresses = addresses;
    }

    /** Each has an account of its own, after the cast's, in a co-op of its own. */
    void addTo(Founding founding) {
        Archives archives = addresses.isEmpty() ? Archives.NONE : Archives.NONE.requiring(COUNT);
        for (int archive = 0; archive < addresses.size(); archive++) {
            accounts.add(founding.addAccount(Account.member(keyOf(archive).publicKey(), archive, 0)));
            archives = archives.with(new Archives.Archive(accounts.getLast(), "http://" + addresses.get(archive)));
        }
        founding.setArchives(archives);
    }

    /** Each prefers another node, as it would its own co-op's. */
    void start(Hash network, List<Endpoint> nodes) throws IOException {
        for (int archive = 0; archive < addresses.size(); archive++) {
            var inItsOrder = new ArrayList<>(nodes);
            Collections.rotate(inItsOrder, archive + 1);
            var attester = new Archiver.Attester(
                    accounts.get(archive),
                    keyOf(archive),
                    Archiver.ATTESTATION_PERIOD,
                    action -> attestations.add(action.id()));
            running.add(RunningArchive.start(
                    new FolderStore(folder.resolve("archive-" + archive)),
                    addresses.get(archive),
                    Optional.empty(),
                    LedgerClient.of(network, inItsOrder, Archiver.PATIENCE),
                    Optional.of(attester),
                    !plan.isPrivate()));
        }
    }

    ArchiveProgress watch(Hash network, List<Endpoint> nodes, RunClock clock) {
        return new ArchiveProgress(
                LedgerClient.of(network, nodes, Archiver.PATIENCE).readAs(accounts.getFirst(), keyOf(0)),
                new ArchiveCheck(this::held),
                clock,
                plan.workload().seconds());
    }

    /** From now on they only serve what they hold, so that the order stands still. Gives the ids of all that they have signed. */
    List<Hash> stopFollowing() {
        running.forEach(archive -> archive.archiver().close());
        return List.copyOf(attestations);
    }

    List<Reach> held() {
        return running.stream().map(archive -> archive.archiver().held()).toList();
    }

    private SigningKey keyOf(int archive) {
        return SigningKey.fromSeed(plan.cast().secret("archive", archive));
    }

    @Override
    public void close() {
        running.forEach(RunningArchive::close);
    }
}
