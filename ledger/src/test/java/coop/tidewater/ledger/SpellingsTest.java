package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.APPROVED;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_CLAIM;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.Debt;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Names are the same if they differ only in spaces or case, but a request's has 0 to 64 bytes, and another debt's 1 to 100. */
class SpellingsTest extends TenantAndLandlord {
    private static final String PADDED = "Eggs" + " ".repeat(61);

    @Test
    void anOfficerWhoSpellsAnApprovedNameLongerHaltsNoNodeOfVersion4() {
        foundIn(Version.FOURTH);
        becomeTreasury();
        passDays(1);
        var eggs = Operation.PayDebt.of(TENANT, newLink("Eggs", 5));

        assertThat(List.of(
                        perform(5, eggs),
                        perform(5, new Operation.PayDebt(TENANT, new Debt.Refund(LANDLORD, PADDED), 0, 5, false)),
                        perform(6, eggs)))
                .containsExactly(APPROVED, NO_SUCH_CLAIM, DONE);
    }

    @Test
    void twoDebtsAreTheSameJustIfTheyAreOfOneKindHoweverEachIsSpelt() {
        for (List<String> names : List.of(List.of("eggs", PADDED), List.of("", " "))) {
            List<Debt> debts = Stream.concat(
                            Stream.of(new Debt.Request(0, names.getFirst(), 1, 1)),
                            names.stream()
                                    .filter(name -> !name.isEmpty())
                                    .<Debt>flatMap(name -> Stream.of(
                                            new Debt.Invoice(0, name, 1, 0),
                                            new Debt.Refund(0, name),
                                            new Debt.Month(0, name, 1))))
                    .toList();

            debts.forEach(one -> debts.forEach(
                    other -> assertThat(one.isSameAs(other)).isEqualTo(one.getClass() == other.getClass())));
        }
    }
}
