package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.client.WeightedShares;
import coop.tidewater.protocol.Unit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A sheet's weights, which must all be on one scale. web/src/sheet/weights.ts is its twin. */
final class Weights {
    static final Unit UNIT = Unit.named("weight", 6);
    static final Column COLUMN = Column.ofMeasures(
            List.of(
                    "weight",
                    "weights",
                    "hours",
                    "hoursworked",
                    "share",
                    "shares",
                    "area",
                    "floorarea",
                    "patronage",
                    "percent",
                    "percentage"),
            List.of("h", "hrs", "m2", "sqm", "ft2", "sqft", "kg", "credits", "eur", "gbp", "usd", "chf"));

    private static final long ONE = 1_000_000;
    private static final Pattern PERCENT = Pattern.compile("(?i)[%\uff05]|per ?cent|pro[cz]ent|^pct?$");

    /** Rounding excuses a thousandth of the whole at most. In a long sheet it would otherwise excuse missing rows. */
    private static final long PARTS_OF_THE_WHOLE = 1_000;

    private final List<Long> all = new ArrayList<>();
    private final Map<String, Long> firstLinesByLabel = new LinkedHashMap<>();
    private String heading = "";

    void add(SheetRow row) {
        long weight = row.amountOrZero(COLUMN);
        require(weight >= 0, "a weight is not negative");
        if (weight > 0) {
            String label = row.labelOf(COLUMN);
            firstLinesByLabel.forEach((earlier, line) -> require(
                    Measure.areAlike(label, earlier),
                    "its weight is not in the same unit as that of line " + line + ": write them all alike"));
            firstLinesByLabel.putIfAbsent(label, row.line());
        }
        heading = row.headingOf(COLUMN);
        all.add(weight);
    }

    /** One for each row. Percentages without a sign may also be written as fractions of 1. */
    List<Long> sharesOf(long total, Path file) {
        List<Long> shares = WeightedShares.of(total, all);
        boolean cellsSayPercent = firstLinesByLabel.keySet().stream().anyMatch(PERCENT.asPredicate());
        if (cellsSayPercent || PERCENT.matcher(heading).find()) {
            long sum = all.stream().reduce(0L, (one, other) -> Math.min(one + other, Long.MAX_VALUE / 2));
            if (!isRounded(sum, 100 * ONE) && (cellsSayPercent || !isRounded(sum, ONE))) {
                throw new CommandException("nothing was sent, because the percentages of " + file + " add up to "
                        + UNIT.plain(sum).replaceFirst("\\.?0*$", "")
                        + "%, not 100%: correct them, or write plain numbers under 'weight'");
            }
        }
        return shares;
    }

    /** Each row may be off by less than half of the last digit that any of them has. */
    private boolean isRounded(long sum, long whole) {
        long step = ONE;
        for (long weight : all) {
            while (weight % step != 0) {
                step /= 10;
            }
        }
        long gap = Math.abs(sum - whole);
        return gap <= whole / PARTS_OF_THE_WHOLE
                && 2 * gap < step * all.stream().filter(weight -> weight > 0).count();
    }
}
