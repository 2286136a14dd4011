package coop.tidewater.client.closed;

import coop.tidewater.client.payments.Hpke;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;

/** The text of a post that carries keys. Any member can send one, so none is believed for being on the ledger. */
public sealed interface KeyNote {
    int SECRET_BYTES = 16;
    int WRAP_BYTES = SECRET_BYTES + Hpke.OVERHEAD_BYTES;
    int MAX_EXCHANGED_EPOCHS = 512;

    /** All that says whom the note is for. Its ciphertexts open only under this very head, so none can be moved to another note. */
    void encodeHead(Encoder out);

    void encodeRest(Encoder out);

    default byte[] bytes() {
        var out = new Encoder();
        encodeHead(out);
        encodeRest(out);
        return out.toBytes();
    }

    static KeyNote decode(Decoder in) {
        return switch (in.octet()) {
            case 1 ->
                new Group(
                        in.raw(Hpke.KEY_BYTES),
                        Holder.decode(in),
                        in.list(Group.MAX_DEVICES, Device::decode),
                        decodeWraps(in),
                        Signature.decode(in));
            case 2 ->
                new KeyEpoch(
                        in.raw(Hpke.KEY_BYTES),
                        Holder.decode(in),
                        in.list(KeyEpoch.MAX_GROUPS, GroupRef::decode),
                        in.list(KeyEpoch.MAX_PAST, Decoder::varint),
                        decodeWraps(in),
                        in.bytes(Post.MAX_TEXT_BYTES),
                        Signature.decode(in));
            case 3 -> new Ask(Holder.decode(in), in.list(MAX_EXCHANGED_EPOCHS, Decoder::varint));
            case 4 ->
                new Grant(
                        PublicKey.decode(in),
                        in.list(MAX_EXCHANGED_EPOCHS, Decoder::varint),
                        in.bytes(Post.MAX_TEXT_BYTES));
            default -> throw new MalformedException("a key note is of an unknown kind");
        };
    }

    private static List<byte[]> decodeWraps(Decoder in) {
        return in.list(Group.MAX_DEVICES, each -> each.raw(WRAP_BYTES));
    }

    private static void encodeEpochs(List<Long> epochs, Encoder out) {
        out.list(epochs, (epoch, into) -> into.varint(epoch));
    }

    /** An account and one of its keys. */
    record Holder(long account, PublicKey key) {
        Device device() {
            return new Device(account, new Decoder(key.bytes()).fixed64());
        }

        static Holder decode(Decoder in) {
            return new Holder(in.varint(), PublicKey.decode(in));
        }

        void encode(Encoder out) {
            key.encode(out.varint(account));
        }
    }

    /** The same with only the key's first eight bytes. */
    record Device(long account, long mark) {
        static Device decode(Decoder in) {
            return new Device(in.varint(), in.fixed64());
        }

        void encode(Encoder out) {
            out.varint(account).fixed64(mark);
        }
    }

    /** A key pair whose secret is wrapped for others. Its maker knows that secret too, and so signs. */
    sealed interface Shared extends KeyNote {
        byte[] recipient();

        Holder maker();

        List<byte[]> wraps();

        Signature signature();
    }

    /** For the devices of consecutive members. Key epochs use it until one of those, or its maker, leaves. */
    record Group(byte[] recipient, Holder maker, List<Device> devices, List<byte[]> wraps, Signature signature)
            implements Shared {
        static final int MAX_DEVICES = 200;

        List<Long> accounts() {
            return devices.stream().map(Device::account).distinct().toList();
        }

        @Override
        public void encodeHead(Encoder out) {
            maker.encode(out.octet(1).raw(recipient));
            out.list(devices, Device::encode);
        }

        @Override
        public void encodeRest(Encoder out) {
            signature.encode(out.list(wraps, (wrap, into) -> into.raw(wrap)));
        }
    }

    /** @param first the lowest account in the group */
    record GroupRef(long first, long post, Device maker) {
        static GroupRef decode(Decoder in) {
            return new GroupRef(in.varint(), in.varint(), Device.decode(in));
        }

        void encode(Encoder out) {
            maker.encode(out.varint(first).varint(post));
        }
    }

    /**
     * The key that posts are sealed for, wrapped for each group. It is known by the number of its own post.
     *
     * @param past earlier key epochs, whose secrets are sealed for this one's key
     */
    record KeyEpoch(
            byte[] recipient,
            Holder maker,
            List<GroupRef> groups,
            List<Long> past,
            List<byte[]> wraps,
            byte[] pastSecrets,
            Signature signature)
            implements Shared {
        static final int MAX_GROUPS = 176;
        static final int MAX_PAST = 16;

        /** Of the only group that may have that account, or -1. */
        int placeOf(long account) {
            return (int) groups.stream()
                            .takeWhile(group -> group.first() <= account)
                            .count()
                    - 1;
        }

        @Override
        public void encodeHead(Encoder out) {
            maker.encode(out.octet(2).raw(recipient));
            encodeEpochs(past, out.list(groups, GroupRef::encode));
        }

        @Override
        public void encodeRest(Encoder out) {
            signature.encode(out.list(wraps, (wrap, into) -> into.raw(wrap)).bytes(pastSecrets));
        }
    }

    /** A device lacks the secrets of these key epochs. */
    record Ask(Holder asker, List<Long> epochs) implements KeyNote {
        @Override
        public void encodeHead(Encoder out) {
            asker.encode(out.octet(3));
            encodeEpochs(epochs, out);
        }

        @Override
        public void encodeRest(Encoder out) {}
    }

    record Grant(PublicKey device, List<Long> epochs, byte[] secrets) implements KeyNote {
        @Override
        public void encodeHead(Encoder out) {
            device.encode(out.octet(4));
            encodeEpochs(epochs, out);
        }

        @Override
        public void encodeRest(Encoder out) {
            out.bytes(secrets);
        }
    }
}
