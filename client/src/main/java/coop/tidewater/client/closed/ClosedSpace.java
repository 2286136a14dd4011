package coop.tidewater.client.closed;

import coop.tidewater.client.KeyChange;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.closed.KeyNote.Ask;
import coop.tidewater.client.closed.KeyNote.Grant;
import coop.tidewater.client.closed.KeyNote.Holder;
import coop.tidewater.client.closed.KeyNote.KeyEpoch;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Seal;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Secrecy;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * One device's part in a closed space. It blocks, and is for one thread.
 *
 * {@snippet :
 * var board = new ClosedSpace(client, space, account, key, member::sign);
 * board.post("The minutes".getBytes(UTF_8));
 * Optional<byte[]> text = board.open(post).text();
 * board.tend();
 * }
 */
public final class ClosedSpace {
    public static final int MAX_TEXT_BYTES = Post.MAX_TEXT_BYTES - 64;
    /** Each is lost only to a change of members, or to another member's key epoch. */
    public static final int MAX_TRIES = 8;

    /** So many other members surely have each secret when one leaves. A device that a note's maker has cheated asks those. */
    private static final int KEEPERS = 8;

    private final LedgerClient client;
    private final SpaceView view;
    private final Envelopes envelopes;
    private final Holder own;
    private final SigningKey key;
    private final Function<Operation, Action> sign;
    private final NavigableSet<Long> wanted = new TreeSet<>();
    private final Set<Long> asked = new HashSet<>();
    private KeyLog log;
    private Optional<BlockHeader> lastRestart;

    /** @param text present exactly if the post is {@link Legibility#READABLE} */
    public record Opened(Legibility legibility, Optional<byte[]> text) {
        /** For a post of any other space. */
        public static Opened ofPlain(WholePost post) {
            return post.isErased()
                    ? new Opened(Legibility.ERASED, Optional.empty())
                    : new Opened(Legibility.READABLE, Optional.of(post.text()));
        }
    }

    public enum Legibility {
        READABLE,
        ERASED,
        /** This device may read it once another has answered what {@link #tend} asks. */
        AWAITING_KEY,
        /** The account was not in the space then. */
        WITHHELD,
        /** Its author sent what nobody can read. */
        GARBLED
    }

    /** @param sign with that key, for that account */
    public ClosedSpace(
            LedgerClient client, long space, long account, SigningKey key, Function<Operation, Action> sign) {
        client.readAs(account, key);
        this.client = client;
        this.view = new SpaceView(client, space);
        this.envelopes = new Envelopes(client.verifier().network(), space);
        this.own = new Holder(account, key.publicKey());
        this.key = key;
        this.sign = sign;
        this.log = new KeyLog(view, envelopes, account, key);
        this.lastRestart = client.lastRestart();
    }

    /** Seals and submits, and does both again if the keys change meanwhile. To outlive a crash, store the action for {@link #seal} instead. */
    public Receipt post(byte[] text) {
        for (int tries = 1; ; tries++) {
            Receipt receipt = client.submit(sign.apply(seal(text))).join();
            if (receipt.outcome().verdict() != Verdict.KEYS_CHANGED || tries == MAX_TRIES) {
                return receipt;
            }
        }
    }

    /** If the members or their keys have changed, it first begins a new key epoch. */
    public Operation.Publish seal(byte[] text) {
        MalformedException.require(
                text.length >= 1 && text.length <= MAX_TEXT_BYTES,
                "a post to a closed space has from 1 to " + MAX_TEXT_BYTES + " bytes");
        Secrecy secrecy = withSoundKeys(true);
        byte[] sealed = envelopes.sealText(
                secrecy.keyEpoch(),
                log.epoch(secrecy.keyEpoch()).orElseThrow(),
                envelopes.textContext(own.account()),
                text);
        return Operation.Publish.of(view.number(), sealed).under(new Seal(Seal.Purpose.TEXT, secrecy.turn()));
    }

    WriteRecords seal(WriteRecords plain) {
        Secrecy secrecy = withSoundKeys(true);
        KeyEpoch epoch = log.epoch(secrecy.keyEpoch()).orElseThrow();
        return plain.withValues(
                put -> envelopes.sealText(
                        secrecy.keyEpoch(),
                        epoch,
                        envelopes.recordContext(own.account(), put.key()),
                        put.content().value()),
                secrecy.turn());
    }

    public Opened open(WholePost post) {
        return post.isErased()
                ? Opened.ofPlain(post)
                : open(
                        post.text(),
                        post.number(),
                        envelopes.textContext(post.post().author()));
    }

    Opened open(String recordKey, SpaceRecord found) {
        return open(found.content().value(), Long.MAX_VALUE, envelopes.recordContext(found.owner(), recordKey));
    }

    private Opened open(byte[] bytes, long epochsBelow, Hash context) {
        Envelopes.SealedText sealed =
                Envelopes.parse(bytes, Envelopes.SealedText::decode).orElse(null);
        forgetWhatWasGivenUp();
        if (sealed == null || sealed.epoch() >= epochsBelow || !isKeyEpoch(sealed.epoch())) {
            return new Opened(Legibility.GARBLED, Optional.empty());
        }
        Optional<byte[]> secret = log.known(sealed.epoch());
        if (secret.isEmpty()) {
            Secrecy secrecy = secrecy();
            secret = log.secretOf(secrecy, sealed.epoch());
            if (secret.isEmpty()) {
                wanted.add(sealed.epoch());
                boolean isOwed = log.entitles(secrecy, sealed.epoch(), own.account());
                return new Opened(isOwed ? Legibility.AWAITING_KEY : Legibility.WITHHELD, Optional.empty());
            }
        }
        Optional<byte[]> text = envelopes.openText(secret.get(), context, sealed);
        return new Opened(text.isPresent() ? Legibility.READABLE : Legibility.GARBLED, text);
    }

    private boolean isKeyEpoch(long post) {
        if (log.epoch(post).isEmpty()) {
            log.requireGivenIfLinked(secrecy(), post);
        }
        return log.epoch(post).isPresent();
    }

    /**
     * For each visit, after reading. It replaces a key epoch that is open to a key which has left this account, asks for the secrets that {@link #open}
     * lacked, and gives other members' devices those that they have asked for. It does nothing for one who is not a member.
     */
    public void tend() {
        if (!isMember()) {
            return;
        }
        Secrecy found = secrecy();
        Secrecy secrecy = found.keyEpoch() == Post.NONE ? found : withSoundKeys(false);
        Map<Holder, Set<Long>> open = openAsks(secrecy);
        ask(secrecy, open.getOrDefault(own, Set.of()));
        open.forEach((asker, epochs) -> {
            if (!asker.equals(own)) {
                grant(log, secrecy, asker, epochs.stream(), this::isMember);
            }
        });
    }

    /**
     * Gives another key of this account all that this one can read and that one lacks. There may be no other member to ask. If no node gives
     * some note, it hands over the rest, and then throws.
     */
    public void handOver(PublicKey next) {
        Secrecy secrecy = secrecy();
        KeyLog given = log.withoutTheUnavailable();
        var heir = new Holder(own.account(), next);
        passOn(given, secrecy, heir, given.givenTo(secrecy, heir)::contains);
    }

    /** The same for before a change of keys. It believes only the grants that it has verified. */
    public void handOverForGood(PublicKey next) {
        Secrecy secrecy = secrecy();
        KeyLog given = log.withoutTheUnavailable();
        passOn(given, secrecy, new Holder(own.account(), next), given.grantedTo(secrecy, next)::contains);
    }

    /**
     * For before the account leaves, since it answers no request afterwards. It gives other members the secrets that they may have. It hands over
     * what it can, and then throws unless each such secret has an heir that surely opens it.
     */
    public void handOverToMembers() {
        if (!isMember()) {
            return;
        }
        List<Long> members = view.members();
        List<Holder> others = view.holdersOf(
                members.stream().filter(member -> member != own.account()).toList());
        carryThePastTo(others);
        Secrecy secrecy = secrecy();
        KeyLog given = log.withoutTheUnavailable();
        var keepers = new LinkedHashMap<Long, Integer>();
        KeyLog.epochsAmong(given.back(secrecy)).forEach(epoch -> keepers.put(epoch, 0));
        var awaited = new TreeSet<Long>();
        for (long member : members) {
            List<Long> owed = keepers.keySet().stream()
                    .filter(epoch -> member != own.account() && given.entitles(secrecy, epoch, member))
                    .toList();
            awaited.addAll(owed);
            if (!owed.isEmpty() && bequeath(given, member, owed)) {
                owed.forEach(epoch -> keepers.merge(epoch, 1, Integer::sum));
                keepers.values().removeIf(count -> count == KEEPERS);
            }
        }
        lackingAmong(others, given)
                .forEach((heir, epochs) -> grant(given, secrecy(), heir, epochs.stream(), this::isMember));
        Set<Long> opened = given.secretsOf(secrecy, List.copyOf(awaited)).keySet();
        List<PublicKey> devices =
                view.holdersOf(List.of(own.account())).stream().map(Holder::key).toList();
        Set<Long> elsewhere = addressedToAny(
                devices.stream().filter(device -> !device.equals(own.key())).toList(), given, secrecy);
        given.requireAllGiven();
        if (opened.stream().anyMatch(epoch -> keepers.getOrDefault(epoch, KEEPERS) == 0)) {
            throw new ClosedSpaceException(
                    "some posts have no heir yet: all others who may read them are locked or frozen, or wait for a new key");
        }
        if (awaited.stream().anyMatch(epoch -> elsewhere.contains(epoch) && !opened.contains(epoch))) {
            throw new ClosedSpaceException(
                    "some posts open only on another device of this account, which must hand them over first");
        }
    }

    /** A grant reaches one device, and a key epoch all. So where many lack secrets that all may have, new key epochs carry those. */
    private void carryThePastTo(List<Holder> others) {
        var posted = new ArrayList<Long>();
        int leastMissing = Integer.MAX_VALUE;
        for (int vain = 0; vain < MAX_TRIES; ) {
            Space space = space();
            KeyLog notes = log.withoutTheUnavailable();
            Map<Holder, List<Long>> lacking =
                    space.secrecy().orElseThrow().showsPast() ? lackingAmong(others, notes) : Map.of();
            if (lacking.size() <= KEEPERS) {
                return;
            }
            var missing = new TreeSet<Long>();
            lacking.values().forEach(missing::addAll);
            vain += missing.size() < leastMissing ? 0 : 1;
            leastMissing = Math.min(leastMissing, missing.size());
            renew(
                    new Renewal(view, notes, envelopes, own.account(), key, true),
                    space,
                    posted,
                    missing.reversed().stream());
        }
    }

    /** By device, the key epochs that this one opens and that one may, though no note gives them to it. */
    private Map<Holder, List<Long>> lackingAmong(List<Holder> devices, KeyLog notes) {
        Secrecy secrecy = secrecy();
        Set<Long> opened = notes.secretsOf(
                        secrecy, KeyLog.epochsAmong(notes.back(secrecy)).toList())
                .keySet();
        var lacking = new LinkedHashMap<Holder, List<Long>>();
        for (Holder device : devices) {
            Set<Long> held = notes.givenTo(secrecy, device);
            List<Long> owed = opened.stream()
                    .filter(epoch -> !held.contains(epoch) && notes.entitles(secrecy, epoch, device.account()))
                    .toList();
            if (!owed.isEmpty()) {
                lacking.put(device, owed);
            }
        }
        return lacking;
    }

    /** Says whether that member can be counted on to keep them. */
    private boolean bequeath(KeyLog given, long member, List<Long> epochs) {
        List<Holder> heirs = view.holdersOf(List.of(member));
        for (Holder heir : heirs) {
            // The grant before may have ended the key epoch.
            Secrecy secrecy = secrecy();
            Set<Long> held = given.grantedTo(secrecy, heir.key());
            grant(given, secrecy, heir, epochs.stream().filter(Predicate.not(held::contains)), this::isMember);
        }
        return !Collections.disjoint(heirs, view.heirsIn(member));
    }

    /**
     * The same the other way, from a key that need not be the account's any more: it only opens, and this one reads and signs. Says whether
     * it opened anything that this one lacked.
     */
    public boolean takeOver(SigningKey former) {
        Secrecy secrecy = secrecy();
        KeyLog held = log.withoutTheUnavailable();
        return passOn(
                new KeyLog(view, envelopes, own.account(), former).withoutTheUnavailable(),
                secrecy,
                own,
                epoch -> held.secretOf(secrecy, epoch).isPresent());
    }

    private boolean passOn(KeyLog given, Secrecy secrecy, Holder heir, Predicate<Long> isHeld) {
        boolean hasGranted = grant(
                given, secrecy, heir, KeyLog.epochsAmong(given.back(secrecy)).filter(isHeld.negate()), _ -> true);
        given.requireAllGiven();
        return hasGranted;
    }

    /**
     * Whether some posts open for one of this account's keys that leave, and not surely for one that stays. Any member can make up a note, so
     * only what this key opens counts. If it leaves too, call {@link #handOverForGood} first. It throws if no node gives some note.
     */
    public boolean isStrandedBy(KeyChange change) {
        Secrecy secrecy = secrecy();
        KeyLog given = log.withoutTheUnavailable();
        Set<Long> atStake = addressedToAny(change.leaving(), given, secrecy);
        var kept = new HashSet<>(given.secretsOf(secrecy, List.copyOf(atStake)).keySet());
        if (!change.staying().contains(own.key())) {
            kept.retainAll(change.staying().stream()
                    .flatMap(heir -> given.grantedTo(secrecy, heir).stream())
                    .collect(Collectors.toSet()));
        }
        given.requireAllGiven();
        return !kept.containsAll(atStake);
    }

    private Set<Long> addressedToAny(List<PublicKey> keys, KeyLog notes, Secrecy secrecy) {
        var epochs = new HashSet<Long>();
        keys.forEach(each -> epochs.addAll(notes.addressedTo(secrecy, new Holder(own.account(), each))));
        return epochs;
    }

    /** Whether the account's leaving would give up all posts, since nobody else is in the space. */
    public boolean isLastReader() {
        Space space = space();
        return space.members() == 1 && space.posts() > 0 && isMember();
    }

    public boolean isMember() {
        return view.hasOwn(own);
    }

    /** The closed spaces that the account is in. */
    public static List<Long> allOf(LedgerClient client, long account) {
        Stream<Long> spaces = client.readNewest(new Query.OfAccount(account)).join().value().stream()
                .flatMap(found -> found.roles().bySpace().entrySet().stream())
                .filter(role -> role.getValue().isInSpace())
                .map(Map.Entry::getKey);
        return SpaceView.inBulk(
                spaces.toList(),
                space -> client.readNewest(new Query.OfSpace(space))
                        .thenApply(found -> found.value().flatMap(Space::secrecy).map(_ -> space).stream()));
    }

    private Secrecy withSoundKeys(boolean checksEveryMember) {
        var posted = new ArrayList<Long>();
        for (int tries = 0; ; tries++) {
            Space space = space();
            Secrecy secrecy = space.secrecy().orElseThrow();
            var renewal =
                    new Renewal(view, log.withoutTheUnavailable(), envelopes, own.account(), key, checksEveryMember);
            if (renewal.isSound(space, secrecy.keyEpoch())) {
                return secrecy;
            }
            if (!isMember()) {
                throw new ClosedSpaceException("this key is not that of a member of space " + view.number());
            }
            if (tries == MAX_TRIES) {
                throw new ClosedSpaceException("the space's members or keys keep changing; try again");
            }
            renew(
                    renewal,
                    space,
                    posted,
                    KeyLog.epochsAmong(renewal.log().back(secrecy).limit(KeyLog.RECENT_NOTES)));
        }
    }

    /** @param past the key epochs that it is to carry, as far as there is room and the space shows its past */
    private void renew(Renewal renewal, Space space, List<Long> posted, Stream<Long> past) {
        Secrecy secrecy = space.secrecy().orElseThrow();
        KeyEpoch next = renewal.next(
                space,
                posted,
                past.limit(secrecy.showsPast() ? KeyEpoch.MAX_PAST : 0).toList(),
                group -> send(Seal.Purpose.KEY_GROUP, secrecy, group).created().orElseThrow());
        send(Seal.Purpose.KEY_EPOCH, secrecy, next);
    }

    /** What each device has lately asked for, and not surely been granted since. */
    private Map<Holder, Set<Long>> openAsks(Secrecy secrecy) {
        var open = new LinkedHashMap<Holder, Set<Long>>();
        KeyLog notes = log.withoutTheUnavailable();
        for (KeyLog.Entry entry :
                notes.back(secrecy).limit(KeyLog.RECENT_NOTES).toList().reversed()) {
            entry.as(Ask.class)
                    .ifPresent(ask -> open.computeIfAbsent(ask.asker(), _ -> new TreeSet<>())
                            .addAll(ask.epochs().stream()
                                    .filter(epoch -> epoch < entry.post())
                                    .toList()));
            entry.as(Grant.class)
                    .ifPresent(grant -> open.forEach((asker, epochs) -> {
                        if (asker.key().equals(grant.device()) && notes.isTrue(secrecy, grant)) {
                            grant.epochs().forEach(epochs::remove);
                        }
                    }));
        }
        return open;
    }

    /** Each is asked for once, or devices that lack what nobody has would crowd each other's requests out for ever. */
    private void ask(Secrecy secrecy, Set<Long> open) {
        wanted.removeIf(epoch -> asked.contains(epoch) || open.contains(epoch) || !isLacking(secrecy, epoch));
        if (wanted.isEmpty()) {
            return;
        }
        List<Long> epochs = Stream.concat(
                        wanted.reversed().stream(),
                        KeyLog.epochsAmong(log.back(secrecy).limit(KeyLog.RECENT_NOTES)))
                .distinct()
                .filter(epoch -> isLacking(secrecy, epoch))
                .limit(KeyNote.MAX_EXCHANGED_EPOCHS)
                .toList();
        send(Seal.Purpose.KEY_EXCHANGE, secrecy, new Ask(own, epochs));
        asked.addAll(epochs);
    }

    private boolean isLacking(Secrecy secrecy, long epoch) {
        return log.entitles(secrecy, epoch, own.account())
                && log.secretOf(secrecy, epoch).isEmpty();
    }

    /** The recipient is checked last. Reads never go back, so no node can then hide a removal that came before any of these key epochs. */
    private boolean grant(
            KeyLog notes, Secrecy secrecy, Holder recipient, Stream<Long> epochs, Predicate<Holder> mayHave) {
        var hasGranted = new AtomicBoolean();
        epochs.takeWhile(epoch -> notes.epoch(epoch).isPresent())
                .filter(epoch -> notes.entitles(secrecy, epoch, recipient.account()))
                .gather(Gatherers.windowFixed(KeyNote.MAX_EXCHANGED_EPOCHS))
                .map(some -> notes.secretsOf(secrecy, some))
                .filter(secrets -> !secrets.isEmpty() && mayHave.test(recipient))
                .forEach(secrets -> {
                    sendGrant(secrecy, envelopes.newGrant(recipient.key(), secrets));
                    hasGranted.set(true);
                });
        return hasGranted.get();
    }

    /** A key epoch must list all devices that can read what is sealed for it. So a grant of the present one takes its place, and ends it. */
    private void sendGrant(Secrecy secrecy, Grant grant) {
        if (!grant.epochs().contains(secrecy.keyEpoch())
                || !send(Seal.Purpose.KEY_EPOCH, secrecy, grant).succeeded()) {
            send(Seal.Purpose.KEY_EXCHANGE, secrecy, grant);
        }
    }

    private boolean isMember(Holder holder) {
        return view.membersAmong(List.of(holder.account())).contains(holder);
    }

    private Outcome send(Seal.Purpose purpose, Secrecy secrecy, KeyNote note) {
        Operation post = Operation.Publish.of(view.number(), note.bytes()).under(new Seal(purpose, secrecy.turn()));
        Outcome outcome = client.submit(sign.apply(post)).join().outcome();
        if (!outcome.succeeded() && outcome.verdict() != Verdict.KEYS_CHANGED) {
            throw new ClosedSpaceException(outcome.verdict().reason());
        }
        return outcome;
    }

    private Secrecy secrecy() {
        return space().secrecy().orElseThrow();
    }

    private Space space() {
        Space space = view.space();
        forgetWhatWasGivenUp();
        return space;
    }

    /** After a rescue, other notes may have the same numbers. */
    private void forgetWhatWasGivenUp() {
        if (!client.lastRestart().equals(lastRestart)) {
            lastRestart = client.lastRestart();
            log = new KeyLog(view, envelopes, own.account(), key);
            asked.clear();
        }
    }
}
