package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/** Where a member stands in a space. */
public enum Role {
    INVITED(0),
    MEMBER(1),
    MODERATOR(2),
    ADMIN(3);

    private static final List<Role> BY_CODE = List.of(values());

    private final int code;

    Role(int code) {
        this.code = code;
    }

    public boolean isInSpace() {
        return this != INVITED;
    }

    public boolean moderates() {
        return this == MODERATOR || this == ADMIN;
    }

    int code() {
        return code;
    }

    static Role ofCode(int code) {
        return BY_CODE.get(code);
    }

    public static Role decode(Decoder in) {
        return ofCode(in.varint(ADMIN.code));
    }

    public void encode(Encoder out) {
        out.varint(code);
    }
}
