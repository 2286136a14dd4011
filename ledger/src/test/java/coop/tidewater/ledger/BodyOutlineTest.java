package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.snapshot.BodyOutline;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BodyOutlineTest {
    private final Town town = new Town();
    private final Ledger donor = town.open();
    private final Item payment = town.action(1, new Operation.Transfer(9, 1)).toItem();
    private final Item post = town.action(3, Operation.Publish.unsalted(Town.COMMONS, new byte[400]))
            .toItem();
    private final Block block = blockOf(payment, post, payment);
    private final byte[] outline = BodyOutline.of(block.body());

    private Block blockOf(Item... items) {
        town.order(donor, 0, items);
        return donor.blocks(donor.applied().height(), 1).getFirst();
    }

    private List<Event> eventsOf(Item... items) {
        return List.of(town.event(donor.committee(), 0, 0, items));
    }

    private Optional<byte[]> fill(byte[] bytes, List<Event> events) {
        return BodyOutline.fill(new Block(block.certified(), bytes), events);
    }

    @Test
    void theEventsGiveTheActionsWhateverElseTheyHold() {
        assertThat(outline.length).isLessThanOrEqualTo(block.body().length / 8);
        assertThat(fill(outline, eventsOf(post, new Item(new byte[70]), payment, payment)))
                .contains(block.body());
    }

    @Test
    void itIsOfNoUseIfAnActionIsLackingOrAForgeryHasItsTag() {
        byte[] forged = payment.bytes().clone();
        forged[10] ^= 1;

        assertThat(fill(outline, eventsOf(post))).isEmpty();
        assertThat(fill(outline, eventsOf(new Item(forged), payment, post))).isEmpty();
    }

    @Test
    void noAlterationThrowsOrGivesAnotherBody() {
        List<Event> events = eventsOf(payment, post);
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] altered = Arrays.copyOf(outline, 1 + random.nextInt(2 * outline.length));
            altered[random.nextInt(altered.length)] = (byte) random.nextInt();

            fill(altered, events).ifPresent(body -> assertThat(body).isEqualTo(block.body()));
        }
    }
}
