package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.cli.Version1Folder.Moment;
import coop.tidewater.cli.doctor.MachineChecks;
import coop.tidewater.cli.options.Sending;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.store.RocksFolder;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.migrate.V1Event;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.migrate.V1Log;
import coop.tidewater.node.Node;
import coop.tidewater.node.Platform;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.startup.Recovery;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.access.Office;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Listing;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.state.Version1Run;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** What version 1 stored, opened by this release with no network running. */
@Tag("long")
class Version1DataTest {
    @TempDir
    Path folder;

    private Version1Folder unpack(Moment moment) throws IOException {
        return Version1Folder.unpack(moment, folder.resolve("net"));
    }

    @Test
    void theFixturesHoldEveryKindOfActionChangeAndEvidenceAndARestart() throws IOException {
        Version1Folder old = unpack(Moment.VOTED);
        try (DataFolder data = old.data(0);
                Ledger ledger = carriedOver(old, 0, data)) {
            List<BlockBody> bodies =
                    ledger.blocks(1, Long.MAX_VALUE).stream().map(BlockBody::of).toList();
            List<Operation> done = bodies.stream()
                    .flatMap(body -> body.entries().stream())
                    .filter(entry -> entry.outcome().succeeded())
                    .map(entry -> entry.action().operation())
                    .toList();

            assertThat(tagsOf(done.stream(), Operation::encode)).hasSize(26);
            assertThat(tagsOf(only(Operation.Enact.class, done).map(Operation.Enact::change), Change::encode))
                    .hasSize(10);
            assertThat(tagsOf(only(Operation.Vote.class, done).map(Operation.Vote::motion), Motion::encode))
                    .hasSize(6);
            assertThat(tagsOf(bodies.stream().flatMap(body -> body.evidence().stream()), Evidence::encode))
                    .hasSize(2);
            assertThat(ledger.lineage().restartsFrom(0)).hasSize(1);
            assertThat(ledger.roster().version()).isEqualTo(Version.SECOND);
        }
    }

    @Test
    void theFirstBlockMovesEveryRoleListingAndRunIntoTreesAndMakesTheLists() throws IOException {
        Version1Folder old = unpack(Moment.VOTED);
        try (DataFolder data = old.data(0);
                Ledger ledger = carriedOver(old, 0, data)) {
            var expected = new HashMap<Query<?>, Object>();
            StateSummary summary = ledger.read(new Query.OfGovernance()).proof().summary();
            List<Account> accounts = LongStream.range(0, summary.accounts().count())
                    .mapToObj(number -> found(ledger, new Query.OfAccount(number)))
                    .toList();
            LongStream.range(0, accounts.size())
                    .forEach(number -> expectListed(number, accounts.get((int) number), expected));
            LongStream.range(0, summary.spaces().count())
                    .forEach(space -> found(ledger, new Query.OfSpace(space))
                            .version1Listings()
                            .forEach(listing -> expected.put(
                                    new Query.OfEntry<>(Sorts.LISTINGS, space, listing.account()), listing)));
            ledger.blocks(1, Long.MAX_VALUE).stream()
                    .flatMap(block -> BlockBody.of(block).entries().stream())
                    .flatMap(entry -> entry.payments().stream().limit(1))
                    .map(payment -> new Query.OfRun(payment.payer(), payment.run()))
                    .forEach(run -> expected.put(run, found(ledger, run)));
            assertThat(expected.values())
                    .hasAtLeastOneElementOfType(Listing.class)
                    .hasAtLeastOneElementOfType(RunRecord.class)
                    .hasAtLeastOneElementOfType(Office.class)
                    .hasAtLeastOneElementOfType(List.class);

            BlockHeader first = ledger.apply(
                            ledger.roster().epoch(), ledger.applied().nextRound(), 0, List.of())
                    .orElseThrow()
                    .header();
            ledger.certify(new CertifiedHeader(
                    first, old.receipts().getFirst().receipt().block().certificate()));

            expected.forEach((query, value) ->
                    assertThat(found(ledger, query)).as("%s", query).isEqualTo(value));
            assertThat(Version1Run.areIn(
                            ledger.read(new Query.OfGovernance()).proof().summary()))
                    .isFalse();
            for (int number = 0; number < accounts.size(); number++) {
                Account now = found(ledger, new Query.OfAccount(number));
                assertThat(now.roles()).isEqualTo(accounts.get(number).roles());
                assertThat(now.extended()).isEqualTo(accounts.get(number).extended());
            }
        }
    }

    private static void expectListed(long number, Account account, Map<Query<?>, Object> expected) {
        expected.put(new Query.OfEntry<>(Sorts.ACCOUNTS, account.coop(), number), true);
        account.roles().bySpace().forEach((space, role) -> {
            if (role.isInSpace()) {
                expected.put(new Query.OfEntry<>(Sorts.MEMBERS, space, number), role);
            }
        });
        account.extended().ifPresent(access -> {
            Office.in(access)
                    .forEach((trustee, office) ->
                            expected.put(new Query.OfEntry<>(Sorts.WARDS, trustee, number), office));
            access.monthlies()
                    .forEach(rent -> expected.put(
                            new Query.OfEntry<>(Sorts.TENANTS, rent.recipient(), number),
                            Tenancy.of(account, rent.recipient())));
        });
    }

    private static <T> T found(Ledger ledger, Query<T> query) {
        return ledger.read(query).open(query).orElseThrow();
    }

    private static <T> Stream<T> only(Class<T> kind, List<Operation> operations) {
        return operations.stream().filter(kind::isInstance).map(kind::cast);
    }

    private static <T> Set<Byte> tagsOf(Stream<T> values, BiConsumer<T, Encoder> encode) {
        return values.map(value -> {
                    var out = new Encoder();
                    encode.accept(value, out);
                    return out.toBytes()[0];
                })
                .collect(Collectors.toSet());
    }

    @ParameterizedTest
    @EnumSource
    void everyLedgerOpensWithEveryReceiptOfItsBlocks(Moment moment) throws IOException {
        Version1Folder old = unpack(moment);
        List<ReceiptFile> given = old.receipts();
        for (int id = 0; id < Version1Folder.NODES; id++) {
            try (DataFolder data = old.data(id);
                    Ledger ledger = carriedOver(old, id, data)) {
                List<Receipt> due = given.stream()
                        .map(ReceiptFile::receipt)
                        .filter(receipt ->
                                receipt.position() <= ledger.applied().position())
                        .toList();

                assertThat(due).hasSizeGreaterThanOrEqualTo(moment == Moment.FOUNDED ? 0 : 400);
                due.forEach(
                        receipt -> assertThat(ledger.receipt(receipt.actionId()).map(Receipt::inclusion))
                                .contains(receipt.inclusion()));
                assertThat(diskIsOriginal(old, id, data)).isTrue();
            }
        }
    }

    @Test
    void everyReceiptVerifiesOffline() throws IOException {
        Version1Folder old = unpack(Moment.VOTED);
        Hash network = old.genesis().hash();

        assertThat(old.receipts().parallelStream().map(file -> file.verify(network)))
                .hasSizeGreaterThan(500);
        new Terminal(folder).succeeds("net", "verify @net/receipts/1.receipt");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void anyThreeLogsGiveTheReceiptAndThePostThatNoLedgerHolds(int absent) throws IOException {
        Version1Folder old = unpack(Moment.POWER_LOST);
        Receipt last = old.receipts().getLast().receipt();
        Hash network = old.genesis().hash();
        var events = new ArrayList<V1Event>();
        for (int id = 0; id < Version1Folder.NODES; id++) {
            try (DataFolder data = old.data(id)) {
                if (id != absent) {
                    V1Log.read(data.version1Events(), network)
                            .events()
                            .forEach(event -> events.add(V1Event.fromBytes(event.bytes(), network)));
                }
            }
        }

        try (DataFolder data = old.data(absent)) {
            try (V1Ledger ledger = V1Ledger.open(old.genesis(), data.ledger())) {
                assertThat(ledger.applied().position()).isLessThan(last.position());
                Roster roster = ledger.roster();
                events.removeIf(event -> !event.isValidIn(roster));
                var blocks = new ArrayList<>(ledger.applyDecided(events, _ -> false));
                assertThat(blocks).contains(last.block().header());
                blocks.add(ledger.restart(ledger.applied().eventsHashOfRestart(Hash.ZERO)));
                blocks.forEach(block -> ledger.certify(signedByAll(old, block)));
            }
            try (Ledger ledger = carriedOver(old, absent, data)) {
                assertThat(ledger.roster().version()).isEqualTo(Version.SECOND);
                assertHoldsPostsAndKeys(old, ledger);
            }
        }
        assertThat(audit(absent)).contains("Nothing differs").doesNotContain("Only");
    }

    private static CertifiedHeader signedByAll(Version1Folder old, BlockHeader block) {
        var signers = new BitSet();
        signers.set(0, Version1Folder.NODES);
        List<BlsSignature> shares = signers.stream()
                .mapToObj(id -> NodeKeys.read(old.node(id).keyFile())
                        .blockKey()
                        .sign(block.hash(old.genesis().hash())))
                .toList();
        return new CertifiedHeader(
                block, new Certificate(signers, Bls.aggregate(shares).orElseThrow()));
    }

    @Test
    void theLiveRulesRunNoBlockOfVersion1() throws IOException {
        Version1Folder old = unpack(Moment.STOPPED);
        try (DataFolder data = old.data(0)) {
            assertThatThrownBy(() ->
                            Recovery.openLedger(old.config(0), old.genesis(), data, Platform.system(old.config(0))))
                    .hasMessageContaining("is version 1's");
            try (Ledger ledger = carriedOver(old, 0, data)) {
                BlockHeader last = ledger.applied();
                assertThatThrownBy(() -> ledger.apply(last.nextEpoch(), last.nextRound(), 0, List.of()))
                        .hasMessageContaining("do not run the blocks of version 1");
            }
        }
    }

    enum Cut {
        WHILE_COPYING,
        ONCE_THE_COPY_IS_WHOLE,
        WHILE_DELETING_THE_OLD_LEDGER,
        ONCE_THAT_IS_GONE,
        BEFORE_THE_LOG_IS_MOVED
    }

    @ParameterizedTest
    @EnumSource
    void aCarryOverThatIsCutShortIsFinishedByTheNextStart(Cut cut) throws IOException {
        Version1Folder old = unpack(Moment.STOPPED);
        int logged;
        try (DataFolder data = old.data(0)) {
            logged = V1Log.read(data.events(), old.genesis().hash()).events().size();
            Path copy = data.copyLedgerToScratch();
            if (cut == Cut.WHILE_COPYING) {
                deleteFiles(copy, ".*log");
            } else {
                V1Ledger.open(old.genesis(), copy).close();
                Path next = Files.move(copy, copy.resolveSibling("ledger-next"));
                if (cut == Cut.WHILE_DELETING_THE_OLD_LEDGER) {
                    deleteFiles(data.ledger(), ".*sst");
                } else if (cut != Cut.ONCE_THE_COPY_IS_WHOLE) {
                    deleteFiles(data.ledger(), ".*");
                    Files.delete(data.ledger());
                }
                if (cut == Cut.BEFORE_THE_LOG_IS_MOVED) {
                    Files.move(next, data.ledger());
                }
            }
        }

        try (DataFolder data = old.data(0);
                Ledger ledger = carriedOver(old, 0, data)) {
            assertThat(ledger.receipt(old.receipts().getLast().receipt().actionId()))
                    .isPresent();
            assertHoldsPostsAndKeys(old, ledger);
            assertThat(V1Log.read(data.version1Events(), old.genesis().hash()).events())
                    .isNotEmpty()
                    .hasSize(logged);
            assertThat(diskIsOriginal(old, 0, data)).isTrue();
        }
    }

    /** As if version 1's rules had been copied wrongly: the network certified a block that these do not give. */
    @Test
    void aNodeThatCannotExplainACertifiedBlockHaltsAndChangesNoFile() throws Exception {
        Version1Folder old = unpack(Moment.STOPPED);
        replaceAHeader(old, other -> signedByAll(old, other));
        Map<Path, Hash> before = old.contentsOf(0);

        assertThatThrownBy(() -> Node.start(old.config(0), false))
                .hasMessageContainingAll("as the network certified it", "Nothing is lost")
                .cause()
                .isInstanceOfSatisfying(
                        StoreException.class,
                        cause -> assertThat(cause.isDamage()).isFalse());
        assertThat(old.contentsOf(0)).isEqualTo(before);
    }

    @Test
    void butABlockWhoseCertificateFailsIsDamage() throws Exception {
        Version1Folder old = unpack(Moment.STOPPED);
        Certificate ofAnother = old.receipts().getLast().receipt().block().certificate();
        replaceAHeader(old, other -> new CertifiedHeader(other, ofAnother));

        assertThatThrownBy(() -> Node.start(old.config(0), false))
                .cause()
                .isInstanceOfSatisfying(
                        StoreException.class,
                        cause -> assertThat(cause.isDamage()).isTrue());
    }

    /** Gives the first receipt's block another state root, through RocksDB itself, so that all checksums hold. */
    private static void replaceAHeader(Version1Folder old, Function<BlockHeader, CertifiedHeader> certify)
            throws Exception {
        BlockHeader real = old.receipts().getFirst().receipt().block().header();
        var other = new BlockHeader(
                real.height(),
                real.epoch(),
                real.round(),
                real.position(),
                real.actionCount(),
                real.timeMillis(),
                real.previous(),
                real.actionsRoot(),
                real.bodyHash(),
                Hash.ZERO,
                real.eventsHash(),
                real.nextRoster());
        var value = new Encoder();
        certify.apply(other).encode(value);
        put(old, "BLOCK_HEADERS", real.height(), value.toBytes());
    }

    private static void put(Version1Folder old, String table, long key, byte[] value) throws RocksDBException {
        Path ledger = old.node(0).data().resolve("ledger");
        List<String> names = RocksFolder.familiesIn(ledger);
        var handles = new ArrayList<ColumnFamilyHandle>();
        var families = names.stream()
                .map(name -> new ColumnFamilyDescriptor(name.getBytes(StandardCharsets.UTF_8)))
                .toList();
        try (var store = RocksDB.open(ledger.toString(), families, handles)) {
            store.put(
                    handles.get(names.indexOf(table)),
                    ByteBuffer.allocate(Long.BYTES).putLong(key).array(),
                    value);
        }
    }

    /** As when a snapshot was being written over it. */
    @Test
    void aLedgerWithoutAWholeStateIsCarriedOverWithItsBlocks() throws Exception {
        Version1Folder old = unpack(Moment.KILLED);
        put(old, "ACCOUNTS", 5000, new byte[] {1, 2, 3});

        try (DataFolder data = old.data(0);
                Ledger ledger = carriedOver(old, 0, data)) {
            assertThat(ledger.hasState()).isFalse();
            assertThat(ledger.blocks(1, Long.MAX_VALUE)).isNotEmpty().hasSize((int)
                    ledger.certified().header().height());
        }
    }

    @Test
    void aSavedReceiptIsNotOverwrittenByAnotherAtItsPosition() throws IOException {
        Version1Folder old = unpack(Moment.RESCUED);
        Path receipts = old.path().resolve("receipts");
        Hash saved = old.receipts().getFirst().transaction().id();

        assertThat(Sending.fileIn(receipts, 1, saved)).hasFileName("1.receipt");
        assertThat(Sending.fileIn(receipts, 1, Hash.ZERO)).doesNotExist();
    }

    /** The manifest says which version a store is of. */
    @ParameterizedTest
    @CsvSource({"false, leveldb", "false, CHECKPOINT", "true, leveldb", "true, CHECKPOINT", "true, FORMAT_2"})
    void aDamagedManifestIsStillDamage(boolean isCarriedOver, String word) throws IOException {
        Version1Folder old = unpack(Moment.KILLED);
        try (DataFolder data = old.data(0)) {
            if (isCarriedOver) {
                carriedOver(old, 0, data).close();
            }
            Path manifest = data.ledger()
                    .resolve(Files.readString(data.ledger().resolve("CURRENT")).strip());
            byte[] bytes = Files.readAllBytes(manifest);
            bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(word)] ^= 1;
            Files.write(manifest, bytes);

            assertThatThrownBy(() -> RocksStore.requireSound(data.ledger()))
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            e -> assertThat(e.isDamage()).as(e.getMessage()).isTrue());
            assertThatThrownBy(() -> carriedOver(old, 0, data))
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            e -> assertThat(e.isDamage()).as(e.getMessage()).isTrue());
        }
    }

    @Test
    void aFolderThatIsOlderThanItsKeysLastSignatureStaysAnOldOne() throws IOException {
        Version1Folder old = unpack(Moment.STOPPED);
        Path later = Version1Folder.unpack(Moment.KILLED, folder.resolve("later"))
                .node(0)
                .lastSigned()
                .file();
        Files.copy(later, old.node(0).lastSigned().file(), StandardCopyOption.REPLACE_EXISTING);
        try (DataFolder data = old.data(0)) {
            data.carryOver(old.genesis());

            assertThat(diskIsOriginal(old, 0, data)).isFalse();
        }
    }

    @Test
    void soDoesOneThatIsPutOnAMachineThatWasDeclaredRestored() throws IOException {
        Version1Folder old = unpack(Moment.STOPPED);
        old.node(0).lastSigned().doubt();
        try (DataFolder data = old.data(0)) {
            data.carryOver(old.genesis());

            assertThat(diskIsOriginal(old, 0, data)).isFalse();
        }
    }

    @Test
    void aDamagedLogGivesWhatIsSoundAndMakesTheFolderAnOldOne() throws IOException {
        Version1Folder old = unpack(Moment.STOPPED);
        try (DataFolder data = old.data(0)) {
            Path segment = data.events().resolve("000000000000.events");
            byte[] bytes = Files.readAllBytes(segment);
            bytes[bytes.length / 2] ^= 1;
            Files.write(segment, bytes);
            data.carryOver(old.genesis());
            V1Log log = V1Log.read(data.version1Events(), old.genesis().hash());

            assertThat(log.events()).isNotEmpty();
            assertThat(log.damage()).singleElement().asString().contains("is damaged at byte");
            assertThat(diskIsOriginal(old, 0, data)).isFalse();
        }
    }

    @Test
    void theOldLogIsEmptiedLikeAllThatIsSetAsideSinceItMayHoldErasedTexts() throws IOException {
        Version1Folder old = unpack(Moment.VOTED);
        try (DataFolder data = old.data(0)) {
            Files.setLastModifiedTime(data.events(), FileTime.fromMillis(0));
            data.carryOver(old.genesis());

            assertThat(data.aside().emptySetAside(Instant.now().minusSeconds(3600)))
                    .isEmpty();
            assertThat(data.aside().emptySetAside(Instant.now().plusSeconds(3600)))
                    .containsExactly(data.version1Events());
            assertThat(data.version1Events()).isEmptyDirectory();
        }
    }

    /** The old release would refuse the folder, and this one has no peers until the network has moved. */
    @Test
    void pruningAndTheDoctorLeaveAFolderToVersion1UntilTheMove() throws IOException {
        Version1Folder old = unpack(Moment.STOPPED);
        var terminal = new Terminal(folder);
        Path config = old.node(0).configFile();

        assertThat(terminal.fails("coop", "prune " + config)).contains("is of version 1");
        assertThat(terminal.fails("coop", "prune --force " + config)).contains("is of version 1");
        assertThat(new MachineChecks(NodeConfig.read(config))
                        .data(old.genesis())
                        .text())
                .contains("of version 1");

        try (DataFolder data = old.data(0)) {
            assertThat(data.version()).isEqualTo(Version.FIRST);
            assertThat(V1Ledger.isIn(data.ledger())).isTrue();
        }
    }

    /** A rescue takes these from other co-ops. */
    @Test
    void aChangedEventIsMalformedOrNotValid() throws IOException {
        Version1Folder old = unpack(Moment.STOPPED);
        Genesis genesis = old.genesis();
        List<V1Event> events = V1Log.read(old.node(0).data().resolve("events"), genesis.hash())
                .events()
                .subList(0, 200);
        assertThat(events).allMatch(event -> event.isValidIn(genesis.roster()));
        var random = new Random(1);
        int decoded = 0;
        for (int trial = 0; trial < 5_000; trial++) {
            byte[] bytes = events.get(random.nextInt(events.size())).bytes();
            bytes[random.nextInt(bytes.length)] ^= (byte) random.nextInt(1, 256);
            try {
                assertThat(V1Event.fromBytes(bytes, genesis.hash()).isValidIn(genesis.roster()))
                        .isFalse();
                decoded++;
            } catch (MalformedException refused) {
                // That is the other right answer.
            }
        }
        assertThat(decoded).isBetween(100, 4_900);
    }

    @Test
    void anAuditRunsAllOfVersion1sHistoryAgainAndLeavesTheFolderAsItWas() throws IOException {
        Version1Folder old = unpack(Moment.VOTED);
        Map<Path, Hash> before = old.contentsOf(0);

        assertThat(audit(0)).contains("Nothing differs").doesNotContain("Only");
        assertThat(new Terminal(folder).succeeds("net", "audit @net/archive --founding-state @net/founding-state"))
                .contains("holds 256 posts", "Nothing differs")
                .doesNotContain("Only", " 0 blocks");
        assertThat(old.contentsOf(0)).isEqualTo(before);
    }

    private String audit(int id) {
        return new Terminal(folder).succeeds("net", "audit @net/node" + id + "/node.conf");
    }

    private static Ledger carriedOver(Version1Folder old, int id, DataFolder data) throws IOException {
        data.carryOver(old.genesis());
        return Recovery.openLedger(old.config(id), old.genesis(), data, Platform.system(old.config(id)));
    }

    private static boolean diskIsOriginal(Version1Folder old, int id, DataFolder data) throws IOException {
        Recovery recovery = Recovery.of(
                data, old.node(id).lastSigned(), old.genesis().hash(), false, Platform.system(old.config(id)));
        recovery.disk().close();
        return recovery.diskIsOriginal();
    }

    private static void assertHoldsPostsAndKeys(Version1Folder old, Ledger ledger) throws IOException {
        old.assertPostsAreThoseOf(post -> read(ledger, new Query.OfPost(post)));
        old.assertKeysAreThoseOf(account -> read(ledger, new Query.OfAccount(account)));
    }

    private static <T> T read(Ledger ledger, Query<T> query) {
        return ledger.read(query).open(query).orElseThrow();
    }

    private static void deleteFiles(Path folder, String pattern) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file :
                    files.filter(each -> each.toString().matches(pattern)).toList()) {
                Files.delete(file);
            }
        }
    }
}
