package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Owner;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that a client may read with, if a node asks who is reading. It is thread-safe. */
public final class ReadingKeys {
    /** Each costs a round trip, and tells the node of one more account that this client has a key to. */
    private static final int MOST_ACCOUNTS_TRIED = 16;

    /** @param account any, for a seat's key or one that an operator trusts */
    public record Key(long account, SigningKey secret) {
        boolean isSameAs(Key other) {
            return account == other.account && secret.publicKey().equals(other.secret.publicKey());
        }
    }

    /** The newest first, here and in each account's list. */
    private final Deque<Long> recent = new ArrayDeque<>();

    private final Map<Long, Deque<Key>> byAccount = new HashMap<>();
    private @Nullable Key trusted;
    private Supplier<List<Key>> unloaded = List::of;

    public synchronized ReadingKeys add(long account, SigningKey secret) {
        var key = new Key(account, secret);
        Deque<Key> keys = byAccount.computeIfAbsent(account, _ -> new ArrayDeque<>(1));
        keys.removeIf(key::isSameAs);
        keys.addFirst(key);
        putFirst(account);
        return this;
    }

    /** A key that may read everything, and so is tried first: a seat's, or one that operators have named. */
    public synchronized ReadingKeys addTrusted(SigningKey secret) {
        trusted = new Key(0, secret);
        return this;
    }

    /** For keys that are costly to load. They come after all others. */
    public synchronized void addWhenNeeded(Supplier<List<Key>> keys) {
        unloaded = keys;
    }

    private void putFirst(long account) {
        if (!recent.remove(account) && recent.size() >= MOST_ACCOUNTS_TRIED) {
            recent.removeLast();
        }
        recent.addFirst(account);
    }

    /** The likeliest for that request, of those that have not been refused. */
    public synchronized Optional<Key> next(Request request, List<Key> refused) {
        if (trusted != null && refused.isEmpty()) {
            return Optional.of(trusted);
        }
        load();
        // A folder keeps an account's former keys too, and any of them may be the present one.
        Stream<Key> others = Stream.concat(accountOf(request).filter(byAccount::containsKey).stream(), recent.stream())
                .distinct()
                .limit(MOST_ACCOUNTS_TRIED)
                .flatMap(this::keysOf);
        return Stream.concat(Stream.ofNullable(trusted), others)
                .filter(key -> refused.stream().noneMatch(key::isSameAs))
                .findFirst();
    }

    /** They are then the first to be tried. */
    synchronized List<SigningKey> of(long account) {
        load();
        if (byAccount.containsKey(account)) {
            putFirst(account);
        }
        return keysOf(account).map(Key::secret).toList();
    }

    private Stream<Key> keysOf(long account) {
        return Stream.ofNullable(byAccount.get(account)).flatMap(Deque::stream);
    }

    private void load() {
        for (Key key : unloaded.get()) {
            if (!recent.contains(key.account)) {
                recent.addLast(key.account);
            }
            byAccount.computeIfAbsent(key.account, _ -> new ArrayDeque<>(1)).addLast(key);
        }
        unloaded = List::of;
    }

    /** Only a hint: the node decides. */
    private static Optional<Long> accountOf(Request request) {
        return Optional.ofNullable(
                switch (request) {
                    case Request.Submit submit ->
                        Action.of(submit.action().bytes()).signer();
                    case Request.Read(Query.OfAccess(long account), long _) -> account;
                    case Request.Read(Query.OfNumber(long account, long _), long _) -> account;
                    case Request.Read(Query.OfRun run, long _) -> run.payer();
                    case Request.Read(Query.InTree<?> tree, long _)
                    when tree.owner().kind() == Owner.Kind.ACCOUNT ->
                        tree.owner().number();
                    case Request.ReceiptOfRow asked -> asked.row().payer();
                    case Request.Lines lines -> lines.account();
                    case Request.AccountSince since -> since.account();
                    case Request.EntryOf entry -> entry.signer();
                    default -> null;
                });
    }
}
