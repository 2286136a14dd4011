package coop.tidewater.lab.workload;

import static coop.tidewater.protocol.state.Role.MEMBER;
import static coop.tidewater.protocol.state.Role.MODERATOR;

import coop.tidewater.protocol.action.Operation;
import java.util.SplittableRandom;

/** An action as the workload draws it, before it has a number, a body or a signature. People are a {@link Population}'s. */
public sealed interface Intent {
    int signer();

    default Operation toOperation(long bodySeed) {
        return switch (this) {
            case Transfer transfer -> new Operation.Transfer(transfer.recipient(), 1);
            case Join join -> new Operation.Join(join.space());
            case Role role -> new Operation.SetRole(role.space(), role.member(), role.moderator() ? MODERATOR : MEMBER);
            case Post post -> {
                byte[] body = new byte[post.bodyBytes()];
                new SplittableRandom(bodySeed).nextBytes(body);
                yield Operation.Publish.unsalted(post.space(), body);
            }
        };
    }

    /** One credit. */
    record Transfer(int signer, int recipient) implements Intent {}

    record Post(int signer, int space, int bodyBytes) implements Intent {}

    record Join(int signer, int space) implements Intent {}

    /** The space's admin makes {@code member} a moderator, or a plain member. */
    record Role(int signer, int space, int member, boolean moderator) implements Intent {}
}
