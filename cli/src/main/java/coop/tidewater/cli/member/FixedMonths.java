package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.ClaimWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.Due;
import coop.tidewater.client.Dues;
import coop.tidewater.client.Rents;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentChange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Names the unsettled months that a landlord's changes or ends of rents reach back to, and could not alter. */
final class FixedMonths {
    private FixedMonths() {}

    /** @param made those that are done */
    static void report(Acting acting, long landlord, List<RentChange> made) throws IOException {
        Map<ClaimKey, RentChange> changes = made.stream()
                .filter(change -> change.deed() == RentChange.Deed.AMEND || change.deed() == RentChange.Deed.END)
                .collect(Collectors.toMap(change -> ClaimKey.of(change.party(), change.name(), 0), change -> change));
        if (changes.isEmpty()) {
            return;
        }
        try (Session session = acting.open()) {
            Dues all = session.duesOf(landlord);
            Dues dues = made.size() == 1 ? all.with(made.getFirst().party()) : all;
            var rents = new HashMap<ClaimKey, Rent>();
            for (Rents.Running each : dues.rents().toIt()) {
                rents.put(ClaimKey.of(each.party(), each.rent().name(), 0), each.rent());
            }
            String months = dues.receivables().all().stream()
                    .filter(due -> {
                        ClaimKey named = due.key().withSlot(0);
                        return due.key().isOfRent()
                                && changes.containsKey(named)
                                && isLeft(due, changes.get(named), Optional.ofNullable(rents.get(named)));
                    })
                    .map(due -> "\n  " + ClaimWords.of(due, session.unit()))
                    .collect(Collectors.joining());
            if (!months.isEmpty()) {
                acting.home()
                        .warn(
                                "these months stay as they were, since no change alters one that is partly paid, has bounced, or"
                                        + " comes before a settled one. To lower them, use 'commons claim forgive' with --month:"
                                        + months);
            }
        }
    }

    private static boolean isLeft(Due due, RentChange change, Optional<Rent> rent) {
        long month = due.key().month();
        long firstDay = change.deed() == RentChange.Deed.END ? change.lastDay() + 1 : change.firstDay();
        long meant =
                rent.flatMap(terms -> terms.month(month)).map(Claim::amount).orElse(change.amount());
        return month >= Months.ofDay(firstDay)
                && due.claim().amount() - due.claim().forgiven() != meant;
    }
}
