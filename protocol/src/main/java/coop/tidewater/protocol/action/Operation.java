package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Kind.Creates;
import coop.tidewater.protocol.action.Kind.Funding;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * What an action does. Each record states its {@link Kind} and its {@link Subject}, and the compiler then asks for its rule and its words.
 * Accounts, spaces, posts and proposals are named by the numbers that they got when created.
 */
public sealed interface Operation {
    /** A movement of credits. Statements are made of these, so no rule may change a balance in any other way. */
    record Credit(long payer, long recipient, long amount, String reference) {
        /** The payer of credits that are new. */
        public static final long NOBODY = -1;

        public boolean isIssued() {
            return payer == NOBODY;
        }
    }

    /** A change to who may act for an account, or to what it has agreed to pay. */
    sealed interface OfAccess extends Operation {
        /** The account that is to change. */
        default long ward(long signer) {
            return signer;
        }

        @Override
        default Subject subject(long signer) {
            return new Subject.AnAccount(ward(signer));
        }
    }

    /** Its action's signature holds only if that of the new key does. */
    sealed interface WithNewKey extends Operation {
        NewKey newKey();

        boolean provesPossession(long signer);
    }

    sealed interface BringsKey extends OfAccess, WithNewKey {
        @Override
        default boolean provesPossession(long signer) {
            return newKey().isForRotationOf(ward(signer));
        }
    }

    sealed interface OpensAccount extends WithNewKey permits Enrol, OfferAccount, OfferWithBalance, AppointSteward {
        @Override
        default boolean provesPossession(long signer) {
            return newKey().isForEnrolment();
        }

        @Override
        default Subject subject(long signer) {
            return Subject.CREATED;
        }
    }

    sealed interface OfCredit extends Operation permits SetCreditLimit {}

    sealed interface OfMembership extends Operation permits Depart {}

    sealed interface InSpace extends Operation {
        long space();

        @Override
        default Subject subject(long signer) {
            return new Subject.ASpace(space());
        }
    }

    sealed interface OfFederation extends Operation {
        @Override
        default Subject subject(long signer) {
            return Subject.FEDERATION;
        }
    }

    Kind kind();

    Subject subject(long signer);

    /** All but the tag. */
    void encodeFields(Encoder out);

    default void encode(Encoder out) {
        encodeFields(out.octet(kind().tag()));
    }

    /** What it pays into an account, if it succeeds. */
    default Optional<Credit> credit(long signer) {
        return Optional.empty();
    }

    /** How many positions it takes, beside its own, if it succeeds. */
    default int payments() {
        return 0;
    }

    static Operation decode(Decoder in) {
        return Kind.withTag(in.octet()).fields().apply(in);
    }

    static List<Kind> kinds() {
        return List.of(
                Transfer.KIND,
                Enrol.KIND,
                OfferAccount.KIND,
                OfferWithBalance.KIND,
                SetCreditLimit.KIND,
                RotateKey.KIND,
                CreateSpace.KIND,
                CreateClosedSpace.KIND,
                Invite.KIND,
                Join.KIND,
                Leave.KIND,
                SetRole.KIND,
                Publish.KIND,
                Publish.SEALED,
                Erase.KIND,
                AppointSteward.KIND,
                Propose.KIND,
                Approve.KIND,
                Enact.KIND,
                DismissSteward.KIND,
                SetFrozen.KIND,
                PayBatch.KIND,
                SetPublicAddress.KIND,
                AddKey.KIND,
                NameReader.KIND,
                Vote.KIND,
                Recover.KIND,
                Collect.KIND,
                Expel.KIND,
                PayRequest.KIND,
                PayFrom.KIND,
                ChangeClaim.KIND,
                Depart.KIND,
                Collect.FOR_A_MONTH,
                LegacyAttest.KIND,
                Attest.KIND,
                WithdrawApproval.KIND,
                Move.KIND);
    }

    /** @param reference what it is for, or empty. Operators can read it, and it can never be erased. */
    record Transfer(long recipient, long amount, String reference) implements Operation {
        static final Kind KIND = new Kind(
                1,
                in -> new Transfer(in.varint(), in.varint(), in.text(Transfer.MAX_REFERENCE_BYTES)),
                Funding.PAYMENT,
                Retry.ADDS,
                Creates.NOTHING);

        public static final int MAX_REFERENCE_BYTES = 64;

        public Transfer {
            requireTerms(amount, reference);
        }

        private static void requireTerms(long amount, String reference) {
            require(amount > 0, "a transfer moves at least one credit");
            require(
                    reference.isEmpty() || reference.getBytes(UTF_8).length <= MAX_REFERENCE_BYTES,
                    "a reference has at most 64 bytes");
        }

        public Transfer(long recipient, long amount) {
            this(recipient, amount, "");
        }

        @Override
        public Optional<Credit> credit(long signer) {
            return Optional.of(new Credit(signer, recipient, amount, reference));
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(recipient);
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(recipient).varint(amount).text(reference);
        }
    }

    /**
     * A transfer that the payer makes once for each recipient, amount and {@linkplain PaymentName reference}. So it is safe to sign again,
     * on any device.
     *
     * @param madeSecond when the request was made, by the ledger's clock; 0 if it does not say. With a {@link
     *     coop.tidewater.protocol.claim.ClaimCode} there it pays a claim, as often as that has room for
     */
    record PayRequest(long recipient, long amount, String reference, long madeSecond) implements Operation {
        static final Kind KIND = new Kind(35, PayRequest::decode, Funding.PAYMENT, Retry.LASTS, Creates.NOTHING);

        public PayRequest {
            Transfer.requireTerms(amount, reference);
        }

        private static PayRequest decode(Decoder in) {
            return new PayRequest(in.varint(), in.varint(), in.text(Transfer.MAX_REFERENCE_BYTES), in.varint());
        }

        public Transfer transfer() {
            return new Transfer(recipient, amount, reference);
        }

        @Override
        public Optional<Credit> credit(long signer) {
            return Optional.of(new Credit(signer, recipient, amount, reference));
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(recipient);
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(recipient).varint(amount).text(reference).varint(madeSecond);
        }
    }

    /**
     * A treasury's bookkeeper pays an invoice from an {@linkplain Mandate.Allowance allowance}, or an officer approves it. The approval that
     * makes the quorum pays it, and those before get the verdict <em>approved</em>. It is paid once, as any request is.
     *
     * @param left unless it is 0, this counts only while just that much is owed under its reference, and an equal payment does not stop it
     */
    record PayFrom(long treasury, PayRequest invoice, long left) implements Operation {
        static final Kind KIND = new Kind(
                60,
                in -> new PayFrom(in.varint(), PayRequest.decode(in), in.varint()),
                Funding.PAYMENT,
                Retry.SETS,
                Creates.NOTHING);

        public PayFrom {
            require(
                    !PaymentName.fold(invoice.reference()).isEmpty(),
                    "a treasury's payment needs a reference, by which it is paid once");
        }

        public PayFrom(long treasury, PayRequest invoice) {
            this(treasury, invoice, 0);
        }

        public Motion motion() {
            return new Motion.Pay(invoice.recipient(), invoice.amount(), invoice.reference());
        }

        @Override
        public Optional<Credit> credit(long signer) {
            return invoice.credit(treasury);
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(treasury);
        }

        @Override
        public void encodeFields(Encoder out) {
            invoice.encodeFields(out.varint(treasury));
            out.varint(left);
        }
    }

    /**
     * Bills, accepts, declines, forgives or refunds, for the signer's account or for a treasury that the signer is an officer of. What a
     * treasury {@linkplain ClaimChange.Deed#concedes concedes} takes a quorum, and the approvals before get the verdict <em>approved</em>.
     */
    record ChangeClaim(long account, ClaimChange change) implements Operation {
        static final Kind KIND = new Kind(
                100,
                in -> new ChangeClaim(in.varint(), ClaimChange.decode(in)),
                Funding.BUSINESS,
                Retry.SETS,
                Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        /** Not the other party, whose feed nobody may fill. */
        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(account);
        }

        @Override
        public void encodeFields(Encoder out) {
            change.encode(out.varint(account));
        }
    }

    /** A steward opens an account for a member of the steward's co-op. */
    record Enrol(NewKey newKey) implements OpensAccount {
        static final Kind KIND =
                new Kind(2, in -> new Enrol(NewKey.decode(in)), Funding.BUSINESS, Retry.LASTS, Creates.ACCOUNT);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            newKey.encode(out);
        }
    }

    /**
     * A steward lets whoever holds this key take an account of the steward's co-op, for a time.
     *
     * @param account one that was offered before and has not been taken. Without it, a new one is opened
     */
    record OfferAccount(NewKey newKey, long lifeSeconds, OptionalLong account) implements OpensAccount {
        static final Kind KIND = new Kind(80, OfferAccount::decode, Funding.BUSINESS, Retry.LASTS, Creates.ACCOUNT);

        public static final Duration USUAL_LIFE = Duration.ofDays(14);
        private static final Duration MAX_LIFE = Duration.ofDays(90);

        public OfferAccount {
            requireLife(lifeSeconds);
        }

        static void requireLife(long lifeSeconds) {
            require(
                    lifeSeconds >= 1 && lifeSeconds <= MAX_LIFE.toSeconds(),
                    "an invitation lasts from a second to 90 days");
        }

        private static OfferAccount decode(Decoder in) {
            return new OfferAccount(
                    NewKey.decode(in), in.varint(), in.flag() ? OptionalLong.of(in.varint()) : OptionalLong.empty());
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            newKey.encode(out);
            out.varint(lifeSeconds).flag(account.isPresent());
            account.ifPresent(out::varint);
        }
    }

    /** Replaces the key that signs. */
    record RotateKey(NewKey newKey) implements BringsKey {
        static final Kind KIND =
                new Kind(3, in -> new RotateKey(NewKey.decode(in)), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            newKey.encode(out);
        }
    }

    /** Has private nodes show the signer's account to another, for as long as the signing key is the account's; or ends that. */
    record NameReader(long reader, boolean mayRead) implements Operation {
        static final Kind KIND = new Kind(
                90, in -> new NameReader(in.varint(), in.flag()), Funding.PERSONAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(reader);
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(reader).flag(mayRead);
        }
    }

    /** Lets another device act for the signer's account. */
    record AddKey(NewKey newKey) implements BringsKey {
        static final Kind KIND =
                new Kind(30, in -> new AddKey(NewKey.decode(in)), Funding.PERSONAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            newKey.encode(out);
        }
    }

    /** One of an account's keys, or one of its guardians or officers, backs a motion. */
    record Vote(long account, Motion motion) implements OfAccess {
        static final Kind KIND = new Kind(
                31, in -> new Vote(in.varint(), Motion.decode(in)), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        public Vote {
            require(!(motion instanceof Motion.KeepOnly), "a vote for a key must prove possession of it");
            require(!(motion instanceof Motion.Pay), "an invoice is approved by paying it from the treasury");
            require(
                    !(motion instanceof Motion.OfClaim),
                    "a change of a claim is approved by making it for the treasury");
        }

        @Override
        public long ward(long signer) {
            return account;
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            motion.encode(out.varint(account));
        }
    }

    /** A vote to {@linkplain Motion.KeepOnly keep only} this key. */
    record Recover(long account, NewKey newKey) implements BringsKey {
        static final Kind KIND = new Kind(
                32, in -> new Recover(in.varint(), NewKey.decode(in)), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        public Motion motion() {
            return new Motion.KeepOnly(newKey.key());
        }

        @Override
        public long ward(long signer) {
            return account;
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            newKey.encode(out.varint(account));
        }
    }

    /**
     * The payer or the recipient makes one month's {@linkplain Mandate.Monthly standing payment}. It names all that is left of that month,
     * so that its receipt alone proves what was paid.
     *
     * @param month as {@link coop.tidewater.protocol.access.Months} counts. Without one, it is that of the block in UTC
     */
    record Collect(long payer, String name, long recipient, long amount, OptionalLong month) implements Operation {
        static final Kind KIND = new Kind(
                33,
                in -> new Collect(in.varint(), Mandate.decodeName(in), in.varint(), in.varint()),
                Funding.PAYMENT,
                Retry.SETS,
                Creates.NOTHING);
        static final Kind FOR_A_MONTH = new Kind(
                36,
                in -> new Collect(in.varint(), Mandate.decodeName(in), in.varint(), in.varint(), in.varint()),
                Funding.PAYMENT,
                Retry.SETS,
                Creates.NOTHING);

        public Collect(long payer, String name, long recipient, long amount, long month) {
            this(payer, name, recipient, amount, OptionalLong.of(month));
        }

        public Collect(long payer, String name, long recipient, long amount) {
            this(payer, name, recipient, amount, OptionalLong.empty());
        }

        public Collect {
            Mandate.requireName(name);
            require(amount > 0, "a payment moves at least one credit");
        }

        @Override
        public Optional<Credit> credit(long signer) {
            return Optional.of(new Credit(payer, recipient, amount, name));
        }

        @Override
        public Kind kind() {
            return month.isPresent() ? FOR_A_MONTH : KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(payer);
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(payer).text(name).varint(recipient).varint(amount);
            month.ifPresent(out::varint);
        }
    }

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

    /** A moderator takes away somebody's role or invitation. It sets a ban, or else lifts any. */
    record Expel(long space, long member, boolean bans) implements InSpace {
        static final Kind KIND = new Kind(
                34,
                in -> new Expel(in.varint(), in.varint(), in.flag()),
                Funding.PERSONAL,
                Retry.SETS,
                Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(space).varint(member).flag(bans);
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
    record Publish(long space, int textBytes, Hash bodyHash, byte[] body, Optional<Seal> seal) implements InSpace {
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

        Publish bare() {
            return new Publish(space, textBytes, bodyHash, new byte[0], seal);
        }

        private static Publish decode(Optional<Seal> seal, Decoder in) {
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
     * A listed archive says how much of the history it holds, and has read back.
     *
     * @param epoch says which history, since after a rescue other blocks may have those heights
     */
    record Attest(EpochId epoch, Reach held) implements OfFederation {
        static final Kind KIND = new Kind(
                41,
                in -> new Attest(EpochId.decode(in), Reach.decode(in)),
                Funding.ESSENTIAL,
                Retry.ADDS,
                Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            epoch.encode(out);
            held.encode(out);
        }
    }

    /** Version 1's attestation, which old blocks hold. It names no epoch, and so is refused. */
    record LegacyAttest(Reach held) implements OfFederation {
        static final Kind KIND =
                new Kind(40, in -> new LegacyAttest(Reach.decode(in)), Funding.ESSENTIAL, Retry.ADDS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            held.encode(out);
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

    /** An operator opens an account for a steward of the operator's co-op. */
    record AppointSteward(NewKey newKey) implements OpensAccount {
        static final Kind KIND = new Kind(
                11, in -> new AppointSteward(NewKey.decode(in)), Funding.PERSONAL, Retry.ADDS, Creates.ACCOUNT);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            newKey.encode(out);
        }
    }

    /** An operator proposes a change, and thereby approves it. */
    record Propose(Change change) implements OfFederation {
        static final Kind KIND =
                new Kind(12, in -> new Propose(Change.decode(in)), Funding.ESSENTIAL, Retry.ADDS, Creates.PROPOSAL);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            change.encode(out);
        }
    }

    /** It repeats the change, so that it can never count for another proposal that gets the same number. */
    record Approve(long proposal, Change change) implements OfFederation {
        static final Kind KIND = new Kind(
                13, in -> new Approve(in.varint(), Change.decode(in)), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            change.encode(out.varint(proposal));
        }
    }

    /**
     * Any operator carries out a proposal that a supermajority of the operators has approved. It repeats the change, so that
     * its receipt alone proves what was done, such as whom credits were issued to.
     */
    record Enact(long proposal, Change change) implements OfFederation {
        static final Kind KIND = new Kind(
                14, in -> new Enact(in.varint(), Change.decode(in)), Funding.ESSENTIAL, Retry.LASTS, Creates.NOTHING);

        @Override
        public Optional<Credit> credit(long signer) {
            return change instanceof Change.Issue(long recipient, long amount)
                    ? Optional.of(new Credit(Credit.NOBODY, recipient, amount, ""))
                    : Optional.empty();
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            change.encode(out.varint(proposal));
        }
    }

    /** An operator takes an approval back. A proposal that is left with none is closed. */
    record WithdrawApproval(long proposal) implements OfFederation {
        static final Kind KIND =
                new Kind(50, in -> new WithdrawApproval(in.varint()), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(proposal);
        }
    }

    /** An operator says where peers now reach the operator's node. It needs no vote, and ends no epoch. */
    record Move(String address) implements OfFederation {
        static final Kind KIND = new Kind(
                51, in -> new Move(in.text(Seat.MAX_ADDRESS_BYTES)), Funding.PERSONAL, Retry.SETS, Creates.NOTHING);

        private static final Pattern FORM =
                Pattern.compile("none|([A-Za-z0-9.-]{1,253}|\\[[0-9a-f:]{1,45}]):[0-9]{1,5}");

        public Move {
            require(FORM.matcher(address).matches(), "a node's address is host:port, or none");
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.text(address);
        }
    }

    /** An operator says where members reach the operator's node, or with an empty address that they do not. */
    record SetPublicAddress(String address) implements OfFederation {
        static final Kind KIND = new Kind(
                18,
                in -> new SetPublicAddress(in.text(Governance.Operator.MAX_ADDRESS_BYTES)),
                Funding.PERSONAL,
                Retry.SETS,
                Creates.NOTHING);

        private static final Pattern FORM = Pattern.compile("(https?://([a-z0-9.-]+|\\[[0-9a-f:]+])(:[0-9]{1,5})?)?");

        public SetPublicAddress {
            require(
                    address.length() <= Governance.Operator.MAX_ADDRESS_BYTES
                            && FORM.matcher(address).matches(),
                    "a public address is like https://ledger.example.coop:8700, in lower case and with no path");
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.text(address);
        }
    }

    /** An operator makes a steward of the operator's co-op an ordinary member. */
    record DismissSteward(long account) implements Operation {
        static final Kind KIND =
                new Kind(15, in -> new DismissSteward(in.varint()), Funding.ESSENTIAL, Retry.LASTS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(account);
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(account);
        }
    }

    /** An operator stops the actions of an account of the operator's co-op, or allows them again. No credit moves. */
    record SetFrozen(long account, boolean frozen) implements Operation {
        static final Kind KIND = new Kind(
                16, in -> new SetFrozen(in.varint(), in.flag()), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(account);
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(account).flag(frozen);
        }
    }

    /**
     * Pays one batch of a {@linkplain PaymentRun run}: all of its rows, or none. If it is done, its rows are {@link Payment}s at
     * the positions just after its own, so its one receipt proves the outcome of each.
     *
     * @param path from this batch to the run's root
     */
    record PayBatch(RunId run, int index, List<Hash> path, List<Transfer> rows) implements Operation {
        static final Kind KIND = new Kind(17, PayBatch::decode, Funding.BUSINESS, Retry.ADDS, Creates.NOTHING);

        private static final int MAX_PATH_HASHES = 14;

        public PayBatch {
            require(
                    Merkle.verifies(leafOf(rows), index, run.batches(), path, run.root())
                            && rows.size() == run.rowsIn(index),
                    "a batch is not the one that its run has in that place");
        }

        static Hash leafOf(List<Transfer> rows) {
            return Merkle.leafHash(new Encoder(8 * rows.size()).list(rows, Payment::encodeRow));
        }

        @Override
        public int payments() {
            return rows.size();
        }

        /** The sum of its rows; empty if that is more than there can be. */
        public OptionalLong credits() {
            return sumOf(rows);
        }

        public static OptionalLong sumOf(List<Transfer> rows) {
            long sum = 0;
            for (Transfer row : rows) {
                sum += row.amount();
                if (sum < 0) {
                    return OptionalLong.empty();
                }
            }
            return OptionalLong.of(sum);
        }

        /** @param place within this batch */
        public Payment payment(long payer, int place) {
            return new Payment(payer, run.name(), index * RunId.BATCH_ROWS + place, rows.get(place));
        }

        private static PayBatch decode(Decoder in) {
            return new PayBatch(
                    RunId.decode(in),
                    in.varint(RunId.MAX_ROWS),
                    in.list(MAX_PATH_HASHES, Hash::decode),
                    in.list(RunId.BATCH_ROWS, Payment::decodeRow));
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public Subject subject(long signer) {
            return new Subject.Payees(rows);
        }

        @Override
        public void encodeFields(Encoder out) {
            run.encode(out);
            out.varint(index).list(path, Hash::encode).list(rows, Payment::encodeRow);
        }
    }
}
