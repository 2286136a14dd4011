package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Kind.Creates;
import coop.tidewater.protocol.action.Kind.Funding;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.action.Operation.InSpace;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;

/** The operations that make spaces, change their members, post and erase. They are named through {@link Operation}. */
public sealed interface SpaceOperations permits Operation {
    /** The signer becomes the admin. A space that is not open is joined by invitation. */
    record CreateSpace(String name, boolean open) implements Operation {
        static final Kind KIND = new Kind(
                4,
                in -> new CreateSpace(in.text(Space.MAX_NAME_BYTES), in.flag()),
                Funding.PERSONAL,
                Retry.ADDS,
                Creates.SPACE);

        public CreateSpace {
            Space.requireName(name);
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return Subject.CREATED;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.text(name).flag(open);
        }
    }

    /** The same for a space by invitation whose posts only its members can decrypt. Its name is not secret. */
    record CreateClosedSpace(String name, boolean showsPast) implements Operation {
        static final Kind KIND = new Kind(
                81,
                in -> new CreateClosedSpace(in.text(Space.MAX_NAME_BYTES), in.flag()),
                Funding.PERSONAL,
                Retry.ADDS,
                Creates.SPACE);

        public CreateClosedSpace {
            Space.requireName(name);
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return Subject.CREATED;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.text(name).flag(showsPast);
        }
    }

    /** An admin or a moderator lets someone join. */
    record Invite(long space, long member) implements InSpace {
        static final Kind KIND =
                new Kind(5, in -> new Invite(in.varint(), in.varint()), Funding.BUSINESS, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(space).varint(member);
        }
    }

    record Join(long space) implements InSpace {
        static final Kind KIND =
                new Kind(6, in -> new Join(in.varint()), Funding.PERSONAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(space);
        }
    }

    /** Leaves a space, or declines an invitation to it. */
    record Leave(long space) implements InSpace {
        static final Kind KIND =
                new Kind(7, in -> new Leave(in.varint()), Funding.PERSONAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(space);
        }
    }

    /**
     * A moderator takes away somebody's role or invitation. It sets a ban, or else lifts any.
     *
     * @param keepsBan it only removes, and is refused for somebody who is banned. Before version 3 it is always refused
     */
    record Expel(long space, long member, boolean bans, boolean keepsBan) implements InSpace {
        /** It is added to the member's number, so that nodes of version 2 still decode the action. */
        private static final long KEEPS_BAN = 1L << 40;

        /** In its place, for the higher numbers that follow a rescue. */
        private static final long KEEPS_BAN_OF_LONG = 1L << 62;

        static final Kind KIND = new Kind(34, Expel::decode, Funding.PERSONAL, Retry.SETS, Creates.NOTHING);

        public Expel {
            require(!(bans && keepsBan), "an expulsion either bans or only removes");
            require(
                    bans || (keepsBan ? member < KEEPS_BAN_OF_LONG : addedTo(member) == 0),
                    "no account has that number");
        }

        public Expel(long space, long member, boolean bans) {
            this(space, member, bans, false);
        }

        private static Expel decode(Decoder in) {
            long space = in.varint();
            long member = in.varint();
            boolean bans = in.flag();
            long added = bans ? 0 : addedTo(member);
            return new Expel(space, member - added, bans, added > 0);
        }

        private static long addedTo(long written) {
            if (written >= KEEPS_BAN_OF_LONG + KEEPS_BAN) {
                return KEEPS_BAN_OF_LONG;
            }
            return written / KEEPS_BAN == 1 ? KEEPS_BAN : 0;
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            long added = member < KEEPS_BAN ? KEEPS_BAN : KEEPS_BAN_OF_LONG;
            out.varint(space).varint(keepsBan ? member + added : member).flag(bans);
        }
    }

    /** An admin changes the role of someone who is in the space. So may a moderator, while the space has no admin. */
    record SetRole(long space, long member, Role role) implements InSpace {
        static final Kind KIND = new Kind(
                8,
                in -> new SetRole(in.varint(), in.varint(), Role.decode(in)),
                Funding.BUSINESS,
                Retry.SETS,
                Creates.NOTHING);

        public SetRole {
            require(role.isInSpace(), "the role to give is member, moderator or admin");
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            role.encode(out.varint(space).varint(member));
        }
    }

    /**
     * Posts to a space that the signer is in. It travels <em>whole</em>, with its body. What is signed, named by the action's id and kept
     * in a block is its <em>bare</em> form, with the body's hash instead, so the body can be erased and every proof still holds.
     *
     * @param body the salt and the text; empty in the bare form
     * @param seal present exactly if the space is closed
     */
    record Publish(long space, int textBytes, Hash bodyHash, byte[] body, Optional<Seal> seal)
            implements InSpace, Operation.WithPost {
        static final Kind KIND =
                new Kind(9, in -> decode(Optional.empty(), in), Funding.POST, Retry.ADDS, Creates.POST);
        static final Kind SEALED =
                new Kind(82, in -> decode(Optional.of(Seal.decode(in)), in), Funding.POST, Retry.ADDS, Creates.POST);

        private static final SecureRandom SALTS = new SecureRandom();

        public Publish {
            require(textBytes >= 1 && textBytes <= Post.MAX_TEXT_BYTES, "a post has from 1 byte to 16 KiB");
        }

        public Publish(long space, int textBytes, Hash bodyHash, byte[] body) {
            this(space, textBytes, bodyHash, body, Optional.empty());
        }

        /** It encrypts nothing: the client's {@code ClosedSpace} does. */
        public Publish under(Seal given) {
            return new Publish(space, textBytes, bodyHash, body, Optional.of(given));
        }

        /** With a new random salt. */
        public static Publish of(long space, byte[] text) {
            byte[] body = unsaltedBody(text);
            var salt = new byte[Post.SALT_BYTES];
            SALTS.nextBytes(salt);
            System.arraycopy(salt, 0, body, 0, salt.length);
            return ofBody(space, body);
        }

        /** For where the same text must give the same bytes. Once it is erased, it can still be guessed. */
        public static Publish unsalted(long space, byte[] text) {
            return ofBody(space, unsaltedBody(text));
        }

        public static byte[] unsaltedBody(byte[] text) {
            var body = new byte[Post.SALT_BYTES + text.length];
            System.arraycopy(text, 0, body, Post.SALT_BYTES, text.length);
            return body;
        }

        public static Publish ofBody(long space, byte[] body) {
            return new Publish(space, body.length - Post.SALT_BYTES, Hash.of(body), body);
        }

        public boolean isBare() {
            return body.length == 0;
        }

        @Override
        public Publish post() {
            return this;
        }

        @Override
        public Publish bare() {
            return new Publish(space, textBytes, bodyHash, new byte[0], seal);
        }

        static Publish decode(Optional<Seal> seal, Decoder in) {
            long space = in.varint();
            int textBytes = in.varint(Post.MAX_TEXT_BYTES);
            byte[] body = in.raw(in.flag() ? Post.SALT_BYTES + textBytes : 0);
            return new Publish(space, textBytes, body.length > 0 ? Hash.of(body) : Hash.decode(in), body, seal);
        }

        @Override
        public Kind kind() {
            return seal.isPresent() ? SEALED : KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            seal.ifPresent(given -> given.encode(out));
            out.varint(space).varint(textBytes).flag(!isBare());
            if (isBare()) {
                bodyHash.encode(out);
            } else {
                out.raw(body);
            }
        }
    }

    /**
     * Removes the body of one of the signer's own posts. Nodes may have dropped a post that is released, and applying a block never reads an
     * archive. So for such a post the action must itself prove who wrote it.
     */
    record Erase(long post, Optional<Authorship> proof) implements Operation {
        static final Kind KIND = new Kind(10, Erase::decode, Funding.PERSONAL, Retry.LASTS, Creates.NOTHING);

        /** @param path from the post to the root of its volume; or of its page, while the volume is not wholly released */
        public record Authorship(Post record, List<Hash> path) {
            public Authorship {
                require(
                        path.size() == Post.PAGE_LEVELS || path.size() == Post.VOLUME_LEVELS,
                        "an erasure's path leads to a page or a volume");
            }
        }

        public Erase(long post) {
            this(post, Optional.empty());
        }

        /** From the verified answer to a read of that post, with as much of its path as can no longer change. */
        public static Erase of(long post, StateProof read) {
            long count = read.summary().posts().count();
            int levels =
                    post >> Post.VOLUME_LEVELS < count >> Post.VOLUME_LEVELS ? Post.VOLUME_LEVELS : Post.PAGE_LEVELS;
            if (post >> levels >= count >> levels) {
                return new Erase(post);
            }
            StateProof.Leaf leaf = read.leaves().getFirst();
            return new Erase(
                    post,
                    Optional.of(new Authorship(
                            Decoder.whole(leaf.record(), Post::decode),
                            leaf.path().subList(0, levels))));
        }

        private static Erase decode(Decoder in) {
            return new Erase(
                    in.varint(),
                    in.flag()
                            ? Optional.of(new Authorship(Post.decode(in), in.list(Post.VOLUME_LEVELS, Hash::decode)))
                            : Optional.empty());
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.APost(post);
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(post).flag(proof.isPresent());
            proof.ifPresent(given -> {
                given.record.encode(out);
                out.list(given.path, Hash::encode);
            });
        }
    }
}
