package coop.tidewater.cli.sheet;

import coop.tidewater.protocol.Unit;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A column that a kind of sheet has.
 *
 * @param headings its name, and then what else it may be called, as {@link #fold} gives them
 * @param doubtful patterns of headings that may or may not mean it, so that their column can be neither read nor left out
 * @param isMeasure its numbers may be labelled with anything, as a {@link Measure} is
 */
public record Column(
        List<String> headings, List<String> doubtful, boolean isRequired, boolean maySpanLines, boolean isMeasure) {
    public static Column required(String... headings) {
        return new Column(List.of(headings), List.of(), true, false, false);
    }

    public static Column optional(List<String> headings, List<String> doubtful) {
        return new Column(headings, doubtful, false, false, false);
    }

    public static Column ofLines(String name) {
        return new Column(List.of(name), List.of(), true, true, false);
    }

    /** A heading may end in one of the labels, as "Area (m2)" does. */
    static Column ofMeasures(List<String> headings, List<String> labels) {
        Stream<String> labelled = headings.stream()
                .flatMap(heading ->
                        labels.stream().flatMap(label -> Stream.of(heading + label, heading + "in" + label)));
        return new Column(Stream.concat(headings.stream(), labelled).toList(), List.of(), true, false, true);
    }

    /** For amounts, whose heading may also name the unit, as "Balance (EUR)" does. */
    public Column in(Unit unit) {
        Stream<String> labelled = headings.stream().map(heading -> heading + fold(unit.plural()));
        return new Column(
                Stream.concat(headings.stream(), labelled).toList(), doubtful, isRequired, maySpanLines, isMeasure);
    }

    /** For amounts that may be left out, so that those under the unit's name alone are not. */
    Column orPerhaps(Unit unit) {
        List<String> more = Stream.concat(
                        doubtful.stream(), Stream.of(fold(unit.plural())).filter(name -> !name.isEmpty()))
                .toList();
        return new Column(headings, more, isRequired, maySpanLines, isMeasure);
    }

    public String name() {
        return headings.getFirst();
    }

    /** "Account No." and "account_no" are one heading. */
    static String fold(String heading) {
        return Normalizer.normalize(heading, Normalizer.Form.NFKC)
                .toLowerCase(Locale.ROOT)
                .replaceAll("[^\\p{L}\\p{N}]", "");
    }

    /** A heading without a letter or digit, such as a currency's sign, is taken as it is written. */
    boolean mayBeMeantBy(String heading) {
        String folded = fold(heading);
        return doubtful.stream().anyMatch((folded.isEmpty() ? heading : folded)::matches);
    }

    /** Its own name goes before its other headings. */
    List<Integer> placesIn(List<String> folded) {
        List<String> meant = folded.contains(name()) ? List.of(name()) : headings;
        return IntStream.range(0, folded.size())
                .filter(place -> meant.contains(folded.get(place)))
                .boxed()
                .toList();
    }
}
