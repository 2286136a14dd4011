package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Kind.Creates;
import coop.tidewater.protocol.action.Kind.Funding;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.action.Operation.BringsKey;
import coop.tidewater.protocol.action.Operation.OfAccess;
import coop.tidewater.protocol.action.Operation.OpensAccount;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;
import java.util.OptionalLong;

/** The operations that open accounts, and say who may act for them. They are named through {@link Operation}. */
public sealed interface AccountOperations permits Operation {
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

    /** One of an account's keys, or one of its guardians or officers, backs a motion. */
    record Vote(long account, Motion motion) implements OfAccess {
        static final Kind KIND = new Kind(
                31, in -> new Vote(in.varint(), Motion.decode(in)), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        public Vote {
            require(!(motion instanceof Motion.KeepOnly), "a vote for a key must prove possession of it");
            require(
                    !(motion instanceof Motion.Lapse lapse && lapse.steward().isPresent()),
                    "only the ledger notes who has made an invitation");
            require(!(motion instanceof Motion.OfBylaws), "bylaws are approved by adopting them");
            require(
                    !(motion instanceof Motion.Pay || motion instanceof Motion.PayDebt),
                    "an invoice is approved by paying it from the treasury");
            require(
                    !(motion instanceof Motion.OfClaim || motion instanceof Motion.OfRent),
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
}
