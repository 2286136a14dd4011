package coop.tidewater.ledger.lines;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * The lines of some consecutive blocks. They follow from those blocks, and from the chain that each of their accounts had before them.
 * A node that has the lines {@linkplain #chainsIn tells} those chains, and one that skipped the blocks {@linkplain #writeFrom checks} them.
 */
public final class LineStretch {
    private record Part(BlockHeader block, BlockLines lines) {}

    /** @param chainsBefore by account. They are proved */
    public record Written(
            long afterPosition, BlockHeader lastBlock, List<LineLog> lines, SortedMap<Long, LineChain> chainsBefore) {}

    private final List<Part> parts;

    /** @param blocks at least one. Those without actions may be left out */
    public LineStretch(List<Block> blocks) {
        this.parts = blocks.stream()
                .map(block -> new Part(block.header(), BlockLines.of(block)))
                .toList();
    }

    private long afterPosition() {
        return parts.getFirst().block.firstPosition() - 1;
    }

    /** The accounts' chains before the first block, in order of account. Empty if the source lacks any of the lines. */
    public Optional<byte[]> chainsIn(LineSource source) {
        var chains = new TreeMap<Long, LineChain>();
        for (Part part : parts) {
            long position = part.block.firstPosition();
            Optional<SortedGroups> volume = source.volumeAt(position);
            for (long account : part.lines
                    .accounts()
                    .filter(each -> !chains.containsKey(each))
                    .toArray()) {
                Optional<LineGroup> group = volume.flatMap(groups -> groups.reaching(account, position));
                if (group.isEmpty()) {
                    return Optional.empty();
                }
                chains.put(account, group.get().page().through(position - 1).walk(_ -> {}));
            }
        }
        return Optional.of(new Encoder()
                .list(List.copyOf(chains.values()), LineChain::encode)
                .toBytes());
    }

    /**
     * Each link hashes the head before it, and the distance from that line. So only the true chains lead to the true ones.
     *
     * @param claimed anybody's word for what {@link #chainsIn} gives
     * @param provedAfter gives an account's chain after the last block
     * @throws MalformedException if the claim is false
     */
    public Written writeFrom(byte[] claimed, LongFunction<LineChain> provedAfter) {
        SortedMap<Long, LineChain> before = Decoder.whole(claimed, this::decodeChains);
        var chains = new TreeMap<>(before);
        var lines = new ArrayList<LineLog>();
        for (Part part : parts) {
            lines.add(part.lines.write((account, extend) ->
                    chains.put(account, extend.apply(Objects.requireNonNull(chains.get(account))))));
        }
        chains.forEach((account, chain) ->
                require(chain.equals(provedAfter.apply(account)), "the lines do not lead to an account's chain"));
        return new Written(afterPosition(), parts.getLast().block, lines, before);
    }

    private SortedMap<Long, LineChain> decodeChains(Decoder in) {
        long[] accounts = parts.stream()
                .flatMapToLong(part -> part.lines.accounts())
                .sorted()
                .distinct()
                .toArray();
        require(in.varint() == accounts.length, "not one chain for each account");
        var chains = new TreeMap<Long, LineChain>();
        for (long account : accounts) {
            LineChain chain = LineChain.decode(in);
            require(chain.position() <= afterPosition(), "a chain is not from before the blocks");
            chains.put(account, chain);
        }
        return chains;
    }
}
