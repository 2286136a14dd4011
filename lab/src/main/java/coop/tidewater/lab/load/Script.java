package coop.tidewater.lab.load;

import coop.tidewater.lab.load.Cue.Due;
import coop.tidewater.lab.workload.Draws;
import coop.tidewater.lab.workload.Intent;
import coop.tidewater.lab.workload.Shuffles;
import coop.tidewater.lab.workload.Traffic.Hostile;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.wire.Encoder;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Draws all of a workload's traffic in the order that it falls due, and keeps what belongs to one share. Every share makes the
 * same draws, so the traffic does not depend on how many there are. A cue comes out unsigned: getting it signs it, on any thread.
 */
final class Script {
    private final Cast cast;
    private final Hash network;
    private final Share share;
    private final long oldPosts;
    private final Consumer<Supplier<Cue>> out;
    private final RandomGenerator random;
    private final int[] nextNumber;
    private int doubleSpends;
    private int roleRaces;

    Script(Cast cast, Hash network, Share share, Consumer<Supplier<Cue>> out) {
        this.cast = cast;
        this.network = network;
        this.share = share;
        this.out = out;
        oldPosts = cast.drawOldPosts(_ -> {});
        random = cast.workload().random("traffic");
        nextNumber = new int[cast.population().people()];
    }

    void write() {
        Workload workload = cast.workload();
        for (int phase = 0; phase < workload.phases().size(); phase++) {
            Draws draws =
                    new Draws(cast.population(), workload.phases().get(phase).traffic());
            // Two Poisson streams are one at the sum of their rates, with a coin to say which an arrival belongs to.
            double arrivalsPerAction = 1 + draws.traffic().readsPerAction();
            double rate = workload.phases().get(phase).rate() * arrivalsPerAction;
            double end = workload.startSeconds(phase + 1);
            double seconds = workload.startSeconds(phase) + Draws.gapSeconds(rate, random);
            for (; seconds < end; seconds += Draws.gapSeconds(rate, random)) {
                if (random.nextDouble(arrivalsPerAction) < 1) {
                    submit(new Due(seconds, phase), draws);
                } else {
                    read(new Due(seconds, phase), draws);
                }
            }
        }
    }

    private void submit(Due due, Draws draws) {
        Intent intent = draws.action(random);
        int node = draws.entryNode(intent.signer(), random);
        long number = nextNumber[intent.signer()]++;
        long bodySeed = random.nextLong();
        emit(
                intent.signer(),
                () -> new Cue.Submit(due, sign(intent.signer(), number, operation(intent, bodySeed)), node));
        Hostile hostile = draws.traffic().hostile();
        if (random.nextDouble() < hostile.badSignature()) {
            forge(due, draws);
        }
        if (random.nextDouble() < hostile.doubleSpend() && doubleSpends < cast.doubleSpends()) {
            doubleSpend(due, doubleSpends++);
        }
        if (random.nextDouble() < hostile.roleRace() && roleRaces < cast.roleRaces()) {
            roleRace(due, roleRaces++);
        }
    }

    private void read(Due due, Draws draws) {
        Intent intent = draws.action(random);
        int node = draws.entryNode(intent.signer(), random);
        Query<?> query;
        if (oldPosts > 0 && random.nextDouble() < draws.traffic().oldReads()) {
            query = new Query.OfPost(random.nextLong(oldPosts));
        } else {
            query = intent instanceof Intent.Post post
                    ? new Query.OfNewestPost(post.space())
                    : new Query.OfAccount(intent.signer());
        }
        emit(intent.signer(), () -> new Cue.Read(due, intent.signer(), query, node));
    }

    /** The forgery claims the number of its victim's next real action, which is what it would block if it could. */
    private void forge(Due due, Draws draws) {
        Intent intent = draws.action(random);
        int node = draws.entryNode(intent.signer(), random);
        long number = nextNumber[intent.signer()];
        long bodySeed = random.nextLong();
        emit(intent.signer(), () -> {
            SigningKey key = cast.key(intent.signer());
            byte[] otherBytes = new Encoder().fixed64(bodySeed).toBytes();
            Action forgery = Action.create(
                    network,
                    intent.signer(),
                    key.publicKey(),
                    number,
                    Action.NO_EXPIRY,
                    operation(intent, bodySeed),
                    _ -> key.sign(otherBytes));
            return new Cue.Forgery(due, forgery, node);
        });
    }

    private void doubleSpend(Due due, int index) {
        int spender = cast.spender(index);
        int payee = random.nextInt(cast.population().members());
        // A lone member's rival payee is the first treasury.
        int rivalPayee = Shuffles.other(payee, Math.max(2, cast.population().members()), random);
        race(
                due,
                spender,
                () -> sign(spender, 0, new Operation.Transfer(payee, 1)),
                () -> sign(spender, index % 2, new Operation.Transfer(rivalPayee, 1)));
    }

    private void roleRace(Due due, int index) {
        int space = cast.raceSpace(index);
        int admin = cast.rivalAdmin(index, 0);
        int rival = cast.rivalAdmin(index, 1);
        race(
                due,
                space,
                () -> sign(admin, 0, new Operation.SetRole(space, rival, Role.MEMBER)),
                () -> sign(rival, 0, new Operation.SetRole(space, admin, Role.MEMBER)));
    }

    private void race(Due due, int owner, Supplier<Action> action, Supplier<Action> rival) {
        int node = random.nextInt(cast.population().nodes());
        int rivalNode = Shuffles.other(node, cast.population().nodes(), random);
        emit(owner, () -> new Cue.Race(due, action.get(), node, rival.get(), rivalNode));
    }

    private void emit(int owner, Supplier<Cue> cue) {
        if (share.owns(cast.homeOf(owner))) {
            out.accept(cue);
        }
    }

    private Action sign(int signer, long number, Operation operation) {
        return Action.sign(network, signer, cast.key(signer), number, operation);
    }

    private static Operation operation(Intent intent, long bodySeed) {
        return switch (intent) {
            case Intent.Transfer transfer -> new Operation.Transfer(transfer.recipient(), 1);
            case Intent.Join join -> new Operation.Join(join.space());
            case Intent.Role role ->
                new Operation.SetRole(role.space(), role.member(), role.moderator() ? Role.MODERATOR : Role.MEMBER);
            case Intent.Post post -> {
                byte[] body = new byte[post.bodyBytes()];
                new SplittableRandom(bodySeed).nextBytes(body);
                yield new Operation.Publish(post.space(), body);
            }
        };
    }
}
