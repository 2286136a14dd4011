package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.rules.LedgerRules;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Random moves in one closed space, by members of several co-ops, against a table of where everybody stands. */
class RandomSpacesTest {
    private static final long SPACE = 1;
    /** Each operator is of another co-op than the rest. */
    private static final List<Long> PEOPLE = List.of(4L, 5L, 6L, 7L, Town.operator(0), Town.operator(1));

    private enum Standing {
        BANNED,
        OUTSIDE,
        INVITED,
        MEMBER,
        MODERATOR,
        ADMIN
    }

    private final Map<Long, Standing> model = new HashMap<>();
    private final List<Long> authors = new ArrayList<>();
    private final Set<Long> erased = new HashSet<>();

    @Test
    void everyVerdictIsTheModelsAndAllMemoryIsChargedToSomebody() {
        var seen = EnumSet.noneOf(Verdict.class);
        for (int seed = 0; seed < 60; seed++) {
            var random = new Random(seed);
            var town = new Town();
            var state = new NaiveState(town.open());
            LedgerRules rules = town.rulesOver(state, 1);
            long foundedBytes = heldBytes(state);
            rules.apply(town.action(4, new Operation.CreateSpace("board", false)));
            PEOPLE.forEach(person -> model.put(person, person == 4 ? Standing.ADMIN : Standing.OUTSIDE));
            authors.clear();
            erased.clear();
            for (int step = 0; step < 400; step++) {
                long signer = PEOPLE.get(random.nextInt(PEOPLE.size()));
                Operation operation = anyOperation(random);
                Action action =
                        town.unsigned(signer, Town.keyOf(signer).publicKey(), town.nextNumber(signer), 0, operation);
                Outcome outcome = rules.apply(action).orElseThrow();
                assertThat(outcome.succeeded())
                        .as("%s of seed %d, with %s", action, seed, model)
                        .isEqualTo(perform(signer, operation));
                seen.add(outcome.verdict());
                long priceOfPeople = model.values().stream()
                        .mapToLong(standing -> standing == Standing.OUTSIDE
                                ? 0
                                : Prices.of(standing.compareTo(Standing.MEMBER) < 0 ? Role.INVITED : Role.MEMBER))
                        .sum();
                assertThat(heldBytes(state)).isEqualTo(foundedBytes + Prices.SPACE_BYTES + priceOfPeople);
            }
        }
        assertThat(seen)
                .contains(
                        Verdict.BANNED,
                        Verdict.OUTRANKED,
                        Verdict.LAST_ADMIN,
                        Verdict.NOT_THE_AUTHOR,
                        Verdict.NOT_INVITED);
    }

    private Operation anyOperation(Random random) {
        long other = PEOPLE.get(random.nextInt(PEOPLE.size()));
        return switch (random.nextInt(14)) {
            case 0, 1, 2 -> new Operation.Invite(SPACE, other);
            case 3, 4, 5 -> new Operation.Join(SPACE);
            case 6 -> random.nextInt(4) == 0 ? new Operation.Leave(SPACE) : new Operation.Join(SPACE);
            case 7, 8, 9 -> new Operation.SetRole(SPACE, other, Role.values()[random.nextInt(1, 4)]);
            case 10, 11 -> new Operation.Expel(SPACE, other, random.nextBoolean());
            case 12 -> Operation.Publish.unsalted(SPACE, new byte[1]);
            default -> new Operation.Erase(Town.OLD_POSTS + random.nextLong(authors.size() + 1));
        };
    }

    /** Whether the model allows it. If so, it is done there. */
    private boolean perform(long signer, Operation operation) {
        Standing own = model.get(signer);
        boolean moderates = own.compareTo(Standing.MODERATOR) >= 0;
        int admins = Collections.frequency(model.values(), Standing.ADMIN);
        return switch (operation) {
            case Operation.Invite(long _, long guest) ->
                moderates
                        && List.of(Standing.OUTSIDE, Standing.INVITED).contains(model.get(guest))
                        && set(guest, Standing.INVITED);
            case Operation.Join _ -> own == Standing.INVITED && set(signer, Standing.MEMBER);
            case Operation.Leave _ -> own.compareTo(Standing.INVITED) >= 0 && set(signer, Standing.OUTSIDE);
            case Operation.SetRole(long _, long member, Role role) ->
                own == (admins > 0 ? Standing.ADMIN : Standing.MODERATOR)
                        && model.get(member).compareTo(Standing.MEMBER) >= 0
                        && !(admins == 1 && member == signer && role != Role.ADMIN)
                        && set(member, Standing.valueOf(role.name()));
            case Operation.Expel(long _, long member, boolean bans, boolean _) ->
                moderates
                        && model.get(member).compareTo(own) < 0
                        && (bans || model.get(member) != Standing.OUTSIDE)
                        && set(member, bans ? Standing.BANNED : Standing.OUTSIDE);
            case Operation.Publish _ -> own.compareTo(Standing.MEMBER) >= 0 && authors.add(signer);
            case Operation.Erase erase -> {
                int place = (int) erase.post() - Town.OLD_POSTS;
                yield place < authors.size() && (moderates || authors.get(place) == signer) && erased.add(erase.post());
            }
            default -> throw new AssertionError(operation);
        };
    }

    private boolean set(long person, Standing standing) {
        model.put(person, standing);
        return true;
    }

    private static long heldBytes(NaiveState state) {
        return state.accountList.stream()
                .mapToLong(account -> account.usage().of(Quota.MEMORY))
                .sum();
    }
}
