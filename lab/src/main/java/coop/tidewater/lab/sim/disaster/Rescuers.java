package coop.tidewater.lab.sim.disaster;

import coop.tidewater.lab.sim.files.Volume;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.rescue.Rescue;
import coop.tidewater.node.rescue.ToldEpoch;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Operators who rescue their network by the manual, while their machines may crash in any step. */
final class Rescuers {
    private static final int MAX_PLANS = 24;
    private static final int STEPS_PER_CRASH = 12;
    private static final int MAX_CHANGES_IN_A_STEP = 60;
    private static final Pattern PLAN = Pattern.compile("restart at block (\\d+),.* of the nodes \\[(.*?)]");
    private static final Pattern AWAITED = Pattern.compile("the nodes \\[(.*?)] have not offered");
    private static final Pattern LAST_RESORT = Pattern.compile("Only if .* put (\\S+) aside");

    private final Federation federation;
    private final RandomGenerator random;
    private final List<Computer> present;
    private final boolean isImpatient;
    private List<Computer> takingPart = List.of();
    private Path shared;
    private Computer lastToRun;
    private String lastWords = "";

    private interface Step {
        void run(Rescue rescue) throws IOException;
    }

    private record Plan(Hash hash, long height, List<Computer> takingPart, Set<Integer> absent) {}

    /** @param present the others turn up only if there would be too few without them */
    Rescuers(Federation federation, List<Computer> present, RandomGenerator random) {
        this.federation = federation;
        this.present = new ArrayList<>(present);
        this.random = random;
        isImpatient = random.nextBoolean();
        shared = newFolder();
        lastToRun = present.getFirst();
    }

    private Path newFolder() {
        return new Volume(random).path("/rescue");
    }

    /** Leaves all nodes stopped. Gives what stood in the way, if they could not finish. */
    Optional<String> rescue() throws IOException {
        federation.computers().forEach(computer -> computer.stop(false));
        String obstacle = "";
        for (int plans = 0; plans < MAX_PLANS; plans++) {
            try {
                if (attempt()) {
                    return Optional.empty();
                }
                federation.story().count("rescues_that_ended_in_a_change_of_roster", "");
                shared = newFolder();
            } catch (SetupException refusal) {
                obstacle = String.valueOf(refusal.getMessage());
                federation.story().count("plans_refused", obstacle);
                heed(obstacle);
            }
        }
        return Optional.of(obstacle);
    }

    /** Each of them is told to start its node. */
    List<Computer> takingPart() {
        return takingPart;
    }

    private void heed(String advice) throws IOException {
        if (advice.contains("'rescue lend'")) {
            federation.story().count("ledgers_lent", "node " + present.getFirst());
            run(present.getFirst(), Rescue::lend);
            return;
        }
        boolean awaitsADisk = present.size() < federation.computers().size();
        Matcher lastResort = LAST_RESORT.matcher(advice);
        boolean hasALastResort = lastResort.find();
        if (hasALastResort && (!awaitsADisk || isImpatient)) {
            federation.story().count("files_put_aside", lastResort.group(1));
            lastToRun.replace(lastToRun.folder().path().resolve(lastResort.group(1)), Volume.Backup.NOTHING);
            return;
        }
        if (hasALastResort || advice.contains("would take part")) {
            federation.computers().stream()
                    .filter(late -> !present.contains(late))
                    .findFirst()
                    .ifPresent(present::add);
        }
        Collections.rotate(present, 1);
    }

    private boolean attempt() throws IOException {
        var told = new ArrayList<ToldEpoch>();
        present.forEach(computer -> run(computer, rescue -> told.add(rescue.offer())));
        ToldEpoch reached = Collections.max(told, Comparator.comparingLong(ToldEpoch::number));
        Plan plan = plan();
        takingPart = plan.takingPart;
        plan.takingPart.forEach(computer -> run(computer, rescue -> rescue.endorse(plan.hash, reached, plan.absent)));
        plan.takingPart.forEach(computer -> run(computer, rescue -> rescue.lock(plan.hash)));
        plan.takingPart.forEach(computer -> run(computer, rescue -> rescue.sign(plan.hash)));
        var restarts = new AtomicBoolean();
        plan.takingPart.forEach(computer -> run(computer, rescue -> restarts.set(rescue.finish(plan.hash))));
        if (restarts.get()) {
            federation.monitor().restartsAt(plan.height, plan.takingPart);
        }
        return restarts.get();
    }

    private Plan plan() {
        var absent = new TreeSet<Integer>();
        var hashes = new ArrayList<Hash>();
        Step planning = rescue -> hashes.add(rescue.plan(absent));
        try {
            run(present.getFirst(), planning);
        } catch (SetupException refusal) {
            absent.addAll(numbersIn(AWAITED.matcher(String.valueOf(refusal.getMessage()))
                    .results()
                    .findFirst()
                    .orElseThrow(() -> refusal)
                    .group(1)));
            run(present.getFirst(), planning);
        }
        MatchResult said = PLAN.matcher(lastWords).results().findFirst().orElseThrow();
        List<Integer> seats = numbersIn(said.group(2));
        return new Plan(
                hashes.getLast(),
                Long.parseLong(said.group(1)),
                present.stream()
                        .filter(computer -> seats.contains(computer.id()))
                        .toList(),
                absent);
    }

    private static List<Integer> numbersIn(String list) {
        return Pattern.compile(", ").splitAsStream(list).map(Integer::valueOf).toList();
    }

    /** After a crash the operator runs the same command again. */
    private void run(Computer computer, Step step) {
        lastToRun = computer;
        do {
            federation.pass(10);
            if (random.nextInt(STEPS_PER_CRASH) == 0) {
                computer.doom(random.nextInt(MAX_CHANGES_IN_A_STEP), random.nextBoolean());
            }
        } while (!survives(computer, step));
        computer.stop(random.nextInt(STEPS_PER_CRASH) == 0);
    }

    private boolean survives(Computer computer, Step step) {
        try {
            return computer.run(() -> {
                try (var rescue = new Rescue(
                        computer.config(),
                        shared,
                        computer,
                        () -> Instant.ofEpochMilli(computer.wallMillis()),
                        words -> heard(computer, words))) {
                    step.run(rescue);
                }
            });
        } finally {
            computer.volume().revive();
        }
    }

    private void heard(Computer computer, String words) {
        lastWords = words;
        federation.story().tell("    operator " + computer + ": " + words);
    }
}
