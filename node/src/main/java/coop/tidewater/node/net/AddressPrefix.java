package coop.tidewater.node.net;

import java.net.InetAddress;
import java.nio.ByteBuffer;

/** The /24 or /56 that an address is in: about as many addresses as one stranger can have for nothing. */
public record AddressPrefix(int addressBytes, long bits) {
    private static final int IPV4_BITS = 24;
    private static final int IPV6_BITS = 56;

    public static AddressPrefix of(InetAddress address) {
        ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
        return new AddressPrefix(
                bytes.capacity(),
                bytes.capacity() == Integer.BYTES
                        ? bytes.getInt() >>> (Integer.SIZE - IPV4_BITS)
                        : bytes.getLong() >>> (Long.SIZE - IPV6_BITS));
    }
}
