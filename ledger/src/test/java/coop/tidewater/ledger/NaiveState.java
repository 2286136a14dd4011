package coop.tidewater.ledger;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Sealing;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.CardGroup;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.CouncilRecord;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NumberPage;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.RunningTime;
import coop.tidewater.protocol.state.Salt;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.state.UsedNumbers;
import coop.tidewater.protocol.state.Version1Run;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.TreePage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The state as its definition reads: lists of records, with every tree built afresh. */
final class NaiveState implements Records {
    final List<Account> accountList = new ArrayList<>();
    final List<Space> spaceList = new ArrayList<>();
    final List<Coop> coopList = new ArrayList<>();
    final List<NumberPage> pageList = new ArrayList<>();
    private final List<Version1Run> runList = List.of(Version1Run.MOVED);
    final List<Period> periodList = new ArrayList<>();
    final List<Sealing> sealingList = new ArrayList<>();
    private final List<CardGroup> cardList = new ArrayList<>();
    private final List<CouncilRecord> councilList = new ArrayList<>();
    final List<Post> postList = new ArrayList<>();
    final List<Erasures> erasureList = new ArrayList<>();
    final List<byte[]> bodies = new ArrayList<>();
    final Map<Long, List<StatementLine>> lines = new HashMap<>();
    final Map<Hash, byte[]> treePages = new HashMap<>();

    private Governance governance;
    private RunningTime runningTime;
    private long position;
    private Action lastAction;

    /** Copies a ledger's state out through proved reads. */
    NaiveState(Ledger ledger) {
        ledger.books().state().certifiedTrees().forEachTreePage(page -> treePages.put(TreePage.hashOf(page), page));
        readAll(ledger, account -> new Query.OfNumber(account, 0))
                .map(NumberedAccount::account)
                .forEach(accountList::add);
        readAll(ledger, Query.OfSpace::new).forEach(spaceList::add);
        readAll(ledger, Query.OfPost::new).forEach(whole -> posts().add(whole.post(), whole.body()));
        readAll(ledger, Query.OfCoop::new).forEach(coopList::add);
        IntStream.range(0, bodies.size())
                .filter(post -> bodies.get(post).length == 0)
                .asLongStream()
                .boxed()
                .<Erasures>gather(Gatherers.fold(() -> Erasures.NONE, Erasures::with))
                .filter(erased -> !erased.toBits().isEmpty())
                .forEach(erasureList::add);
        readPages(ledger);
        copy(ledger, StateTable.PERIODS, periodList);
        copy(ledger, StateTable.SEALING, sealingList);
        copy(ledger, StateTable.CARDS, cardList);
        copy(ledger, StateTable.COUNCIL, councilList);
        governance = Town.read(ledger, new Query.OfGovernance()).orElseThrow();
        runningTime = ledger.books().state().certifiedSummary().runningTime();
    }

    /** Pages cannot be asked for by their own numbers, so this asks about every action number up to each account's next. */
    private void readPages(Ledger ledger) {
        var pages = new TreeMap<Long, NumberPage>();
        for (int account = 0; account < accountList.size(); account++) {
            UsedNumbers used = accountList.get(account).used();
            for (long number = 0; used.pageCount() > 0 && number < used.next(); number++) {
                var query = new Query.OfNumber(account, number);
                used.pageOf(number)
                        .ifPresent(named -> pages.computeIfAbsent(
                                named,
                                _ -> Decoder.whole(
                                        ledger.read(query)
                                                .proof()
                                                .leaves()
                                                .getLast()
                                                .record(),
                                        NumberPage::decode)));
            }
        }
        pageList.addAll(pages.values());
    }

    /** No query reads these. */
    private static <T extends StateRecord> void copy(Ledger ledger, StateTable<T> table, List<T> into) {
        Stream.generate(() -> ledger.books().state().certified(table, into.size()))
                .takeWhile(Optional::isPresent)
                .forEach(record -> into.add(record.orElseThrow()));
    }

    private static <T> Stream<T> readAll(Ledger ledger, LongFunction<Query<T>> query) {
        return LongStream.iterate(0, number -> number + 1)
                .mapToObj(number -> Town.read(ledger, query.apply(number)))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow);
    }

    /** Gives each account the lines of a block's positions, one at a time. */
    void addLines(List<BlockBody.Leaf> leaves, long timeMillis) {
        for (BlockBody.Leaf leaf : leaves) {
            position++;
            if (leaf.transaction() instanceof Action action) {
                lastAction = action;
            }
            StatementLine.forEachParty(leaf, party -> {
                StatementLine line = StatementLine.of(party, leaf, position, timeMillis);
                lines.computeIfAbsent(party, _ -> new ArrayList<>()).add(line);
                accounts()
                        .change(
                                party,
                                found -> found.withLine(
                                        found.lines().extend(line, new Encoder()),
                                        Salt.secretOfLine(lastAction, line.position())));
            });
        }
    }

    /** Those of all owners, as of the last block that was closed. */
    <K, V> Stream<V> all(Sort<K, V> sort, K lowest) {
        Array<? extends StateRecord> owners = table(sort.ownerKind().table());
        return LongStream.range(0, owners.count())
                .mapToObj(owner -> new OwnerTree(
                        owners.get(owner).orElseThrow().tree(), ref -> pages().get(sort.owner(owner), ref)))
                .flatMap(tree -> tree.entries(sort).from(lowest, Integer.MAX_VALUE).entries().stream())
                .map(Map.Entry::getValue);
    }

    Hash root() {
        return new StateSummary(
                        List.of(
                                extent(accountList.stream()
                                        .map(runningTime::toStore)
                                        .toList()),
                                extent(spaceList),
                                extent(postList),
                                extent(List.of(governance)),
                                extent(coopList),
                                extent(pageList),
                                extent(runList),
                                extent(erasureList),
                                extent(periodList),
                                extent(sealingList),
                                extent(groupsOfCards()),
                                extent(councilList)),
                        governance.archives().released().volumes(),
                        runningTime.stalledMillis(),
                        numbering())
                .root();
    }

    @Override
    public RunningTime runningTime() {
        return runningTime;
    }

    @Override
    public Numbering numbering() {
        return Numbering.UNRESCUED;
    }

    @Override
    public void setNumbering(Numbering changed) {
        throw new UnsupportedOperationException("it is never rescued");
    }

    /** It has its accounts in block time, and so must change each. */
    @Override
    public void addStall(long millis) {
        runningTime = new RunningTime(runningTime.stalledMillis() + millis);
        accountList.replaceAll(account -> account.putOff(millis));
    }

    private List<CardGroup> groupsOfCards() {
        return accountList.stream()
                .map(runningTime::toStore)
                .map(account -> {
                    byte[] leaf = leafOf(account);
                    byte[] card = Arrays.copyOf(leaf, leaf.length - Hash.BYTES);
                    account.extended()
                            .ifPresent(_ -> Arrays.fill(card, card.length - Hash.BYTES, card.length, (byte) 0));
                    return card;
                })
                .gather(Gatherers.windowFixed(32))
                .limit(cardList.size())
                .map(cards -> new CardGroup(
                        MerkleTree.of(cards.stream().map(Merkle::leafHash).toList())
                                .root()))
                .toList();
    }

    private static byte[] leafOf(Account account) {
        Encoder card = new Encoder().raw(account.key().bytes()).varint(account.coop());
        byte[] whole = account.bytes();
        if (account.steward() || account.frozen() || account.extended().isPresent()) {
            card.octet(0x81).octet(0);
            card.bytes(new Decoder(whole, card.size(), whole.length - card.size()).bytes(whole.length));
        } else {
            card.octet(0x80).octet(0);
        }
        return card.raw(Hash.of(whole, card.size(), whole.length - card.size()).bytes())
                .toBytes();
    }

    private static StateSummary.Extent extent(List<? extends StateRecord> records) {
        List<Hash> leaves = records.stream()
                .map(record -> Merkle.leafHash(record instanceof Account account ? leafOf(account) : record.bytes()))
                .toList();
        return new StateSummary.Extent(records.size(), MerkleTree.of(leaves).root());
    }

    @Override
    @SuppressWarnings("unchecked") // Each list is of its table's records.
    public <T extends StateRecord> Array<T> table(StateTable<T> table) {
        Map<StateTable<?>, List<?>> lists = Map.of(
                StateTable.ACCOUNTS,
                accountList,
                StateTable.PERIODS,
                periodList,
                StateTable.SEALING,
                sealingList,
                StateTable.CARDS,
                cardList,
                StateTable.COUNCIL,
                councilList,
                StateTable.SPACES,
                spaceList,
                StateTable.COOPS,
                coopList,
                StateTable.NUMBER_PAGES,
                pageList,
                StateTable.RUNS,
                runList);
        return new ListArray<>((List<T>) Objects.requireNonNull(lists.get(table)));
    }

    @Override
    public void clear(StateTable<?> table) {
        ((ListArray<?>) table(table)).records.clear();
    }

    @Override
    public OptionalLong accountOpenedWith(PublicKey key, int coop) {
        return LongStream.range(0, accountList.size())
                .filter(number -> {
                    Account account = accountList.get((int) number);
                    return account.coop() == coop
                            && account.extras().openedWith().orElse(Account.markOf(account.key()))
                                    == Account.markOf(key);
                })
                .findFirst();
    }

    @Override
    public Array<Erasures> erasures() {
        return new ListArray<>(erasureList);
    }

    @Override
    public Pages pages() {
        return new Pages() {
            @Override
            public byte[] get(Owner owner, PageRef ref) {
                return Objects.requireNonNull(treePages.get(ref.hash()));
            }

            @Override
            public void put(Owner owner, PageRef ref, byte[] bytes) {
                treePages.put(ref.hash(), bytes);
            }

            @Override
            public void delete(Owner owner, int page) {}
        };
    }

    @Override
    public Posts posts() {
        return new Posts() {
            @Override
            public long count() {
                return postList.size();
            }

            @Override
            public Post get(long number) {
                return postList.get((int) number);
            }

            @Override
            public Hash subtreeRoot(int levels, long index) {
                return extent(postList.subList((int) index << levels, (int) (index + 1) << levels))
                        .root();
            }

            @Override
            public long add(Post post, byte[] body) {
                bodies.add(body);
                return new ListArray<>(postList).add(post);
            }

            @Override
            public void deleteBody(long number) {
                bodies.set((int) number, new byte[0]);
            }
        };
    }

    @Override
    public Governance governance() {
        return governance;
    }

    @Override
    public void setGovernance(Governance changed) {
        governance = changed;
    }

    private record ListArray<T extends StateRecord>(List<T> records) implements Array<T> {
        @Override
        public long count() {
            return records.size();
        }

        @Override
        public Optional<T> get(long number) {
            return number < records.size() ? Optional.of(records.get((int) number)) : Optional.empty();
        }

        @Override
        public void set(long number, T record) {
            records.set((int) number, record);
        }

        @Override
        public long add(T record) {
            records.add(record);
            return records.size() - 1L;
        }
    }
}
