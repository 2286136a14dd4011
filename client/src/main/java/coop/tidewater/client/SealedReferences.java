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
import coop.tidewater.protocol.crypto.SigningKey;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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

    /** A payment that is made must not wait out a stall. */
    private static final int FORWARD_READ_SECONDS = 3;

    private record Unsealed(long post, byte[] secret, Opening opening) {}

    /** A line's sealed reference that is not erased. */
    private record Held(StatementLine line, SealedReference sealed, ReferenceEnvelope envelope) {}

    /** One sender's gift of references' secrets, by post. Only a key that it is addressed to can tell which they are. */
    private record Share(ReferenceEnvelope envelope, Optional<Map<Long, byte[]>> secrets) {
        Optional<byte[]> secretOf(long post) {
            return secrets.map(all -> all.get(post));
        }
    }

    private final LedgerClient client;
    private final long account;
    private final Map<PublicKey, Hpke.KeyPair> devices = new HashMap<>();

    /** By sender, the oldest first. */
    private final Map<Long, List<Share>> shared = new ConcurrentHashMap<>();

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
            return devices.isEmpty()
                    ? Optional.empty()
                    : heldIn(line).flatMap(this::unseal).map(Unsealed::opening);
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
        return envelopeIn(sealed)
                .flatMap(envelope -> ownSecretOf(envelope, context).flatMap(secret -> envelope.open(context, secret)))
                .flatMap(plain -> ReferenceEnvelope.parse(plain, Opening::decode))
                .filter(opening -> opening.commitment().equals(sealed.commitment()));
    }

    private static Optional<ReferenceEnvelope> envelopeIn(SealedTransfer sealed) {
        byte[] body = sealed.post().body();
        return ReferenceEnvelope.of(Arrays.copyOfRange(body, Math.min(Post.SALT_BYTES, body.length), body.length));
    }

    /** Empty unless the client reads as that key. */
    public Optional<SigningKey> ownKey(PublicKey wanted) {
        return client.readingKeys().of(account).stream()
                .filter(key -> key.publicKey().equals(wanted))
                .findFirst();
    }

    /**
     * For once transfers to that payee have their receipts. If the payee has by then replaced every key that one is sealed for, their hand-over
     * may have come too early for it. So this gives those to their present keys, in as few shares as can be, since a reader looks at only so many.
     *
     * @param made with their receipts
     */
    public void forward(long payee, List<Map.Entry<SealedTransfer, Receipt>> made, Function<Operation, Action> sign) {
        made.forEach(each -> client.haveSeen(each.getValue().block()));
        List<PublicKey> present = devicesOf(payee)
                .orTimeout(FORWARD_READ_SECONDS, TimeUnit.SECONDS)
                .join();
        made.stream()
                .flatMap(each -> envelopeIn(each.getKey())
                        .filter(envelope ->
                                !present.isEmpty() && present.stream().noneMatch(envelope::isAddressedTo))
                        .flatMap(envelope -> ownSecretOf(envelope, contextOf(account, payee)))
                        .map(secret ->
                                Map.entry(each.getValue().outcome().created().orElseThrow(), secret))
                        .stream())
                .gather(Gatherers.windowFixed(SECRETS_PER_SHARE))
                .forEach(secrets -> send(payee, present, secrets, sign));
    }

    /** For checks against paying twice, so one that does not open may be called anything. */
    public boolean mayBeCalled(StatementLine line, String name) {
        return SealedReference.in(line.reference()).isEmpty()
                ? PaymentName.same(line.reference(), name)
                : open(line)
                        .map(opening -> PaymentName.same(opening.text(), name))
                        .orElse(true);
    }

    private Optional<Held> heldIn(StatementLine line) {
        return SealedReference.in(line.reference())
                .flatMap(reference -> envelopeOf(line, reference.post())
                        .flatMap(post -> ReferenceEnvelope.of(post.text()))
                        .map(envelope -> new Held(line, reference, envelope)));
    }

    private Optional<Unsealed> unseal(Held held) {
        long other = held.line.counterparty();
        long post = held.sealed.post();
        Hash context = held.line.change() > 0 ? contextOf(other, account) : contextOf(account, other);
        return ownSecretOf(held.envelope, context)
                .or(() -> sharedBy(account, post))
                .or(() -> sharedBy(other, post))
                .flatMap(secret -> held.envelope
                        .open(context, secret)
                        .flatMap(plain -> ReferenceEnvelope.parse(plain, Opening::decode))
                        .filter(held.sealed::isOpenedBy)
                        .map(opening -> new Unsealed(post, secret, opening)));
    }

    private boolean isGivenTo(PublicKey key, Held held) {
        return held.envelope.isAddressedTo(key)
                || sharesAbout(held, key)
                        .anyMatch(share -> share.secretOf(held.sealed.post()).isPresent());
    }

    /** Also if the key has a share that this device cannot read. */
    private boolean mayBeGivenTo(PublicKey key, Held held) {
        return isGivenTo(key, held) || sharesAbout(held, key).anyMatch(share -> share.secrets.isEmpty());
    }

    /** Those for that key. The other party's are read only where this device needs them itself. */
    private Stream<Share> sharesAbout(Held held, PublicKey key) {
        boolean isOwn = devices.keySet().stream().anyMatch(held.envelope::isAddressedTo);
        return (isOwn ? Stream.of(account) : Stream.of(account, held.line.counterparty()))
                .flatMap(sender -> sharesBy(sender).stream())
                .filter(share -> share.envelope.isAddressedTo(key));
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
        return sharesBy(sender).stream()
                .flatMap(share -> share.secretOf(post).stream())
                .findFirst();
    }

    private List<Share> sharesBy(long sender) {
        return shared.computeIfAbsent(sender, this::readShares);
    }

    private List<Share> readShares(long sender) {
        var shares = new ArrayList<Share>();
        Hash context = contextOf(sender, account);
        long next = client.readNewest(new Query.OfEntry<>(Sorts.SHARED_REFERENCES, account, sender))
                .join()
                .value()
                .orElse(Post.NONE);
        for (int count = 0; next != Post.NONE && count < MAX_SHARES_READ; count++) {
            Optional<WholePost> share = read(next);
            share.flatMap(post -> ReferenceEnvelope.of(post.text()))
                    .ifPresent(envelope -> shares.add(new Share(envelope, secretsIn(envelope, context))));
            next = share.map(post -> post.post().previous()).orElse(Post.NONE);
        }
        return shares.reversed();
    }

    private Optional<Map<Long, byte[]>> secretsIn(ReferenceEnvelope share, Hash context) {
        return ownSecretOf(share, context)
                .flatMap(secret -> share.open(context, secret))
                .flatMap(plain -> ReferenceEnvelope.parse(
                        plain,
                        in -> in.list(
                                SECRETS_PER_SHARE,
                                from -> Map.entry(from.varint(), from.raw(ReferenceEnvelope.SECRET_BYTES)))))
                .map(all -> all.stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (_, later) -> later)));
    }

    /** Lets a key that joins or replaces the signer's read all that this can, or throws. Gives how many references it lacked. */
    public long handOver(PublicKey device, Function<Operation, Action> sign) {
        // With this client's own keys, which can then tell what the other has been given.
        List<PublicKey> readers =
                Stream.concat(Stream.of(device), presentDevices()).toList();
        return share(account, readers, held -> !isGivenTo(device, held), sign);
    }

    /** Gives a present key of the account all that a former one opens, or throws. Gives how many references it lacked. */
    public static long takeOver(
            LedgerClient client, long account, SigningKey former, SigningKey key, Function<Operation, Action> sign) {
        client.readAs(account, former);
        client.readAs(account, key);
        return new SealedReferences(client, account).handOver(key.publicKey(), sign);
    }

    /** Lets that account's present devices read the references of its payments with this one, as after its recovery. */
    public long shareWith(long party, Function<Operation, Action> sign) {
        return share(party, devicesOf(party).join(), _ -> true, sign);
    }

    /** How many references open for a key that leaves, and for none that stays. It throws if no node gives one. */
    public long strandedBy(KeyChange change) {
        return linesWith(account)
                .gather(Gatherers.mapConcurrent(
                        READS_AT_ONCE,
                        line -> heldIn(line)
                                .filter(held -> change.staying().stream().noneMatch(key -> isGivenTo(key, held))
                                        && change.leaving().stream().anyMatch(key -> mayBeGivenTo(key, held)))))
                .filter(Optional::isPresent)
                .count();
    }

    /** A folder may still hold keys that have left the account, and those must be given nothing more. */
    private Stream<PublicKey> presentDevices() {
        return devicesOf(account).join().stream().filter(devices::containsKey);
    }

    /** @param party this account stands for everybody */
    private Stream<StatementLine> linesWith(long party) {
        return client.isInVersion1().join()
                ? Stream.empty()
                : Statement.unopened(client, account)
                        .filter(line -> SealedReference.in(line.reference()).isPresent()
                                && (party == account || party == line.counterparty()));
    }

    /** What it has gathered is sent even if the rest cannot be read. */
    private long share(
            long party, List<PublicKey> readers, Predicate<Held> isWanted, Function<Operation, Action> sign) {
        var gathered = new ArrayList<Unsealed>();
        var failure = new AtomicReference<CompletionException>();
        try {
            linesWith(party)
                    .gather(Gatherers.mapConcurrent(READS_AT_ONCE, line -> {
                        try {
                            return heldIn(line).filter(isWanted).flatMap(this::unseal);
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
            Outcome outcome = send(
                    party,
                    readers,
                    part.stream().map(each -> Map.entry(each.post, each.secret)).toList(),
                    sign);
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

    /** @param secrets by post */
    private Outcome send(
            long party,
            List<PublicKey> readers,
            List<Map.Entry<Long, byte[]>> secrets,
            Function<Operation, Action> sign) {
        byte[] plain = new Encoder()
                .list(secrets, (each, out) -> out.varint(each.getKey()).raw(each.getValue()))
                .toBytes();
        return client.submit(sign.apply(new ShareReferences(envelopeFor(party, readers, plain))))
                .join()
                .outcome();
    }
}
