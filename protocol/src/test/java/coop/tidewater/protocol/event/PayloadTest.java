package coop.tidewater.protocol.event;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Signature;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PayloadTest {
    private static final Item SHORT = new Item(new byte[Signature.BYTES - 1]);

    @Test
    void anExcerptShowsOnlyWhatThePayloadHolds() {
        List<Item> items = IntStream.range(0, 11).mapToObj(PayloadTest::item).toList();
        Payload payload = Payload.of(items);

        for (int index = 0; index < items.size(); index++) {
            Excerpt excerpt = payload.excerpt(index);
            assertThat(excerpt.item()).isEqualTo(items.get(index));
            assertThat(excerpt.isOf(payload.hash())).isTrue();
            assertThat(new Excerpt(index, excerpt.leaves(), excerpt.path(), item(99)).isOf(payload.hash()))
                    .isFalse();
        }
    }

    @Test
    void shortItemsCostFewHashesAndAllAreBound() {
        Payload crumbs = Payload.of(Collections.nCopies(100_000, new Item(new byte[0])));
        Payload payload = Payload.of(List.of(item(0), SHORT, item(1), item(2)));

        assertThat(crumbs.excerpt(0).leaves()).isEqualTo(2);
        assertThat(payload.excerpt(1).isOf(payload.hash())).isTrue();
        assertThat(Payload.of(List.of(item(0), SHORT, item(1), item(3))).hash()).isNotEqualTo(payload.hash());
    }

    private static Item item(int mark) {
        var bytes = new byte[Signature.BYTES];
        bytes[0] = (byte) mark;
        return new Item(bytes);
    }
}
