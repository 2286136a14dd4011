package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.state.Post;
import java.util.Arrays;

/** A post with its number and its body, which is empty if the post is erased. */
public record WholePost(long number, Post post, byte[] body) {
    public boolean isErased() {
        return body.length == 0;
    }

    /** The body without its salt. */
    public byte[] text() {
        return isErased() ? body : Arrays.copyOfRange(body, Post.SALT_BYTES, body.length);
    }
}
