package coop.tidewater.ledger.rules.governance;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.quota.Unarchived;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Archives.Archive;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Releases what is sealed, which gives co-ops their room on the nodes' disks back. A vote may have that wait for archives too, or for nothing. */
public final class ArchiveRules {
    private final Records records;
    private final Committee committee;
    private final long height;
    private final long timeMillis;

    public ArchiveRules(Records records, Committee committee, long height, long timeMillis) {
        this.records = records;
        this.committee = committee;
        this.height = height;
        this.timeMillis = timeMillis;
    }

    /** An archive may attest to less than before. That takes back nothing that is released, but it warns the operators. */
    public Verdict attest(ActingAccount signer, Operation.Attest attestation) {
        Optional<Archive> archive = archives().signingAs(signer.number());
        if (archive.isEmpty()) {
            return Verdict.NOT_AN_ARCHIVE;
        }
        // A rescue ends the epoch, so nothing that was signed before it counts after it.
        if (!attestation.epoch().equals(committee.id())) {
            return Verdict.ANOTHER_EPOCH;
        }
        Reach held = attestation.held();
        if (!new Reach(height - 1, now().pages()).covers(held)) {
            return Verdict.BEYOND_THE_HISTORY;
        }
        set(archives().with(new Archive(signer.number(), archive.get().address(), held, timeMillis)));
        return Verdict.DONE;
    }

    /** Each co-op counts once, so that the number required is one of co-ops. */
    Verdict check(Change.SetArchive change, Archives before) {
        if (records.accounts().get(change.account()).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (change.address().isEmpty()) {
            return before.signingAs(change.account()).isPresent() ? Verdict.DONE : Verdict.NOT_AN_ARCHIVE;
        }
        List<Archive> others = before.without(change.account()).listed();
        if (others.stream().anyMatch(other -> coopOf(other.account()) == coopOf(change.account()))) {
            return Verdict.COOP_HAS_AN_ARCHIVE;
        }
        return others.size() < Archives.MAX_LISTED ? Verdict.DONE : Verdict.TOO_MANY_SEATS;
    }

    void enact(Change.SetArchive change) {
        set(after(change, archives()));
    }

    /** One that has moved attests anew. */
    static Archives after(Change.SetArchive change, Archives before) {
        return change.address().isEmpty()
                ? before.without(change.account())
                : before.with(new Archive(change.account(), change.address()));
    }

    void require(int count) {
        set(archives().requiring(count));
    }

    Verdict check(Change.ReleaseHistory release) {
        return release.equals(Change.ReleaseHistory.in(committee)) ? Verdict.DONE : Verdict.ANOTHER_EPOCH;
    }

    void releaseAll() {
        changeEachCoop(_ -> Unarchived.NONE);
        set(archives().waiving(now()));
    }

    /** Ends a block that has a position. */
    public void release(Reach sealed) {
        Archives archives = archives();
        if (archives.released().covers(sealed)) {
            return;
        }
        Reach safe = archives.required() == 0
                ? sealed
                : sealed.min(archives.keeping(archive -> !records.governance().hasLeft(coopOf(archive.account())))
                        .attestedBy(archives.required()));
        if (!archives.released().covers(safe)) {
            archives = archives.releasing(safe);
            if (archives.released().covers(archives.tallied())) {
                changeEachCoop(Unarchived::afterRelease);
                archives = archives.talliedAt(now());
            }
            set(archives);
        }
    }

    private void set(Archives changed) {
        records.setGovernance(records.governance().withArchives(changed));
    }

    private void changeEachCoop(UnaryOperator<Unarchived> change) {
        for (int id = 0; records.coops().get(id).isPresent(); id++) {
            if (!records.coops().get(id).orElseThrow().unarchived().equals(Unarchived.NONE)) {
                records.coops().change(id, coop -> coop.withUnarchived(change.apply(coop.unarchived())));
            }
        }
    }

    /** The last page of posts, while it is not full, is left out: so up to 4 MB are not counted against any co-op. */
    private Reach now() {
        return new Reach(height, records.posts().count() / Post.PER_PAGE);
    }

    private int coopOf(long account) {
        return records.accounts().get(account).orElseThrow().coop();
    }

    private Archives archives() {
        return records.governance().archives();
    }
}
