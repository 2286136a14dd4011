package coop.tidewater.lab.abuse;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.state.Space;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** {@code bloat}: a co-op's stewards enrol accounts, and those make the state grow in every way that there is. */
final class Bloat implements ActionSource {
    /** The first accounts to be enrolled, which are neighbours in the state, take all the scattered numbers. */
    private static final int SCATTERING_ACCOUNTS = 48;

    private static final int POST_BYTES = 256;
    private static final String LONGEST_NAME = "x".repeat(Space.MAX_NAME_BYTES);

    private record OwnSpace(long id, OwnAccount admin) {}

    private final Hash network;
    private final int honestMembers;
    private final RandomGenerator random;
    private final Map<PublicKey, SigningKey> applicants = new HashMap<>();
    private final List<OwnAccount> stewards;
    private final List<OwnAccount> recruits = new ArrayList<>();
    private final Map<Long, OwnAccount> byId = new HashMap<>();
    private final List<OwnSpace> spaces = new ArrayList<>();
    /** A key opens one account, and making one is slow. So those that were turned away apply again. */
    private final Queue<Operation> turnedAway = new ArrayDeque<>();

    private Hash seed;

    Bloat(Cast cast, Hash network, List<OwnAccount> stewards, int node, RandomGenerator random) {
        this.network = network;
        this.stewards = stewards;
        this.random = random;
        honestMembers = cast.population().members();
        seed = Hash.of(cast.secret("recruits", node));
        stewards.forEach(steward -> byId.put(steward.id(), steward));
    }

    @Override
    public Action next() {
        int percent = random.nextInt(100);
        if (percent < 20 || recruits.isEmpty()) {
            return anyOf(stewards).sign(turnedAway.isEmpty() ? newEnrolment() : turnedAway.remove());
        }
        if (percent < 45 || spaces.isEmpty()) {
            return anyOf(recruits).sign(new Operation.CreateSpace(LONGEST_NAME, true));
        }
        OwnSpace space = anyOf(spaces);
        if (percent < 60) {
            return anyOf(recruits).sign(new Operation.Join(space.id()));
        }
        if (percent < 70) {
            long guest = random.nextBoolean()
                    ? random.nextInt(honestMembers)
                    : anyOf(recruits).id();
            return space.admin().sign(new Operation.Invite(space.id(), guest));
        }
        if (percent < 75) {
            byte[] body = new byte[POST_BYTES];
            random.nextBytes(body);
            return space.admin().sign(Operation.Publish.unsalted(space.id(), body));
        }
        return anyOf(recruits.subList(0, Math.min(SCATTERING_ACCOUNTS, recruits.size())))
                .sign(random.nextLong(Action.highestNumberAt(0)), new Operation.Transfer(0, 1));
    }

    @Override
    public void applied(Action action, Outcome outcome) {
        outcome.created().stream().filter(_ -> outcome.succeeded()).forEach(created -> {
            if (action.operation() instanceof Operation.Enrol(NewKey enrolled)) {
                recruits.add(
                        new OwnAccount(network, created, Objects.requireNonNull(applicants.get(enrolled.key())), 0));
                byId.put(created, recruits.getLast());
            } else if (action.operation() instanceof Operation.CreateSpace) {
                spaces.add(new OwnSpace(created, signerOf(action)));
            }
        });
    }

    @Override
    public void refused(Action action) {
        signerOf(action).refused(action);
        if (action.operation() instanceof Operation.Enrol) {
            turnedAway.add(action.operation());
        }
    }

    private Operation newEnrolment() {
        seed = Hash.of(seed.bytes());
        SigningKey key = SigningKey.fromSeed(seed.bytes());
        applicants.put(key.publicKey(), key);
        return new Operation.Enrol(NewKey.forEnrolment(key));
    }

    private OwnAccount signerOf(Action action) {
        return Objects.requireNonNull(byId.get(action.signer()));
    }

    private <T> T anyOf(List<T> list) {
        return list.get(random.nextInt(list.size()));
    }
}
