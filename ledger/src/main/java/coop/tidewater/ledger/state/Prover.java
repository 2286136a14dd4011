package coop.tidewater.ledger.state;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.state.Version1Run;
import coop.tidewater.protocol.tree.TreeProof;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers queries, each with its proof under a state's newest certified block. Any thread may use it. */
final class Prover {
    private final State state;
    private final HotArray<Account> accounts;
    private final HotArray<Space> spaces;
    private final HotArray<Version1Run> runs;
    private final ErasureArray erasures;
    private final PostReader postReader;
    private final NewestPosts newestPosts = new NewestPosts();

    Prover(State state, ErasureArray erasures, PostReader postReader) {
        this.state = state;
        this.accounts = state.arrayOf(StateTable.ACCOUNTS);
        this.spaces = state.arrayOf(StateTable.SPACES);
        this.runs = state.arrayOf(StateTable.RUNS);
        this.erasures = erasures;
        this.postReader = postReader;
    }

    Answer read(Query<?> query, ArchiveSource archives) {
        while (true) {
            Begun begun = begin(query);
            if (begun.posts.isEmpty()) {
                return new Answer(begun.proof, begun.anchor);
            }
            Unread unread = begun.posts.get();
            Optional<PostReader.Found> found = switch (query) {
                case Query.OfPage _ -> postReader.fullPage(unread.page, archives);
                case Query.OfPostRecord _ -> postReader.record(unread.post, unread.page, archives);
                case Query.OfNewestPost(long space) ->
                    newestPosts.of(
                            space, unread.post, unread.page, () -> postReader.post(unread.post, unread.page, archives));
                default -> postReader.post(unread.post, unread.page, archives);
            };
            if (found.isPresent()) {
                List<StateProof.Leaf> leaves = Stream.of(
                                begun.proof.leaves(),
                                List.of(found.get().leaf()),
                                query instanceof Query.OfPostRecord ? List.<StateProof.Leaf>of() : unread.erasures)
                        .flatMap(List::stream)
                        .toList();
                return new Answer(
                        new StateProof(
                                begun.proof.summary(), leaves, found.get().body()),
                        begun.anchor);
            }
            // The page may have grown, lost a body or been dropped meanwhile. If nothing has happened, the disk is
            // wrong.
            if (state.certifiedPosts().lookUp(unread.page.page()).holding() == unread.page.holding()
                    && state.anchor().equals(begun.anchor)) {
                throw StoreException.damaged("post " + unread.post + " is not as certified");
            }
        }
    }

    /** As much of an answer as memory holds. */
    private record Begun(Anchor anchor, StateProof proof, Optional<Unread> posts) {}

    private record Unread(long post, PageLookup page, List<StateProof.Leaf> erasures) {}

    private Begun begin(Query<?> query) {
        return switch (query) {
            case Query.OfCard(long account) -> state.reading(() -> begun(proveCard(account)));
            case Query.OfListedCard(long account) -> state.reading(() -> begun(proveListedCard(account)));
            case Query.OfAccess(long account) -> state.reading(() -> beginAccess(account));
            case Query.OfSpace(long space) -> state.reading(() -> begun(spaces.prove(space)));
            case Query.OfGovernance() ->
                state.reading(() -> begun(state.arrayOf(StateTable.GOVERNANCE).prove(0)));
            case Query.OfCouncil() ->
                state.reading(() -> begun(Stream.of(StateTable.GOVERNANCE, StateTable.COUNCIL)
                        .flatMap(table -> state.arrayOf(table).prove(0).stream())
                        .toList()));
            case Query.OfErasures(long number) ->
                state.certifiedPosts().withErasures(() -> number, group -> begun(erasures.prove(number, group)));
            case Query.OfPeriod(long period) ->
                state.reading(() -> begun(state.arrayOf(StateTable.PERIODS).prove(period)));
            case Query.OfCoop(long coop) ->
                state.reading(() -> begun(state.arrayOf(StateTable.COOPS).prove(coop)));
            case Query.OfNumber(long account, long number) -> state.reading(() -> begun(proveNumber(account, number)));
            case Query.OfRun run ->
                state.reading(() -> Optional.of(run)
                                .filter(_ -> Version1Run.areIn(state.certifiedSummary()))
                                .map(_ -> begun(proveRun(run.payer(), run.name()))))
                        .orElseGet(() -> beginTree(run));
            case Query.OfAccount account -> beginAccount(account);
            case Query.InTree<?> inTree -> beginTree(inTree);
            case Query.OfPost(long post) -> beginPost(List::of, () -> post);
            case Query.OfPostRecord(long post) -> beginPost(List::of, () -> post);
            case Query.OfPage(long page) ->
                beginPost(
                        List::of,
                        () -> page < state.certifiedPostCount() / Post.PER_PAGE ? page * Post.PER_PAGE : Post.NONE);
            case Query.OfNewestPost(long space) -> beginPost(() -> spaces.prove(space), () -> newestPostOf(space));
        };
    }

    /** The commonest read. Nearly every record has all of its roles, and then need not be decoded. */
    private Begun beginAccount(Query.OfAccount query) {
        Begun alone = state.reading(() -> begun(accounts.prove(state.certifiedPlaceOf(query.account()))));
        List<StateProof.Leaf> found = alone.proof.leaves();
        return !found.isEmpty()
                        && Account.hasMoreRoles(new Decoder(found.getFirst().record()))
                ? beginTree(query)
                : alone;
    }

    private Begun beginTree(Query.InTree<?> query) {
        Owner owner = query.owner();
        StateTable<?> table = owner.kind().table();
        return state.certifiedTrees()
                .withPages(
                        () -> begun(state.arrayOf(table)
                                .prove(state.certifiedSummary().placeOf(table, owner.number()))),
                        (begun, source) -> {
                            if (begun.proof.leaves().isEmpty()) {
                                return begun;
                            }
                            StateRecord record = state.arrayOf(table)
                                    .decoded(
                                            begun.proof.summary().placeOf(table, owner.number()),
                                            begun.proof.leaves().getFirst().record());
                            byte[] body = TreeProof.of(
                                    record.tree(), ref -> source.get(owner, ref), tree -> query.read(record, tree));
                            return new Begun(
                                    begun.anchor,
                                    new StateProof(begun.proof.summary(), begun.proof.leaves(), body),
                                    Optional.empty());
                        });
    }

    private Begun begun(List<StateProof.Leaf> leaves) {
        return new Begun(
                state.anchor(), new StateProof(state.certifiedSummary(), leaves, new byte[0]), Optional.empty());
    }

    /** Both are asked under the lock. */
    private Begun beginPost(Supplier<List<StateProof.Leaf>> leaves, LongSupplier number) {
        return state.certifiedPosts().withErasures(() -> Erasures.numberFor(Math.max(0, number.getAsLong())), group -> {
            Begun without = begun(leaves.get());
            long post = number.getAsLong();
            if (post < 0 || post >= state.certifiedPostCount()) {
                return without;
            }
            var unread = new Unread(
                    post,
                    state.certifiedPosts().lookUp(PostPage.numberOf(post), group),
                    erasures.prove(Erasures.numberFor(post), group));
            return new Begun(without.anchor, without.proof, Optional.of(unread));
        });
    }

    private List<StateProof.Leaf> proveNumber(long account, long number) {
        Stream<StateProof.Leaf> page = accounts.certified(state.certifiedPlaceOf(account)).stream()
                .flatMap(found -> found.used().pageOf(number).stream().boxed())
                .flatMap(named -> state.arrayOf(StateTable.NUMBER_PAGES).prove(named).stream());
        return Stream.concat(accounts.prove(state.certifiedPlaceOf(account)).stream(), page)
                .toList();
    }

    private List<StateProof.Leaf> proveRun(long payer, String name) {
        var passed = new ArrayList<StateProof.Leaf>();
        var _ = Version1Run.find(payer, name, number -> {
            passed.addAll(runs.prove(number));
            return runs.certified(number);
        });
        return passed;
    }

    private List<StateProof.Leaf> proveListedCard(long account) {
        return state.certifiedSummary().listsCardOf(account)
                ? state.cardGroups().prove(state.certifiedPlaceOf(account))
                : proveCard(account);
    }

    private Begun beginAccess(long account) {
        byte[] access = accounts.certified(state.certifiedPlaceOf(account))
                .map(AccountCard::saltedAccessOf)
                .orElse(new byte[0]);
        return new Begun(
                state.anchor(), new StateProof(state.certifiedSummary(), proveCard(account), access), Optional.empty());
    }

    private List<StateProof.Leaf> proveCard(long account) {
        return accounts.prove(state.certifiedPlaceOf(account)).stream()
                .map(whole ->
                        new StateProof.Leaf(AccountCard.leafOf(whole.record(), 0, whole.record().length), whole.path()))
                .toList();
    }

    private long newestPostOf(long space) {
        return spaces.certifiedBytes(space)
                .map(bytes -> Decoder.whole(bytes, Space::decode).newestPost())
                .orElse(Post.NONE);
    }
}
