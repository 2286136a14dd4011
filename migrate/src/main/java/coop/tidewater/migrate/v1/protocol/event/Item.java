package coop.tidewater.migrate.v1.protocol.event;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;

/** An encoded action or a {@link ForkProof}, as gossip sees it: bytes to be put in order. Only the ledger reads them. */
public record Item(byte[] bytes) implements Comparable<Item> {
    /** Room for a post of 16 KiB with its envelope. */
    public static final int MAX_BYTES = 17 * 1024;

    public static Item decode(Decoder in) {
        return new Item(in.bytes(MAX_BYTES));
    }

    public void encode(Encoder out) {
        out.bytes(bytes);
    }

    public int encodedBytes() {
        return Encoder.varintBytes(bytes.length) + bytes.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Item item && Arrays.equals(bytes, item.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** Keeps hash tables fast even when a sender makes hash codes collide. */
    @Override
    public int compareTo(Item other) {
        return Arrays.compare(bytes, other.bytes);
    }

    @Override
    public String toString() {
        return "Item[" + bytes.length + " bytes]";
    }
}
