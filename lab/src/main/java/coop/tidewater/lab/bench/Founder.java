package coop.tidewater.lab.bench;

import coop.tidewater.lab.load.Cast;
import coop.tidewater.lab.load.Share;
import coop.tidewater.lab.workload.Abuser;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.ledger.Founding;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Founds a plan's network. The same plan and addresses give the same genesis on every machine. */
final class Founder {
    private static final long FOUNDING_MILLIS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    private final Plan plan;
    private final Cast cast;
    private final Population population;

    Founder(Plan plan) {
        this.plan = plan;
        cast = plan.cast();
        population = cast.population();
    }

    NodeKeys keysOf(int node) {
        return NodeKeys.fromPhrase(
                "bench seed %d node %d".formatted(plan.workload().seed(), node));
    }

    /** For a node that is admitted again: others for each {@code admission} of the run. */
    NodeKeys keysOf(int node, int admission) {
        return NodeKeys.fromPhrase(
                "bench seed %d node %d admission %d".formatted(plan.workload().seed(), node, admission));
    }

    SigningKey operatorKeyOf(int node) {
        return SigningKey.fromSeed(cast.secret("operator", node));
    }

    Genesis found(Path foundingState, List<Address> peerAddresses) throws IOException {
        cast.deriveKeys(Share.WHOLE);
        try (Founding founding = Founding.inFolder(foundingState, FOUNDING_MILLIS)) {
            addAccounts(founding);
            addSpaces(founding);
            addAbusers(founding);
            addOldPosts(founding);
            return founding.finish(plan.networkName(), roster(peerAddresses), Genesis.Discipline.STANDARD);
        }
    }

    private void addAccounts(Founding founding) {
        for (int account = 0; account < cast.honestAccounts(); account++) {
            int coop = account < population.people() ? population.coopOf(account) : 0;
            founding.addAccount(Account.member(cast.key(account).publicKey(), coop, cast.startingCredits(account)));
        }
    }

    private void addSpaces(Founding founding) {
        for (int space = 0; space < plan.workload().spaces(); space++) {
            founding.addSpace("space " + (space + 1), true);
            founding.grant(population.adminOf(space), space, Role.ADMIN);
            for (int index = 0; index < population.othersIn(space); index++) {
                founding.grant(population.otherIn(space, index), space, Role.MEMBER);
            }
        }
        for (int race = 0; race < cast.roleRaces(); race++) {
            founding.addSpace("race " + (race + 1), false);
            founding.grant(cast.rivalAdmin(race, 0), cast.raceSpace(race), Role.ADMIN);
            founding.grant(cast.rivalAdmin(race, 1), cast.raceSpace(race), Role.ADMIN);
        }
    }

    private void addAbusers(Founding founding) {
        for (int abuser = 0; abuser < plan.workload().abusers().size(); abuser++) {
            Abuser.Attack attack = plan.workload().abusers().get(abuser).attack();
            int coop = cast.coopOfAbuser(abuser);
            for (int account : cast.accountsOfAbuser(abuser).toArray()) {
                PublicKey key = cast.key(account).publicKey();
                if (attack == Abuser.Attack.BLOAT) {
                    // Once co-ops have budgets, this one's is that of population.sizeOf(population.medianCoop())
                    // members.
                    founding.addAccount(Account.steward(key, coop, 0));
                } else {
                    founding.addAccount(Account.member(key, coop, 0));
                    founding.grant(account, Cast.ABUSED_SPACE, Role.MEMBER);
                }
            }
        }
    }

    private void addOldPosts(Founding founding) {
        SplittableRandom random = plan.workload().random("old bodies");
        cast.drawOldPosts(post -> {
            byte[] body = new byte[post.bodyBytes()];
            random.nextBytes(body);
            founding.addPost(post.space(), post.signer(), body);
        });
    }

    private Roster roster(List<Address> peerAddresses) {
        List<Seat> seats = IntStream.range(0, plan.nodes())
                .mapToObj(node -> keysOf(node).seat(node, operatorKeyOf(node).publicKey(), peerAddresses.get(node)))
                .toList();
        return new Roster(0, seats);
    }
}
