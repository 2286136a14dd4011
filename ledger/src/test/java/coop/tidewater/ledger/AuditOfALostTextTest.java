package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Ranges;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditOfALostTextTest {
    private static final long LOST = Town.OLD_POSTS;

    private final Town town = new Town();
    private final MemoryStore disk = town.founded.copy();
    private final Ledger ledger =
            Ledger.open(town.genesis, disk, Runnable::run, new Cadence(16, 1 << 10, Post.PER_PAGE, 1 << 30));

    @Test
    void itPassesThoughTheSeatsGaveTheTextUpAfterTheLastCheckpoint() {
        order(List.of(Action.of(post().bareBytes())), List.of());
        order(IntStream.range(0, Post.PER_PAGE).mapToObj(_ -> post()).toList(), List.of());
        while (Town.holdsOfAll(ledger).stream().noneMatch(this::isOfItsPeriod)) {
            order(List.of(), Town.holdsOfAll(ledger));
        }
        var lacking = Hold.Claim.ofLost(Ranges.NONE.with(LOST), Hash.ZERO, false);
        order(
                List.of(),
                Town.holdsOfAll(ledger).stream()
                        .filter(this::isOfItsPeriod)
                        .map(hold -> new Hold(hold.seat(), hold.period(), hold.edition(), lacking))
                        .toList());
        order(List.of(post()), List.of());
        ledger.takeShortfall()
                .pieces()
                .forEach(id -> ledger.take(id, ledger.piece(id).orElseThrow()));
        ledger.sync();
        assertThat(Town.read(ledger, new Query.OfPost(LOST)).orElseThrow().isErased())
                .isTrue();

        assertThatCode(() -> Audit.of(Ledger.openAtCheckpoint(town.genesis, disk), Optional.empty(), (_, _) -> true))
                .doesNotThrowAnyException();
    }

    private Action post() {
        return town.action(1, Operation.Publish.of(Town.COMMONS, new byte[1]));
    }

    private boolean isOfItsPeriod(Hold hold) {
        return new LedgerView(ledger).periods().withPage(LOST / Post.PER_PAGE).orElse(-1) == hold.period();
    }

    private void order(List<Action> actions, List<Hold> holds) {
        var event = new CheckedEvent(Hash.ZERO, ledger.roster().epoch(), 0, actions, List.of(), holds);
        ledger.certify(Town.signed(
                ledger.committee(), town.apply(ledger, List.of(event)).header()));
    }
}
