package coop.tidewater.node.api.privacy;

import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Response;
import java.util.Optional;

/** Whoever has made a request, as far as that decides what they are shown. Any thread may call it. */
public interface Visitor {
    /** A member who took "already used" for "not applied" would pay twice. */
    Problem SKIPPED = new Problem(
            Problem.Code.OUTCOME_UNKNOWN, "this node skipped the blocks that may have its receipt; ask another");

    /** A seat, or anybody at a node that is open. */
    Visitor TRUSTED = new Visitor() {
        @Override
        public boolean holdsPass() {
            return false;
        }

        @Override
        public Optional<Problem> refusal(Audience audience) {
            return Optional.empty();
        }

        @Override
        public Response screen(Audience audience, Response answer) {
            return answer;
        }

        @Override
        public boolean isQuickToJudge(Audience audience) {
            return true;
        }

        @Override
        public boolean lacksPassFor(Audience audience) {
            return false;
        }

        @Override
        public Optional<Pass> passToRelay(Audience audience) {
            return Optional.empty();
        }
    };

    boolean holdsPass();

    /** Before any work is done. It may check a signature, and read the disk. */
    Optional<Problem> refusal(Audience audience);

    /** The answer, or what this visitor is told in its place. */
    Response screen(Audience audience, Response answer);

    /** Whether those two need only memory. */
    boolean isQuickToJudge(Audience audience);

    /** Whether it needs a pass, and has none that is good here. That much can be told without a current state. */
    boolean lacksPassFor(Audience audience);

    /** What a peer is to judge by, if this node lags. Without it, the peer answers as it would this seat. */
    Optional<Pass> passToRelay(Audience audience);
}
