package coop.tidewater.lab.workload;

/** An action as the workload draws it, before it has a number, a body or a signature. People are a {@link Population}'s. */
public sealed interface Intent {
    int signer();

    /** One credit. */
    record Transfer(int signer, int recipient) implements Intent {}

    record Post(int signer, int space, int bodyBytes) implements Intent {}

    record Join(int signer, int space) implements Intent {}

    /** The space's admin makes {@code member} a moderator, or a plain member. */
    record Role(int signer, int space, int member, boolean moderator) implements Intent {}
}
