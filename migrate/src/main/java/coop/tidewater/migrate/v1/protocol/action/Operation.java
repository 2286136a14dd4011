package coop.tidewater.migrate.v1.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.migrate.v1.protocol.access.Mandate;
import coop.tidewater.migrate.v1.protocol.access.Motion;
import coop.tidewater.migrate.v1.protocol.roster.Seat;
import coop.tidewater.migrate.v1.protocol.state.Change;
import coop.tidewater.migrate.v1.protocol.state.Governance;
import coop.tidewater.migrate.v1.protocol.state.Post;
import coop.tidewater.migrate.v1.protocol.state.Reach;
import coop.tidewater.migrate.v1.protocol.state.Role;
import coop.tidewater.migrate.v1.protocol.state.Space;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** What an action does. Accounts, spaces, posts and proposals are named by the numbers that they got when created. */
public sealed interface Operation {
    /** A movement of credits. Statements are made of these, so no rule may change a balance in any other way. */
    record Credit(long payer, long recipient, long amount, String reference) {
        /** The payer of credits that are new. */
        public static final long NOBODY = -1;

        public boolean isIssued() {
            return payer == NOBODY;
        }
    }

    void encode(Encoder out);

    /** What it pays into an account, if it succeeds. */
    default Optional<Credit> credit(long signer) {
        return Optional.empty();
    }

    /** How many positions it takes, beside its own, if it succeeds. */
    default int payments() {
        return 0;
    }

    static Operation decode(Decoder in) {
        int kind = in.octet();
        return switch (kind) {
            case 1 -> new Transfer(in.varint(), in.varint(), in.text(Transfer.MAX_REFERENCE_BYTES));
            case 2 -> new Enrol(NewKey.decode(in));
            case 3 -> new RotateKey(NewKey.decode(in));
            case 4 -> new CreateSpace(in.text(Space.MAX_NAME_BYTES), in.flag());
            case 5 -> new Invite(in.varint(), in.varint());
            case 6 -> new Join(in.varint());
            case 7 -> new Leave(in.varint());
            case 8 -> new SetRole(in.varint(), in.varint(), Role.decode(in));
            case 9 -> Publish.decode(in);
            case 10 -> Erase.decode(in);
            case 11 -> new AppointSteward(NewKey.decode(in));
            case 12 -> new Propose(Change.decode(in));
            case 13 -> new Approve(in.varint(), Change.decode(in));
            case 14 -> new Enact(in.varint(), Change.decode(in));
            case 15 -> new DismissSteward(in.varint());
            case 16 -> new SetFrozen(in.varint(), in.flag());
            case 17 -> PayBatch.decode(in);
            case 18 -> new SetPublicAddress(in.text(Governance.Operator.MAX_ADDRESS_BYTES));
            case 34 -> new Expel(in.varint(), in.varint(), in.flag());
            case 40 -> new Attest(Reach.decode(in));
            case 30 -> new AddKey(NewKey.decode(in));
            case 31 -> new Vote(in.varint(), Motion.decode(in));
            case 32 -> new Recover(in.varint(), NewKey.decode(in));
            case 33 -> new Collect(in.varint(), Mandate.decodeName(in), in.varint(), in.varint());
            case 50 -> new WithdrawApproval(in.varint());
            case 51 -> new Move(in.text(Seat.MAX_ADDRESS_BYTES));
            default -> throw new MalformedException("there is no operation of kind " + kind);
        };
    }

    /** @param reference what it is for, or empty. Anyone can read it, and it can never be erased. */
    record Transfer(long recipient, long amount, String reference) implements Operation {
        public static final int MAX_REFERENCE_BYTES = 64;

        public Transfer {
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
        public void encode(Encoder out) {
            out.octet(1).varint(recipient).varint(amount).text(reference);
        }
    }

    /** A steward opens an account for a member of the steward's co-op. */
    record Enrol(NewKey newKey) implements Operation {
        @Override
        public void encode(Encoder out) {
            newKey.encode(out.octet(2));
        }
    }

    /** Replaces the key that signs. */
    record RotateKey(NewKey newKey) implements Operation {
        @Override
        public void encode(Encoder out) {
            newKey.encode(out.octet(3));
        }
    }

    /** Lets another device act for the signer's account. */
    record AddKey(NewKey newKey) implements Operation {
        @Override
        public void encode(Encoder out) {
            newKey.encode(out.octet(30));
        }
    }

    /** One of an account's keys, or one of its guardians or officers, backs a motion. */
    record Vote(long account, Motion motion) implements Operation {
        public Vote {
            require(!(motion instanceof Motion.KeepOnly), "a vote for a key must prove possession of it");
        }

        @Override
        public void encode(Encoder out) {
            motion.encode(out.octet(31).varint(account));
        }
    }

    /** A vote to {@linkplain Motion.KeepOnly keep only} this key. */
    record Recover(long account, NewKey newKey) implements Operation {
        @Override
        public void encode(Encoder out) {
            newKey.encode(out.octet(32).varint(account));
        }
    }

    /**
     * The payer or the recipient makes this month's {@linkplain Mandate.Monthly standing payment}. It repeats the mandate's terms,
     * so that its receipt alone proves what was paid.
     */
    record Collect(long payer, String name, long recipient, long amount) implements Operation {
        public Collect {
            Mandate.requireName(name);
            require(amount > 0, "a payment moves at least one credit");
        }

        @Override
        public Optional<Credit> credit(long signer) {
            return Optional.of(new Credit(payer, recipient, amount, name));
        }

        @Override
        public void encode(Encoder out) {
            out.octet(33).varint(payer).text(name).varint(recipient).varint(amount);
        }
    }

    /** The signer becomes the admin. A space that is not open is joined by invitation. */
    record CreateSpace(String name, boolean open) implements Operation {
        public CreateSpace {
            Space.requireName(name);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(4).text(name).flag(open);
        }
    }

    /** An admin or a moderator lets someone join. */
    record Invite(long space, long member) implements Operation {
        @Override
        public void encode(Encoder out) {
            out.octet(5).varint(space).varint(member);
        }
    }

    record Join(long space) implements Operation {
        @Override
        public void encode(Encoder out) {
            out.octet(6).varint(space);
        }
    }

    /** Leaves a space, or declines an invitation to it. */
    record Leave(long space) implements Operation {
        @Override
        public void encode(Encoder out) {
            out.octet(7).varint(space);
        }
    }

    /** A moderator takes away somebody's role or invitation. It sets a ban, or else lifts any. */
    record Expel(long space, long member, boolean bans) implements Operation {
        @Override
        public void encode(Encoder out) {
            out.octet(34).varint(space).varint(member).flag(bans);
        }
    }

    /** An admin changes the role of someone who is in the space. So may a moderator, while the space has no admin. */
    record SetRole(long space, long member, Role role) implements Operation {
        public SetRole {
            require(role.isInSpace(), "the role to give is member, moderator or admin");
        }

        @Override
        public void encode(Encoder out) {
            role.encode(out.octet(8).varint(space).varint(member));
        }
    }

    /**
     * Posts to a space that the signer is in. It travels <em>whole</em>, with its body. What is signed, named by the action's id and kept
     * in a block is its <em>bare</em> form, with the body's hash instead, so the body can be erased and every proof still holds.
     *
     * @param body the salt and the text; empty in the bare form
     */
    record Publish(long space, int textBytes, Hash bodyHash, byte[] body) implements Operation {

        public Publish {
            require(textBytes >= 1 && textBytes <= Post.MAX_TEXT_BYTES, "a post has from 1 byte to 16 KiB");
        }

        public static Publish ofBody(long space, byte[] body) {
            return new Publish(space, body.length - Post.SALT_BYTES, Hash.of(body), body);
        }

        public boolean isBare() {
            return body.length == 0;
        }

        Publish bare() {
            return new Publish(space, textBytes, bodyHash, new byte[0]);
        }

        private static Publish decode(Decoder in) {
            long space = in.varint();
            int textBytes = in.varint(Post.MAX_TEXT_BYTES);
            return in.flag()
                    ? ofBody(space, in.raw(Post.SALT_BYTES + textBytes))
                    : new Publish(space, textBytes, Hash.decode(in), new byte[0]);
        }

        @Override
        public void encode(Encoder out) {
            out.octet(9).varint(space).varint(textBytes).flag(!isBare());
            if (isBare()) {
                bodyHash.encode(out);
            } else {
                out.raw(body);
            }
        }
    }

    /** A listed archive says how much of the history it holds, and has read back. */
    record Attest(Reach held) implements Operation {
        @Override
        public void encode(Encoder out) {
            held.encode(out.octet(40));
        }
    }

    /**
     * Removes the body of one of the signer's own posts. Nodes may have dropped a post that is released, and applying a block never reads an
     * archive. So for such a post the action must itself prove who wrote it.
     */
    record Erase(long post, Optional<Authorship> proof) implements Operation {
        /** @param path from the post to the root of its volume; or of its page, while the volume is not wholly released */
        public record Authorship(Post record, List<Hash> path) {
            public Authorship {
                require(
                        path.size() == Post.PAGE_LEVELS || path.size() == Post.VOLUME_LEVELS,
                        "an erasure's path leads to a page or a volume");
            }
        }

        private static Erase decode(Decoder in) {
            return new Erase(
                    in.varint(),
                    in.flag()
                            ? Optional.of(new Authorship(Post.decode(in), in.list(Post.VOLUME_LEVELS, Hash::decode)))
                            : Optional.empty());
        }

        @Override
        public void encode(Encoder out) {
            out.octet(10).varint(post).flag(proof.isPresent());
            proof.ifPresent(given -> {
                given.record.encode(out);
                out.list(given.path, Hash::encode);
            });
        }
    }

    /** An operator opens an account for a steward of the operator's co-op. */
    record AppointSteward(NewKey newKey) implements Operation {
        @Override
        public void encode(Encoder out) {
            newKey.encode(out.octet(11));
        }
    }

    /** An operator proposes a change, and thereby approves it. */
    record Propose(Change change) implements Operation {
        @Override
        public void encode(Encoder out) {
            change.encode(out.octet(12));
        }
    }

    /** It repeats the change, so that it can never count for another proposal that gets the same number. */
    record Approve(long proposal, Change change) implements Operation {
        @Override
        public void encode(Encoder out) {
            change.encode(out.octet(13).varint(proposal));
        }
    }

    /**
     * Any operator carries out a proposal that a supermajority of the operators has approved. It repeats the change, so that
     * its receipt alone proves what was done, such as whom credits were issued to.
     */
    record Enact(long proposal, Change change) implements Operation {
        @Override
        public Optional<Credit> credit(long signer) {
            return change instanceof Change.Issue(long recipient, long amount)
                    ? Optional.of(new Credit(Credit.NOBODY, recipient, amount, ""))
                    : Optional.empty();
        }

        @Override
        public void encode(Encoder out) {
            change.encode(out.octet(14).varint(proposal));
        }
    }

    /** An operator takes an approval back. A proposal that is left with none is closed. */
    record WithdrawApproval(long proposal) implements Operation {
        @Override
        public void encode(Encoder out) {
            out.octet(50).varint(proposal);
        }
    }

    /** An operator says where peers now reach the operator's node. It needs no vote, and ends no epoch. */
    record Move(String address) implements Operation {
        private static final Pattern FORM =
                Pattern.compile("none|([A-Za-z0-9.-]{1,253}|\\[[0-9a-f:]{1,45}]):[0-9]{1,5}");

        public Move {
            require(FORM.matcher(address).matches(), "a node's address is host:port, or none");
        }

        @Override
        public void encode(Encoder out) {
            out.octet(51).text(address);
        }
    }

    /** An operator says where members reach the operator's node, or with an empty address that they do not. */
    record SetPublicAddress(String address) implements Operation {
        private static final Pattern FORM = Pattern.compile("(https?://([a-z0-9.-]+|\\[[0-9a-f:]+])(:[0-9]{1,5})?)?");

        public SetPublicAddress {
            require(
                    address.length() <= Governance.Operator.MAX_ADDRESS_BYTES
                            && FORM.matcher(address).matches(),
                    "a public address is like https://ledger.example.coop:8700, in lower case and with no path");
        }

        @Override
        public void encode(Encoder out) {
            out.octet(18).text(address);
        }
    }

    /** An operator makes a steward of the operator's co-op an ordinary member. */
    record DismissSteward(long account) implements Operation {
        @Override
        public void encode(Encoder out) {
            out.octet(15).varint(account);
        }
    }

    /** An operator stops the actions of an account of the operator's co-op, or allows them again. No credit moves. */
    record SetFrozen(long account, boolean frozen) implements Operation {
        @Override
        public void encode(Encoder out) {
            out.octet(16).varint(account).flag(frozen);
        }
    }

    /**
     * Pays one batch of a run: all of its rows, or none. If it is done, its rows are {@link Payment}s at
     * the positions just after its own, so its one receipt proves the outcome of each.
     *
     * @param path from this batch to the run's root
     */
    record PayBatch(RunId run, int index, List<Hash> path, List<Transfer> rows) implements Operation {
        private static final int MAX_PATH_HASHES = 14;

        public PayBatch {
            require(
                    Merkle.verifies(leafOf(rows), index, run.batches(), path, run.root())
                            && rows.size() == run.rowsIn(index),
                    "a batch is not the one that its run has in that place");
        }

        static Hash leafOf(List<Transfer> rows) {
            return Merkle.leafHash(new Encoder(8 * rows.size()).list(rows, PayBatch::encodeRow));
        }

        @Override
        public int payments() {
            return rows.size();
        }

        /** The sum of its rows; empty if that is more than there can be. */
        public OptionalLong credits() {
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
            Transfer row = rows.get(place);
            return new Payment(payer, run.name(), index * RunId.BATCH_ROWS + place, row.recipient(), row.amount());
        }

        private static PayBatch decode(Decoder in) {
            return new PayBatch(
                    RunId.decode(in),
                    in.varint(RunId.MAX_ROWS),
                    in.list(MAX_PATH_HASHES, Hash::decode),
                    in.list(RunId.BATCH_ROWS, row -> new Transfer(row.varint(), row.varint())));
        }

        @Override
        public void encode(Encoder out) {
            run.encode(out.octet(17));
            out.varint(index).list(path, Hash::encode).list(rows, PayBatch::encodeRow);
        }

        private static void encodeRow(Transfer row, Encoder out) {
            require(row.reference().isEmpty(), "a run's name is the reference of all of its rows");
            out.varint(row.recipient()).varint(row.amount());
        }
    }
}
