/** What a client and a node say to each other (PROTOCOL.md, section 7). */
import { Anchor, EpochEdit, Genesis, Header } from "./blocks.ts";
import { Hash } from "./crypto.ts";
import { LineChain, LinePage } from "./lines.ts";
import { Question, StateProof } from "./queries.ts";
import { OverQuota } from "./quotas.ts";
import { Inclusion } from "./receipts.ts";
import { Pass } from "./visit.ts";
import { bytes, choice, concat, type Decoded, list, optional, record, text, union, varint } from "./wire.ts";

export const Request = union({
  submit: [1, { action: bytes }],
  receipt: [2, { id: Hash }],
  read: [3, { question: Question, minPosition: varint }],
  repeat: [7, { action: bytes }],
  receiptOfRow: [10, { payment: bytes }],
  lines: [20, { account: varint, end: LineChain, from: varint, count: varint }],
  accountSince: [21, { account: varint, time: varint }],
  entryAt: [22, { position: varint }],
  entryOf: [23, { signer: varint, number: varint }],
  headersAround: [24, { height: varint }],
});
export type Request = Decoded<typeof Request>;

export const TaggedRequest = record({ tag: varint, request: Request });

const PASS = 9;

/** Of encoded requests. A pass stands after a tag, and holds from there until the next. */
export function encodeBatch(asked: readonly { request: Uint8Array; pass: Pass | undefined }[]): Uint8Array {
  const parts: Uint8Array[] = [];
  let shown: Pass | undefined;
  for (const [tag, { request, pass }] of asked.entries()) {
    parts.push(varint.encode(BigInt(tag)));
    if (pass && pass !== shown) parts.push(Uint8Array.of(PASS), Pass.encode(pass));
    shown = pass ?? shown;
    parts.push(request);
  }
  return concat(...parts);
}

const FIRST_PROBLEMS = [
  "malformed",
  "too-large",
  "wrong-network",
  "bad-signature",
  "wrong-key",
  "expired",
  "already-used",
  "not-found",
  "too-many",
  "overloaded",
  "not-ready",
  "behind",
  "outcome-unknown",
  "frozen",
  "over-quota",
  "archived",
] as const;
/** No node sends the codes between. */
const LATER_PROBLEMS = { 18: "no-pass", 19: "forbidden" } as const;
export const PROBLEMS = [...FIRST_PROBLEMS, ...Object.values(LATER_PROBLEMS)];
export type ProblemName = (typeof PROBLEMS)[number];
const ProblemCode = choice<ProblemName>(Object.assign([...FIRST_PROBLEMS], LATER_PROBLEMS));

export const Reply = union({
  problem: [0, { name: ProblemCode, detail: text, overQuota: optional(OverQuota) }],
  receipt: [1, { inclusion: Inclusion }],
  closed: [2, { proof: StateProof }],
  value: [3, { proof: StateProof }],
  lines: [20, { page: LinePage }],
  entry: [21, { transaction: bytes, inclusion: Inclusion }],
  earlier: [22, {}],
  headers: [23, { headers: list(Header) }],
});
export type Reply = Decoded<typeof Reply>;

export const Frame = union({
  genesis: [1, { genesis: Genesis }],
  nextEpoch: [2, { edit: EpochEdit }],
  at: [3, { anchor: Anchor }],
  reply: [4, { tag: varint, reply: Reply }],
  taken: [5, { tag: varint }],
});
export type Frame = Decoded<typeof Frame>;
