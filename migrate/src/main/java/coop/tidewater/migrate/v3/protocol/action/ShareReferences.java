package coop.tidewater.migrate.v3.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v3.protocol.state.Post;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * Gives an account's newer devices the keys to some earlier sealed references. It holds no text, so an erasure need not look for it.
 *
 * @param post for that account's {@linkplain Post#mailboxOf mailbox}
 */
public record ShareReferences(Operation.Publish post) implements Operation.WithPost {
    static final Kind KIND = new Kind(
            131,
            in -> new ShareReferences(Operation.Publish.decode(Optional.empty(), in)),
            Kind.Funding.POST,
            Kind.Retry.SETS,
            Kind.Creates.POST);

    public ShareReferences {
        require(post.space() >= Post.FIRST_MAILBOX, "an envelope goes to an account's mailbox");
    }

    public long account() {
        return post.space() - Post.FIRST_MAILBOX;
    }

    @Override
    public ShareReferences bare() {
        return new ShareReferences(post.bare());
    }

    @Override
    public Kind kind() {
        return KIND;
    }

    @Override
    public Subject subject(long signer) {
        return new Subject.AnAccount(account());
    }

    @Override
    public void encodeFields(Encoder out) {
        post.encodeFields(out);
    }
}
