package coop.tidewater.ledger.rules.spaces;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.poll.RollPage;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Drawing up a roll, a part at a time, so that no block has much of that work. Nothing that happens to an account later changes one. */
public record RollRules(Records records, Trees trees, Meter meter, Memberships members, long timeMillis) {
    Outcome draw(long keeper, Operation.DrawRoll part) {
        long space = part.space();
        Optional<Roll> begun = part.roll().isEmpty()
                ? Optional.of(new Roll(keeper, Roll.Stage.DRAWING, 0, 0))
                : find(space, part.roll().getAsLong(), Roll.Stage.DRAWING).filter(roll -> roll.keeper() == keeper);
        if (begun.isEmpty()) {
            return Outcome.of(Verdict.NO_SUCH_ROLL);
        }
        // Or whoever gets that number later would be on it.
        if (!part.accounts().stream().allMatch(trees::hasAccount)) {
            return Outcome.of(Verdict.NO_SUCH_ACCOUNT);
        }
        long number = part.roll().orElseGet(() -> nextNumber(space));
        Set<Long> officials = operatorsAndArchives();
        Map<PollKey, List<Long>> byPage = part.accounts().stream()
                .filter(account -> !officials.contains(account) && isAPersons(account))
                .collect(Collectors.groupingBy(
                        account -> RollPage.keyOf(number, account), LinkedHashMap::new, Collectors.toList()));
        Entries<PollKey, RollPage> pages = trees.of(Sorts.VOTERS, space);
        long moreBytes = (part.roll().isEmpty() ? Prices.ROLL_BYTES : 0)
                + Prices.ROLL_PAGE_BYTES
                        * byPage.keySet().stream()
                                .filter(key -> pages.get(key).isEmpty())
                                .count();
        if (!meter.tryToHold(keeper, moreBytes)) {
            return Outcome.of(Verdict.OVER_BUDGET);
        }
        if (part.roll().isEmpty()) {
            takeNumber(space);
        }
        long size = begun.get().size();
        for (Map.Entry<PollKey, List<Long>> added : byPage.entrySet()) {
            RollPage before = pages.get(added.getKey()).orElse(RollPage.EMPTY);
            RollPage after = before.with(added.getValue());
            pages.put(added.getKey(), after);
            size += after.size() - before.size();
        }
        trees.of(Sorts.ROLLS, space)
                .put(number, new Roll(keeper, part.isLast() ? Roll.Stage.FIXED : Roll.Stage.DRAWING, size, 0));
        return Outcome.creating(number);
    }

    /** A steward could still take an account that waits for its member. */
    private boolean isAPersons(long number) {
        Account account = records.accounts().get(number).orElseThrow();
        Access access = account.accessAt(timeMillis);

        return !account.isClosed() && !access.board().areOfficers() && !access.isOffered() && !access.hasLapsed();
    }

    private Set<Long> operatorsAndArchives() {
        Governance governance = records.governance();
        return Stream.concat(
                        governance.operators().stream().map(Governance.Operator::account),
                        governance.archives().listed().stream().map(Archives.Archive::account))
                .collect(Collectors.toSet());
    }

    Verdict clear(long signer, long space, long number, Roll roll) {
        if (roll.keeper() != signer || roll.uses() > 0) {
            return Verdict.STILL_KEPT;
        }
        int removed = removeSome(trees.of(Sorts.VOTERS, space), number);
        boolean isGone = removed < Operation.ClearPoll.MAX_ENTRIES;
        trees.of(Sorts.ROLLS, space)
                .set(
                        number,
                        isGone ? Optional.empty() : Optional.of(new Roll(signer, Roll.Stage.CLEARING, roll.size(), 0)));
        meter.hold(signer, -Prices.ROLL_PAGE_BYTES * removed - (isGone ? Prices.ROLL_BYTES : 0));
        return Verdict.DONE;
    }

    /** Gives how many it has removed. If that is fewer than one action may, none is left. */
    static <V> int removeSome(Entries<PollKey, V> entries, long number) {
        List<Map.Entry<PollKey, V>> some = entries.from(
                        new PollKey(number, 0), Operation.ClearPoll.MAX_ENTRIES, key -> key.number() == number)
                .entries();
        some.forEach(entry -> entries.remove(entry.getKey()));
        return some.size();
    }

    public Optional<Roll> find(long space, long number, Roll.Stage stage) {
        return trees.of(Sorts.ROLLS, space).get(number).filter(roll -> roll.stage() == stage);
    }

    /** One of a treasury's keys must not speak for it. */
    public boolean entitles(long space, long roll, ActingAccount voter) {
        return !voter.account().accessAt(timeMillis).board().areOfficers()
                && trees.of(Sorts.VOTERS, space)
                        .get(RollPage.keyOf(roll, voter.number()))
                        .filter(page -> page.has(voter.number()))
                        .isPresent();
    }

    public void addUses(long space, long number, int more) {
        Entries<Long, Roll> rolls = trees.of(Sorts.ROLLS, space);
        rolls.put(number, rolls.get(number).orElseThrow().usedBy(more));
    }

    /** So that a voter outside a space by invitation can be shown a poll, and nothing else. */
    private void divide(long space) {
        if (!records.spaces().get(space).orElseThrow().open()
                && trees.of(Sorts.POLLS.owner(space)).divide()) {
            members.renewSalt(space, Hash.ZERO);
        }
    }

    /** Before version 4 no tree was divided. It opens only those of spaces by invitation that can have polls. */
    public void divideOldTrees() {
        for (long number = 0; number < records.spaces().count(); number++) {
            Space space = records.spaces().peek(number);
            if (!space.open() && space.secrecy().isEmpty() && nextNumber(number) > 0) {
                divide(number);
            }
        }
    }

    long takeNumber(long space) {
        divide(space);
        long number = nextNumber(space);
        trees.of(Sorts.POLL_COUNT, space).put(true, number + 1);
        return number;
    }

    private long nextNumber(long space) {
        return trees.of(Sorts.POLL_COUNT, space).get(true).orElse(0L);
    }
}
