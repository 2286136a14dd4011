package coop.tidewater.ledger.execution;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.Collectors;

/** A certified block, whose body an idle processor may decode while the block before it is applied. Only the ledger's writer uses it. */
public final class BlockToReplay {
    /** Waking a thread would take longer than a shorter one does. */
    private static final int MIN_BYTES_TO_DECODE_AHEAD = 32 << 10;

    private final CertifiedHeader certified;
    private final ForkJoinTask<Optional<BlockBody>> decoding;
    private final boolean isLong;
    private boolean isBegun;

    public BlockToReplay(Block block) {
        this(block, List.of());
    }

    /** @param events need not be checked. Each post of the block gets its text from them, if they have it */
    public BlockToReplay(Block block, List<Event> events) {
        this.certified = block.certified();
        this.isLong = block.body().length >= MIN_BYTES_TO_DECODE_AHEAD;
        this.decoding = ForkJoinTask.adapt(() ->
                Optional.of(block).filter(Block::hasItsBody).map(BlockBody::of).map(body -> withTexts(body, events)));
    }

    /** An action's id covers the hash of its text, so no other text can pass for it. */
    private static BlockBody withTexts(BlockBody body, List<Event> events) {
        if (events.isEmpty()) {
            return body;
        }
        Set<Long> tags = body.entries().stream()
                .map(BlockBody.Entry::action)
                .filter(Action::lacksItsBody)
                .map(bare -> bare.toItem().tag())
                .collect(Collectors.toSet());
        Map<Hash, Action> whole = events.stream()
                .flatMap(event -> event.payload().items().stream())
                .filter(item -> tags.contains(item.tag()))
                .flatMap(item -> actionOf(item).stream())
                .filter(action -> !action.lacksItsBody())
                .collect(Collectors.toMap(Action::id, action -> action, (first, _) -> first));
        List<BlockBody.Entry> entries = body.entries().stream()
                .map(entry ->
                        new BlockBody.Entry(whole.getOrDefault(entry.action().id(), entry.action()), entry.outcome()))
                .toList();
        return new BlockBody(body.evidence(), entries, body.ruling(), body.holds());
    }

    private static Optional<Action> actionOf(Item item) {
        try {
            return Optional.of(Action.of(item.bytes()));
        } catch (MalformedException forged) {
            return Optional.empty();
        }
    }

    public BlockHeader header() {
        return certified.header();
    }

    public CertifiedHeader certified() {
        return certified;
    }

    /** Only for one whose turn is near, since it then takes five times the memory. */
    public void decodeAhead() {
        if (isLong && !isBegun) {
            isBegun = true;
            var _ = decoding.fork();
        }
    }

    BlockBody body() {
        return (isBegun ? decoding.join() : decoding.invoke())
                .orElseThrow(() -> new MalformedException("a block's body is not the one that its header names"));
    }
}
