/** Writes docs/vectors.json. Each result is stated here by hand, except for the ids of actions. */

import { readFileSync, writeFileSync } from "node:fs";
import { withdrawalOf } from "../src/access.ts";
import { Action, actionId, bare, type Operation } from "../src/actions.ts";
import {
  Anchor,
  type Certificate,
  EpochChange,
  EpochEdit,
  Genesis,
  genesisHeader,
  type Header,
} from "../src/blocks.ts";
import { paymentOf } from "../src/book.ts";
import { markOf } from "../src/claims.ts";
import { LineChain, LinePage, pageOf, walkPage } from "../src/lines.ts";
import { keyCode, provePossession } from "../src/new-key.ts";
import { commitmentOf } from "../src/opening.ts";
import { VERDICTS } from "../src/outcome.ts";
import { PaymentRun } from "../src/pay-run.ts";
import { type Query, Question, queries, StateProof } from "../src/queries.ts";
import type { Payment, Receipt } from "../src/receipts.ts";
import { sorts } from "../src/sorts.ts";
import { leafOfAccount } from "../src/state.ts";
import { bytes, concat, fromHex, MAX_VARINT, toHex } from "../src/wire.ts";
import { concerned } from "./concerns.ts";
import { editOf, Federation, KEY, MEMBERS, rosterOf, SALT, SEED, utf8 } from "./federation.ts";
import { forecastVectors } from "./forecasts.ts";
import { FALSE_PAGES, LINES, pageOfLines } from "./lines.ts";
import { sealedPostVectors, sealedRecordVectors } from "./sealed-posts.ts";

const SLATE = {
  treasury: 3n,
  board: {
    areOfficers: true,
    trustees: [
      { account: 7n, key: KEY.publicKey },
      { account: 9n, key: new Uint8Array(32) },
    ],
    quorum: 2n,
    delaySeconds: 0n,
  },
};
const REJECTED = "rejected";
const FILE = new URL("../../docs/vectors.json", import.meta.url);
const written = (section: string) =>
  JSON.parse(new RegExp(`"${section}": (\\[[^\\]]*\\])`).exec(readFileSync(FILE, "utf8"))?.[1] ?? "null");
const coops = new Federation(rosterOf(0n, [0, 2, 3, 7]));
const successors = rosterOf(1n, [2, 3, 7, 8, 9]);
const change = coops.handOver(successors);

const WAGES = new PaymentRun(
  "Lo\u0308hne",
  Array.from({ length: 515 }, (_, row) => ({
    recipient: BigInt(row + 1),
    amount: BigInt(2 * row + 2),
    reference: row % 2 ? `Nº ${row + 1}` : "",
  })),
);

const vector = (name: string, given: string | Uint8Array, result = REJECTED) => ({
  name,
  given: typeof given === "string" ? given : toHex(given),
  result,
});

async function actions() {
  const newKey = await provePossession(KEY);
  const envelope = { salt: new Uint8Array(16), text: new Uint8Array(40) };
  const swap = new PaymentRun("Swap", [
    { recipient: 9n, amount: 300n, reference: "Flour" },
    { recipient: 7n, amount: 40n },
  ]);
  const terms = { lastDay: 21_183n, arbiter: 3n };
  const schedule = {
    owner: 7n,
    run: swap.id,
    firstDay: 20_850n,
    lastDay: 20_860n,
    secret: 77n,
    legs: [{ payer: 7n, hold: terms }, { payer: 9n }],
  };
  const escrow = {
    name: "Swap",
    row: 0n,
    payer: 7n,
    recipient: 9n,
    amount: 300n,
    reference: "Flour",
    terms,
    secret: 77n,
  };
  const operations: Operation[] = [
    { kind: "transfer", recipient: 9n, amount: MAX_VARINT, reference: "Rent, flat 12 ✓" },
    { kind: "enrol", newKey },
    { kind: "offerAccount", newKey, lifeSeconds: 86_400n, account: 9n },
    {
      kind: "offerWithBalance",
      newKey,
      lifeSeconds: 86_400n,
      held: 0n,
      owed: 1_250n,
      creditLimit: 5_000n,
      reference: "brought forward",
    },
    { kind: "setCreditLimit", account: 9n, limit: 5_000n },
    { kind: "rotateKey", newKey: await provePossession(KEY, 7n) },
    { kind: "createSpace", name: "\uFEFFGärten 🌱", open: true },
    { kind: "invite", space: 2n, member: 9n },
    { kind: "join", space: 2n },
    { kind: "leave", space: 2n },
    { kind: "expel", space: 2n, member: 9n, bans: true },
    { kind: "setRole", space: 2n, member: 9n, role: "moderator" },
    { kind: "post", space: 2n, body: { salt: SALT, text: utf8("hello") } },
    { kind: "post", space: 2n, body: { salt: SALT, text: utf8("hello") }, seal: { purpose: "key group", turn: 300n } },
    { kind: "createClosedSpace", name: "Board", showsPast: true },
    {
      kind: "erase",
      post: 4n,
      proof: { record: { space: 2n, author: 7n, time: 1n, previous: 3n, bodyHash: SEED }, path: Array(8).fill(SEED) },
    },
    { kind: "appointSteward", newKey },
    { kind: "propose", change: { kind: "issue", recipient: 9n, amount: 500n } },
    { kind: "approve", proposal: 1n, change: { kind: "setFrozen", account: 9n, frozen: true } },
    { kind: "enact", proposal: 1n, change: { kind: "issue", recipient: 9n, amount: 300n } },
    WAGES.batch(2),
    { kind: "setPublicAddress", address: "https://ledger.example.coop:8700" },
    { kind: "withdrawApproval", proposal: 1n },
    { kind: "move", address: "node.example.coop:9700" },
    { kind: "dismissSteward", account: 9n },
    { kind: "setFrozen", account: 9n, frozen: true },
    { kind: "addKey", newKey: await provePossession(KEY, 7n) },
    {
      kind: "vote",
      account: 9n,
      motion: { kind: "grant", mandate: { kind: "forRun", key: KEY.publicKey, run: WAGES.id, credits: 500n } },
    },
    { kind: "recover", account: 9n, newKey: await provePossession(KEY, 9n) },
    { kind: "collect", payer: 9n, name: "Rent", recipient: 7n, amount: 450n },
    { kind: "collect", payer: 9n, name: "Rent", recipient: 7n, amount: 450n, month: 684n },
    { kind: "vote", account: 3n, motion: withdrawalOf({ kind: "halt" }) },
    { kind: "depart", account: 9n, coop: 3n },
    { kind: "drawRoll", space: 2n, roll: 4n, accounts: [7n, 9n, 300n], isLast: true },
    {
      kind: "openPoll",
      space: 2n,
      roll: 4n,
      question: { text: "Roof?", options: ["Tiles", "Slate", "Tin"], mostChoices: 2n },
      quorum: 3n,
      closes: 1_800_000_000_000n,
    },
    { kind: "castBallot", space: 2n, poll: 5n, roll: 4n, choices: [0n, 2n] },
    {
      kind: "castBallot",
      space: 2n,
      poll: 5n,
      roll: 4n,
      choices: [1n],
      replaces: Uint8Array.of(1, 2, 3, 4, 5, 6, 7, 8),
    },
    { kind: "callElection", space: 2n, roll: 4n, slate: SLATE },
    { kind: "seatBoard", space: 2n, poll: 6n, slate: SLATE },
    { kind: "clearPoll", space: 2n, number: 5n },
    {
      kind: "writeRecords",
      space: 2n,
      writes: [
        { kind: "expect", key: "prices", expected: 3n },
        { kind: "delete", key: "Küche/9", expected: 4n },
        {
          kind: "put",
          key: "hall/9",
          expected: 0n,
          value: Uint8Array.of(1, 2),
          expires: 1_800_000_000_000n,
          isShared: true,
        },
      ],
      fee: { recipient: 9n, amount: 20n },
      turn: 300n,
    },
    { kind: "adoptBylaws", treasury: 3n, bylaws: { space: 2n, roll: 4n, quorum: 3n, seconds: 600n } },
    {
      kind: "changeClaim",
      account: 7n,
      change: { deed: "forgive", party: 9n, name: "Rent", slot: 686n, amount: 50n, dueDay: 0n },
    },
    {
      kind: "changeRent",
      account: 7n,
      change: {
        deed: "accept",
        party: 9n,
        name: "Rent",
        amount: 600n,
        firstDay: 20_819n,
        lastDay: 21_183n,
        ceiling: 650n,
      },
    },
    {
      kind: "payFrom",
      treasury: 3n,
      recipient: 9n,
      amount: 450n,
      reference: "Invoice 7",
      made: 1_800_000_000n,
      left: 900n,
    },
    { kind: "payRequest", recipient: 9n, amount: 450n, reference: "Invoice 7", made: 1_800_000_000n },
    {
      kind: "sealedTransfer",
      amount: 25n,
      commitment: commitmentOf({ salt: envelope.salt, text: "Clinic" }),
      otherNames: [markOf("Rent")],
      recipient: 9n,
      body: envelope,
    },
    { kind: "shareReferences", account: 9n, body: envelope },
    paymentOf(7n, { kind: "invoice", creditor: 9n, name: "No. 7", debtor: undefined, secret: 5n }, 20n, 30n),
    paymentOf(3n, { kind: "refund", creditor: 9n, name: "No. 7" }, 0n, 5n),
    paymentOf(7n, { kind: "month", creditor: 9n, name: "Rent", month: 685n }, 0n, 450n),
    {
      ...paymentOf(7n, { kind: "request", creditor: 9n, name: "", amount: 12n, made: 1_800_000_000n }, 0n, 12n),
      searched: true,
    },
    { kind: "proposeSchedule", schedule, batch: swap.batch(0) },
    { kind: "approveSchedule", account: 9n, schedule, credits: 40n },
    { kind: "cancelSchedule", account: 9n, schedule },
    { kind: "sendSchedule", schedule, batch: swap.batch(0) },
    { kind: "settleEscrow", account: 3n, payout: { escrow, releases: true, amount: 100n } },
  ];
  const signed = await Promise.all(operations.map((operation) => coops.sign(operation)));
  const post = signed.find(({ operation }) => operation.kind === "post") as Action;
  const join = toHex(Action.encode(await coops.sign({ kind: "join", space: 2n })));
  const withOperation = (hex: string) => join.slice(0, -132) + hex + join.slice(-128);
  return [
    ...signed.map((action) =>
      vector(
        action.operation.kind +
          ("month" in action.operation ? " for a month" : "") +
          ("motion" in action.operation && "only" in action.operation.motion ? " to withdraw one" : "") +
          ("debt" in action.operation ? ` of kind ${action.operation.debt.kind}` : "") +
          ("replaces" in action.operation ? " in place of another" : "") +
          ("seal" in action.operation ? " with a seal" : ""),
        Action.encode(action),
        toHex(actionId(action)),
      ),
    ),
    vector("a post without its body", Action.encode(bare(post)), toHex(actionId(post))),
    vector("another version", `02${join.slice(2)}`),
    vector("a byte short", join.slice(0, -2)),
    vector("a byte over", `${join}00`),
    vector("an unknown operation", withOperation("7f02")),
    vector("a transfer of nothing", withOperation("01090000")),
    vector("a reference of 65 bytes", withOperation(`01090141${"78".repeat(65)}`)),
    vector("a part of a request", withOperation("66070309000c01000b00")),
    vector("a flag of 2", withOperation("04014102")),
    vector("a name that is not UTF-8", withOperation("0403eda08001")),
    vector("a name of 101 bytes", withOperation(`0465${"41".repeat(101)}01`)),
    vector("the role of being invited", withOperation("08020900")),
    vector(
      "a batch with a changed amount",
      toHex(Action.encode(await coops.sign(WAGES.batch(2)))).replace("83048608", "83048708"),
    ),
    vector("a vote for a key without its proof", withOperation(`1f0902${"11".repeat(32)}`)),
    vector("a lone guardian", withOperation(`1f0904000108${"11".repeat(32)}013c`)),
    vector("an empty post", withOperation(`09020001${toHex(SALT)}`)),
  ];
}

async function receiptFiles() {
  const action = await coops.sign({ kind: "transfer", recipient: 9n, amount: 25n });
  const larger = await coops.sign({ kind: "transfer", recipient: 9n, amount: 2500n });
  const done = { verdict: "done", created: undefined } as const;
  const good = coops.receipt(action, done);
  const refused = coops.receipt(action, { verdict: "insufficient funds", created: undefined });
  const later = coops.receipt(action, done, { roster: successors });
  const usurpers = rosterOf(1n, [20, 21, 22, 23]);
  const { header, certificate } = good.block;
  const included = (changes: Partial<Receipt["inclusion"]>, base = good) =>
    coops.file(action, { ...base, inclusion: { ...base.inclusion, ...changes } });
  const headed = (block: Receipt["block"]) => coops.file(action, { ...good, block });
  const paid = coops.receipt(WAGES.payment(7n, 300), done);
  const paymentFile = (payment: Payment) => coops.file(payment, paid);
  const certified = (changes: Partial<Certificate>) => headed({ header, certificate: { ...certificate, ...changes } });
  const otherEnd = { ...change, last: coops.certify({ ...change.last.header, eventsHash: SEED }) };
  const tooEarly = {
    ...later,
    block: coops.certify({ ...later.block.header, height: change.last.header.height }, successors),
  };
  const unnamed = { ...good, block: coops.certify(header, { ...coops.roster, version: 1n }) };

  const fallen = { ...successors, version: 1n };
  return [
    vector("done", coops.file(action, good), "position 9999: done"),
    vector("refused", coops.file(action, refused), "position 9999: insufficient funds"),
    vector("of the next epoch", coops.file(action, later, [change]), "position 9999: done"),
    vector("one payment of a run", paymentFile(WAGES.payment(7n, 300)), "position 9999: done"),
    vector("a payment of another row", paymentFile(WAGES.payment(7n, 301))),
    vector("another action", coops.file(larger, good)),
    vector("a refusal turned to done", included({ outcome: done }, refused)),
    vector("another position", included({ position: 9_998n })),
    vector("a position beyond the block", included({ position: 10_001n })),
    vector("a path with a hash to spare", included({ path: [...good.inclusion.path, header.previous] })),
    vector("another time", headed({ header: { ...header, time: header.time + 1n }, certificate })),
    vector("too few signers", headed(coops.certify(header, coops.roster, [0, 1]))),
    vector("a signer who did not sign", certified({ signers: Uint8Array.of(0b1111) })),
    vector("a signer beyond the roster", certified({ signers: Uint8Array.of(0b11110) })),
    vector("the identity as signature", certified({ signature: concat(Uint8Array.of(0xc0), new Uint8Array(47)) })),
    vector("a signature that is no point", certified({ signature: new Uint8Array(48).fill(0x9f) })),
    vector("another genesis", coops.file(action, good, [], { ...coops.genesis, name: "Other" })),
    vector("a missing change of epoch", coops.file(action, later)),
    vector("a change of epoch too many", coops.file(action, good, [change])),
    vector(
      "a roster that seated itself",
      coops.file(action, coops.receipt(action, done, { roster: usurpers }), [{ ...change, next: usurpers }]),
    ),
    vector("a byte over", concat(coops.file(action, good), Uint8Array.of(0))),
    vector("of another epoch with the same number and roster", coops.file(action, later, [otherEnd])),
    vector("from before its epoch began", coops.file(action, tooEarly, [change])),
    vector("signed without its epoch's identity", coops.file(action, unnamed)),
    vector(
      "of a version that has fallen",
      coops.file(action, coops.receipt(action, done, { roster: fallen }), [coops.handOver(fallen)]),
    ),
  ];
}

function answers() {
  const at = (changes: Partial<Header>) => coops.certify(coops.header(changes));
  const answer = (
    name: string,
    query: Query<unknown>,
    proof: StateProof,
    result?: string,
    anchor: Anchor = at({}),
    minPosition = 0,
  ) => ({
    ...vector(name, concat(StateProof.encode(proof), Anchor.encode(anchor)), result),
    query: toHex(Question.encode(query.question)),
    minPosition,
  });
  const [second, proof, balance] = [queries.account(1n), coops.proof([["accounts", 1]]), "balance 20, next number 10"];
  const card = { ...proof, leaves: proof.leaves.map((leaf) => ({ ...leaf, record: leafOfAccount(leaf.record) })) };
  const paged = coops.proof([
    ["accounts", 1],
    ["numberPages", 0],
  ]);
  const firstRun = coops.proof([["runs", 0]]);
  const words = "The beans are up";
  const { root, low, high } = MEMBERS;
  const inTree = (...pages: Uint8Array[]) => ({
    ...coops.proof([["spaces", 0]]),
    body: concat(...pages.map(bytes.encode)),
  });
  const membersFrom = (first: bigint, limit: number) => queries.entries(sorts.members, 0n, first, limit);
  return [
    answer("an account", second, proof, balance, at({}), 100),
    answer(
      "a balance beyond a double",
      queries.account(2n),
      coops.proof([["accounts", 2]]),
      "balance 1152921504606846977, next number 10",
    ),
    answer("a card", queries.card(1n), card, "of co-op 0"),
    answer("a card of version 1", queries.card(0n), coops.proof([["accounts", 0]]), "of co-op 0"),
    answer("a card in place of its account", second, card),
    answer("no such account", queries.account(3n), coops.proof([]), "none"),
    answer("a space", queries.space(0n), coops.proof([["spaces", 0]]), "Garden, 3 members"),
    answer(
      "the newest post",
      queries.newestPost(0n),
      coops.proof(
        [
          ["spaces", 0],
          ["posts", 1],
          ["erasures", 0],
        ],
        words,
      ),
      words,
    ),
    answer(
      "an erased post",
      queries.post(0n),
      coops.proof([
        ["posts", 0],
        ["erasures", 0],
      ]),
      "erased",
    ),
    answer("governance", queries.governance(), coops.proof([["governance", 0]]), "supply 1152921504606847007"),
    answer("a co-op", queries.coop(0n), coops.proof([["coops", 0]]), "weight 3, 24 of 500000 bytes"),
    answer("a used number", queries.isSpent(1n, 9n), proof, "spent"),
    answer("a used number in a page", queries.isSpent(1n, 4n), paged, "spent"),
    answer("a free number in a page", queries.isSpent(1n, 5n), paged, "free"),
    answer("a page left out", queries.isSpent(1n, 4n), proof),
    answer("a run that is finished", queries.run(1n, "May"), firstRun, "May, unpaid batches []"),
    answer(
      "a run below another",
      queries.run(1n, "August"),
      coops.proof([
        ["runs", 0],
        ["runs", 1],
      ]),
      "August, unpaid batches [1]",
    ),
    answer("an entry", queries.entry(sorts.members, 0n, 300n), inTree(root, high), "admin"),
    answer("no such entry", queries.entry(sorts.members, 0n, 1n), inTree(root, low), "none"),
    answer("an entry denied by another page", queries.entry(sorts.members, 0n, 300n), inTree(root, low)),
    answer("a list", membersFrom(1n, 9), inTree(root, low, high), "[2, 300], then none"),
    answer("a part of a list", membersFrom(0n, 1), inTree(root, low), "[0], then 2"),
    answer("a list cut short", membersFrom(1n, 9), inTree(root, low)),
    answer("a page to spare", membersFrom(0n, 1), inTree(root, low, high)),
    answer("no such run", queries.run(1n, "June"), firstRun, "none"),
    answer("a run denied", queries.run(1n, "August"), firstRun),
    answer("at the genesis", second, proof, balance, { header: genesisHeader(coops.genesis), certificate: undefined }),
    answer(
      "in the next epoch",
      second,
      proof,
      balance,
      coops.certify(coops.header({ epoch: 1n, height: 6n }), successors),
    ),
    answer("another account", second, coops.proof([["accounts", 2]])),
    answer("an account denied", second, coops.proof([])),
    answer(
      "a leaf to spare",
      second,
      coops.proof([
        ["accounts", 1],
        ["accounts", 2],
      ]),
    ),
    answer(
      "a changed post",
      queries.post(1n),
      coops.proof(
        [
          ["posts", 1],
          ["erasures", 0],
        ],
        "The beans are dead",
      ),
    ),
    answer(
      "an erased post restored",
      queries.post(0n),
      coops.proof(
        [
          ["posts", 0],
          ["erasures", 0],
        ],
        "The beans are sown",
      ),
    ),
    answer("an erasure held back", queries.post(0n), coops.proof([["posts", 0]], "The beans are sown")),
    answer(
      "a post called erased",
      queries.post(1n),
      coops.proof([
        ["posts", 1],
        ["erasures", 0],
      ]),
    ),
    answer(
      "an older post as the newest",
      queries.newestPost(0n),
      coops.proof([
        ["spaces", 0],
        ["posts", 0],
        ["erasures", 0],
      ]),
    ),
    answer("another state", second, proof, REJECTED, at({ stateRoot: SEED })),
    answer("below the position asked for", second, proof, REJECTED, at({}), 101),
    answer("without a certificate", second, proof, REJECTED, { header: coops.header(), certificate: undefined }),
    answer("by a roster whose epoch had ended", second, proof, REJECTED, at({ height: 6n })),
    answer("from the block whose place the end of its epoch has taken", second, proof, REJECTED, at({ height: 5n })),
  ];
}

const code = keyCode(await provePossession(KEY));
const walked = walkPage(pageOfLines(LINES));

const vectors = {
  network: toHex(coops.network),
  genesis: toHex(Genesis.encode(coops.genesis)),
  epochChange: toHex(EpochChange.encode(change)),
  epochEdit: toHex(EpochEdit.encode(editOf(coops.genesis.roster, change))),
  seed: toHex(SEED),
  verdicts: { ...VERDICTS },
  varints: [
    vector("zero", "00", "0"),
    vector("two bytes", "ac02", "300"),
    vector("the largest", "ffffffffffffffff7f", "9223372036854775807"),
    vector("padded", "8000"),
    vector("unfinished", "ac"),
    vector("ten bytes", "80808080808080808001"),
  ],
  accountNames: [
    vector("the first", "0-98", "0"),
    vector("an ordinary one", "1042-76", "1042"),
    vector("a check below ten", "30-08", "30"),
    vector("as a CSV file has it", "#30-08", "30"),
    vector("a check without its zero", "30-8"),
    vector("two digits swapped", "1024-76"),
    vector("no check", "1042"),
  ],
  paymentNames: [
    vector("capitals and spaces", " Wages,\u00a0 JANUARY\t", "wages,january"),
    vector("a space between digits", "Flat 1  12", "flat1 12"),
    vector("a sharp s", "Stra\u00dfe STRA\u1e9eE", "strassestrasse"),
    vector("an accent, in either form", "L\u00d6HNE Lo\u0308hne", "lo\u0308hnelo\u0308hne"),
    vector("Turkish", "K\u0130RA k\u0131ra", "kirakira"),
    vector("a final sigma", "ΜΙΣΘΟΣ μισθος", "μισθοσμισθοσ"),
    vector("Cyrillic", "АРЕНДА", "аренда"),
    vector("wide forms", "家賃\u3000Ａ１", "家賃a1"),
    vector("what cannot be seen", "\ufeffRe\u00adnt\u200b", "rent"),
    vector("signs", "$1 \\ 🌱", "$1\\🌱"),
  ],
  requestMarks: [
    vector("a request", "23090509496e766f696365203764", "71cbc79927263979"),
    vector("in another spelling, and later", "23090509494e564f494345203778", "71cbc79927263979"),
    vector("without a name", "2309050065", "3cfb9c6ed406c81c"),
    vector("without a name, and later", "2309050066", "ccbc4203f336d8d4"),
  ],
  forecasts: forecastVectors(),
  // Ciphertexts differ each time, so these are made only if the file has none.
  sealedPosts: written("sealedPosts") ?? (await sealedPostVectors(KEY)),
  sealedRecords: written("sealedRecords") ?? (await sealedRecordVectors(KEY)),
  keyCodes: [
    vector("a code", code, toHex(KEY.publicKey)),
    vector(
      "in capitals, over two lines",
      `${code.slice(0, 70)}\n${code.slice(70)}`.toUpperCase(),
      toHex(KEY.publicKey),
    ),
    vector("one wrong digit", (code.startsWith("0") ? "1" : "0") + code.slice(1)),
    vector("only the key", toHex(KEY.publicKey)),
  ],
  actions: (await actions()).map((action) =>
    action.result === REJECTED ? action : { ...action, concerns: concerned(fromHex(action.given)) },
  ),
  receiptFiles: await receiptFiles(),
  answers: answers(),
  chain: toHex(LineChain.encode(walked.end)),
  pages: [
    vector("all of the lines", LinePage.encode(pageOfLines(LINES)), "3: 50, 8: 0, 9: 10, 300: 0, 301: -25"),
    vector("the last two", LinePage.encode(pageOf(walked.lines.slice(0, 2))), "300: 0, 301: -25"),
    vector("none", LinePage.encode({ before: walked.end, lines: new Uint8Array() })),
    ...Object.entries(FALSE_PAGES).map(([name, page]) => vector(name, LinePage.encode(page))),
  ],
};
writeFileSync(FILE, `${JSON.stringify(vectors, undefined, 1)}\n`);
