package coop.tidewater.protocol.proof;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.claim.Tenant;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NumberedAccount;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.Version1Run;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** A read. Balances and roles are in accounts; a space's posts are read from the newest back, by {@link Post#previous()}. */
public sealed interface Query<T> {
    /**
     * What the proof shows at this block, or empty if it shows that there is no such thing.
     *
     * @throws UnprovedException if it shows neither
     */
    Optional<T> open(StateProof proof, BlockHeader block);

    void encode(Encoder out);

    static Query<?> decode(Decoder in) {
        int kind = in.octet();
        return switch (kind) {
            case 1 -> new OfAccount(in.varint());
            case 2 -> new OfSpace(in.varint());
            case 3 -> new OfPost(in.varint());
            case 4 -> new OfNewestPost(in.varint());
            case 5 -> new OfGovernance();
            case 6 -> new OfRun(in.varint(), in.text(RunId.MAX_NAME_BYTES));
            case 8 -> new OfCoop(in.varint());
            case 9 -> new OfNumber(in.varint(), in.varint());
            case 10 -> new OfCard(in.varint());
            case 11 -> new OfAccess(in.varint());
            case 12 -> OfEntry.decode(Sorts.withTag(in.octet()), in);
            case 13 -> OfEntries.decode(Sorts.withTag(in.octet()), in);
            case 14 -> new OfListedCard(in.varint());
            case 15 -> new OfTenants(in.varint(), in.varint(), in.varint(OfEntries.MAX_LIMIT));
            case 16 -> new OfCouncil();
            case 20 -> new OfPage(in.varint());
            case 21 -> new OfErasures(in.varint());
            case 22 -> new OfPostRecord(in.varint());
            case 23 -> new OfPeriod(in.varint());
            default -> throw new MalformedException("there is no query of kind " + kind);
        };
    }

    private static <T> Optional<T> read(StateProof proof, BlockHeader block, Function<ProofReader, Optional<T>> read) {
        var reader = new ProofReader(proof, block);
        Optional<T> value = read.apply(reader);
        reader.finish();
        return value;
    }

    record OfAccount(long account) implements InTree<Account> {
        @Override
        public Owner owner() {
            return new Owner(Owner.Kind.ACCOUNT, account);
        }

        @Override
        public Optional<Account> read(StateRecord record, OwnerTree tree) {
            var found = (Account) record;
            Roles roles = found.roles();
            return Optional.of(
                    roles.hasMore()
                            ? found.withRoles(roles.and(
                                    tree.entries(Sorts.MORE_ROLES).get(true).orElseThrow()))
                            : found);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(1).varint(account);
        }
    }

    /**
     * For a payer, who is to know whom they pay, and no more. Its proof shows when the account changes, so from version 4 on a client asks
     * {@link OfListedCard} in its place. It opens either answer.
     */
    record OfCard(long account) implements Query<AccountCard> {
        @Override
        public Optional<AccountCard> open(StateProof proof, BlockHeader block) {
            return read(
                    proof,
                    block,
                    reader -> proof.leaves().size() > 1 ? reader.listedCard(account) : reader.card(account, false));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(10).varint(account);
        }
    }

    /** The same, proved by the account's group of cards if it has one yet. */
    record OfListedCard(long account) implements Query<AccountCard> {
        @Override
        public Optional<AccountCard> open(StateProof proof, BlockHeader block) {
            return new OfCard(account).open(proof, block);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(14).varint(account);
        }
    }

    /** For a guardian: the card with the account's board, votes and mandates, and no balance. */
    record OfAccess(long account) implements Query<AccountCard> {
        @Override
        public Optional<AccountCard> open(StateProof proof, BlockHeader block) {
            return read(proof, block, reader -> reader.card(account, true));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(11).varint(account);
        }
    }

    record OfSpace(long space) implements Query<Space> {
        @Override
        public Optional<Space> open(StateProof proof, BlockHeader block) {
            return read(proof, block, reader -> reader.space(space));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(2).varint(space);
        }
    }

    record OfPost(long post) implements Query<WholePost> {
        @Override
        public Optional<WholePost> open(StateProof proof, BlockHeader block) {
            return read(proof, block, reader -> reader.post(post));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(3).varint(post);
        }
    }

    /** What an erasure needs. It can be had even if the text is lost. */
    record OfPostRecord(long post) implements Query<Post> {
        @Override
        public Optional<Post> open(StateProof proof, BlockHeader block) {
            return read(proof, block, reader -> reader.postRecord(post));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(22).varint(post);
        }
    }

    /** What archives keep. A page that is not full yet counts as absent. */
    record OfPage(long page) implements Query<WholePage> {
        @Override
        public Optional<WholePage> open(StateProof proof, BlockHeader block) {
            return read(proof, block, reader -> reader.fullPage(page));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(20).varint(page);
        }
    }

    record OfErasures(long number) implements Query<Erasures> {
        @Override
        public Optional<Erasures> open(StateProof proof, BlockHeader block) {
            return read(proof, block, reader -> reader.erasures(number));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(21).varint(number);
        }
    }

    record OfPeriod(long period) implements Query<Period> {
        @Override
        public Optional<Period> open(StateProof proof, BlockHeader block) {
            return read(proof, block, reader -> reader.period(period));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(23).varint(period);
        }
    }

    record OfNewestPost(long space) implements Query<WholePost> {
        @Override
        public Optional<WholePost> open(StateProof proof, BlockHeader block) {
            return read(proof, block, reader -> reader.space(space).flatMap(found -> reader.post(found.newestPost())));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(4).varint(space);
        }
    }

    record OfGovernance() implements Query<Governance> {
        @Override
        public Optional<Governance> open(StateProof proof, BlockHeader block) {
            return read(proof, block, ProofReader::governance);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(5);
        }
    }

    /** Releases before version 4 do not know it. */
    record OfCouncil() implements Query<CouncilState> {
        @Override
        public Optional<CouncilState> open(StateProof proof, BlockHeader block) {
            return read(proof, block, ProofReader::council);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(16);
        }
    }

    record OfCoop(long coop) implements Query<Coop> {
        @Override
        public Optional<Coop> open(StateProof proof, BlockHeader block) {
            return read(proof, block, reader -> reader.coop(coop));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(8).varint(coop);
        }
    }

    /** It reads the account, and then the page that has the number, if the account names one. */
    record OfNumber(long account, long number) implements Query<NumberedAccount> {
        @Override
        public Optional<NumberedAccount> open(StateProof proof, BlockHeader block) {
            return read(
                    proof,
                    block,
                    reader -> reader.account(account)
                            .map(found -> NumberedAccount.of(found, number, reader::numberPage)));
        }

        /** The same proof shows the lowest used number from this one up, unless this one is retired. */
        public Optional<Long> firstUsedIn(Answer answer) {
            return read(
                    answer.proof(),
                    answer.anchor().header(),
                    reader -> reader.account(account)
                            .flatMap(found -> found.used().firstUsedFrom(number, reader::numberPage)));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(9).varint(account).varint(number);
        }
    }

    /** A run that the payer has spelt otherwise has that spelling in its id. */
    record OfRun(long payer, String name) implements InTree<RunRecord> {
        @Override
        public Owner owner() {
            return Sorts.RUNS.owner(payer);
        }

        @Override
        public Optional<RunRecord> read(StateRecord record, OwnerTree tree) {
            return RunRecord.find(tree.entries(Sorts.RUNS), name);
        }

        @Override
        public Optional<RunRecord> open(StateProof proof, BlockHeader block) {
            return Version1Run.areIn(proof.summary())
                    ? Query.read(proof, block, reader -> Version1Run.find(payer, name, reader::run))
                    : InTree.super.open(proof, block);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(6).varint(payer).text(name);
        }
    }

    /** It reads an owner's record, and then its tree. The proof's body has the pages. */
    sealed interface InTree<T> extends Query<T> {
        Owner owner();

        Optional<T> read(StateRecord record, OwnerTree tree);

        @Override
        default Optional<T> open(StateProof proof, BlockHeader block) {
            return Query.read(proof, block, reader -> reader.tree(this));
        }
    }

    record OfEntry<K, V>(Sort<K, V> sort, long ownerNumber, K key) implements InTree<V> {
        private static <K, V> OfEntry<K, V> decode(Sort<K, V> sort, Decoder in) {
            return new OfEntry<>(sort, in.varint(), sort.decodeKey(in));
        }

        @Override
        public Owner owner() {
            return sort.owner(ownerNumber);
        }

        @Override
        public Optional<V> read(StateRecord record, OwnerTree tree) {
            return tree.entries(sort).get(key);
        }

        @Override
        public void encode(Encoder out) {
            sort.encodeKey(key, out.octet(12).octet(sort.tag()).varint(ownerNumber));
        }
    }

    /** A part of a landlord's tenants, with each mandate's rent and stop in the same proof. */
    record OfTenants(long landlord, long from, int limit) implements InTree<Entries.Range<Long, Tenant>> {
        public OfTenants {
            OfEntries.requireLimit(limit);
        }

        @Override
        public Owner owner() {
            return Sorts.TENANTS.owner(landlord);
        }

        @Override
        public Optional<Entries.Range<Long, Tenant>> read(StateRecord record, OwnerTree tree) {
            var listed = tree.entries(Sorts.TENANTS).from(from, limit);
            return Optional.of(new Entries.Range<>(
                    listed.entries().stream()
                            .map(each -> Map.entry(each.getKey(), Tenant.in(tree, each.getKey(), each.getValue())))
                            .toList(),
                    listed.next()));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(15).varint(landlord).varint(from).varint(limit);
        }
    }

    /** A part of a list, with none left out. It is empty only if there is no such owner. */
    record OfEntries<K, V>(Sort<K, V> sort, long ownerNumber, K from, int limit)
            implements InTree<Entries.Range<K, V>> {
        public static final int MAX_LIMIT = 4_096;

        public OfEntries {
            requireLimit(limit);
        }

        private static void requireLimit(int limit) {
            require(limit >= 1 && limit <= MAX_LIMIT, "a list is read 1 to 4,096 entries at a time");
        }

        private static <K, V> OfEntries<K, V> decode(Sort<K, V> sort, Decoder in) {
            return new OfEntries<>(sort, in.varint(), sort.decodeKey(in), in.varint(MAX_LIMIT));
        }

        @Override
        public Owner owner() {
            return sort.owner(ownerNumber);
        }

        @Override
        public Optional<Entries.Range<K, V>> read(StateRecord record, OwnerTree tree) {
            return Optional.of(tree.entries(sort).from(from, limit));
        }

        @Override
        public void encode(Encoder out) {
            sort.encodeKey(from, out.octet(13).octet(sort.tag()).varint(ownerNumber));
            out.varint(limit);
        }
    }
}
