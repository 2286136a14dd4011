package coop.tidewater.client;

import coop.tidewater.client.payments.Hpke;
import coop.tidewater.client.payments.PublicNames;
import coop.tidewater.client.payments.ReferenceEnvelope;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.SealedReference;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.ShareReferences;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Seals, opens and passes on one account's references, with the keys that the client {@linkplain LedgerClient#readAs reads as} for it. An
 * outbox and a {@link Statement} do the first two by themselves. It blocks, and is thread-safe.
 */
public final class SealedReferences {
    public static final int READS_AT_ONCE = 64;

    /** All references are as long as the longest. */
    private static final int PADDED_BYTES = Opening.SALT_BYTES + 1 + Operation.Transfer.MAX_REFERENCE_BYTES;

    private static final int SECRETS_PER_SHARE = 600;

    /** Of one sender, who could otherwise keep a reader busy for good. */
    private static final int MAX_SHARES_READ = 256;

    private record Unsealed(long post, byte[] secret, Opening opening) {}

    private final LedgerClient client;
    private final long account;
    private final Map<PublicKey, Hpke.KeyPair> devices = new HashMap<>();

    /** By sender, and then by post. */
    private final Map<Long, Map<Long, byte[]>> shared = new ConcurrentHashMap<>();

    public SealedReferences(LedgerClient client, long account) {
        this.client = client;
        this.account = account;
        client.readingKeys().of(account).forEach(key -> devices.put(key.publicKey(), Hpke.KeyPair.of(key)));
    }

    /**
     * For the present devices of both parties.
     *
     * @param otherNames from {@link PublicNames#besides}
     */
    public SealedTransfer seal(long recipient, long amount, Opening opening, List<Long> otherNames) {
        List<CompletableFuture<List<PublicKey>>> parties = List.of(devicesOf(account), devicesOf(recipient));
        var plain = new Encoder();
        opening.encode(plain);
        List<PublicKey> readers =
                parties.stream().flatMap(party -> party.join().stream()).toList();
        return new SealedTransfer(
                amount,
                opening.commitment(),
                otherNames,
                envelopeFor(recipient, readers, Arrays.copyOf(plain.toBytes(), PADDED_BYTES)));
    }

    /** With the key that a pending recovery would give it to. */
    private CompletableFuture<List<PublicKey>> devicesOf(long party) {
        return Cards.of(client, party)
                .thenApply(reading -> reading.value().stream()
                        .flatMap(card ->
                                Stream.of(card.accessAt(reading.block().timeMillis()), card.accessAt(Long.MAX_VALUE)))
                        .flatMap(access -> access.keys().stream())
                        .toList());
    }

    private Operation.Publish envelopeFor(long addressee, List<PublicKey> readers, byte[] plain) {
        return Operation.Publish.of(
                Post.mailboxOf(addressee), ReferenceEnvelope.seal(contextOf(account, addressee), readers, plain));
    }

    private Hash contextOf(long author, long addressee) {
        return ReferenceEnvelope.contextOf(client.verifier().network(), author, addressee);
    }

    /** For a line of this account. Empty if its reference is plain, erased, or for none of these keys, or if no node gives it. */
    public Optional<Opening> open(StatementLine line) {
        try {
            return unseal(line).map(Unsealed::opening);
        } catch (CompletionException _) {
            return Optional.empty();
        }
    }

    /** The same for an action, as whichever party the client has a key of. */
    public static Optional<Opening> open(LedgerClient client, Transaction transaction, Receipt receipt) {
        if (!(transaction instanceof Action action && action.operation() instanceof SealedTransfer sealed)) {
            return Optional.empty();
        }
        client.haveSeen(receipt.block());
        var leaf = new BlockBody.Leaf(action, receipt.outcome());
        return Stream.of(action.signer(), sealed.recipient())
                .flatMap(party -> new SealedReferences(client, party)
                        .open(StatementLine.of(party, leaf, receipt.position(), 0)).stream())
                .findFirst();
    }

    /** From the envelope of a transfer that this account has signed, and need not have sent. It asks no node. */
    public Optional<Opening> openOwn(SealedTransfer sealed) {
        Hash context = contextOf(account, sealed.recipient());
        byte[] body = sealed.post().body();
        return ReferenceEnvelope.of(Arrays.copyOfRange(body, Math.min(Post.SALT_BYTES, body.length), body.length))
                .flatMap(envelope -> ownSecretOf(envelope, context).flatMap(secret -> envelope.open(context, secret)))
                .flatMap(plain -> ReferenceEnvelope.parse(plain, Opening::decode))
                .filter(opening -> opening.commitment().equals(sealed.commitment()));
    }

    /** For checks against paying twice, so one that does not open may be called anything. */
    public boolean mayBeCalled(StatementLine line, String name) {
        return SealedReference.in(line.reference()).isEmpty()
                ? PaymentName.same(line.reference(), name)
                : open(line)
                        .map(opening -> PaymentName.same(opening.text(), name))
                        .orElse(true);
    }

    private Optional<Unsealed> unseal(StatementLine line) {
        SealedReference sealed = SealedReference.in(line.reference()).orElse(null);
        if (sealed == null || devices.isEmpty()) {
            return Optional.empty();
        }
        long other = line.counterparty();
        Hash context = line.change() > 0 ? contextOf(other, account) : contextOf(account, other);
        return envelopeOf(line, sealed.post())
                .flatMap(post -> ReferenceEnvelope.of(post.text()))
                .flatMap(envelope -> ownSecretOf(envelope, context)
                        .or(() -> sharedBy(account, sealed.post()))
                        .or(() -> sharedBy(other, sealed.post()))
                        .flatMap(secret -> envelope.open(context, secret)
                                .flatMap(plain -> ReferenceEnvelope.parse(plain, Opening::decode))
                                .filter(sealed::isOpenedBy)
                                .map(opening -> new Unsealed(sealed.post(), secret, opening))));
    }

    private Optional<byte[]> ownSecretOf(ReferenceEnvelope envelope, Hash context) {
        return devices.entrySet().stream()
                .flatMap(device -> envelope.secretFor(context, device.getKey(), device.getValue()).stream())
                .findFirst();
    }

    /** A plain reference may name a stranger's post. Only its action proves that, and no node's refusal does. */
    private Optional<WholePost> envelopeOf(StatementLine line, long post) {
        try {
            return read(post);
        } catch (CompletionException failure) {
            if (!LedgerException.isDenial(failure)
                    || (client.entryAt(line.position()).join().transaction() instanceof Action action
                            && action.operation() instanceof SealedTransfer)) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    private Optional<WholePost> read(long post) {
        return client.readNewest(new Query.OfPost(post)).join().value();
    }

    private Optional<byte[]> sharedBy(long sender, long post) {
        return Optional.ofNullable(
                shared.computeIfAbsent(sender, this::readShares).get(post));
    }

    private Map<Long, byte[]> readShares(long sender) {
        var secrets = new HashMap<Long, byte[]>();
        Hash context = contextOf(sender, account);
        long next = client.readNewest(new Query.OfEntry<>(Sorts.SHARED_REFERENCES, account, sender))
                .join()
                .value()
                .orElse(Post.NONE);
        for (int count = 0; next != Post.NONE && count < MAX_SHARES_READ; count++) {
            Optional<WholePost> share = read(next);
            share.flatMap(post -> ReferenceEnvelope.of(post.text()))
                    .flatMap(envelope ->
                            ownSecretOf(envelope, context).flatMap(secret -> envelope.open(context, secret)))
                    .flatMap(plain -> ReferenceEnvelope.parse(
                            plain,
                            in -> in.list(
                                    SECRETS_PER_SHARE,
                                    from -> Map.entry(from.varint(), from.raw(ReferenceEnvelope.SECRET_BYTES)))))
                    .ifPresent(all -> all.forEach(each -> secrets.put(each.getKey(), each.getValue())));
            next = share.map(post -> post.post().previous()).orElse(Post.NONE);
        }
        return secrets;
    }

    /** Lets a key that is about to join or replace the signer's read all that this can, or throws. Gives how many references those are. */
    public long handOver(PublicKey device, Function<Operation, Action> sign) {
        return share(account, List.of(device), sign);
    }

    /** Lets that account's present devices read the references of its payments with this one, as after its recovery. */
    public long shareWith(long party, Function<Operation, Action> sign) {
        return share(party, devicesOf(party).join(), sign);
    }

    /** What it has gathered is sent even if the rest cannot be read. */
    private long share(long party, List<PublicKey> readers, Function<Operation, Action> sign) {
        if (client.isInVersion1().join()) {
            return 0;
        }
        var gathered = new ArrayList<Unsealed>();
        var failure = new AtomicReference<CompletionException>();
        try {
            Statement.unopened(client, account)
                    .filter(line -> SealedReference.in(line.reference()).isPresent()
                            && (party == account || party == line.counterparty()))
                    .gather(Gatherers.mapConcurrent(READS_AT_ONCE, line -> {
                        try {
                            return unseal(line);
                        } catch (CompletionException e) {
                            failure.set(e);
                            return Optional.<Unsealed>empty();
                        }
                    }))
                    .forEach(found -> found.ifPresent(gathered::add));
        } catch (CompletionException e) {
            failure.set(e);
        }
        gathered.stream().gather(Gatherers.windowFixed(SECRETS_PER_SHARE)).forEach(part -> {
            byte[] plain = new Encoder()
                    .list(part, (each, out) -> out.varint(each.post).raw(each.secret))
                    .toBytes();
            Outcome outcome = client.submit(sign.apply(new ShareReferences(envelopeFor(party, readers, plain))))
                    .join()
                    .outcome();
            if (!outcome.succeeded()) {
                failure.set(new CompletionException(
                        new IllegalStateException(outcome.verdict().reason())));
            }
        });
        CompletionException unread = failure.get();
        if (unread != null) {
            throw unread;
        }
        return gathered.size();
    }
}
