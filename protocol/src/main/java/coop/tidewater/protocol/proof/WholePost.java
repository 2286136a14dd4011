package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.state.Post;

/** A post with its number and its body, which is empty if the post is erased. */
public record WholePost(long number, Post post, byte[] body) {}
