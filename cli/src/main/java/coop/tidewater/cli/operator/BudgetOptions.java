package coop.tidewater.cli.operator;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.util.Objects.requireNonNullElse;

import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Limit;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parts of a budget that a proposal changes. The others stay as they are when it is made. */
final class BudgetOptions {
    private static final String SIZE = "SIZE";
    private static final Pattern SIZE_FORM = Pattern.compile("(\\d{1,6}(?:\\.\\d{1,3})?) ?([kMGT])B");

    @Option(names = "--weight", paramLabel = "N", description = "Its share of a busy node, in members.")
    private @Nullable Integer weight;

    @Option(names = "--memory", paramLabel = SIZE, description = "Its part of the state, as in 200MB.")
    private @Nullable String memory;

    @Option(names = "--business", paramLabel = SIZE, description = "Its allowance for payments and administration.")
    private @Nullable String business;

    @Option(names = "--business-per-hour", paramLabel = SIZE, description = "How fast that refills.")
    private @Nullable String businessPerHour;

    @Option(names = "--personal", paramLabel = SIZE, description = "Its allowance for posts and all other actions.")
    private @Nullable String personal;

    @Option(names = "--personal-per-hour", paramLabel = SIZE, description = "How fast that refills.")
    private @Nullable String personalPerHour;

    @Option(names = "--posts", paramLabel = SIZE, description = "What nodes hold of its posts that are not archived.")
    private @Nullable String posts;

    @Option(names = "--history", paramLabel = SIZE, description = "The same for all of its other actions.")
    private @Nullable String history;

    Budget applyTo(Budget present) {
        var changed = new Budget(
                requireNonNullElse(weight, present.weight()),
                changed(present.memory(), memory, null),
                changed(present.business(), business, businessPerHour),
                changed(present.personal(), personal, personalPerHour),
                changed(present.posts(), posts, null),
                changed(present.history(), history, null));
        require(!changed.equals(present), "that would change nothing; see --help for what can be changed");
        return changed;
    }

    private static Limit changed(Limit present, @Nullable String size, @Nullable String perHour) {
        return new Limit(
                size == null ? present.bytes() : bytesIn(size),
                perHour == null ? present.refillBytesPerHour() : bytesIn(perHour));
    }

    private static long bytesIn(String size) {
        Matcher parts = SIZE_FORM.matcher(size);
        require(parts.matches(), size + " is not a size such as 500kB, 20MB or 1.5GB");
        return new BigDecimal(parts.group(1))
                .scaleByPowerOfTen(3 * " kMGT".indexOf(parts.group(2)))
                .longValue();
    }
}
