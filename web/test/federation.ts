/** A whole network's secret keys in one place, so that tests can have anything certified, true or not. */
import { isDeepStrictEqual } from "node:util";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { type Action, actionId, type Operation, Post, SALT_BYTES, signAction } from "../src/actions.ts";
import {
  blockHash,
  type CertifiedHeader,
  type EpochChange,
  type EpochEdit,
  type Genesis,
  genesisHeader,
  type Header,
  idAfterVersion1,
  networkId,
  type Roster,
  rosterHash,
  type Seat,
  shareMessage,
  supermajority,
} from "../src/blocks.ts";
import { BLS_CIPHERSUITE, hash, labelledHash, SigningKey } from "../src/crypto.ts";
import { NO_LINES } from "../src/lines.ts";
import { Outcome } from "../src/outcome.ts";
import { type ArrayName, type StateProof, type Summary, stateRoot } from "../src/queries.ts";
import { Coop } from "../src/quotas.ts";
import { Payment, RECEIPT_FILE_LABEL, type Receipt, ReceiptFile } from "../src/receipts.ts";
import { sorts } from "../src/sorts.ts";
import { Account, Erasures, Governance, leafOfAccount, NumberPage, Space, Version1Run } from "../src/state.ts";
import { bytes, concat } from "../src/wire.ts";

export const SEED = new Uint8Array(32).fill(1);
export const KEY = new SigningKey(SEED);
export const TIME = 1_800_000_000_000n;
export const utf8 = (words: string) => new TextEncoder().encode(words);
export const upTo = (count: number) => [...Array(count).keys()];

const { G2, fields, shortSignatures } = bls12_381;
const secretOf = (id: bigint) => fields.Fr.create(bytesToNumberBE(labelledHash(`block key ${id}`)));

/** The change as a node sends it. */
export function editOf(ending: Roster, { last, next }: EpochChange): EpochEdit {
  const notIn = (roster: Roster) => (seat: Seat) => !roster.seats.some((other) => isDeepStrictEqual(other, seat));
  const vacated = ending.seats.filter(notIn(next)).map(({ id }) => id);
  return { last, version: next.version, vacated, seated: next.seats.filter(notIn(ending)) };
}

export function rosterOf(epoch: bigint, ids: number[], version = 2n): Roster {
  const seats = ids.map(BigInt).map((id) => ({
    id,
    nodeKey: new SigningKey(labelledHash(`node key ${id}`)).publicKey,
    blockKey: G2.Point.BASE.multiply(secretOf(id)).toBytes(),
    operatorKey: new SigningKey(labelledHash(`operator key ${id}`)).publicKey,
    address: `node${id}.example:9700`,
  }));
  return { epoch, version, seats };
}

/** RFC 6962's recursive definition, where the library has the iterative check. */
export function tree(leaves: Uint8Array[], index = 0): { root: Uint8Array; path: Uint8Array[] } {
  if (leaves.length === 1) return { root: hash(Uint8Array.of(0), ...leaves), path: [] };
  const split = 2 ** Math.ceil(Math.log2(leaves.length) - 1);
  const [left, right] = [tree(leaves.slice(0, split), index), tree(leaves.slice(split), index - split)];
  const path = index < split ? [...left.path, right.root] : [...right.path, left.root];
  return { root: hash(Uint8Array.of(1), left.root, right.root), path };
}

/** Three accounts that have used the numbers 2 to 4 (in a page) and 9, one space, and two posts of which the first is erased. */
/** The hash of August turns left at the root, where May is, and that of June turns right. */
const RUNS = [
  { payer: 1n, id: { name: "May", rows: 300n, root: SEED }, unpaid: Uint8Array.of(), left: 1n, right: 0n },
  { payer: 1n, id: { name: "August", rows: 300n, root: SEED }, unpaid: Uint8Array.of(2), left: 0n, right: 0n },
];

const member = (account: bigint) => concat(Uint8Array.of(sorts.members.tag), sorts.members.key.encode(account));
const pageOf = (level: number, ...items: Uint8Array[]) => concat(Uint8Array.of(level), ...items.map(bytes.encode));
const leafOf = (...accounts: bigint[]) =>
  pageOf(0, ...accounts.flatMap((account) => [member(account), sorts.members.value.encode("admin")]));
const linkTo = (page: Uint8Array, number: number) => concat(Uint8Array.of(0, 0, 0, number), hash(page));
const [low, high] = [leafOf(0n, 2n), leafOf(300n)];

/** The pages of the space's tree. */
export const MEMBERS = {
  low,
  high,
  root: pageOf(1, new Uint8Array(), linkTo(low, 0), member(300n).slice(0, 2), linkTo(high, 1)),
};

export const SALT = new Uint8Array(SALT_BYTES).fill(5);
const bodyOf = (text: string) => concat(SALT, utf8(text));

function smallState(roster: Roster): Record<ArrayName, Uint8Array[]> {
  const used = {
    retiredBelow: 1n,
    stretches: [{ length: 6n, page: 0n, bytes: 3n }],
    ranges: [{ from: 9n, until: 10n }],
  };
  const nothing = { height: 0n, pages: 0n };
  const usage = { second: TIME / 1000n, memory: 24n, business: 300n, personal: 200n, failures: 0n, reserve: 0n };
  const limit = { bytes: 1_000_000n, refillPerHour: 3_600n };
  const budget = {
    weight: 3n,
    memory: 500_000n,
    business: limit,
    personal: limit,
    posts: 2_000_000n,
    history: 6_000_000n,
  };
  const unarchived = { posts: 200n, history: 300n, talliedPosts: 0n, talliedHistory: 100n };
  const account = {
    key: KEY.publicKey,
    coop: 0n,
    steward: false,
    frozen: false,
    used,
    roles: [
      { space: 0n, role: "admin" },
      { space: 1n, role: "invited", host: 2n },
    ],
    usage,
    lines: { position: 99n, head: SEED },
    extension: {
      otherKeys: [labelledHash("another device")],
      board: {
        areOfficers: false,
        trustees: [3n, 4n].map((guardian) => ({ account: guardian, key: labelledHash(`guardian ${guardian}`) })),
        quorum: 2n,
        delaySeconds: 60n,
      },
      votes: [{ voter: 0n, motion: { kind: "revoke", key: labelledHash("another device") }, laterKey: undefined }],
      pending: { vote: 0n, due: TIME + 60_000n },
      pause: { vote: 0n, left: 20_000n },
      mandates: [{ kind: "monthly", key: KEY.publicKey, name: "Rent", recipient: 2n, amount: 450n, nextMonth: 684n }],
    },
    wards: [3n, 300n],
    collected: { month: 683n, marks: [5n, 0xffffffn] },
  } as const;
  const post = { space: 0n, author: 0n, time: TIME };
  const operators = roster.seats.map(({ id }) => ({
    seatId: id,
    account: 3n + id,
    publicAddress: id ? "" : "https://a.example",
    movedTo: id ? "" : "b.example:9700",
  }));
  const council = {
    proposalCount: 0n,
    proposals: [],
    convictions: [],
    lastSuspensionTime: 0n,
    paymentsBusyUntilMicros: 0n,
    archives: {
      required: 3n,
      listed: [{ account: 1n, address: "https://archive.example.coop", attested: nothing, time: 0n }],
      released: nothing,
      waived: nothing,
      tallied: nothing,
    },
  };
  return {
    accounts: [10n, 20n, 2n ** 60n + 1n].map((balance) =>
      // The first is as version 1 wrote it.
      Account.encode({
        ...account,
        balance,
        salt: balance === 10n ? undefined : SALT,
        lines: balance === 10n ? NO_LINES : account.lines,
      }),
    ),
    spaces: [
      Space.encode({
        name: "Garden",
        open: true,
        members: 3n,
        admins: 3n,
        posts: 2n,
        newestPost: 1n,
        version1Listings: [{ account: 2n, moderator: 0n, isBan: true }],
        tree: { page: 2n, hash: hash(MEMBERS.root), numbers: 3n, spares: 0n },
      }),
    ],
    posts: [
      Post.encode({ ...post, previous: undefined, bodyHash: hash(bodyOf("The beans are sown")) }),
      Post.encode({ ...post, previous: 0n, bodyHash: hash(bodyOf("The beans are up")) }),
    ],
    governance: [Governance.encode({ roster, supply: 2n ** 60n + 31n, operators, ...council })],
    coops: [
      Coop.encode({ budget, usage, unarchived, heaviest: { account: 1n, quota: "personal", percent: 2n, time: TIME } }),
    ],
    numberPages: [NumberPage.encode([{ from: 2n, until: 5n }])],
    runs: RUNS.map(Version1Run.encode),
    erasures: [Erasures.encode(Uint8Array.of(0, 0))],
  };
}

const leavesOf = (array: string, records: Uint8Array[]) =>
  array === "accounts" ? records.map(leafOfAccount) : records;

export class Federation {
  readonly genesis: Genesis;
  readonly network: Uint8Array;
  readonly #state: ReturnType<typeof smallState>;
  readonly #summary: Summary;

  constructor(
    readonly roster: Roster,
    change = (state: ReturnType<typeof smallState>) => state,
  ) {
    this.#state = change(smallState(roster));
    const extents = Object.entries(this.#state).map(([name, records]) => [
      name,
      { count: BigInt(records.length), root: tree(leavesOf(name, records)).root },
    ]);
    this.#summary = { ...Object.fromEntries(extents), releasedVolumes: 0n };
    const discipline = { suspends: true, gatherMillis: 2_000n, intervalMillis: 60_000n };
    this.genesis = { name: "Vectors", roster, time: TIME, ...discipline, stateRoot: stateRoot(this.#summary) };
    this.network = networkId(this.genesis);
  }

  sign(operation: Operation, intention: Partial<Action> = {}): Promise<Action> {
    return signAction(this.network, KEY, { signer: 7n, number: 300n, expiry: TIME, operation, ...intention });
  }

  header(changes: Partial<Header> = {}): Header {
    return { ...genesisHeader(this.genesis), height: 4n, round: 3n, position: 100n, ...changes };
  }

  /** By default, the fewest that are enough sign, from the end of the roster, in the epoch that `handOver` begins. */
  certify(
    header: Header,
    roster = this.roster,
    indices = upTo(roster.seats.length).slice(-supermajority(roster.seats.length)),
    start: Header | undefined = roster.epoch > 0n ? this.#endBefore(roster) : undefined,
    id?: Uint8Array,
  ): CertifiedHeader {
    const secret = indices.reduce((sum, index) => fields.Fr.add(sum, secretOf(roster.seats[index]?.id ?? 0n)), 0n);
    const end = start ? blockHash(this.network, start) : this.network;
    const epochId = start && this.roster.version === 1n ? idAfterVersion1(this.network, end) : end;
    const message = shareMessage(roster, id ?? epochId, blockHash(this.network, header));
    const signature = shortSignatures.hash(message, BLS_CIPHERSUITE).multiply(secret).toBytes();
    const bytesOfBits = upTo((Math.max(...indices) >> 3) + 1);
    const signers = bytesOfBits.map((at) =>
      indices.reduce((bits, index) => (index >> 3 === at ? bits | (1 << (index & 7)) : bits), 0),
    );
    return { header, certificate: { signers: Uint8Array.from(signers), signature } };
  }

  handOver(next: Roster): EpochChange {
    return { last: this.certify(this.#endBefore(next)), next };
  }

  #endBefore(next: Roster): Header {
    return this.header({ height: 5n, round: 4n, nextRoster: rosterHash(next) });
  }

  /** The action is the last but one of a block that ends at position 10,000. */
  receipt(what: Action | Payment, outcome: Outcome, { roster = this.roster, actions = 7 } = {}): Receipt {
    const id = "kind" in what ? hash(Payment.encode(what)) : actionId(what);
    const leaves: Uint8Array[] = upTo(actions).map((index) => labelledHash(`another action ${index}`));
    leaves[actions - 2] = concat(id, Outcome.encode(outcome));
    const { root, path } = tree(leaves, actions - 2);
    const header = this.header({
      epoch: roster.epoch,
      height: 4n + 2n * roster.epoch,
      position: 10_000n,
      actionCount: BigInt(actions),
      actionsRoot: root,
    });
    return {
      inclusion: { actionId: id, position: 9_999n, outcome, path },
      block: this.certify(header, roster),
    };
  }

  file(what: Action | Payment, receipt: Receipt, changes: EpochChange[] = [], genesis = this.genesis): Uint8Array {
    const entry = "kind" in what ? { payment: what, receipt } : { action: what, receipt };
    return ReceiptFile.encode({ label: RECEIPT_FILE_LABEL, genesis, changes, entry });
  }

  proof(lookUps: [ArrayName, number][], body = ""): StateProof {
    const leaves = lookUps.map(([array, index]) => ({
      record: this.#state[array][index] as Uint8Array,
      path: tree(leavesOf(array, this.#state[array]), index).path,
    }));
    return { summary: this.#summary, leaves, body: body ? bodyOf(body) : new Uint8Array() };
  }
}
