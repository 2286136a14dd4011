package coop.tidewater.lab.abuse;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Roles;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** {@code posts} and {@code actions}: all from one ordinary member. */
record MemberActions(OwnAccount member, Supplier<Operation> operations) implements ActionSource {

    /** To the busiest space, whose readers are then sent them too. */
    static MemberActions longestPosts(OwnAccount member, RandomGenerator random) {
        return new MemberActions(member, () -> {
            byte[] body = new byte[Post.MAX_TEXT_BYTES];
            random.nextBytes(body);
            return Operation.Publish.unsalted(Cast.ABUSED_SPACE, body);
        });
    }

    static MemberActions transfersJoinsAndLeaves(OwnAccount member, Workload workload, RandomGenerator random) {
        int spaces = Math.min(workload.spaces(), Roles.MAX_SPACES);
        return new MemberActions(member, () -> switch (random.nextInt(3)) {
            case 0 -> new Operation.Transfer(random.nextInt(workload.members()), 1);
            case 1 -> new Operation.Join(random.nextInt(spaces));
            default -> new Operation.Leave(random.nextInt(spaces));
        });
    }

    @Override
    public Action next() {
        return member.sign(operations.get());
    }

    @Override
    public void refused(Action action) {
        member.refused(action);
    }
}
