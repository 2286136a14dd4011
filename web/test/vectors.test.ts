/** The Java client passes the same file, in SharedVectorsTest. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Action, actionId, signAction } from "../src/actions.ts";
import { Anchor, applyEdit, EpochEdit, Genesis } from "../src/blocks.ts";
import { requestMark } from "../src/book.ts";
import {
  foldName,
  Malformed,
  Operation,
  parseAccountName,
  parseKeyCode,
  type Query,
  queries,
  type Range,
  SigningKey,
  sorts,
  Unproved,
  Verifier,
} from "../src/index.ts";
import { changeOf, LineChain, LinePage, openPage } from "../src/lines.ts";
import { VERDICTS } from "../src/outcome.ts";
import { Question, StateProof } from "../src/queries.ts";
import type { Coop } from "../src/quotas.ts";
import {
  type Account,
  type AccountCard,
  type Governance,
  nextFreeNumber,
  type RunRecord,
  type Space,
  type WholePost,
} from "../src/state.ts";
import { decode, fromHex, hasBit, record, toHex, varint } from "../src/wire.ts";
import { concerned } from "./concerns.ts";
import { Federation, rosterOf } from "./federation.ts";
import { foreseen } from "./forecasts.ts";
import { opened } from "./sealed-posts.ts";

interface Vector {
  readonly name: string;
  readonly given: string;
  readonly result: string;
  readonly query: string;
  readonly recordKey: string;
  readonly minPosition: number;
}

const vectors = JSON.parse(readFileSync(new URL("../../docs/vectors.json", import.meta.url), "utf8"));

function each(kind: string, check: (vector: Vector) => Promise<unknown>): void {
  for (const vector of vectors[kind] as Vector[]) {
    test(`${kind}: ${vector.name}`, async () => {
      const result = await check(vector).catch((error) => {
        if (error instanceof Malformed || error instanceof Unproved || error instanceof RangeError) return "rejected";
        throw error;
      });
      assert.equal(String(result), vector.result);
    });
  }
}

test("a filtered feed takes what a node sends", () => {
  for (const { name, given, concerns, result } of vectors.actions) {
    if (result !== "rejected") assert.equal(concerned(fromHex(given)), concerns, name);
  }
});

each("paymentNames", async ({ given }) => foldName(given));
each("requestMarks", async ({ given }) => {
  const request = decode(Operation, fromHex(given));
  assert(request.kind === "payRequest");
  return toHex(
    requestMark({ ...request, kind: "request", creditor: request.recipient, name: request.reference ?? "" }),
  );
});
each("forecasts", async ({ given }) => foreseen(fromHex(given)));
each("sealedRecords", ({ given, recordKey }) =>
  opened(new SigningKey(fromHex(vectors.seed)), fromHex(given), recordKey),
);
each("sealedPosts", ({ given }) => opened(new SigningKey(fromHex(vectors.seed)), fromHex(given)));
each("varints", async ({ given }) => decode(varint, fromHex(given)));
each("accountNames", async ({ given }) => parseAccountName(given));
each("keyCodes", async ({ given }) => toHex(parseKeyCode(given).key));
test("verdicts", () => assert.deepEqual({ ...VERDICTS }, vectors.verdicts));

each("actions", async ({ given }) => {
  const action = decode(Action, fromHex(given));
  const again = await signAction(fromHex(vectors.network), new SigningKey(fromHex(vectors.seed)), action);
  assert.equal(toHex(Action.encode(again)), given);
  return toHex(actionId(action));
});

each("receiptFiles", async ({ given }) => {
  const { inclusion } = (await Verifier.of(vectors.network).checkReceiptFile(fromHex(given))).receipt;
  return `position ${inclusion.position}: ${inclusion.outcome.verdict}`;
});

each("pages", async ({ given }) =>
  openPage(decode(LinePage, fromHex(given)), decode(LineChain, fromHex(vectors.chain)))
    .map(({ line }) => `${line.position}: ${changeOf(line)}`)
    .reverse()
    .join(", "),
);

type Found =
  | AccountCard
  | string
  | Range<bigint, unknown>
  | boolean
  | Coop
  | RunRecord
  | Account
  | Space
  | WholePost
  | Governance
  | undefined;

each("answers", async ({ given, query, minPosition }) => {
  const verifier = Verifier.of(vectors.network);
  await verifier.learnGenesis(decode(Genesis, fromHex(vectors.genesis)));
  await verifier.learnEpoch(applyEdit(verifier.roster(0n), decode(EpochEdit, fromHex(vectors.epochEdit))));
  const { proof, anchor } = decode(record({ proof: StateProof, anchor: Anchor }), fromHex(given));
  const question = decode(Question, fromHex(query));
  return summary(verifier.checkAnswer(queryOf(question), proof, anchor, BigInt(minPosition)).value);
});

function queryOf(question: Query<Found>["question"]): Query<Found> {
  if (question.kind === "governance" || question.kind === "council") return queries[question.kind]();
  if (question.kind === "number") return queries.isSpent(question.account, question.number);
  if (question.kind === "run") return queries.run(question.payer, question.name);
  if (question.kind === "postRecord") throw new Error("no vector asks for a post's record alone");
  const { members } = sorts;
  if (question.kind === "entry") return queries.entry(members, question.owner, decode(members.key, question.key));
  if (question.kind === "entries")
    return queries.entries(members, question.owner, decode(members.key, question.from), Number(question.limit));
  return queries[question.kind === "listedCard" ? "card" : question.kind](question.number);
}

function summary(value: Found): string {
  if (typeof value === "boolean") return value ? "spent" : "free";
  if (!value) return "none";
  if (typeof value === "string") return value;
  if ("entries" in value) return `[${value.entries.map(({ key }) => key).join(", ")}], then ${value.next ?? "none"}`;
  if ("budget" in value) return `weight ${value.budget.weight}, ${value.usage.memory} of ${value.budget.memory} bytes`;
  if ("unpaid" in value)
    return `${value.id.name}, unpaid batches [${[0, 1].filter((batch) => hasBit(value.unpaid, batch))}]`;
  if ("balance" in value) return `balance ${value.balance}, next number ${nextFreeNumber(value.used)}`;
  if ("coop" in value) return `of co-op ${value.coop}`;
  if ("name" in value) return `${value.name}, ${value.members} members`;
  if ("supply" in value) return `supply ${value.supply}`;
  return value.text ? new TextDecoder().decode(value.text) : "erased";
}

test("a verifier no longer believes the block whose place a restart has taken", async () => {
  const coops = new Federation(rosterOf(0n, [0, 1, 2, 3]));
  const verifier = new Verifier(coops.network);
  await verifier.learnGenesis(coops.genesis);
  const restart = coops.handOver(rosterOf(1n, [0, 1, 2, 3]));
  const givenUp = coops.certify(coops.header({ height: restart.last.header.height }));
  verifier.checkHeader(givenUp);
  await verifier.learnEpoch(restart);
  assert.throws(() => verifier.checkHeader(givenUp), /rescue/);
  verifier.checkHeader(restart.last);
});

test("a verifier says when the network has certified a version that it does not know", async () => {
  const coops = new Federation(rosterOf(0n, [0, 1, 2, 3]));
  const verifier = new Verifier(coops.network);
  await verifier.learnGenesis(coops.genesis);
  assert.equal(verifier.unknownVersion, undefined);
  await verifier.learnEpoch(coops.handOver({ ...rosterOf(1n, [0, 1, 2, 3]), version: 99n }));
  assert.equal(verifier.unknownVersion, 99n);
});
