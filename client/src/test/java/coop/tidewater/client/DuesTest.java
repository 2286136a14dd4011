package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.access.RentStop;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A rent from January 1970 stopped in March, and it is May. No month has a claim. */
class DuesTest {
    private static final long TENANT = 4;
    private static final long LANDLORD = 9;
    private static final long MARCH_MILLIS = Duration.ofDays(70).toMillis();
    private static final BlockHeader MAY = new BlockHeader(
            1,
            0,
            1,
            1,
            1,
            Duration.ofDays(130).toMillis(),
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            Optional.empty());

    private final PublicKey key = newKey();
    private final Mandate.Monthly rent = new Mandate.Monthly(key, "Rent", LANDLORD, 50, 0);

    @Test
    void bothSidesListTheArrearsOfARentThatWasHeldWithoutRoom() {
        Account tenant = accountWith(Access.of(key).withMandate("Rent", Optional.of(rent.onHold())));
        Dues ofTenant =
                dues(TENANT, tenant, Map.of(Sorts.OWED_THROUGH, Map.entry(ClaimKey.of(LANDLORD, "Rent", 0), 1L)));
        Dues ofLandlord = dues(
                LANDLORD,
                accountWith(Access.of(key)),
                Map.of(
                        Sorts.TENANTS, Map.entry(TENANT, Tenancy.of(tenant, LANDLORD)),
                        Sorts.CLAIMED_THROUGH, Map.entry(ClaimKey.of(TENANT, "Rent", 0), 1L)));

        assertThat(owedMonths(ofTenant.owedBy())).containsExactly(0L, 1L);
        assertThat(owedMonths(ofLandlord.with(TENANT).owedTo())).containsExactly(0L, 1L);
    }

    @Test
    void aTenantListsHerArrearsThoughTheMotionThatStoppedTheRentIsNotWrittenDown() {
        var officers = Board.ofOfficers(List.of(new Board.Trustee(5, newKey()), new Board.Trustee(6, newKey())), 2);
        for (Motion motion : List.of(new Motion.KeepOnly(newKey()), new Motion.Appoint(officers))) {
            Access stored = Access.of(key)
                    .withMandate("Rent", Optional.of(rent))
                    .withVotes(List.of(new Access.Vote(0, motion, Optional.empty())))
                    .withDelay(Optional.of(new Access.Pending(0, MARCH_MILLIS)), Optional.empty());

            assertThat(owedMonths(dues(TENANT, accountWith(stored), Map.of()).owedBy()))
                    .containsExactly(0L, 1L, 2L);
        }
    }

    @Test
    void norDoesHerLandlordListLaterMonths() {
        Account tenant = accountWith(Access.of(key).withMandate("Rent", Optional.of(rent)));
        for (RentStop stop : List.of(
                new RentStop(MARCH_MILLIS, true),
                new RentStop(MARCH_MILLIS, false),
                new RentStop(MAY.timeMillis() + 1, true))) {
            Dues dues = dues(
                            LANDLORD,
                            accountWith(Access.of(key)),
                            Map.of(
                                    Sorts.TENANTS, Map.entry(TENANT, Tenancy.of(tenant, LANDLORD)),
                                    Sorts.RENT_STOPS, Map.entry(ClaimKey.of(TENANT, "Rent", 0), stop)))
                    .with(TENANT);
            boolean isDue = stop.dueMillis() == MARCH_MILLIS;

            assertThat(owedMonths(dues.owedTo())).isEqualTo(isDue ? List.of(0L, 1L, 2L) : List.of(0L, 1L, 2L, 3L, 4L));
            assertThat(dues.tenants()).hasSize(isDue && stop.ends() ? 0 : 1);
        }
    }

    @Test
    void twoSpellingsOfVersion1EachHaveTheirMonthsAndTheirMandate() {
        List<Mandate> twins = List.of(rent.onHold(), new Mandate.Monthly(key, "rent", LANDLORD, 10, 0).onHold());
        var access = new Access(List.of(key), Board.NONE, List.of(), Optional.empty(), Optional.empty(), twins);
        List<Due> all = dues(
                        TENANT,
                        accountWith(access),
                        Map.of(Sorts.OWED_THROUGH, Map.entry(ClaimKey.of(LANDLORD, "Rent", 50), 1L)))
                .owedBy();

        assertThat(all)
                .hasSize(10)
                .allMatch(due ->
                        due.mandate().orElseThrow().amount() == due.claim().amount());
        assertThat(owedMonths(all)).containsExactly(0L, 1L);
    }

    private static List<Long> owedMonths(List<Due> dues) {
        return dues.stream()
                .filter(due -> due.claim().consent() == Claim.Consent.ACCEPTED)
                .map(due -> due.key().month())
                .toList();
    }

    private Account accountWith(Access access) {
        return Account.member(key, 0, 0).withAccess(access);
    }

    private static PublicKey newKey() {
        return SigningKey.generate().publicKey();
    }

    private static Dues dues(long number, Account account, Map<Sort<?, ?>, Map.Entry<Object, Object>> tree) {
        var reader = new Dues.Reader() {
            @Override
            @SuppressWarnings("unchecked")
            public <T> Reading<T> read(Query<T> query) {
                Object value = switch (query) {
                    case Query.OfEntries<?, ?> range ->
                        new Entries.Range<>(
                                Optional.ofNullable(tree.get(range.sort())).stream()
                                        .toList(),
                                Optional.empty());
                    case Query.OfEntry<?, ?> one -> tree.get(one.sort()).getValue();
                    default -> account;
                };
                return new Reading<>(Optional.of((T) value), MAY);
            }
        };
        return Dues.of(reader, new Verifier(Hash.ZERO), number);
    }
}
