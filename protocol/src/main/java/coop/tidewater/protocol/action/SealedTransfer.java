package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * A transfer whose reference only the two parties' devices can read. To the rules it has none, so it pays no claim or rent.
 *
 * @param commitment that of the reference's {@link Opening}
 * @param otherNames the marks of names that the signer has found to differ from the reference. If the two have a rent or a claim of any
 *     further name, the ledger refuses the transfer. So it is done only where a plain one would have done just the same
 * @param post the envelope, for the recipient's {@linkplain Post#mailboxOf mailbox}. It is kept, and can be erased, as any post
 */
public record SealedTransfer(long amount, String commitment, List<Long> otherNames, Operation.Publish post)
        implements Operation.WithPost {
    public static final int MAX_ENVELOPE_BYTES = 2_048;
    public static final int MAX_NAMES = 64;

    static final Kind KIND =
            new Kind(130, SealedTransfer::decode, Kind.Funding.SEALED_PAYMENT, Kind.Retry.ADDS, Kind.Creates.POST);

    public SealedTransfer {
        require(amount > 0, "an amount must be above 0");
        require(otherNames.size() <= MAX_NAMES, "a sealed transfer lists at most 64 names");
        require(post.space() >= Post.FIRST_MAILBOX, "an envelope goes to an account's mailbox");
        require(post.textBytes() <= MAX_ENVELOPE_BYTES, "a reference's envelope has at most 2 KiB");
    }

    private static SealedTransfer decode(Decoder in) {
        return new SealedTransfer(
                in.varint(),
                HexFormat.of().formatHex(in.raw(Opening.COMMITMENT_BYTES)),
                in.list(MAX_NAMES, Decoder::fixed64),
                Operation.Publish.decode(Optional.empty(), in));
    }

    public long recipient() {
        return post.space() - Post.FIRST_MAILBOX;
    }

    /** What it stands for, if that is its text. */
    public Operation.Transfer with(String reference) {
        return new Operation.Transfer(recipient(), amount, reference);
    }

    @Override
    public SealedTransfer bare() {
        return new SealedTransfer(amount, commitment, otherNames, post.bare());
    }

    @Override
    public Optional<Operation.Credit> credit(long signer) {
        return with("").credit(signer);
    }

    Operation.Credit creditWithPost(long signer, long number) {
        return new Operation.Credit(signer, recipient(), amount, new SealedReference(number, commitment).toString());
    }

    @Override
    public Kind kind() {
        return KIND;
    }

    @Override
    public Subject subject(long signer) {
        return new Subject.AnAccount(recipient());
    }

    @Override
    public void encodeFields(Encoder out) {
        post.encodeFields(out.varint(amount)
                .raw(HexFormat.of().parseHex(commitment))
                .list(otherNames, (mark, into) -> into.fixed64(mark)));
    }
}
