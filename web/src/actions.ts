/** What members sign (PROTOCOL.md, section 3). */

import { Bylaws, Destination, Motion } from "./access.ts";
import { MAX_SEATS, Seat } from "./blocks.ts";
import { ClaimChange } from "./claims.ts";
import { BlsSignature, Hash, hash, included, Key, Path, Signature, type Signer } from "./crypto.ts";
import { Debt } from "./debt.ts";
import { NewKey } from "./new-key.ts";
import { Commitment, ReferenceText } from "./opening.ts";
import { BallotMark, Choices, PollQuestion, RollPart, Slate } from "./polls.ts";
import { Budget, Quota } from "./quotas.ts";
import { Fee, RecordWrites } from "./records.ts";
import { RentChange } from "./rent.ts";
import { Row } from "./row.ts";
import { Name, RunId } from "./run-id.ts";
import { Payout, payeeOf, payersOf, Schedule } from "./schedule.ts";
import {
  type Codec,
  choice,
  concat,
  type Decoded,
  equal,
  fixed,
  flag,
  list,
  mapped,
  octet,
  optional,
  plusOne,
  record,
  text,
  textOfUpTo,
  union,
  varint,
  where,
  whole,
} from "./wire.ts";

export const MAX_SPACE_NAME_BYTES = 100;
export const MAX_POST_BYTES = 16_384;
export { MAX_REFERENCE_BYTES } from "./opening.ts";
export const BATCH_ROWS = 256;
export const SALT_BYTES = 16;
export const PAGE_LEVELS = 8;
export const VOLUME_LEVELS = 18;
const Salt = fixed(SALT_BYTES);
const VERSION = 1;

export const ROLES = ["invited", "member", "moderator", "admin"] as const;
export type Role = (typeof ROLES)[number];

const amount = where(varint, (credits) => credits >= 1n, "an amount must be at least 1");
export const Reference = mapped(
  ReferenceText,
  (wire) => wire || undefined,
  (words) => words ?? "",
);
const candidate = { seat: Seat, possession: BlsSignature };

/** The blocks up to a height, and so many full pages of posts. */
export const Reach = record({ height: varint, pages: varint });

const singleChanges = {
  admit: [1, candidate],
  remove: [2, { seatId: varint }],
  replace: [3, candidate],
  issue: [4, { recipient: varint, amount }],
  setFrozen: [5, { account: varint, frozen: flag }],
  setBudget: [6, { coop: varint, budget: Budget }],
  scaleBudgets: [7, { quota: Quota, percent: varint }],
  setCeiling: [8, { coops: list(varint, MAX_SEATS), ceiling: varint }],
  upgrade: [30, { version: varint, deadline: varint }],
  setArchive: [20, { account: varint, address: text }],
  requireArchives: [21, { count: varint }],
  releaseHistory: [22, {}],
  releaseRescuedHistory: [23, { lastRestart: Hash }],
} as const;
const SingleChange = union(singleChanges);
export type SingleChange = Decoded<typeof SingleChange>;

export const Change = union({
  ...singleChanges,
  bundle: [40, { reason: textOfUpTo(500, "a reason", 0), parts: list(SingleChange, 64) }],
});
export type Change = Decoded<typeof Change>;

/** What a proposal consists of, in order. */
export const partsOf = (change: Change): readonly SingleChange[] =>
  change.kind === "bundle" ? change.parts : [change];

export const issueIn = (change: Change) => partsOf(change).find((part) => part.kind === "issue");

const spaceName = where(
  text,
  (name) => new TextEncoder().encode(name).length <= MAX_SPACE_NAME_BYTES,
  `a space's name may take at most ${MAX_SPACE_NAME_BYTES} bytes`,
);
const textBytes = where(
  varint,
  (length) => length >= 1n && length <= MAX_POST_BYTES,
  `a post must take 1 to ${MAX_POST_BYTES} bytes`,
);

/** A post travels with its salt and its text. It is signed, and kept in blocks, with only their hash, so that they can be erased. */
export type PostBody =
  { readonly salt: Uint8Array; readonly text: Uint8Array } | { readonly textBytes: bigint; readonly hash: Uint8Array };

const PostBody: Codec<PostBody> = {
  read(reader) {
    const length = textBytes.read(reader);
    return flag.read(reader)
      ? { salt: Salt.read(reader), text: fixed(Number(length)).read(reader) }
      : { textBytes: length, hash: Hash.read(reader) };
  },
  encode: (body) =>
    "text" in body
      ? concat(textBytes.encode(BigInt(body.text.length)), flag.encode(true), Salt.encode(body.salt), body.text)
      : concat(textBytes.encode(body.textBytes), flag.encode(false), Hash.encode(body.hash)),
};

/** What a post to a closed space tells the ledger of itself. `turn` is the space's, as the author read it. */
const Seal = record({ purpose: choice(["text", "key epoch", "key group", "key exchange"]), turn: varint });
export type Seal = Decoded<typeof Seal>;

const FIRST_MAILBOX = 2n ** 40n;
const MAX_ENVELOPE_BYTES = 2_048;
export const MAX_OTHER_NAMES = 64;
/** Added to a request's `made`: its signer has found no payment of it under version 1. */
export const SEARCHED = 1n << 51n;

/** An account, as the space that holds the envelopes of its sealed references. */
const Mailbox = mapped(
  where(varint, (space) => space >= FIRST_MAILBOX, "an envelope must go to an account's mailbox"),
  (space) => space - FIRST_MAILBOX,
  (account) => FIRST_MAILBOX + whole(account, "an account"),
);
const Envelope = where(
  PostBody,
  (body) => ("text" in body ? body.text.length : body.textBytes) <= MAX_ENVELOPE_BYTES,
  "a reference's envelope may take at most 2 KiB",
);

export const salted = (text: Uint8Array): PostBody => ({
  salt: crypto.getRandomValues(new Uint8Array(SALT_BYTES)),
  text,
});

export const Post = record({ space: varint, author: varint, time: varint, previous: plusOne, bodyHash: Hash });

/** Who wrote a post that nodes may have dropped. `queries.erasure` gives it. */
const Authorship = record({
  record: Post,
  path: where(
    Path,
    ({ length }) => length === PAGE_LEVELS || length === VOLUME_LEVELS,
    "an erasure's path leads to a page or a volume",
  ),
});

const publicAddress = where(
  text,
  (address) => address.length <= 100 && /^(https?:\/\/([a-z0-9.-]+|\[[0-9a-f:]+\])(:[0-9]{1,5})?)?$/.test(address),
  "a public address is like https://ledger.example.coop:8700, in lower case and with no path",
);
const plainMotion = where(Motion, ({ kind }) => kind !== "keepOnly", "a vote for a key must prove possession of it");
const invitationLife = where(
  varint,
  (seconds) => seconds >= 1n && seconds <= 90n * 86_400n,
  "an invitation must last from a second to 90 days",
);
const grantedRole = where(choice(ROLES), (role) => role !== "invited", "being invited is not a role to set");

export const Rows = list(Row, BATCH_ROWS);
export type { Row };

const batch = { run: RunId, index: varint, path: Path, rows: Rows };
const AnyBatch = record(batch);
export type Batch = Decoded<typeof AnyBatch>;
export const Batch = where(AnyBatch, isInItsRun, "a batch is not the one that its run has in that place");

const collection = { payer: varint, name: Name, recipient: varint, amount };

const WireOperation = union({
  transfer: [1, { recipient: varint, amount, reference: Reference }],
  sealedTransfer: [
    130,
    { amount, commitment: Commitment, otherNames: list(fixed(8), MAX_OTHER_NAMES), recipient: Mailbox, body: Envelope },
  ],
  shareReferences: [131, { account: Mailbox, body: PostBody }],
  enrol: [2, { newKey: NewKey }],
  offerAccount: [80, { newKey: NewKey, lifeSeconds: invitationLife, account: optional(varint) }],
  offerWithBalance: [
    111,
    {
      newKey: NewKey,
      lifeSeconds: invitationLife,
      held: varint,
      owed: varint,
      creditLimit: varint,
      reference: Reference,
    },
  ],
  setCreditLimit: [110, { account: varint, limit: varint }],
  rotateKey: [3, { newKey: NewKey }],
  createSpace: [4, { name: spaceName, open: flag }],
  createClosedSpace: [81, { name: spaceName, showsPast: flag }],
  invite: [5, { space: varint, member: varint }],
  join: [6, { space: varint }],
  leave: [7, { space: varint }],
  setRole: [8, { space: varint, member: varint, role: grantedRole }],
  post: [9, { space: varint, body: PostBody }],
  sealedPost: [82, { seal: Seal, space: varint, body: PostBody }],
  erase: [10, { post: varint, proof: optional(Authorship) }],
  appointSteward: [11, { newKey: NewKey }],
  propose: [12, { change: Change }],
  approve: [13, { proposal: varint, change: Change }],
  enact: [14, { proposal: varint, change: Change }],
  dismissSteward: [15, { account: varint }],
  setFrozen: [16, { account: varint, frozen: flag }],
  payBatch: [17, batch],
  setPublicAddress: [18, { address: publicAddress }],
  nameProxy: [112, { holder: varint, waitSeconds: varint }],
  rekey: [113, { ...candidate, byNodeKey: Signature, byBlockKey: BlsSignature }],
  setCard: [114, { name: textOfUpTo(100, "a name", 0), contact: textOfUpTo(100, "a contact", 0) }],
  withdrawApproval: [50, { proposal: varint }],
  move: [51, { address: text }],
  legacyAttest: [40, { held: Reach }],
  attest: [41, { epoch: record({ number: varint, hash: Hash }), held: Reach }],
  addKey: [30, { newKey: NewKey }],
  fence: [132, {}],
  nameReader: [90, { reader: varint, mayRead: flag }],
  vote: [31, { account: varint, motion: plainMotion }],
  recover: [32, { account: varint, newKey: NewKey }],
  collect: [33, collection],
  collectMonth: [36, { ...collection, month: varint }],
  payRequest: [35, { recipient: varint, amount, reference: Reference, made: varint }],
  payFrom: [60, { treasury: varint, recipient: varint, amount, reference: Reference, made: varint, left: varint }],
  payDebt: [102, { payer: varint, debt: Debt, paid: varint, amount, searched: flag }],
  changeClaim: [100, { account: varint, change: ClaimChange }],
  changeRent: [103, { account: varint, change: RentChange }],
  proposeSchedule: [104, { schedule: Schedule, batch: Batch }],
  approveSchedule: [105, { account: varint, schedule: Schedule, credits: amount }],
  cancelSchedule: [106, { account: varint, schedule: Schedule }],
  sendSchedule: [107, { schedule: Schedule, batch: Batch }],
  settleEscrow: [108, { account: varint, payout: Payout }],
  depart: [101, { account: varint, coop: Destination }],
  drawRoll: [120, { space: varint, roll: optional(varint), accounts: RollPart, isLast: flag }],
  openPoll: [121, { space: varint, roll: varint, question: PollQuestion, quorum: varint, closes: varint }],
  castBallot: [122, { space: varint, poll: varint, roll: varint, choices: Choices }],
  callElection: [123, { space: varint, roll: varint, slate: Slate }],
  seatBoard: [124, { space: varint, poll: varint, slate: Slate }],
  clearPoll: [125, { space: varint, number: varint }],
  adoptBylaws: [126, { treasury: varint, bylaws: optional(Bylaws) }],
  writeRecords: [127, { space: varint, writes: RecordWrites, fee: optional(Fee), turn: optional(varint) }],
  replaceBallot: [128, { space: varint, poll: varint, roll: varint, choices: Choices, replaces: BallotMark }],
  expel: [34, { space: varint, member: varint, bans: flag }],
});
type WireOperation = Decoded<typeof WireOperation>;

/** Without a `month`, it is for that of its block in UTC. */
type Collect = Extract<WireOperation, { kind: "collect" }> & { readonly month?: bigint };
/** `ClosedSpace.seal` makes one with a `seal`. */
type Publish = Extract<WireOperation, { kind: "post" }> & { readonly seal?: Seal };
/** Without `bans` it lifts a ban. With `keepsBan`, which needs version 3, it is refused for somebody who is banned. */
type Expel = Extract<WireOperation, { kind: "expel" }> & { readonly keepsBan?: boolean };
const KEEPS_BAN = 1n << 40n;
/** In its place, for the higher numbers that follow a rescue. */
const KEEPS_BAN_OF_LONG = 1n << 62n;
/** To replace a ballot, give its `mark`. That needs version 4. */
type CastBallot = Extract<WireOperation, { kind: "castBallot" }> & { readonly replaces?: Uint8Array };
export type Operation =
  | Exclude<
      WireOperation,
      { kind: "collect" | "collectMonth" | "post" | "sealedPost" | "expel" | "castBallot" | "replaceBallot" }
    >
  | CastBallot
  | Collect
  | Publish
  | Expel;

const AnyOperation = mapped<WireOperation, Operation>(
  WireOperation,
  (wire) => {
    if (wire.kind === "expel" && !wire.bans) {
      if (wire.member / KEEPS_BAN === 1n) return { ...wire, member: wire.member - KEEPS_BAN, keepsBan: true };
      if (wire.member >= KEEPS_BAN_OF_LONG + KEEPS_BAN)
        return { ...wire, member: wire.member - KEEPS_BAN_OF_LONG, keepsBan: true };
    }
    if (wire.kind === "replaceBallot") return { ...wire, kind: "castBallot" };
    if (wire.kind === "sealedPost") return { ...wire, kind: "post" };
    return wire.kind === "collectMonth" ? { ...wire, kind: "collect" } : wire;
  },
  (value) => {
    if (value.kind === "expel" && !value.bans && value.keepsBan)
      return { ...value, member: value.member + (value.member < KEEPS_BAN ? KEEPS_BAN : KEEPS_BAN_OF_LONG) };
    if (value.kind === "castBallot" && value.replaces)
      return { ...value, kind: "replaceBallot", replaces: value.replaces };
    if (value.kind === "post" && value.seal) return { ...value, kind: "sealedPost", seal: value.seal };
    return value.kind === "collect" && value.month !== undefined
      ? { ...value, kind: "collectMonth", month: value.month }
      : value;
  },
);

export type PayBatch = Operation & { kind: "payBatch" };

export type PayDebt = Operation & { kind: "payDebt" };

export const Operation = where(
  where(
    where(
      AnyOperation,
      fitsItsSchedule,
      "that batch or payer is not the schedule's, or a row is held for its own payer",
    ),
    (operation) => operation.kind !== "payBatch" || isInItsRun(operation),
    "a batch is not the one that its run has in that place",
  ),
  (operation) => operation.kind !== "payDebt" || isWholeIfARequest(operation),
  "a request is paid whole",
);

const isWholeIfARequest = ({ debt, paid, amount }: PayDebt) =>
  debt.kind !== "request" || (whole(paid) === 0n && whole(amount) === whole(debt.amount));

function fitsItsSchedule(operation: Operation): boolean {
  if (operation.kind === "approveSchedule") return payersOf(operation.schedule).includes(whole(operation.account));
  if (!("batch" in operation)) return true;
  const { schedule, batch } = operation;
  return (
    equal(RunId.encode(batch.run), RunId.encode(schedule.run)) &&
    schedule.legs.every(({ payer, hold }, place) => !hold || payer !== batch.rows[place]?.recipient)
  );
}

function isInItsRun({ run, index, path, rows }: Batch): boolean {
  const batches = BigInt(Math.ceil(Number(run.rows) / BATCH_ROWS));
  const isFull = rows.length === Math.min(BATCH_ROWS, Number(run.rows) - Number(index) * BATCH_ROWS);
  return isFull && included(Rows.encode(rows), index, batches, path, run.root);
}

/** What an operation pays into an account, if it succeeds. Issued credits do not come from its signer. */
export function creditOf(operation: Operation): { recipient: bigint; amount: bigint; isIssued: boolean } | undefined {
  if (operation.kind === "writeRecords") return operation.fee && { ...operation.fee, isIssued: false };
  if (operation.kind === "payDebt")
    return { recipient: operation.debt.creditor, amount: operation.amount, isIssued: false };
  if (operation.kind === "settleEscrow")
    return { recipient: payeeOf(operation.payout), amount: operation.payout.amount, isIssued: false };
  const paying = operation.kind === "enact" ? (issueIn(operation.change) ?? operation) : operation;
  if (
    paying.kind !== "transfer" &&
    paying.kind !== "sealedTransfer" &&
    paying.kind !== "payRequest" &&
    paying.kind !== "payFrom" &&
    paying.kind !== "issue" &&
    paying.kind !== "collect"
  )
    return undefined;
  return { recipient: paying.recipient, amount: paying.amount, isIssued: paying.kind === "issue" };
}

/** Which of a network's histories something is meant for: the first eight bytes of the hash of the restart that began it. */
const HistoryId = where(fixed(8), (mark) => mark.some((part) => part > 0), "the first history is named");

/** In place of `VERSION`, in an action that names a later history than the first. */
const AFTER_A_RESCUE = 4;

export interface Format {
  readonly version: number;
  readonly networkTag: Uint8Array;
  /** Absent until the network's first rescue under version 4. */
  readonly history?: Uint8Array;
}

/** Those fields, after the ones that every action begins with. */
function behindFormat<T extends object>(rest: Codec<T>): Codec<Format & T> {
  const Start = record({
    version: where(octet, (first) => first === VERSION || first === AFTER_A_RESCUE, "the action's version is unknown"),
    networkTag: fixed(4),
  });
  return {
    read(reader) {
      const start = Start.read(reader);
      return {
        ...start,
        ...(start.version === VERSION ? {} : { history: HistoryId.read(reader) }),
        ...rest.read(reader),
      };
    },
    encode: (action) =>
      concat(Start.encode(action), ...(action.history ? [HistoryId.encode(action.history)] : []), rest.encode(action)),
  };
}

const signedFields = {
  signer: varint,
  key: Key,
  number: where(varint, (number) => number < 2n ** 62n, "the action's number is too large"),
  expiry: varint,
  operation: Operation,
};
const Unsigned = behindFormat(record(signedFields));

export const Action = behindFormat(record({ ...signedFields, signature: Signature }));
export type Action = Decoded<typeof Action>;

export type Intention = Pick<Action, "signer" | "number" | "expiry" | "operation"> & {
  /** `verifier.history`. Without it, an action holds only in a network that was never rescued. */
  readonly history?: Uint8Array | undefined;
};

export async function signAction(
  network: Uint8Array,
  key: Signer,
  { history, ...intention }: Intention,
): Promise<Action> {
  const numbers = { signer: whole(intention.signer), number: whole(intention.number), expiry: whole(intention.expiry) };
  const format = history ? { version: AFTER_A_RESCUE, history } : { version: VERSION };
  const unsigned = { ...format, networkTag: network.slice(0, 4), key: key.publicKey, ...intention, ...numbers };
  const signature = await key.sign(concat(text.encode("commons/action/1"), network, Unsigned.encode(bare(unsigned))));
  return { ...unsigned, signature };
}

/** The action as it is signed and as blocks hold it: a post without its body. */
export function bare<A extends { readonly operation: Operation }>(action: A): A {
  const { operation } = action;
  if (!("body" in operation) || !("text" in operation.body)) return action;
  const { salt, text } = operation.body;
  return {
    ...action,
    operation: { ...operation, body: { textBytes: BigInt(text.length), hash: hash(concat(salt, text)) } },
  };
}

export const actionId = (action: Action) => hash(Action.encode(bare(action)));
