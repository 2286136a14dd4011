package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.CardGroup;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.CouncilRecord;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NumberPage;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.RunningTime;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.state.Version1Run;
import coop.tidewater.protocol.tree.TreeProof;
import coop.tidewater.protocol.wire.Decoder;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Function;

/** Takes the records out of a {@link StateProof} one by one, checking each. */
final class ProofReader {
    private final StateProof proof;
    private final Iterator<StateProof.Leaf> leaves;
    private final RunningTime runningTime;
    private boolean bodyRead;

    ProofReader(StateProof proof, BlockHeader block) {
        UnprovedException.check(proof.summary().root().equals(block.stateRoot()), "the proof is of another state");
        this.proof = proof;
        this.leaves = proof.leaves().iterator();
        this.runningTime = proof.summary().runningTime();
    }

    Optional<Account> account(long number) {
        return next(StateTable.ACCOUNTS, number).map(runningTime::inBlockTime);
    }

    Optional<AccountCard> card(long number, boolean withAccess) {
        Optional<byte[]> leaf = next(StateTable.ACCOUNTS, number, Merkle::leafHash);
        bodyRead = withAccess && leaf.isPresent();
        return leaf.map(bytes ->
                        AccountCard.ofLeaf(bytes, Optional.of(proof.body()).filter(_ -> withAccess)))
                .map(runningTime::inBlockTime);
    }

    Optional<AccountCard> listedCard(long number) {
        UnprovedException.check(proof.summary().listsCardOf(number), "no group has that card");
        long place = proof.summary().placeOf(StateTable.ACCOUNTS, number);
        long first = place - place % CardGroup.ACCOUNTS;
        long size = Math.min(CardGroup.ACCOUNTS, proof.summary().accounts().count() - first);
        Hash root =
                next(StateTable.CARDS, place / CardGroup.ACCOUNTS).orElseThrow().root();
        StateProof.Leaf card = leaves.next();
        UnprovedException.check(
                Merkle.verifies(Merkle.leafHash(card.record()), place - first, size, card.path(), root),
                "the card is not in its group");
        return Optional.of(runningTime.inBlockTime(AccountCard.ofLeaf(card.record(), Optional.empty())));
    }

    Optional<Space> space(long number) {
        return next(StateTable.SPACES, number);
    }

    Optional<Coop> coop(long number) {
        return next(StateTable.COOPS, number);
    }

    /** One that a proved account names, so it exists. */
    NumberPage numberPage(long number) {
        return next(StateTable.NUMBER_PAGES, number).orElseThrow();
    }

    Optional<Version1Run> run(long number) {
        return next(StateTable.RUNS, number);
    }

    <T> Optional<T> tree(Query.InTree<T> query) {
        return next(query.owner().kind().table(), query.owner().number()).flatMap(record -> {
            bodyRead = true;
            return TreeProof.open(record.tree(), proof.body(), tree -> query.read(record, tree))
                    .map(runningTime::inBlockTime);
        });
    }

    Optional<Period> period(long number) {
        return next(StateTable.PERIODS, number);
    }

    Optional<Governance> governance() {
        return next(StateTable.GOVERNANCE, 0);
    }

    Optional<CouncilState> council() {
        return governance()
                .map(governance -> new CouncilState(
                        governance, next(StateTable.COUNCIL, 0).orElse(CouncilRecord.EMPTY), runningTime));
    }

    Optional<Post> postRecord(long number) {
        return next(StateTable.POSTS, number);
    }

    Optional<WholePost> post(long number) {
        return postRecord(number).map(post -> {
            boolean isErased = erasuresFor(number).has(number);
            UnprovedException.check(
                    isErased ? proof.body().length == 0 : post.hasBody(proof.body()), "the body is not the post's");
            bodyRead = true;
            return new WholePost(number, post, proof.body());
        });
    }

    /** Its leaf has no record, only the path from the page's root. */
    Optional<WholePage> fullPage(long number) {
        StateSummary.Extent posts = proof.summary().posts();
        if (number < 0 || number >= posts.count() / Post.PER_PAGE) {
            return Optional.empty();
        }
        WholePage page = WholePage.fromBytes(number, proof.body());
        UnprovedException.check(leaves.hasNext(), "the page has no path");
        StateProof.Leaf leaf = leaves.next();
        long pages = Math.ceilDiv(posts.count(), Post.PER_PAGE);
        UnprovedException.check(
                leaf.record().length == 0
                        && page.posts().size() == Post.PER_PAGE
                        && Merkle.verifies(page.tree().root(), number, pages, leaf.path(), posts.root()),
                "the page is not in the state");
        Erasures erasures = erasuresFor(number * Post.PER_PAGE);
        UnprovedException.check(
                page.hasOnlyTrueBodies()
                        && page.posts().stream().allMatch(post -> post.isErased() == erasures.has(post.number())),
                "a body is not its post's");
        bodyRead = true;
        return Optional.of(page);
    }

    Optional<Erasures> erasures(long number) {
        return next(StateTable.ERASURES, number);
    }

    private Erasures erasuresFor(long post) {
        return erasures(Erasures.numberFor(post)).orElse(Erasures.NONE);
    }

    void finish() {
        UnprovedException.check(
                !leaves.hasNext() && (bodyRead || proof.body().length == 0), "the proof holds more than was asked");
    }

    private <T extends StateRecord> Optional<T> next(StateTable<T> table, long number) {
        return next(table, number, record -> table.leafHash(record, 0, record.length))
                .map(record -> Decoder.whole(record, table.decoder()));
    }

    private Optional<byte[]> next(StateTable<?> table, long number, Function<byte[], Hash> leafHash) {
        StateSummary.Extent array = proof.summary().extentOf(table);
        long place = proof.summary().placeOf(table, number);
        if (place < 0 || place >= array.count()) {
            return Optional.empty();
        }
        UnprovedException.check(leaves.hasNext(), "a record that exists is left out");
        StateProof.Leaf leaf = leaves.next();
        UnprovedException.check(
                Merkle.verifies(leafHash.apply(leaf.record()), place, array.count(), leaf.path(), array.root()),
                "a record's path does not lead to the root");
        return Optional.of(leaf.record());
    }
}
