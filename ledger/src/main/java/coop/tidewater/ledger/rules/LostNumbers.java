package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Restart;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A rescue may have given up blocks that made things, whose numbers are then given out again. So for an action that may have been signed
 * before the rescue, nothing exists that was made after it. Accounts' numbers also live on in sheets and address books, from which new
 * actions are signed. So a restart gives the next ones to closed accounts, which cannot be paid.
 */
public final class LostNumbers {
    /** Nobody knows how many were lost, and each is a record for ever. */
    public static final int ACCOUNTS = 1_000;

    private final Records records;
    private final Trees trees;
    private final long height;
    private final long timeMillis;

    /** By height. They are read for the block's first position. */
    private final Map<Long, Restart> recent = new LinkedHashMap<>();

    private boolean areUnread;

    LostNumbers(Records records, Trees trees, Committee committee, long height, long timeMillis) {
        this.records = records;
        this.trees = trees;
        this.height = height;
        this.timeMillis = timeMillis;
        this.areUnread = committee.branch().number() > 0;
    }

    void restart() {

        Records.Array<Account> accounts = records.accounts();
        int coop = accounts.get(0).orElseThrow().coop();
        for (int left = ACCOUNTS; left > 0; left--) {
            accounts.add(Account.member(PublicKey.nobodys(), coop, 0).closed().withFrozen(true));
        }
        var left = new Restart(
                timeMillis,
                false,
                accounts.count(),
                records.spaces().count(),
                records.posts().count(),
                records.governance().proposalCount());
        restarts().put(height, left);
    }

    /** For an action that takes a position: the outcome of its rule, unless it names something too new for it. */
    Outcome guard(Action action, Supplier<Outcome> rule) {
        if (areUnread) {
            readRecent();
        }
        if (recent.isEmpty()) {
            return rule.get();
        }
        return recent.entrySet().stream()
                .filter(restart -> restart.getValue().mayFollow(action, recent.size() > 1))
                .flatMap(restart -> refusalOf(new Named(action), restart.getKey(), restart.getValue()).stream())
                .findFirst()
                .map(Outcome::of)
                .orElseGet(() -> switch (action.operation()) {
                    case Operation.InPolls voting -> keepingCountsOf(voting.space(), rule);
                    case WriteRecords writing -> keepingCountsOf(writing.space(), rule);
                    default -> rule.get();
                });
    }

    private void readRecent() {
        areUnread = false;
        for (var entry : restarts()
                .from(Math.max(0, height - Restart.BLOCKS), Integer.MAX_VALUE)
                .entries()) {
            Restart restart = entry.getValue();
            if (!restart.hasResumed() && timeMillis > restart.timeMillis()) {
                restart = restart.resumedAt(timeMillis);
                restarts().put(entry.getKey(), restart);
            }
            if (timeMillis - restart.timeMillis() <= Restart.LONGEST_LIFE.toMillis()) {
                recent.put(entry.getKey(), restart);
            }
        }
    }

    private Optional<Verdict> refusalOf(Named named, long restartHeight, Restart left) {
        if (hasAny(named.accounts, left.accounts(), records.accounts().count())) {
            return Optional.of(Verdict.NO_SUCH_ACCOUNT);
        }
        if (hasAny(named.spaces, left.spaces(), records.spaces().count())) {
            return Optional.of(Verdict.NO_SUCH_SPACE);
        }
        if (hasAny(named.posts, left.posts(), records.posts().count())) {
            return Optional.of(Verdict.NO_SUCH_POST);
        }
        if (hasAny(named.proposals, left.proposals(), Long.MAX_VALUE)) {
            return Optional.of(Verdict.NO_SUCH_PROPOSAL);
        }
        return named.spaces.stream()
                .filter(space -> space < left.spaces() && !(named.polls.isEmpty() && named.versions.isEmpty()))
                .findFirst()
                .flatMap(space -> trees.of(Sorts.AT_RESTARTS, space).get(restartHeight))
                .flatMap(counts -> hasAny(named.polls, counts.polls(), Long.MAX_VALUE)
                        ? Optional.of(Verdict.NO_SUCH_POLL)
                        : Optional.of(Verdict.VERSION_DIFFERS)
                                .filter(_ -> hasAny(named.versions, counts.lastVersion() + 1, Long.MAX_VALUE)));
    }

    private static boolean hasAny(List<Long> numbers, long from, long until) {
        return numbers.stream().anyMatch(number -> from <= number && number < until);
    }

    /** A restart cannot go through all spaces, so each notes its counts when they first change. */
    private Outcome keepingCountsOf(long space, Supplier<Outcome> rule) {
        if (space >= records.spaces().count()) {
            return rule.get();
        }
        Restart.InSpace before = countsOf(space);
        Outcome outcome = rule.get();
        if (!countsOf(space).equals(before)) {
            Entries<Long, Restart.InSpace> noted = trees.of(Sorts.AT_RESTARTS, space);
            recent.keySet().stream()
                    .filter(restart -> noted.get(restart).isEmpty())
                    .forEach(restart -> noted.put(restart, before));
        }
        return outcome;
    }

    private Restart.InSpace countsOf(long space) {
        return new Restart.InSpace(
                trees.of(Sorts.POLL_COUNT, space).get(true).orElse(0L),
                trees.of(Sorts.LAST_VERSION, space).get(true).orElse(0L));
    }

    private Entries<Long, Restart> restarts() {
        return trees.of(Sorts.RESTARTS, 0);
    }
}
