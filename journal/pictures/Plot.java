/**
 * Draws waits against something else: {@code java Plot.java NAME.tsv > NAME.svg}.
 *
 * <p>The table's first row is its title. The second names the horizontal axis and then each line. The others hold
 * numbers, with waits in milliseconds. A horizontal axis whose name ends in "(log)" is logarithmic, as the waits' always is.
 */
static final String[] COLOURS = {"#1f6fb2", "#c8452c", "#2e8b57", "#8a5cb8"};

record Axis(double low, double high, boolean isLogarithmic, int fromPixel, int toPixel) {
    long pixelOf(double value) {
        double share = isLogarithmic ? Math.log(value / low) / Math.log(high / low) : (value - low) / (high - low);
        return Math.round(fromPixel + share * (toPixel - fromPixel));
    }
}

void main(String[] arguments) throws IOException {
    List<String> rows = Files.readAllLines(Path.of(arguments[0]));
    String[] names = rows.get(1).split("\t");
    List<double[]> points = rows.stream()
            .skip(2)
            .map(row -> Arrays.stream(row.split("\t")).mapToDouble(Double::parseDouble).toArray())
            .toList();
    var waits = points.stream().flatMapToDouble(point -> Arrays.stream(point).skip(1)).summaryStatistics();
    var x = new Axis(points.getFirst()[0], points.getLast()[0], names[0].endsWith("(log)"), 75, 560);
    var y = new Axis(waits.getMin() / 1.5, waits.getMax() * 1.5, true, 280, 40);

    draw("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 660 330' font-family='sans-serif' font-size='12'>");
    draw("<rect width='660' height='330' fill='white'/>");
    draw("<text x='330' y='22' text-anchor='middle' font-size='14'>%s</text>", rows.getFirst());
    draw("<text x='320' y='320' text-anchor='middle'>%s</text>", names[0]);
    for (long decade = 1; decade < y.high; decade *= 10) {
        for (long millis : new long[] {decade, 2 * decade, 5 * decade}) {
            if (millis >= y.low && millis <= y.high) {
                draw("<path d='M%d %dH%d' stroke='#ddd'/>", x.fromPixel, y.pixelOf(millis), x.toPixel);
                draw("<text x='66' y='%d' text-anchor='end'>%,d ms</text>", y.pixelOf(millis) + 4, millis);
            }
        }
    }
    points.forEach(point -> draw("<text x='%d' y='298' text-anchor='middle'>%,.0f</text>", x.pixelOf(point[0]), point[0]));
    for (int line = 1; line < names.length; line++) {
        drawLine(points, line, names[line], x, y);
    }
    draw("</svg>");
}

void drawLine(List<double[]> points, int line, String name, Axis x, Axis y) {
    String colour = COLOURS[(line - 1) % COLOURS.length];
    var corners = new StringJoiner(" ");
    for (double[] point : points) {
        corners.add(x.pixelOf(point[0]) + "," + y.pixelOf(point[line]));
        draw("<circle cx='%d' cy='%d' r='3' fill='%s'/>", x.pixelOf(point[0]), y.pixelOf(point[line]), colour);
    }
    draw("<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>", corners, colour);
    draw("<text x='%d' y='%d' fill='%s'>%s</text>", x.toPixel + 8, y.pixelOf(points.getLast()[line]) + 4, colour, name);
}

void draw(String format, Object... values) {
    IO.println(String.format(Locale.US, format, values));
}
