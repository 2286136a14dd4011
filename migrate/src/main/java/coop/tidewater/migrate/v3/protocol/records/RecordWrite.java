package coop.tidewater.migrate.v3.protocol.records;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;

/** One step of an action on a space's records. The action is done only if every step's key has the version that it expects. */
public sealed interface RecordWrite {
    int MAX_TOGETHER = 8;
    int MAX_KEY_BYTES = 100;

    String key();

    /** Or {@link SpaceRecord#ABSENT}. */
    long expected();

    void encode(Encoder out);

    static RecordWrite decode(Decoder in) {
        int kind = in.octet();
        String key = in.text(MAX_KEY_BYTES);
        return switch (kind) {
            case 0 -> new Expect(key, in.varint());
            case 1 -> new Delete(key, in.varint());
            case 2 -> new Put(key, in.varint(), SpaceRecord.Content.decode(in));
            default -> throw new MalformedException("there is no write of kind " + kind);
        };
    }

    /** Changes nothing. */
    record Expect(String key, long expected) implements RecordWrite {
        @Override
        public void encode(Encoder out) {
            out.octet(0).text(key).varint(expected);
        }
    }

    record Delete(String key, long expected) implements RecordWrite {
        @Override
        public void encode(Encoder out) {
            out.octet(1).text(key).varint(expected);
        }
    }

    record Put(String key, long expected, SpaceRecord.Content content) implements RecordWrite {
        /** For good, and for its owner alone to change. */
        public Put(String key, long expected, byte[] value) {
            this(key, expected, new SpaceRecord.Content(value, SpaceRecord.Content.NEVER, false));
        }

        /** Its key, up to the last slash. */
        public String folder() {
            return key.substring(0, key.lastIndexOf('/') + 1);
        }

        @Override
        public void encode(Encoder out) {
            content.encode(out.octet(2).text(key).varint(expected));
        }
    }
}
