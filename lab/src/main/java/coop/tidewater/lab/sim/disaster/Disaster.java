package coop.tidewater.lab.sim.disaster;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.check.Violation;
import coop.tidewater.lab.sim.disaster.Mishaps.Loss;
import coop.tidewater.lab.sim.files.Volume;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.SignatureMemo;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * One seed's run of whole nodes, from their folders up, through faults beyond the bound. Any number of them crash and lose their disks, and
 * operators rescue the network when it stops. Nobody lies.
 */
public final class Disaster {
    /** Longer than any of a node's time-outs, twice over. */
    private static final int PATIENCE_SECONDS = 60;

    private static final int MAX_RESCUES_IN_A_ROW = 2;
    private static final int MAX_CHANGES_IN_A_START = 40;

    /** @param counts of what happened in it */
    public record Result(long seed, List<Violation> violations, Map<String, Integer> counts) {}

    private final SplittableRandom random;

    /** Of their own, so that the seed draws the same mishaps. */
    private final SplittableRandom lagDice;

    private final Versions versions;
    private final Federation federation;
    private final Story story;
    private final Mishaps mishaps;
    private final int founders;

    /** Those that are down until a later recovery. */
    private final Set<Computer> late = new LinkedHashSet<>();

    /** Since all last served. */
    private final Set<Computer> forgetful = new HashSet<>();

    /** It held everything when all last served, and keeps its ledger, since no rescue can bring back what is on no disk. */
    private Computer keeper;

    /** If it has lately skipped released blocks, and has only its shards of them so far, everybody's shards are spared too. */
    private boolean hasKeeperAWholeCopy = true;

    private boolean mayNeedARescue;
    private Roster roster;

    private Disaster(long seed, Versions versions, Consumer<String> listener) throws IOException {
        random = new SplittableRandom(seed);
        lagDice = new SplittableRandom(seed * 31 + 27).split();
        this.versions = versions;
        founders = random.nextInt(8) == 0 ? 7 : 4;
        federation = new Federation(founders, versions.founding(), random.split(), listener);
        story = federation.story();
        mishaps = new Mishaps(random);
        keeper = federation.computers().getFirst();
        roster = federation.genesis().roster();
    }

    /** @param listener is told all that happens */
    public static Result run(long seed, Consumer<String> listener) {
        return run(seed, Versions.drawnFrom(seed), listener);
    }

    static Result run(long seed, Versions versions, Consumer<String> listener) {
        try {
            var disaster = new Disaster(seed, versions, listener);
            SignatureMemo.during(() -> disaster.story.during(disaster::playToTheEnd));
            return new Result(seed, disaster.federation.monitor().findings().violations(), disaster.story.counts());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void playToTheEnd() {
        try (federation) {
            play();
        } catch (Federation.Broken noted) {
            story.tell("a promise is broken");
        } catch (IOException | RuntimeException failure) {
            federation.monitor().findings().add(Promise.P6, "a node or a command failed: " + Story.traceOf(failure));
        }
    }

    private void play() throws IOException {
        story.count("founded_in_version_" + roster.version(), "");
        federation.computers().forEach(mishaps::backUp);
        recover();
        for (int blows = random.nextInt(1, 4); blows > 0; blows--) {
            live();
            holdLedgers();
            strike();
            if (random.nextBoolean()) {
                story.count("second_mishaps_during_a_recovery", "");
                startAll(true);
                federation.pass(random.nextLong(1L << random.nextInt(6, 14)));
                strikeAny();
            }
            recover();
            if (random.nextBoolean()) {
                bringBackTheLate();
            }
        }
        bringBackTheLate();
        if (random.nextInt(3) == 0) {
            rescueWithoutAFollower();
        }
    }

    /**
     * It comes back higher than the rescued network. A log that is ahead of the ledger would keep it quiet anyway, and so would a seat without a
     * log. It has neither, so only its epoch tells it that its blocks were given up.
     */
    private void rescueWithoutAFollower() throws IOException {
        Computer follower = federation.addComputer();
        mishaps.backUp(follower);
        follower.start(false);
        cutOffTheKeeper();
        mayNeedARescue = true;
        upgradeNowAndThen();
        federation.pass(random.nextLong(8_000, 16_000));
        follower.stop(false);
        mishaps.inflict(Loss.LOG_DELETED, follower);
        late.add(follower);
        story.count("followers_left_behind", "node " + follower);
        strike(federation.computers().subList(0, follower.id()), () -> Loss.DATA_DELETED, 0);
        recover();
        bringBackTheLate();
    }

    private void live() throws IOException {
        for (int spells = random.nextInt(1, 4); spells > 0; spells--) {
            switch (random.nextInt(6)) {
                case 0 -> federation.computers().forEach(mishaps::backUp);
                case 1 -> fillADisk();
                case 2, 3 -> changeTheRoster();
                default -> federation.pass(random.nextLong(4_000));
            }
        }
        upgradeNowAndThen();
        federation.pass(random.nextLong(1L << random.nextInt(5, 12)));
    }

    /** The next blow then falls on blocks that rest on countersignatures. One of the laggards may first miss more rounds than its graph is deep. */
    private void holdLedgers() {
        if (roster.version() < Version.FOURTH || roster.majority() == roster.supermajority()) {
            return;
        }
        var laggards = new ArrayList<>(seated());
        Collections.shuffle(laggards, lagDice);
        long millis = lagDice.nextLong(500, 4_000);
        if (lagDice.nextBoolean()) {
            federation.cutOff().add(laggards.getFirst());
            federation.pass(lagDice.nextLong(4_000, 9_000));
            laggards.getFirst().holdLedger(2_000 + 2 * millis);
            federation.cutOff().clear();
            federation.pass(2_000);
        }
        laggards.stream().limit(roster.size() - roster.majority()).forEach(laggard -> {
            story.count("ledgers_held", "node " + laggard);
            laggard.holdLedger(2 * millis);
        });
        federation.pass(millis);
    }

    /** Independent faults would seldom line up so. */
    private void strike() throws IOException {
        switch (random.nextInt(5)) {
            case 0 -> {
                // What the others do from here on, a rescue may have to give up.
                cutOffTheKeeper();
                mayNeedARescue = true;
                if (random.nextInt(3) == 0) {
                    changeTheRoster();
                }
                upgradeNowAndThen();
                federation.pass(random.nextLong(12_000));
                Loss loss = anyOf(List.of(Loss.DATA_DELETED, Loss.DATA_RESTORED, Loss.MACHINE_RESTORED));
                strike(federation.computers(), () -> loss, 1);
            }
            case 1 -> {
                changeTheRoster();
                federation.pass(random.nextLong(8_000));
                Loss loss = anyOf(List.of(Loss.LEDGER_DELETED, Loss.LEDGER_RESTORED, Loss.DATA_RESTORED));
                strike(federation.computers(), () -> loss, 0);
                cutOffTheKeeper();
            }
            case 2 -> {
                federation.computers().forEach(mishaps::backUp);
                federation.pass(random.nextLong(2_000));
                Loss loss = random.nextBoolean() ? Loss.DATA_RESTORED : anyLoss();
                strike(federation.computers(), () -> loss, 0.1);
                if (random.nextBoolean()) {
                    cutOffTheKeeper();
                }
            }
            default -> strikeAny();
        }
    }

    private void strikeAny() throws IOException {
        boolean hitsAll = random.nextBoolean();
        strike(
                federation.computers().stream()
                        .filter(_ -> hitsAll || random.nextBoolean())
                        .toList(),
                () -> random.nextInt(3) == 0 ? Loss.NOTHING : anyLoss(),
                0.3);
    }

    private Loss anyLoss() {
        return anyOf(List.of(Loss.values()));
    }

    private void cutOffTheKeeper() {
        story.count("keepers_cut_off", "node " + keeper);
        federation.cutOff().add(keeper);
    }

    private void fillADisk() {
        Computer computer = anyOf(seated());
        story.count("disks_filled", "node " + computer);
        computer.volume().setFull(true);
        federation.pass(random.nextLong(2_000));
        computer.volume().setFull(false);
    }

    private void changeTheRoster() throws IOException {
        Change change = new Change.Remove(roster.seats().getLast().id());
        if (roster.size() == founders) {
            Computer newcomer = federation.addComputer();
            mishaps.backUp(newcomer);
            change = Federation.admissionOf(newcomer.id());
            newcomer.start(false);
        }
        if (federation.enact(change)) {
            roster = federation.roster();
            story.count("changes_of_roster", roster.toString());
        }
    }

    private void upgradeNowAndThen() {
        OptionalInt next = versions.upgradeFrom(roster.version());
        if (next.isPresent() && federation.enact(new Change.Upgrade(next.getAsInt(), 0))) {
            story.count("upgrades_from_%d_to_%d".formatted(roster.version(), next.getAsInt()), "");
            roster = federation.roster();
        }
    }

    private void strike(List<Computer> struck, Supplier<Loss> losses, double chanceOfLateness) throws IOException {
        reviewTheKeeper();
        var victims = new ArrayList<>(struck);
        Collections.shuffle(victims, random);
        boolean losesPower = random.nextBoolean();
        victims.forEach(victim -> victim.doom(random.nextInt(6), losesPower));
        federation.pass(random.nextLong(100));
        for (Computer victim : victims) {
            victim.stop(losesPower);
        }
        reviewTheKeeper();
        for (Computer victim : victims) {
            boolean isSpared = victim.equals(keeper);
            boolean isLate = !isSpared && late.size() < (founders - 1) / 3 && random.nextDouble() < chanceOfLateness;
            Loss loss = isSpared || isLate ? Loss.NOTHING : losses.get();
            story.count(
                    (losesPower ? "power_lost_and_" : "killed_and_")
                            + loss.name().toLowerCase(Locale.ROOT),
                    "node " + victim + (isLate ? ", which stays down" : ""));
            Volume.Backup shards = victim.volume().backUp(victim.shardsFolder());
            mishaps.inflict(loss, victim);
            if (!hasKeeperAWholeCopy) {
                story.count("shards_spared", "node " + victim);
                victim.putShardsBack(shards);
            }
            if (loss.isForgetting()) {
                forgetful.add(victim);
            }
            if (isLate) {
                late.add(victim);
            }
        }
    }

    private boolean hasFetchedWhatItLacks(Ledger ofTheKeeper) {
        var shelf = new ShardShelf(new FolderStore(keeper.shardsFolder()));
        var view = new LedgerView(ofTheKeeper);
        return ofTheKeeper.hasState()
                && LongStream.range(0, view.periods().sealing().settled()).allMatch(number -> {
                    Period period = view.periods().get(number);
                    return view.hasWhole(period.span())
                            || period.seal()
                                    .flatMap(seal -> shelf.head(number, seal.digest()))
                                    .filter(head -> head.contents()
                                            .stripes()
                                            .allMatch(stripe -> shelf.hasWhole(number, stripe)))
                                    .isPresent();
                });
    }

    /** One that has taken a snapshot since it was chosen, and has yet to fetch the blocks that it skipped, hands its part on. */
    private void reviewTheKeeper() {
        if (keeper.wholeHeight() < 0) {
            story.count("keepers_that_were_filling_in", "node " + keeper);
            keeper = Collections.max(seated(), Comparator.comparingLong(Computer::wholeHeight));
            hasKeeperAWholeCopy = false;
        }
        keeper.running()
                .ifPresent(life -> hasKeeperAWholeCopy = federation
                                .monitor()
                                .firstLacking(life.node().ledger(), 0)
                                .isEmpty()
                        || hasFetchedWhatItLacks(life.node().ledger()));
    }

    private void startAll(boolean mayCrash) {
        for (Computer computer : federation.computers()) {
            if (!late.contains(computer) && computer.status().isEmpty()) {
                if (mayCrash && random.nextInt(3) == 0) {
                    computer.doom(random.nextInt(MAX_CHANGES_IN_A_START), random.nextBoolean());
                }
                computer.start(false);
                federation.pass(random.nextLong(1L << random.nextInt(1, 11)));
            }
        }
    }

    private void bringBackTheLate() throws IOException {
        if (!late.isEmpty()) {
            story.count("late_returns", "nodes " + late);
            late.stream()
                    .filter(_ -> random.nextBoolean())
                    .forEach(computer ->
                            computer.doom(random.nextInt(4 * MAX_CHANGES_IN_A_START), random.nextBoolean()));
            late.clear();
            startAll(false);
            federation.pass(2_000);
            recover();
        }
    }

    /** Nothing more goes wrong until all but the late serve again. */
    private void recover() throws IOException {
        federation.computers().forEach(computer -> computer.volume().revive());
        startAll(false);
        if (!federation.cutOff().isEmpty()) {
            federation.pass(random.nextLong(8_000));
            federation.cutOff().clear();
        }
        for (int rescues = 0; !federation.givesAReceiptWithin(PATIENCE_SECONDS); rescues++) {
            long unsure = federation.computers().stream()
                    .filter(node -> forgetful.contains(node) || late.contains(node))
                    .count();
            require(rescues < MAX_RESCUES_IN_A_ROW, "the network stands still after its rescue");
            require(
                    mayNeedARescue || unsure > (founders - 1) / 3,
                    "the network stands still, though a supermajority knows what it has signed");
            story.count("rescues", "without the nodes " + late);
            var present = federation.computers().stream()
                    .filter(computer -> !late.contains(computer))
                    .toList();
            var rescuers = new Rescuers(federation, present, random);
            Optional<String> obstacle = rescuers.rescue();
            require(obstacle.isEmpty(), "the rescue cannot be finished: " + obstacle.orElse(""));
            rescuers.takingPart().forEach(late::remove);
            startAll(false);
        }
        if (federation.roster().version() < roster.version()) {
            story.count("rescues_that_gave_an_upgrade_up", "");
        }
        roster = federation.roster();
        require(
                federation.passUntil(
                        PATIENCE_SECONDS * 1_000L, () -> seated().stream().allMatch(this::isBack)),
                "the network serves, but not all of its nodes do");
        seated().forEach(node -> federation
                .monitor()
                .audit(node, node.running().orElseThrow().node().ledger()));
        forgetful.removeAll(seated());
        mayNeedARescue = false;
        keeper = anyOf(seated().stream().filter(node -> node.id() < founders).toList());
        story.tell("all serve");
    }

    private boolean isBack(Computer computer) {
        return computer.status()
                .filter(status -> status.isBack() && status.reason().isEmpty())
                .flatMap(_ -> computer.running())
                .map(life -> life.node().historyHealth())
                .filter(history -> history.lacking() == 0 && history.uncopied() == 0)
                .isPresent();
    }

    /** But for the late. */
    private List<Computer> seated() {
        return federation.computers().stream()
                .filter(computer -> roster.creatorOf(computer.id()) >= 0 && !late.contains(computer))
                .toList();
    }

    private void require(boolean condition, String otherwise) {
        if (!condition) {
            String nodes = federation.computers().stream()
                    .map(node -> "\n    node " + node + ": "
                            + node.status()
                                    .map(status -> status.phase() + " " + status.reason())
                                    .orElse("down"))
                    .collect(Collectors.joining());
            federation.monitor().findings().add(Promise.P6, otherwise + nodes);
            throw new Federation.Broken();
        }
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
