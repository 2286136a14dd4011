package coop.tidewater.ledger;

import coop.tidewater.ledger.Townsfolk.Deed;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.execution.Rulebook;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;

/** A town in which every kind of action is tried at random, over years. */
final class LongLife {
    private static final int ROUNDS_TO_A_FENCE = 25;

    /** All that a block is made from. */
    record Round(long timeMillis, List<Action> actions, List<Hold> holds) {
        static Round of(Block block) {
            BlockBody body = BlockBody.of(block);
            List<Action> actions =
                    body.entries().stream().map(BlockBody.Entry::action).toList();
            return new Round(block.header().timeMillis(), actions, body.holds());
        }

        Receipts applyTo(Ledger ledger) {
            BlockHeader last = ledger.applied();
            var event = new CheckedEvent(Hash.ZERO, last.nextEpoch(), 0, actions, List.of(), holds);
            return ledger.certify(
                    Town.certified(ledger.apply(last.nextEpoch(), last.nextRound(), timeMillis, List.of(event))
                            .orElseThrow()));
        }

        static Round decode(Decoder in) {
            return new Round(
                    in.varint(),
                    in.list(Integer.MAX_VALUE, actions -> Action.of(actions.bytes(Integer.MAX_VALUE))),
                    in.list(Integer.MAX_VALUE, Hold::decode));
        }

        void encode(Encoder out) {
            out.varint(timeMillis)
                    .list(actions, (action, each) -> each.bytes(action.bytes()))
                    .list(holds, Hold::encode);
        }
    }

    final Town town;
    final Ledger ledger;
    private final Townsfolk folk;
    private final List<Supplier<List<Deed>>> pursuits = new ArrayList<>();
    private final Deque<Deed> waiting = new ArrayDeque<>();
    private int rounds;

    /** It also tries the actions that came with version 4. */
    LongLife(int version, long seed) {
        this(townIn(version), seed);
        pursueSchedulesAndSeats();
    }

    void pursueSchedulesAndSeats() {
        var schedules = new RandomSchedules(folk.random, ledger, folk::someone, folk::amount, new ArrayList<>());
        pursue(6, () -> ofSchedules(schedules));
        pursue(1, new RandomAccountDeeds(folk)::ofSeat);
    }

    private static Town townIn(int version) {
        return version == Version.THIRD ? Town.inVersion(version) : RecordedLives.townIn(version);
    }

    LongLife(Town town, long seed) {
        this.town = town;
        ledger = town.open();
        folk = new Townsfolk(new Random(seed), town, ledger);
        var money = new RandomMoneyDeeds(folk);
        var accounts = new RandomAccountDeeds(folk);
        var spaces = new RandomSpaceDeeds(folk);
        pursue(30, money::next);
        pursue(10, accounts::ofAccess);
        pursue(3, accounts::ofSteward);
        pursue(4, accounts::ofOperator);
        pursue(1, accounts::exodus);
        pursue(1, accounts::ofArchive);
        pursue(3, spaces::ofRoles);
        pursue(3, spaces::ofContents);
        pursue(6, spaces::ofPolls);
    }

    /** Some are seen through at once, since the clock leaps past most schedules' days. */
    private List<Deed> ofSchedules(RandomSchedules schedules) {
        long account = folk.someone();
        Operation step = schedules.next(account, folk.nowMillis());
        var deeds = new ArrayList<>(folk.asHolders(account, step));
        if (step instanceof Operation.ProposeSchedule(ScheduledBatch part) && folk.oneIn(2)) {
            for (long payer : part.schedule().payers()) {
                deeds.addAll(
                        folk.asHolders(payer, new Operation.ApproveSchedule(payer, part.schedule(), Long.MAX_VALUE)));
            }
            deeds.add(new Deed(account, new Operation.SendSchedule(part)));
        }
        return deeds;
    }

    /** Each life has its own mix. */
    private void pursue(int most, Supplier<List<Deed>> pursuit) {
        pursuits.addAll(Collections.nCopies(1 + folk.random.nextInt(2 * most), pursuit));
    }

    void propose(Change change) {
        waiting.addAll(new RandomAccountDeeds(folk).decide(change));
    }

    /** It is yet to be applied. The deeds of one purpose may be spread over several. */
    Round nextRound() {
        town.pass(
                switch (folk.random.nextInt(100)) {
                    case 0 -> Duration.ofDays(folk.random.nextInt(500)).toMillis();
                    case 1, 2, 3, 4, 5, 6, 7, 8, 9, 10 ->
                        folk.random.nextLong(Duration.ofDays(20).toMillis());
                    default -> folk.random.nextInt(2_000);
                });
        if (folk.oneIn(30)) {
            folk.takeTurns();
        }
        var actions = new ArrayList<Action>();
        for (int left = folk.random.nextInt(16); left > 0; left--) {
            while (waiting.isEmpty()) {
                waiting.addAll(someDeeds());
            }
            // No node lets an action into a round whose version cannot read it.
            actionOf(waiting.remove())
                    .filter(Rulebook.of(ledger.roster())::reads)
                    .ifPresent(actions::add);
        }
        if (++rounds % ROUNDS_TO_A_FENCE == 0
                && !actions.isEmpty()
                && ledger.roster().version() >= Version.FOURTH) {
            actions.addAll(fenceAndPaymentAfter(actions.getLast()));
        }
        return new Round(town.nowMillis(), actions, folk.oneIn(3) ? Town.holdsOfAll(ledger) : List.of());
    }

    /** The payment is numbered below the fence. */
    private List<Action> fenceAndPaymentAfter(Action last) {
        long signer = last.signer();
        long number = Fence.numberAbove(folk.account(signer).used().next());
        return List.of(
                town.unsigned(signer, last.key(), number, Action.NO_EXPIRY, new Fence()),
                town.unsigned(signer, last.key(), number - 1, Action.NO_EXPIRY, new Operation.Transfer(signer, 1)));
    }

    private List<Deed> someDeeds() {
        try {
            return folk.oneOf(pursuits).get();
        } catch (MalformedException noSuchAction) {
            return List.of();
        }
    }

    /** Empty if no node could order it. Some numbers are left out, so that accounts get pages of them. */
    private Optional<Action> actionOf(Deed deed) {
        if (ledger.account(deed.signer()).isEmpty()) {
            return Optional.empty();
        }
        if (folk.oneIn(8)) {
            town.nextNumber(deed.signer());
        }
        try {
            Action action = town.unsigned(
                    deed.signer(),
                    folk.keyOf(deed.signer()),
                    town.nextNumber(deed.signer()),
                    Action.NO_EXPIRY,
                    deed.operation());
            return Optional.of(Action.of(action.bytes()));
        } catch (MalformedException noSuchAction) {
            return Optional.empty();
        }
    }
}
