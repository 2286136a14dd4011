package coop.tidewater.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.state.UsedNumbers.Use;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsedNumbersTest {
    private final PageList pages = new PageList();
    private UsedNumbers used = UsedNumbers.none();

    /** Numbers come from a window that moves up, so pages fill, split, empty of gaps and merge. */
    @ParameterizedTest
    @CsvSource({"30, 0", "30, 256", "3000, 256", "3000, 1", "3000, 4", "1000000000, 256", "1000000000, 3"})
    void agreesWithAPlainSetAndRetiresOnlyForWantOfAPage(int window, int maxPages) {
        var random = new Random(window);
        var plain = new TreeSet<Long>();
        boolean wantedAPage = false;
        for (int step = 0; step < 30_000 && plain.size() < 6000; step++) {
            long number = step / 5 + random.nextLong(window);
            Use use = used.use(number, pages::get);
            if (use != Use.RETIRED || !wantedAPage) {
                assertThat(use).isEqualTo(plain.contains(number) ? Use.USED : Use.FREE);
                assertThat(used.firstUsedFrom(number, pages::get).orElse(null)).isEqualTo(plain.ceiling(number));
            }
            if (use == Use.FREE) {
                boolean needsPage = used.needsPageFor(number, pages::get);
                int before = used.pageCount();
                used.add(number, pages, before < maxPages);
                plain.add(number);
                wantedAPage |= needsPage && before == maxPages;
                assertThat(used.pageCount() - before).isEqualTo(needsPage && before < maxPages ? 1 : 0);
                used = Decoder.whole(bytesOf(used), UsedNumbers::decode);
            }
        }
        assertThat(plain).noneMatch(number -> used.use(number, pages::get) == Use.FREE);
        assertThat(plain).allMatch(number -> number < used.next()).contains(used.next() - 1);
        assertThat(pages.all).hasSize(used.pageCount());
    }

    @Test
    void aGapOutlivesThirtyThousandHigherOnesAndIsThenRetiredNotUsed() {
        LongStream.range(0, 32_000).forEach(i -> add(2 * i + 1));
        assertThat(used.use(0, pages::get)).isEqualTo(Use.FREE);
        LongStream.range(32_000, 33_000).forEach(i -> add(2 * i + 1));
        assertThat(LongStream.of(0, 1, 65_000, 65_001).mapToObj(number -> used.use(number, pages::get)))
                .containsExactly(Use.RETIRED, Use.RETIRED, Use.FREE, Use.USED);
    }

    @Test
    void pagesWhoseGapsAreFilledAreUsedAgain() {
        for (long start = 0; start < 100_000; start += 2000) {
            LongStream.iterate(start + 1, i -> i + 2).limit(1000).forEach(this::add);
            LongStream.iterate(start, i -> i + 2).limit(1000).forEach(this::add);
        }
        assertThat(used.pageCount()).isLessThanOrEqualTo(9);
        assertThat(used.use(0, pages::get)).isEqualTo(Use.USED);
    }

    @Test
    void howeverScatteredTheNumbersNoRecordIsLargeAndNoActionWritesMuch() {
        new Random(1).longs(40_000, 0, 1L << 61).sorted().forEach(number -> {
            pages.bytesWritten = 0;
            add(number);
            assertThat(pages.bytesWritten).isLessThan(4 * NumberPage.FULL_BYTES);
        });
        assertThat(bytesOf(used).length).isLessThan(4096);
        assertThat(pages.all).hasSize(UsedNumbers.MAX_PAGES).allMatch(page -> page.bytes().length < 540);
    }

    private void add(long number) {
        used.add(number, pages, used.pageCount() < UsedNumbers.MAX_PAGES);
    }

    private static byte[] bytesOf(UsedNumbers numbers) {
        var out = new Encoder();
        numbers.encode(out);
        return out.toBytes();
    }

    private static final class PageList implements UsedNumbers.Pages {
        final List<NumberPage> all = new ArrayList<>();
        int bytesWritten;

        @Override
        public NumberPage get(long page) {
            return all.get((int) page);
        }

        @Override
        public void set(long page, NumberPage changed) {
            bytesWritten += changed.bytes().length;
            all.set((int) page, Decoder.whole(changed.bytes(), NumberPage::decode));
        }

        @Override
        public long add(NumberPage page) {
            all.add(page);
            return all.size() - 1L;
        }
    }
}
