package coop.tidewater.replica.verify;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.TestNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WastedItemsTest {
    private final WastedItems items = new WastedItems(new TestNode(4).roster, 1_000);

    @Test
    void aCreatorIsWastefulWhileManyOfItsItemsTakeNoPosition() {
        items.applied(3, 50_000, 10_000);

        assertThat(wastefulAt(0)).containsExactly(3);
        assertThat(wastefulAt(3_000)).isEmpty();
    }

    @Test
    void repeatsCountBeforeTheyAreApplied() {
        items.admitted(3, 10_000, 10_000);

        assertThat(wastefulAt(0)).containsExactly(3);
    }

    @Test
    void aBusyOneIsNot() {
        items.admitted(3, 100_000, 30_000);
        items.applied(3, 100_000, 70_000);

        assertThat(wastefulAt(0)).isEmpty();
    }

    @Test
    void evenIfThisLedgerOnlyReplaysBlocks() {
        items.admitted(3, 100_000, 30_000);

        assertThat(wastefulAt(0)).isEmpty();
    }

    @Test
    void norAreMoreThanCanBeLying() {
        IntStream.range(1, 4).forEach(creator -> items.applied(creator, creator * 50_000, 0));

        assertThat(wastefulAt(0)).containsExactly(3);
    }

    @Test
    void norOneThatRoundsNeed() {
        items.applied(3, 50_000, 10_000);

        items.review(0, creator -> creator != 1);

        assertThat(items.isWasteful(3)).isFalse();
    }

    @Test
    void aLiarGainsNothingIfAnotherFallsSilent() {
        var ofSeven = new WastedItems(new TestNode(7).roster, 1_000);
        ofSeven.applied(6, 50_000, 10_000);

        ofSeven.review(0, creator -> creator != 5);

        assertThat(ofSeven.isWasteful(6)).isTrue();
    }

    private IntStream wastefulAt(long millis) {
        items.review(millis, _ -> true);
        return IntStream.range(0, 4).filter(items::isWasteful);
    }
}
