/** The records that a read can prove (PROTOCOL.md, section 6). */
import { Change, ROLES, type Role } from "./actions.ts";
import { Roster } from "./blocks.ts";
import { Hash, Key } from "./crypto.ts";
import {
  type Codec,
  concat,
  type Decoded,
  flag,
  list,
  mapped,
  optional,
  plusOne,
  record,
  text,
  varint,
} from "./wire.ts";

const stepPairs = list(record({ gap: varint, length: varint }));

export interface UsedNumbers {
  readonly retiredBelow: bigint;
  readonly ranges: readonly { readonly from: bigint; readonly until: bigint }[];
}

const Used: Codec<UsedNumbers> = {
  read(reader) {
    const retiredBelow = varint.read(reader);
    let until = retiredBelow;
    const ranges = stepPairs.read(reader).map(({ gap, length }) => {
      until += gap + length;
      return { from: until - length, until };
    });
    return { retiredBelow, ranges };
  },
  encode({ retiredBelow, ranges }) {
    const steps = ranges.map(({ from, until }, index) => ({
      gap: from - (ranges[index - 1]?.until ?? retiredBelow),
      length: until - from,
    }));
    return concat(varint.encode(retiredBelow), stepPairs.encode(steps));
  },
};

export const nextFreeNumber = (used: UsedNumbers) => used.ranges.at(-1)?.until ?? used.retiredBelow;

export const isUsedOrRetired = (used: UsedNumbers, number: bigint) =>
  number < used.retiredBelow || used.ranges.some(({ from, until }) => from <= number && number < until);

const Membership = mapped(
  varint,
  (packed) => ({ space: packed / 4n, role: ROLES[Number(packed % 4n)] as Role }),
  ({ space, role }) => 4n * space + BigInt(ROLES.indexOf(role)),
);

export const Account = record({
  key: Key,
  coop: varint,
  steward: flag,
  frozen: flag,
  balance: varint,
  used: Used,
  roles: list(Membership),
});
export type Account = Decoded<typeof Account>;

export const Space = record({
  name: text,
  open: flag,
  members: varint,
  admins: varint,
  posts: varint,
  newestPost: plusOne,
});
export type Space = Decoded<typeof Space>;

export const Post = record({
  space: varint,
  author: varint,
  time: varint,
  previous: plusOne,
  bodyHash: optional(Hash),
});

/** A post with its number and its body, which is missing once the post is erased. */
export type WholePost = Decoded<typeof Post> & { readonly number: bigint; readonly body: Uint8Array | undefined };

export const Governance = record({
  roster: Roster,
  supply: varint,
  operators: list(record({ seatId: varint, account: varint })),
  proposalCount: varint,
  proposals: list(
    record({ number: varint, proposerSeatId: varint, time: varint, change: Change, approvers: list(varint) }),
  ),
  convictions: list(record({ seatId: varint, nodeKey: Key, height: varint, time: varint })),
  lastSuspensionTime: varint,
});
export type Governance = Decoded<typeof Governance>;
