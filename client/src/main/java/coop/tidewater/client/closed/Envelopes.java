package coop.tidewater.client.closed;

import coop.tidewater.client.closed.KeyNote.Device;
import coop.tidewater.client.closed.KeyNote.Grant;
import coop.tidewater.client.closed.KeyNote.Group;
import coop.tidewater.client.closed.KeyNote.GroupRef;
import coop.tidewater.client.closed.KeyNote.Holder;
import coop.tidewater.client.closed.KeyNote.KeyEpoch;
import coop.tidewater.client.payments.Hpke;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Function;

/** Seals and opens the notes and the posts of one space. It asks no node. */
record Envelopes(Hash network, long space) {
    private static final SecureRandom SECRETS = new SecureRandom();
    private static final Signature UNSIGNED = Signature.of(new byte[Signature.BYTES]);
    private static final byte[] NOTHING = {};
    /** For a group, which outlasts its turn. */
    private static final long ANY_TURN = 0;

    record SealedText(long epoch, byte[] ciphertext) {
        static SealedText decode(Decoder in) {
            return new SealedText(in.varint(), in.bytes(Post.MAX_TEXT_BYTES));
        }
    }

    /** Empty for what a faulty or hostile member has sent. */
    static <T> Optional<T> parse(byte[] text, Function<Decoder, T> decode) {
        try {
            return Optional.of(Decoder.whole(text, decode));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    byte[] sealText(long number, KeyEpoch epoch, Hash context, byte[] text) {
        return new Encoder()
                .varint(number)
                .bytes(Hpke.seal(epoch.recipient(), context, text).orElseThrow())
                .toBytes();
    }

    Optional<byte[]> openText(byte[] secret, Hash context, SealedText text) {
        return pairOf(secret).open(context, text.ciphertext());
    }

    Group newGroup(long account, SigningKey key, List<Holder> holders) {
        byte[] secret = newSecret();
        byte[] recipient = pairOf(secret).recipient();
        var maker = new Holder(account, key.publicKey());
        List<Device> devices = holders.stream().map(Holder::device).toList();
        Hash context = contextOf(new Group(recipient, maker, devices, List.of(), UNSIGNED));
        List<byte[]> wraps = holders.parallelStream()
                .map(holder -> wrap(Hpke.recipientOf(holder.key()), context, secret))
                .toList();
        Signature signature = key.sign(messageOf(new Group(recipient, maker, devices, wraps, UNSIGNED), ANY_TURN));
        return new Group(recipient, maker, devices, wraps, signature);
    }

    /** @param groups by their posts */
    KeyEpoch newEpoch(
            long turn, long account, SigningKey key, Map<Long, Group> groups, SortedMap<Long, byte[]> pastSecrets) {
        byte[] secret = newSecret();
        byte[] recipient = pairOf(secret).recipient();
        var maker = new Holder(account, key.publicKey());
        List<GroupRef> refs = groups.entrySet().stream()
                .map(group -> new GroupRef(
                        group.getValue().accounts().getFirst(),
                        group.getKey(),
                        group.getValue().maker().device()))
                .sorted(Comparator.comparingLong(GroupRef::first))
                .toList();
        List<Long> past = List.copyOf(pastSecrets.keySet());
        Hash context = contextOf(new KeyEpoch(recipient, maker, refs, past, List.of(), NOTHING, UNSIGNED));
        List<byte[]> wraps = refs.stream()
                .map(ref -> wrap(Objects.requireNonNull(groups.get(ref.post())).recipient(), context, secret))
                .toList();
        byte[] sealedPast = past.isEmpty() ? NOTHING : wrap(recipient, context, joined(past, pastSecrets));
        Signature signature =
                key.sign(messageOf(new KeyEpoch(recipient, maker, refs, past, wraps, sealedPast, UNSIGNED), turn));
        return new KeyEpoch(recipient, maker, refs, past, wraps, sealedPast, signature);
    }

    Grant newGrant(PublicKey device, SortedMap<Long, byte[]> secrets) {
        return grantOf(device, List.copyOf(secrets.keySet()), secrets);
    }

    /** @param secrets of all its key epochs */
    boolean isGrantOf(Grant grant, Map<Long, byte[]> secrets) {
        return Arrays.equals(grantOf(grant.device(), grant.epochs(), secrets).secrets(), grant.secrets());
    }

    /** The ephemeral key follows from the secrets, which are random. So whoever has them can seal them again, and nobody else. */
    private Grant grantOf(PublicKey device, List<Long> epochs, Map<Long, byte[]> secrets) {
        Hash context = contextOf(new Grant(device, epochs, NOTHING));
        byte[] plain = joined(epochs, secrets);
        var ephemeral = Hpke.KeyPair.derivedFrom(hash(
                "commons/closed/grant/1",
                new Encoder().raw(context.bytes()).raw(plain).toBytes()));
        return new Grant(device, epochs, orZeros(Hpke.seal(Hpke.recipientOf(device), context, plain, ephemeral)));
    }

    /** The note's own secret, from the wrap in that place. */
    Optional<byte[]> unwrap(KeyNote.Shared note, int place, Hpke.KeyPair keys) {
        return place < 0 || place >= note.wraps().size()
                ? Optional.empty()
                : keys.open(contextOf(note), note.wraps().get(place)).filter(secret -> isSecretOf(note, secret));
    }

    /** What a note says are the secrets of these key epochs. */
    Map<Long, byte[]> openSecrets(KeyNote note, List<Long> epochs, byte[] sealed, Hpke.KeyPair keys) {
        var secrets = new HashMap<Long, byte[]>();
        keys.open(contextOf(note), sealed)
                .filter(all -> all.length == epochs.size() * KeyNote.SECRET_BYTES)
                .map(Decoder::new)
                .ifPresent(in -> epochs.forEach(epoch -> secrets.put(epoch, in.raw(KeyNote.SECRET_BYTES))));
        return secrets;
    }

    /** So no two members can be shown different texts for one post. */
    boolean isSecretOf(KeyNote.Shared note, byte[] secret) {
        return Arrays.equals(pairOf(secret).recipient(), note.recipient());
    }

    boolean isSigned(Group group) {
        return isSignedFor(group, ANY_TURN);
    }

    /** A key epoch is signed for the turn that it ends, so that nobody can bring an old one back. */
    boolean isSignedFor(KeyNote.Shared note, long turn) {
        return note.maker().key().verifies(messageOf(note, turn), note.signature());
    }

    Hpke.KeyPair pairOf(byte[] secret) {
        return Hpke.KeyPair.derivedFrom(hash("commons/closed/key/1", secret));
    }

    private static byte[] wrap(byte[] recipient, Hash context, byte[] secrets) {
        return orZeros(Hpke.seal(recipient, context, secrets));
    }

    /** One member's unusable key must not keep the others from theirs. */
    private static byte[] orZeros(Optional<byte[]> sealed) {
        return sealed.orElseGet(() -> new byte[KeyNote.WRAP_BYTES]);
    }

    private static byte[] joined(List<Long> epochs, Map<Long, byte[]> secrets) {
        var out = new Encoder();
        epochs.forEach(epoch -> out.raw(Objects.requireNonNull(secrets.get(epoch))));
        return out.toBytes();
    }

    private static byte[] newSecret() {
        var secret = new byte[KeyNote.SECRET_BYTES];
        SECRETS.nextBytes(secret);
        return secret;
    }

    /** So nobody can pass a value off as their own, or as another key's. */
    Hash recordContext(long owner, String key) {
        return hash(
                "commons/closed/record/1", new Encoder().varint(owner).text(key).toBytes());
    }

    Hash textContext(long author) {
        return hash("commons/closed/text/1", new Encoder().varint(author).toBytes());
    }

    private Hash contextOf(KeyNote note) {
        var head = new Encoder();
        note.encodeHead(head);
        return hash("commons/closed/wrap/1", head.toBytes());
    }

    private byte[] messageOf(KeyNote.Shared note, long turn) {
        byte[] bytes = note.bytes();
        return labelled(
                "commons/closed/note/1",
                new Encoder()
                        .varint(turn)
                        .raw(bytes, 0, bytes.length - Signature.BYTES)
                        .toBytes());
    }

    private Hash hash(String label, byte[] content) {
        return Hash.of(labelled(label, content));
    }

    private byte[] labelled(String label, byte[] content) {
        return new Encoder()
                .text(label)
                .raw(network.bytes())
                .varint(space)
                .raw(content)
                .toBytes();
    }
}
