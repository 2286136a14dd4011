package coop.tidewater.cli.sheet.workbook;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.IOUtils;
import org.apache.poi.openxml4j.exceptions.InvalidFormatException;
import org.apache.poi.openxml4j.opc.OPCPackage;
import org.apache.poi.openxml4j.opc.PackagePart;
import org.apache.poi.openxml4j.opc.PackageRelationship;
import org.apache.poi.openxml4j.opc.PackageRelationshipTypes;
import org.apache.poi.openxml4j.util.ZipFileZipEntrySource;
import org.apache.poi.util.ReplacingInputStream;
import org.apache.poi.xssf.usermodel.XSSFRelation;

/** The files inside a workbook's archive, within limits. */
final class Parts implements AutoCloseable {
    private static final long MAX_UNPACKED_BYTES = 256L << 20;

    /** Of a part that is parsed into a tree, which takes twenty times as much. */
    private static final long MAX_TREE_BYTES = 16L << 20;

    private static final int MAX_PARTS = 10_000;

    private final OPCPackage archive;
    private final boolean isStrict;

    Parts(Path file) throws IOException, InvalidFormatException {
        ZipFile zip = ZipFile.builder().setPath(file).get();
        try {
            requireSound(zip);
            archive = OPCPackage.open(new ZipFileZipEntrySource(zip));
        } catch (IOException | InvalidFormatException | RuntimeException e) {
            zip.close();
            throw e;
        }
        isStrict = archive.isStrictOoxmlFormat();
    }

    /** An archive may lie about its sizes, so each part is unpacked once to see. */
    private static void requireSound(ZipFile zip) throws IOException {
        List<ZipArchiveEntry> entries = Collections.list(zip.getEntries());
        if (entries.size() > MAX_PARTS) {
            throw new IOException("it has over " + MAX_PARTS + " parts");
        }
        requireAtMost(MAX_UNPACKED_BYTES, "it", entries);
        requireAtMost(
                MAX_TREE_BYTES,
                "its list of parts",
                entries.stream()
                        .filter(entry -> entry.getName().matches("(?is).*(\\.rels|\\[Content_Types]\\.xml)"))
                        .toList());
        for (ZipArchiveEntry entry : entries) {
            try (var bytes = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
                if (IOUtils.copyLarge(bytes, OutputStream.nullOutputStream(), 0, entry.getSize() + 1) != entry.getSize()
                        || bytes.getChecksum().getValue() != entry.getCrc()) {
                    throw new IOException(entry.getName() + " is damaged");
                }
            }
        }
    }

    private static void requireAtMost(long bytes, String what, List<ZipArchiveEntry> entries) throws IOException {
        if (entries.stream()
                        .mapToDouble(entry -> Math.abs((double) entry.getSize()))
                        .sum()
                > bytes) {
            throw new IOException(what + " unpacks to over " + (bytes >> 20) + " MB");
        }
    }

    PackagePart main() throws IOException {
        String type = isStrict ? PackageRelationshipTypes.STRICT_CORE_DOCUMENT : PackageRelationshipTypes.CORE_DOCUMENT;
        return archive.getPartsByRelationshipType(type).stream()
                .findFirst()
                .orElseThrow(() -> new IOException("it has no worksheets"));
    }

    /** @param kind the last word of the relationship's type, such as {@code styles} */
    static List<PackagePart> related(PackagePart from, String kind) throws InvalidFormatException {
        var found = new ArrayList<PackagePart>();
        for (PackageRelationship link : from.getRelationships()) {
            if (link.getRelationshipType().endsWith("/" + kind)) {
                found.add(from.getRelatedPart(link));
            }
        }
        return found;
    }

    InputStream openSmall(PackagePart part) throws IOException {
        if (part.getSize() > MAX_TREE_BYTES) {
            throw new IOException(part.getPartName() + " unpacks to over " + (MAX_TREE_BYTES >> 20) + " MB");
        }
        return open(part);
    }

    /** Excel's "Strict Open XML" differs in its namespaces, and the library knows only the usual ones. */
    InputStream open(PackagePart part) throws IOException {
        if (!isStrict) {
            return part.getInputStream();
        }
        var cells = new ReplacingInputStream(
                IOUtils.buffer(part.getInputStream()),
                "http://purl.oclc.org/ooxml/spreadsheetml/main",
                XSSFRelation.NS_SPREADSHEETML);
        return new ReplacingInputStream(
                cells,
                "http://purl.oclc.org/ooxml/officeDocument/relationships",
                PackageRelationshipTypes.CORE_PROPERTIES_ECMA376_NS);
    }

    @Override
    public void close() {
        archive.revert();
    }
}
