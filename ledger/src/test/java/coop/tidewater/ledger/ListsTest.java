package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.access.Office;
import coop.tidewater.protocol.access.RentStop;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The lists in the owners' trees say what the accounts do. */
class ListsTest {
    private static final long MEMBER = 4;

    private final Town town = new Town().withLongestGap(Duration.ofDays(1));
    private final Ledger ledger = town.open();

    /** Works every list out from the accounts alone. */
    static void requireTrueLists(Ledger ledger) {
        StateSummary summary = ledger.read(new Query.OfGovernance()).proof().summary();
        var stops = new HashMap<Long, Map<ClaimKey, RentStop>>();
        var expected = new HashMap<List<Object>, Map<Long, Object>>();
        for (long each = 0; each < summary.accounts().count(); each++) {
            long number = summary.numbering().numberAt(each);
            Account account = Town.read(ledger, new Query.OfAccount(number)).orElseThrow();
            BiConsumer<List<Object>, Object> expect = (list, value) ->
                    expected.computeIfAbsent(list, _ -> new HashMap<>()).put(number, value);
            if (!account.isClosed()) {
                expect.accept(List.of(Sorts.ACCOUNTS, (long) account.coop()), true);
            }
            account.roles()
                    .bySpace()
                    .forEach((space, role) -> Stream.of(Sorts.MEMBERS, Sorts.MODERATORS)
                            .limit(role.moderates() ? 2 : role.isInSpace() ? 1 : 0)
                            .forEach(sort -> expect.accept(List.of(sort, space), role)));
            account.roles().bySpace().forEach((space, role) -> {
                if (!role.isInSpace()) {
                    expect.accept(List.of(Sorts.INVITED, space), true);
                }
            });
            requireTrueRents(ledger, number, account);
            account.extended().ifPresent(access -> {
                access.monthlies()
                        .forEach(rent -> RentStop.of(rent, access)
                                .ifPresent(stop -> stops.computeIfAbsent(rent.recipient(), _ -> new HashMap<>())
                                        .put(ClaimKey.of(number, rent.name(), 0), stop)));
                Office.in(access).forEach((trustee, office) -> expect.accept(List.of(Sorts.WARDS, trustee), office));
                access.monthlies()
                        .forEach(rent -> expect.accept(
                                List.of(Sorts.TENANTS, rent.recipient()),
                                termsOf(Tenancy.of(account, rent.recipient()))));
            });
        }
        for (long place = 0; place < summary.accounts().count(); place++) {
            long owner = summary.numbering().numberAt(place);
            assertThat(Town.list(ledger, Sorts.RENT_STOPS, owner, ClaimKey.firstOf(0)))
                    .as("the pending stops of %d", owner)
                    .isEqualTo(stops.getOrDefault(owner, Map.of()));
        }
        for (Sort<Long, ?> sort :
                List.of(Sorts.ACCOUNTS, Sorts.MEMBERS, Sorts.MODERATORS, Sorts.INVITED, Sorts.WARDS, Sorts.TENANTS)) {
            for (long place = 0;
                    place < summary.extentOf(sort.ownerKind().table()).count();
                    place++) {
                long owner = sort.ownerKind() == Owner.Kind.ACCOUNT
                        ? summary.numbering().numberAt(place)
                        : place;
                var listed = new HashMap<Long, Object>(Town.list(ledger, sort, owner));
                listed.replaceAll((_, value) -> value instanceof List<?> rents ? termsOf(rents) : value);
                assertThat(listed)
                        .as("sort %d of %d", sort.tag(), owner)
                        .isEqualTo(expected.getOrDefault(List.of(sort, owner), Map.of()));
            }
        }
    }

    /** Both trees agree, and a rent knows how its mandate stands. */
    private static void requireTrueRents(Ledger ledger, long tenant, Account account) {
        Town.list(ledger, Sorts.RENTS_OWED, tenant, ClaimKey.firstOf(0)).forEach((key, rent) -> {
            assertThat(Town.read(ledger, new Query.OfEntry<>(Sorts.RENTS, key.party(), key.withParty(tenant))))
                    .contains(rent);
            assertThat(rent.collecting())
                    .isEqualTo(account.extended()
                            .flatMap(access -> access.monthly(rent.name(), key.party()))
                            .map(mandate -> mandate.held() ? Rent.Collecting.HELD : Rent.Collecting.ALLOWED)
                            .orElse(Rent.Collecting.STOPPED));
        });
    }

    private static List<Tenancy> termsOf(List<?> rents) {
        return rents.stream()
                .map(Tenancy.class::cast)
                .map(rent -> new Tenancy(rent.name(), rent.amount(), rent.nextMonth(), rent.held(), false))
                .toList();
    }

    @Test
    void rolesBeyondTheRecordsAreAsGoodAndAllIsGivenBack() {
        long heldBytes = member().usage().of(Quota.MEMORY);
        long[] spaces = LongStream.range(0, 30)
                .map(_ -> town.perform(ledger, 5, new Operation.CreateSpace("", false))
                        .created()
                        .orElseThrow())
                .toArray();
        for (long space : spaces) {
            perform(5, new Operation.Invite(space, MEMBER));
            perform(MEMBER, new Operation.Join(space));
            perform(5, new Operation.SetRole(space, MEMBER, Role.MODERATOR));
            perform(MEMBER, Operation.Publish.unsalted(space, new byte[1]));
        }
        assertThat(LongStream.of(spaces)).allMatch(member()::moderates);
        assertThat(Town.read(ledger, new Query.OfNumber(MEMBER, 0))
                        .orElseThrow()
                        .account()
                        .roles()
                        .spaceCount())
                .isEqualTo(Roles.MAX_IN_RECORD);
        requireTrueLists(ledger);

        LongStream.of(spaces).forEach(space -> perform(MEMBER, new Operation.Leave(space)));

        assertThat(member().tree()).isEmpty();
        assertThat(member().usage().of(Quota.MEMORY)).isEqualTo(heldBytes);
        requireTrueLists(ledger);
    }

    @Test
    void aLandlordSeesEachRentUntilItEnds() {
        perform(
                MEMBER,
                new Operation.Vote(
                        MEMBER,
                        new Motion.Grant(new Mandate.Monthly(Town.keyOf(MEMBER).publicKey(), "Rent", 9, 30, 0))));
        assertThat(Town.list(ledger, Sorts.TENANTS, 9))
                .isEqualTo(Map.of(MEMBER, List.of(new Tenancy("Rent", 30, 0, false, false))));

        perform(9, new Operation.Collect(MEMBER, "Rent", 9, 30, 0));
        assertThat(Town.list(ledger, Sorts.TENANTS, 9))
                .isEqualTo(Map.of(MEMBER, List.of(new Tenancy("Rent", 30, 1, false, true))));

        perform(MEMBER, new Operation.Vote(MEMBER, new Motion.Cancel("rent")));
        assertThat(Town.list(ledger, Sorts.TENANTS, 9)).isEmpty();
    }

    @Test
    void aGuardianIsListedFromTheMotionOnSinceNoActionEndsItsDelay() {
        perform(MEMBER, new Operation.AddKey(NewKey.forRotation(Town.key("tablet"), MEMBER)));
        perform(
                MEMBER,
                new Operation.Vote(
                        MEMBER,
                        new Motion.Appoint(Board.ofGuardians(AccessTest.trustees(5, 6), 2, Duration.ofSeconds(9)))));
        assertThat(Town.list(ledger, Sorts.WARDS, 5)).isEqualTo(Map.of(MEMBER, Office.PROPOSED));

        town.run(ledger, Duration.ofDays(4).toMillis());
        perform(MEMBER, new Operation.Transfer(1, 1));

        assertThat(Town.list(ledger, Sorts.WARDS, 6)).isEqualTo(Map.of(MEMBER, Office.GUARDIAN));
    }

    @Test
    void noRunCanBeDeniedByAProofOfTheOldForm() {
        perform(MEMBER, new PaymentRun("May", List.of(new Operation.Transfer(1, 1))).batch(0));
        var query = new Query.OfRun(MEMBER, "May");
        Answer answer = ledger.read(query);

        assertThatThrownBy(() -> query.open(
                        new StateProof(answer.proof().summary(), List.of(), new byte[0]),
                        answer.anchor().header()))
                .isInstanceOf(UnprovedException.class);
    }

    private Account member() {
        return Town.read(ledger, new Query.OfAccount(MEMBER)).orElseThrow();
    }

    private void perform(long signer, Operation operation) {
        assertThat(town.perform(ledger, signer, operation).verdict()).isEqualTo(Verdict.DONE);
    }
}
