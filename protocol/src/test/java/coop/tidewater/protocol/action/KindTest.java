package coop.tidewater.protocol.action;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the compiler cannot ask of a new kind of operation. */
class KindTest {
    private static final List<Class<?>> RECORDS =
            recordsOf(Operation.class).distinct().toList();

    @Test
    void everyKindIsFoundByItsTag() throws IllegalAccessException {
        var stated = new ArrayList<Kind>();
        for (Class<?> record : RECORDS) {
            for (Field field : record.getDeclaredFields()) {
                if (field.getType() == Kind.class) {
                    stated.add((Kind) field.get(null));
                }
            }
        }
        assertThat(stated)
                .hasSameSizeAs(Operation.kinds())
                .allMatch(kind -> Kind.withTag(kind.tag()).equals(kind));
    }

    @Test
    void everyKindIsDocumentedAndKnownToTheTypeScriptLibrary() throws IOException {
        String document = Files.readString(Path.of("../docs/PROTOCOL.md"));
        String table = document.substring(document.indexOf("| Tag | Operation |"), document.indexOf("Change    ="));
        String library = Files.readString(Path.of("../web/src/actions.ts"));
        String codec = library.substring(library.indexOf("const WireOperation")).replaceAll("\\s", "");

        assertThat(Operation.kinds().stream().map(Kind::tag))
                .allMatch(tag -> table.contains("\n| " + tag + " |") && codec.contains(":[" + tag + ","));
    }

    @Test
    void everyNewKeyIsProvedAndEverySpaceFollowed() {
        assertThat(having(part -> part.getType() == NewKey.class))
                .isNotEmpty()
                .allMatch(Operation.WithNewKey.class::isAssignableFrom);
        assertThat(having(part -> part.getName().equals("space")))
                .isNotEmpty()
                .allMatch(Operation.InSpace.class::isAssignableFrom);
    }

    private static Stream<Class<?>> having(Predicate<RecordComponent> part) {
        return RECORDS.stream()
                .filter(record -> Stream.of(record.getRecordComponents()).anyMatch(part));
    }

    private static Stream<Class<?>> recordsOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses()).flatMap(KindTest::recordsOf);
    }
}
