package coop.tidewater.ledger;

import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.TreeRoot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What each creditor's own lists say is left to pay. A wrong debt shows there at once, and in a verdict perhaps years later. */
final class DebtLists {
    static final String FORGOTTEN_REFUND = "a refund is forgotten before its invoice";

    private record Reading(Optional<TreeRoot> tree, long month, Map<ClaimKey, Long> left) {}

    private final Townsfolk folk;
    private final Map<Long, Reading> readings = new HashMap<>();
    private final Map<String, Long> marks = new HashMap<>();

    DebtLists(Townsfolk folk) {
        this.folk = folk;
    }

    Optional<String> differenceFrom(DebtModel model) {
        var byCreditor = new TreeMap<Long, Map<ClaimKey, Long>>();
        model.tabs().forEach(tab -> addDebts(tab, byCreditor.computeIfAbsent(tab.creditor, _ -> new HashMap<>())));
        return byCreditor.entrySet().stream()
                .filter(owed -> !listedBy(owed.getKey()).equals(owed.getValue()))
                .findFirst()
                .map(owed -> describe(listedBy(owed.getKey()), owed.getValue()))
                .or(() ->
                        model.tabs().filter(this::lacksItsRefund).findAny().map(tab -> FORGOTTEN_REFUND + "\n" + tab));
    }

    private boolean lacksItsRefund(ModelTab tab) {
        return tab.refund != null
                && tab.refund.isForgottenAt(folk.nowMillis())
                && folk.read(new Query.OfEntry<>(
                                Sorts.SETTLED, tab.creditor, keyOf(tab.debtor, tab.name, ClaimKey.REFUND)))
                        .isEmpty();
    }

    private static String describe(Map<ClaimKey, Long> listed, Map<ClaimKey, Long> owed) {
        String what = owed.keySet().containsAll(listed.keySet())
                ? "a list lacks a debt, or has another amount"
                : "a list has a debt that is not owed";
        return "%s\nlisted %s\nowed %s".formatted(what, new TreeMap<>(listed), new TreeMap<>(owed));
    }

    private void addDebts(ModelTab tab, Map<ClaimKey, Long> left) {
        add(tab, ClaimKey.INVOICE, tab.invoice, left);
        add(tab, ClaimKey.REFUND, tab.refund, left);
        tab.months.forEach((month, debt) -> add(tab, ClaimKey.slotOf(month), debt, left));
    }

    private void add(ModelTab tab, long slot, ModelTab.Debt debt, Map<ClaimKey, Long> left) {
        if (debt != null && debt.isOpen()) {
            left.put(keyOf(tab.debtor, tab.name, slot), debt.left());
        }
    }

    private Map<ClaimKey, Long> listedBy(long creditor) {
        Optional<TreeRoot> tree = folk.account(creditor).tree();
        long month = ModelTab.lastOpenMonth(folk.nowMillis());
        return readings.compute(
                        creditor,
                        (_, last) -> last != null && last.tree.equals(tree) && last.month == month
                                ? last
                                : new Reading(tree, month, read(creditor, month)))
                .left;
    }

    private Map<ClaimKey, Long> read(long creditor, long lastMonth) {
        var left = new HashMap<ClaimKey, Long>();
        for (Map.Entry<Long, List<Tenancy>> tenant : all(Sorts.TENANTS, creditor, 0L)) {
            for (Tenancy rent : tenant.getValue()) {
                for (long month = rent.nextMonth(); month <= lastMonth; month++) {
                    left.put(keyOf(tenant.getKey(), rent.name(), ClaimKey.slotOf(month)), rent.amount());
                }
            }
        }
        for (Map.Entry<ClaimKey, Rent> record : all(Sorts.RENTS, creditor, ClaimKey.firstOf(0))) {
            Rent rent = record.getValue();
            left.keySet().removeIf(record.getKey()::hasNameOf);
            rent.months(lastMonth)
                    .forEach(month -> left.put(
                            record.getKey().withSlot(ClaimKey.slotOf(month)),
                            rent.month(month).orElseThrow().left()));
        }
        all(Sorts.CLAIMS, creditor, ClaimKey.firstOf(0))
                .forEach(claim -> left.put(claim.getKey(), claim.getValue().left()));
        return left;
    }

    private <K, V> List<Map.Entry<K, V>> all(Sort<K, V> sort, long owner, K lowest) {
        return folk.read(new Query.OfEntries<>(sort, owner, lowest, Query.OfEntries.MAX_LIMIT))
                .orElseThrow()
                .entries();
    }

    private ClaimKey keyOf(long debtor, String name, long slot) {
        return new ClaimKey(debtor, marks.computeIfAbsent(name, ClaimKey::markOf), slot);
    }
}
