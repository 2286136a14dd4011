package coop.tidewater.cli.sheet;

import static coop.tidewater.cli.sheet.XlsxLayout.attribute;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.dhatim.fastexcel.reader.Cell;

/** A workbook's formats. The library gives none for a text, and lets a table's or a condition's replace a cell's with the same id. */
final class XlsxFormats {
    private static final Pattern PADDING = Pattern.compile("[_*].|\\\\? |\" *\"|\\[[^]]*]");

    private final Map<Integer, String> byId = new HashMap<>();
    private final Set<String> stylesThatChangeTexts = new HashSet<>();
    private String list = "";
    private int styles;
    private boolean isUncalculated;

    XlsxFormats(Path file) throws IOException, XMLStreamException {
        try (var zip = new ZipFile(file.toFile())) {
            for (String part : zip.stream()
                    .map(ZipEntry::getName)
                    .filter(name -> name.matches("(?i)[^/]*/(styles|workbook)\\d*\\.xml"))
                    .toList()) {
                XlsxLayout.forEachElement(zip, part, this::note);
            }
        }
    }

    /** A program that cannot calculate stores 0 for each formula, and asks whoever opens the workbook to do it. */
    boolean isUncalculated() {
        return isUncalculated;
    }

    Set<String> stylesThatChangeTexts() {
        return stylesThatChangeTexts;
    }

    /** A workbook gives only the number of a built-in format. Each of those gets a code of its kind here. */
    String of(Cell cell) {
        int id = cell.getDataFormatId() == null ? 0 : cell.getDataFormatId();
        return byId.getOrDefault(
                id,
                switch (id) {
                    case 0, 49 -> "General";
                    case 1 -> "0";
                    case 9, 10 -> "0%";
                    case 18, 19, 20, 21, 32, 33, 45, 46, 47 -> "h:mm";
                    case 14, 15, 16, 17, 22, 27, 28, 29, 30, 31, 34, 35, 36, 50, 51, 52, 53, 54, 55, 56, 57, 58 ->
                        "d/m/yy";
                    default -> "0.00";
                });
    }

    private void note(XMLStreamReader element) {
        String name = element.getLocalName();
        if (name.matches("numFmts|cellStyleXfs|cellXfs|dxfs")) {
            list = name;
        } else if (name.equals("calcPr")) {
            isUncalculated = attribute(element, "fullCalcOnLoad").matches("1|true");
        } else if (name.equals("numFmt") && list.equals("numFmts")) {
            byId.put(idIn(element), attribute(element, "formatCode"));
        } else if (name.equals("xf") && list.equals("cellXfs")) {
            if (changesTexts(byId.getOrDefault(idIn(element), ""))) {
                stylesThatChangeTexts.add(String.valueOf(styles));
            }
            styles++;
        }
    }

    private static int idIn(XMLStreamReader element) {
        return Integer.parseInt("0" + attribute(element, "numFmtId"));
    }

    /** A format's last section is for texts, if it is the fourth or has their sign. */
    private static boolean changesTexts(String format) {
        String[] sections = PADDING.matcher(format).replaceAll("").split(";", -1);
        String last = sections[sections.length - 1];
        return (sections.length == 4 || last.contains("@")) && !last.matches("(?i)general|@");
    }
}
