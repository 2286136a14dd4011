/** The lines of a statement, and the hash chain over them (PROTOCOL.md, section 6). */
import { Hash } from "./crypto.ts";
import { type Codec, concat, varint } from "./wire.ts";

/** The end of the chain over an account's lines. Its position is that of the last, or 0 if there is none. */
export interface LineChain {
  readonly position: bigint;
  readonly head: Uint8Array;
}

export const NO_LINES: LineChain = { position: 0n, head: new Uint8Array(32) };

export const LineChain: Codec<LineChain> = {
  read(reader) {
    const position = varint.read(reader);
    return position === 0n ? NO_LINES : { position, head: Hash.read(reader) };
  },
  encode: ({ position, head }) => (position === 0n ? varint.encode(0n) : concat(varint.encode(position), head)),
};
