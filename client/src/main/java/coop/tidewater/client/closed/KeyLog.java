package coop.tidewater.client.closed;

import coop.tidewater.client.LedgerException;
import coop.tidewater.client.closed.KeyNote.Grant;
import coop.tidewater.client.closed.KeyNote.Group;
import coop.tidewater.client.closed.KeyNote.Holder;
import coop.tidewater.client.closed.KeyNote.KeyEpoch;
import coop.tidewater.client.payments.Hpke;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Secrecy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A space's key notes, and the secrets that one device can draw from them. It keeps nothing that the ledger and the key would not give again. */
final class KeyLog {
    /** So far back members look for requests. */
    static final int RECENT_NOTES = 32;

    private final SpaceView view;
    private final Envelopes envelopes;
    private final Holder own;
    private final Hpke.KeyPair ownKeys;
    private final Map<Long, Entry> entries;
    private final Map<Long, byte[]> secrets;

    private final boolean doesWithout;

    /** Why the nodes did not give those posts, when they were last asked. That proves nothing. */
    private final Map<Long, LedgerException> refusals = new ConcurrentHashMap<>();

    /** What notes say is a key epoch's secret. It is checked when it is needed. */
    private final Map<Long, List<byte[]>> offered = new HashMap<>();

    private final Set<Long> unwrapped = new HashSet<>();
    private final Set<Long> drawnOn = new HashSet<>();

    /** @param note empty if the post is erased, or is no key note of this space */
    record Entry(long post, long previous, Optional<KeyNote> note) {
        <T> Optional<T> as(Class<T> kind) {
            return note.filter(kind::isInstance).map(kind::cast);
        }
    }

    KeyLog(SpaceView view, Envelopes envelopes, long account, SigningKey key) {
        this.view = view;
        this.envelopes = envelopes;
        this.own = new Holder(account, key.publicKey());
        this.ownKeys = Hpke.KeyPair.of(key);
        this.entries = new HashMap<>();
        this.secrets = new HashMap<>();
        this.doesWithout = false;
    }

    private KeyLog(KeyLog whole) {
        this.view = whole.view;
        this.envelopes = whole.envelopes;
        this.own = whole.own;
        this.ownKeys = whole.ownKeys;
        this.entries = whole.entries;
        this.secrets = whole.secrets;
        this.doesWithout = true;
    }

    /**
     * The same log, in which a note that no node gives any more counts as absent. That is safe for beginning a key epoch. But the note may
     * come back, so no post is to be called garbled by it, and no hand-over complete.
     */
    KeyLog withoutTheUnavailable() {
        return new KeyLog(this);
    }

    /** Throws if it has had to do without a note. */
    void requireAllGiven() {
        refusals.keySet().forEach(this::requireGiven);
    }

    /** Throws if that post was refused, though it is in the chain of notes. */
    void requireGivenIfLinked(Secrecy secrecy, long post) {
        for (long next = secrecy.newestNote(); next >= post && refusals.containsKey(post); ) {
            next = link(next).previous();
        }
    }

    private void requireGiven(long post) {
        LedgerException refusal = refusals.get(post);
        if (refusal != null) {
            throw new CompletionException(refusal);
        }
    }

    /** The newest first. Each is fetched as the stream reaches it. */
    Stream<Entry> back(Secrecy secrecy) {
        return Stream.iterate(
                        secrecy.newestNote(),
                        post -> post != Post.NONE,
                        post -> link(post).previous())
                .map(this::link);
    }

    static Stream<Long> epochsAmong(Stream<Entry> notes) {
        return notes.filter(entry -> entry.as(KeyEpoch.class).isPresent()).map(Entry::post);
    }

    Optional<KeyEpoch> epoch(long post) {
        return post == Post.NONE ? Optional.empty() : entry(post).as(KeyEpoch.class);
    }

    Optional<Group> group(long post) {
        return entry(post).as(Group.class);
    }

    /** Empty if the key epoch was not made for that account. */
    Optional<Group> groupOf(long epoch, long account) {
        return epoch(epoch)
                .filter(found -> found.placeOf(account) >= 0)
                .flatMap(found ->
                        group(found.groups().get(found.placeOf(account)).post()))
                .filter(group -> group.accounts().contains(account));
    }

    /** Whether a member may have that key epoch's secret. */
    boolean entitles(Secrecy secrecy, long epoch, long account) {
        return secrecy.showsPast() || groupOf(epoch, account).isPresent();
    }

    /** Whether this device can tell that the grant gives what it says. That takes all its secrets. */
    boolean isTrue(Secrecy secrecy, Grant grant) {
        return grant.epochs().stream()
                        .allMatch(epoch -> secretOf(secrecy, epoch).isPresent())
                && envelopes.isGrantOf(grant, secrets);
    }

    /** The key epochs whose secrets that key surely opens. */
    Set<Long> grantedTo(Secrecy secrecy, PublicKey device) {
        // A post outside the chain is not asked for, since its refusal would fail the hand-over.
        Set<Long> epochs = epochsAmong(back(secrecy)).collect(Collectors.toSet());
        return back(secrecy).toList().stream()
                .flatMap(entry -> entry.as(Grant.class).stream())
                .filter(grant ->
                        grant.device().equals(device) && epochs.containsAll(grant.epochs()) && isTrue(secrecy, grant))
                .flatMap(grant -> grant.epochs().stream())
                .collect(Collectors.toSet());
    }

    /** Those, and the ones that its groups were given. If a group's maker has cheated it, it asks. */
    Set<Long> givenTo(Secrecy secrecy, Holder holder) {
        return withThoseOfItsGroups(secrecy, holder, grantedTo(secrecy, holder.key()));
    }

    /** The key epochs whose secrets any note says were given to that device. */
    Set<Long> addressedTo(Secrecy secrecy, Holder holder) {
        Set<Long> claimed = back(secrecy)
                .flatMap(entry -> entry.as(Grant.class).stream())
                .filter(grant -> grant.device().equals(holder.key()))
                .flatMap(grant -> grant.epochs().stream())
                .collect(Collectors.toSet());
        return withThoseOfItsGroups(secrecy, holder, claimed);
    }

    private Set<Long> withThoseOfItsGroups(Secrecy secrecy, Holder holder, Set<Long> granted) {
        var given = new HashSet<>(granted);
        // A note passes on only earlier secrets, so one pass from the newest finds all.
        back(secrecy).forEachOrdered(entry -> {
            groupOf(entry.post(), holder.account())
                    .filter(group -> group.devices().contains(holder.device()))
                    .ifPresent(_ -> given.add(entry.post()));
            entry.as(KeyEpoch.class)
                    .filter(_ -> given.contains(entry.post()))
                    .ifPresent(epoch -> given.addAll(epoch.past()));
        });
        return given;
    }

    Optional<byte[]> secretOf(Group group) {
        return envelopes.unwrap(group, group.devices().indexOf(own.device()), ownKeys);
    }

    /** By way of this device's group alone. */
    Optional<byte[]> unwrap(long epoch) {
        return groupOf(epoch, own.account()).flatMap(this::secretOf).flatMap(ofGroup -> {
            KeyEpoch note = epoch(epoch).orElseThrow();
            return envelopes.unwrap(note, note.placeOf(own.account()), envelopes.pairOf(ofGroup));
        });
    }

    /** By way of any later note, too. */
    Optional<byte[]> secretOf(Secrecy secrecy, long epoch) {
        if (epoch(epoch).isEmpty() || !entitles(secrecy, epoch, own.account())) {
            return Optional.empty();
        }
        for (long post = secrecy.newestNote();
                post > epoch && known(epoch).isEmpty();
                post = link(post).previous()) {
            drawOn(link(post));
        }
        return known(epoch);
    }

    SortedMap<Long, byte[]> secretsOf(Secrecy secrecy, List<Long> epochs) {
        var found = new TreeMap<Long, byte[]>();
        epochs.forEach(epoch -> secretOf(secrecy, epoch).ifPresent(secret -> found.put(epoch, secret)));
        return found;
    }

    /** From the notes that have been drawn on so far. */
    Optional<byte[]> known(long epoch) {
        if (!secrets.containsKey(epoch)) {
            offered.getOrDefault(epoch, List.of()).stream()
                    .filter(secret -> epoch(epoch)
                            .filter(note -> envelopes.isSecretOf(note, secret))
                            .isPresent())
                    .findFirst()
                    .or(() -> unwrapped.contains(epoch) ? Optional.empty() : unwrap(epoch))
                    .ifPresent(secret -> secrets.put(epoch, secret));
            offered.remove(epoch);
            if (refusals.isEmpty()) {
                unwrapped.add(epoch);
            }
        }
        return Optional.ofNullable(secrets.get(epoch));
    }

    private void drawOn(Entry entry) {
        if (drawnOn.contains(entry.post())) {
            return;
        }
        entry.as(Grant.class)
                .filter(grant -> grant.device().equals(own.key()))
                .ifPresent(
                        grant -> offer(entry, envelopes.openSecrets(grant, grant.epochs(), grant.secrets(), ownKeys)));
        entry.as(KeyEpoch.class)
                .filter(epoch -> !epoch.past().isEmpty())
                .flatMap(epoch -> known(entry.post())
                        .map(secret -> envelopes.openSecrets(
                                epoch, epoch.past(), epoch.pastSecrets(), envelopes.pairOf(secret))))
                .ifPresent(found -> offer(entry, found));
    }

    private void offer(Entry source, Map<Long, byte[]> found) {
        drawnOn.add(source.post());
        found.forEach((epoch, secret) ->
                offered.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(secret));
    }

    /** Fetches them side by side. */
    void fetch(List<Long> posts) {
        List<Long> lacking = posts.stream()
                .filter(post -> !entries.containsKey(post) && !(doesWithout && refusals.containsKey(post)))
                .toList();
        lacking.forEach(refusals::remove);
        SpaceView.inBulk(
                        lacking,
                        post -> view.keyNote(post)
                                .exceptionally(failure -> absentAfter(post, failure))
                                .thenApply(Optional::stream))
                .forEach(found -> entries.put(
                        found.number(),
                        new Entry(
                                found.number(),
                                found.post().previous(),
                                Envelopes.parse(found.text(), KeyNote::decode))));
    }

    /** A hostile member can name another closed space's post as a note, and that must stop nobody from reading or posting. */
    private Optional<WholePost> absentAfter(long post, Throwable failure) {
        if (failure.getCause() instanceof LedgerException refusal
                && (refusal.code() == Problem.Code.FORBIDDEN
                        || (doesWithout && refusal.code() == Problem.Code.ARCHIVED))) {
            refusals.put(post, refusal);
            return Optional.empty();
        }
        throw new CompletionException(failure.getCause());
    }

    /** For a post that the ledger names as a note of this space, so that no member may be refused it. */
    private Entry link(long post) {
        Entry entry = entry(post);
        if (!doesWithout) {
            requireGiven(post);
        }
        return entry;
    }

    private Entry entry(long post) {
        fetch(List.of(post));
        return entries.getOrDefault(post, new Entry(post, Post.NONE, Optional.empty()));
    }
}
