/** The records that a read can prove (PROTOCOL.md, section 6). */
import { Extension } from "./access.ts";
import { Change, type Post, Reach, ROLES, type Role } from "./actions.ts";
import { Roster } from "./blocks.ts";
import { Hash, hash, Key } from "./crypto.ts";
import { LineChain } from "./lines.ts";
import { Usage } from "./quotas.ts";

import { RunId } from "./run-id.ts";
import { TreeRoot } from "./tree.ts";
import { prove } from "./unproved.ts";
import {
  bytes,
  type Codec,
  concat,
  type Decoded,
  decode,
  equal,
  fixed,
  flag,
  hasBit,
  list,
  optional,
  plusOne,
  Reader,
  record,
  text,
  varint,
  where,
} from "./wire.ts";

const stepPairs = list(record({ gap: varint, length: varint }));
const stretches = list(record({ length: varint, page: varint, bytes: varint }));

type Ranges = readonly { readonly from: bigint; readonly until: bigint }[];

const rangesFrom = (base: bigint): Codec<Ranges> => ({
  read(reader) {
    let until = base;
    return stepPairs.read(reader).map(({ gap, length }) => {
      until += gap + length;
      return { from: until - length, until };
    });
  },
  encode: (ranges) =>
    stepPairs.encode(
      ranges.map(({ from, until }, index) => ({
        gap: from - (ranges[index - 1]?.until ?? base),
        length: until - from,
      })),
    ),
});

export const NumberPage = rangesFrom(0n);

/** The account holds only its highest `ranges`. Below them, each stretch of numbers has its ranges in a page. */
export interface UsedNumbers {
  readonly retiredBelow: bigint;
  readonly stretches: Decoded<typeof stretches>;
  readonly ranges: Ranges;
}

const endOfPages = (used: Omit<UsedNumbers, "ranges">) =>
  used.stretches.reduce((end, { length }) => end + length, used.retiredBelow);

const Used: Codec<UsedNumbers> = {
  read(reader) {
    const paged = { retiredBelow: varint.read(reader), stretches: stretches.read(reader) };
    return { ...paged, ranges: rangesFrom(endOfPages(paged)).read(reader) };
  },
  encode: (used) =>
    concat(
      varint.encode(used.retiredBelow),
      stretches.encode(used.stretches),
      rangesFrom(endOfPages(used)).encode(used.ranges),
    ),
};

export const nextFreeNumber = (used: UsedNumbers) => used.ranges.at(-1)?.until ?? endOfPages(used);

export function isUsedOrRetired(used: UsedNumbers, number: bigint, readPage: (page: bigint) => Ranges): boolean {
  if (number < used.retiredBelow) return true;
  let end = used.retiredBelow;
  const stretch = used.stretches.find(({ length }) => {
    end += length;
    return number < end;
  });
  return (stretch ? readPage(stretch.page) : used.ranges).some(({ from, until }) => from <= number && number < until);
}

/** An invitation names its `host`, who is charged for it. */
export const Membership: Codec<{ readonly space: bigint; readonly role: Role; readonly host?: bigint }> = {
  read(reader) {
    const packed = varint.read(reader);
    const membership = { space: packed / 4n, role: ROLES[Number(packed % 4n)] as Role };
    return membership.role === "invited" ? { ...membership, host: varint.read(reader) } : membership;
  },
  encode({ space, role, host }) {
    const packed = varint.encode(4n * space + BigInt(ROLES.indexOf(role)));
    return host === undefined ? packed : concat(packed, varint.encode(host));
  },
};

const Card = record({ key: Key, coop: varint });
/** What can be proved of an account without showing the rest of it. Its extension names no trustee and no mandate, unless `queries.access` gave it. */
export interface AccountCard extends Decoded<typeof Card> {
  readonly steward: boolean;
  readonly frozen: boolean;
  readonly extension?: Extension;
}

/** No number begins so. An account of version 1 has its flags there. */
const [PLAIN, DETAILED] = [Uint8Array.of(0x80, 0), Uint8Array.of(0x81, 0)];
const Salt = fixed(16);
const Details = record({
  steward: flag,
  frozen: flag,
  extended: optional(record({ shown: Extension, ofAccess: Hash })),
});
const SaltedAccess = record({ salt: Salt, whole: Extension });

const takeDetails = (reader: Reader) =>
  reader.skips(PLAIN) ? new Uint8Array() : reader.skips(DETAILED) ? bytes.read(reader) : undefined;

/** With the body of `queries.access`, it has the whole extension. */
export function cardOfLeaf(leaf: Uint8Array, body?: Uint8Array): AccountCard {
  const reader = new Reader(leaf);
  const [head, details] = [Card.read(reader), takeDetails(reader)];
  const { extended, ...standing } = details?.length
    ? decode(Details, details)
    : { steward: false, frozen: false, extended: undefined };
  prove(
    !body || (extended ? equal(hash(body), extended.ofAccess) : body.length === 0),
    "body",
    "the access is not the account's",
  );
  if (!details) {
    const { key, coop, steward, frozen, extension } = decode(Account, leaf);
    return { key, coop, steward, frozen, ...(extension ? { extension } : {}) };
  }
  return {
    ...head,
    ...standing,
    ...(extended ? { extension: body ? decode(SaltedAccess, body).whole : extended.shown } : {}),
  };
}

/** What stands for an encoded account in its array's tree: its card, and the hash of the rest. One of version 1 stands for itself. */
export function leafOfAccount(account: Uint8Array): Uint8Array {
  const reader = new Reader(account);
  Card.read(reader);
  if (!takeDetails(reader)) return account;
  const rest = account.length - reader.remaining;
  return concat(account.subarray(0, rest), hash(account.subarray(rest)));
}

const AccountFlags = where(varint, (flags) => flags < 2048n, "an account has an unknown flag");
const AccountFields = record({
  balance: varint,
  used: Used,
  roles: list(Membership),
  usage: Usage,
  lines: LineChain,
});
const [STEWARD, FROZEN, EXTENDED, GUARDS, HAS_PAID_MONTHLY, HAS_CHANGED_KEY, HAS_MORE_ROLES] = [
  1n,
  2n,
  4n,
  8n,
  16n,
  32n,
  64n,
];
const HAS_TREE = 128n;
const HAS_CREDIT = 256n;
const [CREDITOR, CLOSED_ACCOUNT] = [512n, 1024n];
/** A payment may take the account so far below zero as `limit`. `backed` is what it takes of its co-op's ceiling. */
export const CreditLine = record({ limit: varint, backed: varint, steward: varint });
export type CreditLine = Decoded<typeof CreditLine>;
const KeyMark = fixed(8);
const Wards = list(varint);
const Collected = record({ month: varint, marks: list(varint) });

/** `key` is only its first. `accessOf` says who may act for it. */
export interface Account extends AccountCard, Decoded<typeof AccountFields> {
  readonly salt?: Uint8Array;
  /** The bytes that its card has beyond the key and the co-op. They follow from the other fields. */
  readonly details?: Uint8Array;
  /** The accounts on which it may still back a motion as a guardian. */
  readonly wards?: readonly bigint[];
  /** The standing payments that it has made, in the last month in which it made any. */
  readonly collected?: Decoded<typeof Collected>;
  /** Only in a bare record, whose tree has its other roles. `queries.account` gives them all. */
  readonly hasMoreRoles?: true;
  /** It has had a claim on somebody. */
  readonly isCreditor?: true;
  /** It can pay out what it has, and is paid only what it is owed. */
  readonly isClosed?: true;
  /** The first bytes of the key that opened it, once another has been its first. */
  readonly openedWith?: Uint8Array;
  /** Without one, its balance is never negative. */
  readonly creditLine?: CreditLine;
  readonly tree?: TreeRoot;
}

/** The most that it can pay, unless its co-op has left or is over its ceiling. */
export function spendable({ balance, creditLine }: Account): bigint {
  const most = balance + (creditLine?.limit ?? 0n);
  return most > 0n ? most : 0n;
}

export const Account: Codec<Account> = {
  read(reader) {
    const [card, details] = [Card.read(reader), takeDetails(reader)];
    const head = { ...card, ...(details?.length ? { details } : {}), ...(details ? { salt: Salt.read(reader) } : {}) };
    const flags = AccountFlags.read(reader);
    const openedWith = flags & HAS_CHANGED_KEY ? KeyMark.read(reader) : undefined;
    const creditLine = flags & HAS_CREDIT ? CreditLine.read(reader) : undefined;
    const fields = AccountFields.read(reader);
    return {
      ...head,
      steward: (flags & STEWARD) > 0n,
      frozen: (flags & FROZEN) > 0n,
      ...(openedWith ? { openedWith } : {}),
      ...fields,
      ...(creditLine ? { creditLine, balance: fields.balance - creditLine.backed } : {}),
      ...(flags & EXTENDED ? { extension: Extension.read(reader) } : {}),
      ...(flags & GUARDS ? { wards: Wards.read(reader) } : {}),
      ...(flags & HAS_PAID_MONTHLY ? { collected: Collected.read(reader) } : {}),
      ...(flags & HAS_MORE_ROLES ? { hasMoreRoles: true } : {}),
      ...(flags & CREDITOR ? { isCreditor: true } : {}),
      ...(flags & CLOSED_ACCOUNT ? { isClosed: true } : {}),
      ...(flags & HAS_TREE ? { tree: TreeRoot.read(reader) } : {}),
    };
  },
  encode({
    steward,
    frozen,
    openedWith,
    extension,
    wards,
    collected,
    hasMoreRoles,
    isCreditor,
    isClosed,
    tree,
    creditLine,
    ...fields
  }) {
    const flags =
      (steward ? STEWARD : 0n) |
      (frozen ? FROZEN : 0n) |
      (extension ? EXTENDED : 0n) |
      (wards ? GUARDS : 0n) |
      (collected ? HAS_PAID_MONTHLY : 0n) |
      (openedWith ? HAS_CHANGED_KEY : 0n) |
      (hasMoreRoles ? HAS_MORE_ROLES : 0n) |
      (creditLine ? HAS_CREDIT : 0n) |
      (isCreditor ? CREDITOR : 0n) |
      (isClosed ? CLOSED_ACCOUNT : 0n) |
      (tree ? HAS_TREE : 0n);
    return concat(
      Card.encode(fields),
      ...(fields.salt
        ? [...(fields.details ? [DETAILED, bytes.encode(fields.details)] : [PLAIN]), Salt.encode(fields.salt)]
        : []),
      AccountFlags.encode(flags),
      ...(openedWith ? [KeyMark.encode(openedWith)] : []),
      ...(creditLine ? [CreditLine.encode(creditLine)] : []),
      AccountFields.encode({ ...fields, balance: fields.balance + (creditLine?.backed ?? 0n) }),
      ...(extension ? [Extension.encode(extension)] : []),
      ...(wards ? [Wards.encode(wards)] : []),
      ...(collected ? [Collected.encode(collected)] : []),

      ...(tree ? [TreeRoot.encode(tree)] : []),
    );
  },
};

/** Version 1 kept all runs in one table, as a search tree. */
export const Version1Run = record({ payer: varint, id: RunId, unpaid: bytes, left: varint, right: varint });

/** A pay run that has begun. Each batch has a bit in `unpaid`, and one in `skipping` that says whether it left out a row. */
export const RunRecord = record({ payer: varint, id: RunId, unpaid: bytes, skipping: bytes });
export type RunRecord = Decoded<typeof RunRecord>;

/** A ban, or an invitation that the guest's account does not show. */
export const Listing = record({ account: varint, moderator: varint, isBan: flag });

const [IS_OPEN, SPACE_HAS_TREE, IS_CLOSED, HAS_ACTION] = [1n, 2n, 4n, 8n];
const SpaceHead = record({ name: text, flags: where(varint, (flags) => flags < 16n, "a space has an unknown flag") });
const Position = where(varint, (position) => position > 0n, "a space is padded");
const SpaceFields = record({
  members: varint,
  admins: varint,
  posts: varint,
  newestPost: plusOne,
  /** Empty in any later version: see `sorts.listings`. */
  version1Listings: list(Listing),
});

/** All that the ledger knows of a closed space's keys. There is no `keyEpoch` if the members have changed since the last. */
const Secrecy = record({ showsPast: flag, turn: varint, keyEpoch: plusOne, newestNote: plusOne });
export type Secrecy = Decoded<typeof Secrecy>;

/** The author of key notes. */
export const NOBODY = 1n << 40n;

export interface Space extends Decoded<typeof SpaceFields> {
  readonly name: string;
  readonly open: boolean;
  /** Only a closed space has it. */
  readonly secrecy?: Secrecy;
  /** The position of the last action that has created or changed it, if any has since version 4. */
  readonly newestAction?: bigint;
  readonly tree?: TreeRoot;
}

export const Space: Codec<Space> = {
  read(reader) {
    const { name, flags } = SpaceHead.read(reader);
    return {
      name,
      open: (flags & IS_OPEN) > 0n,
      ...SpaceFields.read(reader),
      ...(flags & SPACE_HAS_TREE ? { tree: TreeRoot.read(reader) } : {}),
      ...(flags & IS_CLOSED ? { secrecy: Secrecy.read(reader) } : {}),
      ...(flags & HAS_ACTION ? { newestAction: Position.read(reader) } : {}),
    };
  },
  encode: ({ name, open, tree, secrecy, newestAction, ...fields }) =>
    concat(
      SpaceHead.encode({
        name,
        flags:
          (open ? IS_OPEN : 0n) |
          (tree ? SPACE_HAS_TREE : 0n) |
          (secrecy ? IS_CLOSED : 0n) |
          (newestAction ? HAS_ACTION : 0n),
      }),
      SpaceFields.encode(fields),
      ...(tree ? [TreeRoot.encode(tree)] : []),
      ...(secrecy ? [Secrecy.encode(secrecy)] : []),
      ...(newestAction ? [Position.encode(newestAction)] : []),
    ),
};

export const POSTS_PER_ERASURES = 65_536n;
const BITMAP_BYTES = 8192;

/** Which of 65,536 posts are erased: their places, two bytes each, or else a bit for every one. */
export const Erasures = where(
  bytes,
  ({ length }) => length % 2 === 0 && length <= BITMAP_BYTES,
  "the erasures are malformed",
);

export function isErased(erasures: Uint8Array, post: bigint): boolean {
  const place = Number(post % POSTS_PER_ERASURES);
  if (erasures.length === BITMAP_BYTES) return hasBit(erasures, place);
  return erasures.some((high, at) => at % 2 === 0 && high === place >> 8 && erasures[at + 1] === (place & 0xff));
}

/** A post with its number and its text, which is missing once the post is erased. */
export type WholePost = Decoded<typeof Post> & { readonly number: bigint; readonly text: Uint8Array | undefined };

export const Proposal = record({
  number: varint,
  proposerSeatId: varint,
  time: varint,
  change: Change,
  approvers: list(varint),
});
export type Proposal = Decoded<typeof Proposal>;

export const Governance = record({
  roster: Roster,
  supply: varint,
  operators: list(record({ seatId: varint, account: varint, publicAddress: text, movedTo: text })),
  proposalCount: varint,
  /** Only those of one change and no reason. `queries.council` gives all. */
  proposals: list(Proposal),
  convictions: list(record({ seatId: varint, nodeKey: Key, height: varint, time: varint })),
  lastSuspensionTime: varint,
  paymentsBusyUntilMicros: varint,
  archives: record({
    // 3 stands for no vote, when more are required than can be lying. 0 is a vote for three.
    required: varint,
    listed: list(record({ account: varint, address: text, attested: Reach, time: varint })),
    released: Reach,
    waived: Reach,
    tallied: Reach,
  }),
});
export type Governance = Decoded<typeof Governance>;
