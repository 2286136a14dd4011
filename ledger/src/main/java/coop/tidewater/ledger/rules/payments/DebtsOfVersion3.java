package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.VersionEnds;
import coop.tidewater.ledger.rules.access.AccessLists;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Converts, once, the few records of versions 1 to 3 that the book has no place for. It opens the trees of few accounts. */
public final class DebtsOfVersion3 {
    private final Records.Array<Account> accounts;
    private final Trees trees;
    private final Meter meter;
    private final ClaimBook claims;
    private final long lastMillisOfVersion2;

    /** Only a version 2 that ran for so long can have forgotten a refund. */
    private final boolean hasForgottenRefunds;

    public DebtsOfVersion3(Records records, Trees trees, Meter meter, BlockContext block) {
        this.accounts = records.accounts();
        this.trees = trees;
        this.meter = meter;
        this.claims = new ClaimBook(records, trees, meter, block.timeMillis());
        VersionEnds ends = block.versionEnds();
        this.lastMillisOfVersion2 = ends.secondMillis();
        long firstDay = Claim.dayAt(Math.max(ends.firstMillis(), block.genesis().timeMillis()));
        this.hasForgottenRefunds = Claim.dayAt(lastMillisOfVersion2) - firstDay > Claim.KEPT_DAYS;
    }

    /** Any thread may ask. */
    public boolean mayConvert(Account account) {
        return hasSeveralMandates(account) || account.hasDelay() || mayHaveLostRefunds(account);
    }

    private static boolean hasSeveralMandates(Account account) {
        return account.extended().filter(access -> access.mandates().size() > 1).isPresent();
    }

    private boolean mayHaveLostRefunds(Account account) {
        return hasForgottenRefunds && account.isCreditor();
    }

    /** @param account as the older version left it */
    public void convert(long number, Account account) {
        if (hasSeveralMandates(account)) {
            convertRents(number, account.extended().orElseThrow());
        }
        if (account.hasDelay()) {
            Access access = accounts.get(number).orElseThrow().extended().orElseThrow();
            new AccessLists(trees, claims).updateStops(number, Access.of(account.key()), access);
        }
        if (mayHaveLostRefunds(account)) {
            Stream.of(Sorts.CLAIMS, Sorts.SETTLED)
                    .flatMap(sort -> all(trees.of(sort, number)).stream())
                    .filter(claim -> claim.getKey().slot() == ClaimKey.INVOICE
                            && claim.getKey().party() != ClaimKey.ANYBODY)
                    .forEach(invoice -> checkRefund(number, invoice.getKey(), invoice.getValue()));
        }
    }

    /** Version 1 allowed two rents to one landlord that differ only in spelling. Equal amounts were one rent, and others get names of their own. */
    private void convertRents(long tenant, Access stored) {
        var kept = new ArrayList<Mandate>();
        for (Mandate mandate : stored.mandates()) {
            if (!(mandate instanceof Mandate.Monthly rent) || !trees.hasAccount(rent.recipient())) {
                kept.add(mandate);
                continue;
            }
            List<Mandate.Monthly> twins = stored.monthlies()
                    .filter(other ->
                            other.recipient() == rent.recipient() && PaymentName.same(other.name(), rent.name()))
                    .sorted(Comparator.comparingLong(Mandate.Monthly::nextMonth))
                    .toList();
            if (twins.stream()
                    .filter(other -> other.amount() == rent.amount())
                    .findFirst()
                    .orElseThrow()
                    .equals(rent)) {
                kept.add(twins.getFirst().equals(rent) ? rent : setApart(tenant, rent));
            }
        }
        Access access =
                new Access(stored.keys(), stored.board(), stored.votes(), stored.pending(), stored.pause(), kept);
        if (!access.equals(stored)) {
            accounts.change(
                    tenant,
                    found -> found.withCollected(found.collected().explainedBy(stored))
                            .withAccess(access));
            new AccessLists(trees, claims)
                    .update(tenant, Optional.of(stored), accounts.get(tenant).orElseThrow());
            meter.hold(tenant, Prices.of(access) - Prices.of(stored));
            all(trees.of(Sorts.OWED_THROUGH, tenant))
                    .forEach(note -> moveNote(tenant, stored, access, note.getKey(), note.getValue()));
        }
    }

    private Mandate.Monthly setApart(long tenant, Mandate.Monthly rent) {
        Mandate.Monthly apart = apart(rent);
        for (Map.Entry<ClaimKey, Claim> each : claims.named(rent.recipient(), ClaimKey.of(tenant, rent.name(), 0))) {
            Claim month = each.getValue();
            if (each.getKey().isOfRent() && month.name().equals(rent.name()) && month.amount() == rent.amount()) {
                claims.remove(rent.recipient(), each.getKey());
                ClaimKey key = ClaimKey.of(tenant, apart.name(), each.getKey().slot());
                claims.put(rent.recipient(), key, month.withName(apart.name()));
            }
        }
        return apart;
    }

    private static Mandate.Monthly apart(Mandate.Monthly rent) {
        String name = ClaimReference.of(rent.name()) + " (" + rent.amount() + ")";
        return new Mandate.Monthly(rent.key(), name, rent.recipient(), rent.amount(), rent.nextMonth(), rent.held());
    }

    /** Twins shared one note of their last owed month, or had one each with the amount in place of the slot. */
    private void moveNote(long tenant, Access stored, Access converted, ClaimKey note, long lastMonth) {
        if (note.slot() != 0) {
            setNote(tenant, note, Optional.empty());
        }
        stored.monthlies()
                .filter(rent -> ClaimKey.of(rent.recipient(), rent.name(), 0).hasNameOf(note)
                        && (note.slot() == 0 || note.slot() == rent.amount()))
                .flatMap(rent -> Stream.of(rent, apart(rent)))
                .filter(converted.mandates()::contains)
                .map(rent -> ClaimKey.of(rent.recipient(), rent.name(), 0))
                .filter(key -> trees.of(Sorts.OWED_THROUGH, tenant).get(key).orElse(-1L) < lastMonth)
                .forEach(key -> setNote(tenant, key, Optional.of(lastMonth)));
    }

    private void setNote(long tenant, ClaimKey key, Optional<Long> month) {
        trees.of(Sorts.OWED_THROUGH, tenant).set(key, month);
        trees.of(Sorts.CLAIMED_THROUGH, key.party()).set(key.withParty(tenant), month);
    }

    /** Version 2 dropped a refund before its invoice, and let a new invoice inherit the lapsed refund of an earlier one with its name. */
    private void checkRefund(long seller, ClaimKey key, Claim invoice) {
        ClaimKey refundKey = key.withParty(seller).withSlot(ClaimKey.REFUND);
        Claim refund = claims.find(key.party(), refundKey).orElse(null);
        if (refund != null && !refund.hasLapsedAt(lastMillisOfVersion2)) {
            return;
        }
        if (refund != null && !canBeRefundOf(invoice, refund)) {
            claims.remove(key.party(), refundKey);
        } else if (invoice.paid() > 0) {
            trees.of(Sorts.DOUBTFUL_REFUNDS, seller).put(key, true);
        }
    }

    /** A whole invoice cannot have been refunded before the day on which it was paid. */
    private static boolean canBeRefundOf(Claim invoice, Claim refund) {
        return refund.amount() <= invoice.paid()
                && (refund.amount() < invoice.amount() || invoice.day() <= refund.day());
    }

    private static <V> List<Map.Entry<ClaimKey, V>> all(Entries<ClaimKey, V> entries) {
        var all = new ArrayList<Map.Entry<ClaimKey, V>>();
        Optional<ClaimKey> next = Optional.of(ClaimKey.firstOf(ClaimKey.ANYBODY));
        while (next.isPresent()) {
            Entries.Range<ClaimKey, V> part = entries.from(next.get(), Integer.MAX_VALUE);
            all.addAll(part.entries());
            next = part.next();
        }
        return all;
    }
}
