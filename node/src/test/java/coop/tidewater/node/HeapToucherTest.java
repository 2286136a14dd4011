package coop.tidewater.node;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.tidewater.node.startup.HeapToucher;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HeapToucherTest {
    private static final long HEAP_BYTES = 4L << 30;

    @Test
    void itFindsAFixedHeapAndNoFileOfThatSize() {
        List<String> mappings = List.of(
                "500000000-600000000 rw-p 00000000 fe:00 812                              /var/lib/large",
                "6ff000000-700000000 rw-p 00000000 00:00 0 ",
                "700000000-7ffe00000 rw-p 00000000 00:00 0 ",
                "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0                  [vsyscall]");

        assertThat(HeapToucher.among(mappings, HEAP_BYTES)).contains(new HeapToucher(0x700000000L, 0x7ffe00000L));
    }

    @Test
    void aHeapThatIsMeantToGrowIsLeftAlone() {
        List<String> mappings =
                List.of("700000000-710000000 rw-p 00000000 00:00 0 ", "710000000-800000000 ---p 00000000 00:00 0 ");

        assertThat(HeapToucher.among(mappings, HEAP_BYTES)).isEmpty();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void touchingChangesNothing() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory = arena.allocate(5 << 20, 1 << 16).fill((byte) -1);

            assumeTrue(new HeapToucher(memory.address(), memory.address() + memory.byteSize()).touch(() -> true));

            assertThat(memory.toArray(JAVA_LONG)).containsOnly(-1L);
        }
    }
}
