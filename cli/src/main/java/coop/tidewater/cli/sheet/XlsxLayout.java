package coop.tidewater.cli.sheet;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.dhatim.fastexcel.reader.CellRangeAddress;

/** What the library that reads a worksheet's rows leaves out: hidden columns, merged cells, texts' formats, and which formulas give texts. */
final class XlsxLayout {
    private static final int MAX_COLUMNS = 1 << 14;

    private final XlsxFormats formats;
    private final Set<String> formattedTexts = new HashSet<>();
    private final BitSet hidden = new BitSet();
    private final Set<String> formulasOfText = new HashSet<>();

    /** By the column that has a range's value: its first and last row, counted from 0. */
    private final Map<Integer, TreeMap<Long, Long>> merged = new HashMap<>();

    /** @param id by which the workbook refers to the worksheet */
    XlsxLayout(Path file, String id, XlsxFormats formats) throws IOException, XMLStreamException {
        this.formats = formats;
        try (var zip = new ZipFile(file.toFile())) {
            String links = zip.stream()
                    .map(ZipEntry::getName)
                    .filter(name -> name.matches("(?i).*_rels/workbook[^/]*\\.rels"))
                    .findFirst()
                    .orElseThrow(() -> new IOException("it lists no worksheets"));
            var targets = new HashMap<String, String>();
            forEachElement(zip, links, link -> targets.put(attribute(link, "Id"), attribute(link, "Target")));
            String path = URI.create("/" + links)
                    .resolve("..")
                    .resolve(targets.getOrDefault(id, ""))
                    .getPath();
            forEachElement(zip, path.substring(1), this::note);
        }
    }

    boolean hides(int place) {
        return hidden.get(place);
    }

    boolean changesText(String address) {
        return formattedTexts.contains(address);
    }

    boolean givesText(String address) {
        return formulasOfText.contains(address);
    }

    boolean joinsTheRowAbove(long line, int place) {
        Map.Entry<Long, Long> range =
                merged.getOrDefault(place, new TreeMap<>()).lowerEntry(line - 1);
        return range != null && line - 1 <= range.getValue();
    }

    private void note(XMLStreamReader element) {
        if (element.getLocalName().equals("c")
                && formats.stylesThatChangeTexts().contains(attribute(element, "s"))) {
            formattedTexts.add(attribute(element, "r"));
        }
        if (element.getLocalName().equals("col") && attribute(element, "hidden").matches("1|true")) {
            hidden.set(
                    Integer.parseInt(attribute(element, "min")) - 1,
                    Math.min(MAX_COLUMNS, Integer.parseInt(attribute(element, "max"))));
        } else if (element.getLocalName().equals("c") && attribute(element, "t").equals("str")) {
            formulasOfText.add(attribute(element, "r"));
        } else if (element.getLocalName().equals("mergeCell")) {
            var range = CellRangeAddress.valueOf(attribute(element, "ref"));
            merged.computeIfAbsent(range.getFirstColumn(), _ -> new TreeMap<>())
                    .put((long) range.getFirstRow(), (long) range.getLastRow());
        }
    }

    static String attribute(XMLStreamReader element, String name) {
        return Objects.requireNonNullElse(element.getAttributeValue(null, name), "");
    }

    static void forEachElement(ZipFile zip, String name, Consumer<XMLStreamReader> action)
            throws IOException, XMLStreamException {
        ZipEntry part = zip.stream()
                .filter(entry -> entry.getName().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new IOException(name + " is missing"));
        XMLInputFactory parsers = XMLInputFactory.newFactory();
        parsers.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        try (InputStream bytes = zip.getInputStream(part)) {
            XMLStreamReader xml = parsers.createXMLStreamReader(bytes);
            while (xml.hasNext()) {
                if (xml.next() == XMLStreamReader.START_ELEMENT) {
                    action.accept(xml);
                }
            }
        }
    }
}
