package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.TreeRoot;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The owners' trees, for one block. Their records get the new roots at its end, so each changed page is hashed once. */
public final class Trees {
    private final Records records;
    private final Map<Owner, OwnerTree> open = new LinkedHashMap<>();

    public Trees(Records records) {
        this.records = records;
    }

    /** Of an owner that exists. */
    public <K, V> Entries<K, V> of(Sort<K, V> sort, long owner) {
        return of(sort.owner(owner))
                .entries(Sorts.hasDeadlines(sort) ? records.runningTime().converting(sort) : sort);
    }

    public OwnerTree of(Owner owner) {
        return open.computeIfAbsent(owner, this::read);
    }

    private OwnerTree read(Owner owner) {
        return new OwnerTree(
                records.table(owner.kind().table())
                        .get(owner.number())
                        .orElseThrow()
                        .tree(),
                ref -> records.pages().get(owner, ref));
    }

    public boolean hasAccount(long number) {
        return records.numbering().find(number) < records.accounts().count();
    }

    void seal() {
        Records.Pages pages = records.pages();
        open.forEach((owner, tree) -> {
            if (tree.isChanged()) {
                setRoot(
                        owner,
                        tree.seal((ref, page) -> pages.put(owner, ref, page), page -> pages.delete(owner, page)));
            }
        });
        open.clear();
    }

    private void setRoot(Owner owner, Optional<TreeRoot> root) {
        switch (owner.kind()) {
            case ACCOUNT -> records.accounts().change(owner.number(), account -> account.withTree(root));
            case SPACE -> records.spaces().change(owner.number(), space -> space.withTree(root));
            case COOP -> records.coops().change(owner.number(), coop -> coop.withTree(root));
        }
    }
}
