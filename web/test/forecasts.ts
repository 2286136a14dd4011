/** Random accounts and changes of access, for holding this library's forecasts against the ledger's own rule. */
import { type Board, type Extension, type Mandate, Motion, NO_BOARD, nameOf } from "../src/access.ts";
import { Operation } from "../src/actions.ts";
import { Key, markOf } from "../src/crypto.ts";
import { type AccessChange, forecastFrom } from "../src/forecast.ts";
import { Account } from "../src/state.ts";
import { decode, list, record, text, toHex, varint } from "../src/wire.ts";

/** 23:00 on 31 January 1970, when two months are open. */
const TIME = 2_674_800_000n;
const Case = record({ time: varint, accounts: list(Account), signer: varint, key: Key, change: Operation });
const PLAIN = decode(Account, new Uint8Array(46));

export function foreseen(encoded: Uint8Array): string {
  const { time, accounts, signer, key, change } = decode(Case, encoded);
  const found = forecastFrom((number) => accounts[Number(number)], time, signer, key, change as AccessChange);
  return [
    found.verdict,
    found.when,
    found.locked,
    found.due ?? found.goesOn?.due ?? "",
    found.goesOn ? toHex(Motion.encode(found.goesOn.motion)).slice(0, 4) : "",
    found.removedKeys.map(([first]) => first),
    found.removedTrustees,
    found.heldMandates.map(nameOf),
    found.inheritedMandates.map(nameOf),
    found.endedMandates.map(nameOf),
    found.newFirstKey?.[0] ?? "",
  ].join("; ");
}

let dice = 1;
function pick<T>(...options: readonly T[]): T {
  dice = (dice * 48_271) % 2_147_483_647;
  return options[dice % options.length] as T;
}

/** Account n may have the keys 10n and 10n + 1. It has given up 10n + 2. Account 0 may have 3 as well. */
const keyOf = (account: number, which: number) => new Uint8Array(32).fill(10 * account + which);

function anyBoard(): Board {
  const trustees = pick([1, 2], [1, 2, 3]).map((each) => ({
    account: BigInt(each),
    key: keyOf(each, pick(0, 0, 0, 1, 2)),
  }));
  const guardians = { areOfficers: false, trustees, quorum: 2n, delaySeconds: 60n };
  return pick(NO_BOARD, guardians, guardians, { ...guardians, areOfficers: true, delaySeconds: 0n });
}

const anyMandate = (): Mandate =>
  pick<Mandate>(
    {
      kind: "monthly",
      key: keyOf(0, pick(0, 1)),
      name: pick("Rent", "rent"),
      recipient: 1n,
      amount: 5n,
      nextMonth: pick(0n, 0n, 2n),
      held: pick(false, false, true),
    },
    {
      kind: "forRun",
      key: keyOf(0, pick(0, 1)),
      run: { name: pick("May", "MAY"), rows: 1n, root: keyOf(9, 9) },
      credits: 5n,
    },
  );

const anyChange = (): Motion =>
  pick<Motion>(
    { kind: "keepOnly", key: keyOf(0, pick(0, 2)) },
    { kind: "revoke", key: keyOf(pick(0, 1), 0) },
    { kind: "appoint", board: anyBoard() },
  );

function anyWard(favourite: Motion): Extension {
  const [otherKeys, board] = [pick([], [keyOf(0, 1)], [keyOf(0, 3), keyOf(0, 1)]), anyBoard()];
  const votes = [-1, ...otherKeys.map(() => -1), ...board.trustees.map(({ account }) => Number(account))].flatMap(
    (account, voter) => {
      const motion = pick<Motion | undefined>(
        undefined,
        undefined,
        undefined,
        favourite,
        favourite,
        pick<Motion>({ kind: "halt" }, anyChange()),
      );
      const mayStand = board.areOfficers ? account >= 0 : motion?.kind !== "grant";
      const laterKey = account < 0 ? undefined : pick(undefined, keyOf(account, 0));
      return motion && mayStand ? { voter: BigInt(voter), motion, laterKey } : [];
    },
  );
  const leader = votes[0]?.motion;
  const mayWait =
    !board.areOfficers && leader && leader.kind !== "halt" && (leader.kind !== "revoke" || otherKeys.length > 0);
  const delay = mayWait
    ? pick<object>({}, { pending: { vote: 0n, due: TIME + pick(0n, 9n, 9n) } }, { pause: { vote: 0n, left: 7n } })
    : {};
  return { otherKeys, board, votes, ...delay, mandates: pick([], [anyMandate()]) };
}

const anyOffer = (): Extension => ({
  otherKeys: [],
  board: NO_BOARD,
  votes: [{ voter: 0n, motion: { kind: "lapse" } }],
  pending: { vote: 0n, due: TIME + 9n },
  mandates: [],
});

function anyTrustee(account: number): Account {
  const two = { otherKeys: [keyOf(account, 1)], board: NO_BOARD, votes: [], mandates: [] };
  const votes = (motion: Motion) => [{ voter: 1n, motion }];
  const halted = { ...two, votes: votes({ kind: "halt" }) };
  const leaving = {
    ...two,
    votes: votes({ kind: "revoke", key: keyOf(account, 0) }),
    pending: { vote: 0n, due: TIME + 1n },
  };
  const extension = pick<Extension | undefined>(undefined, undefined, undefined, two, halted, leaving);
  return { ...PLAIN, key: keyOf(account, 0), ...(extension && { extension }) };
}

function anyCase(): Uint8Array {
  const grant = (): Motion => ({ kind: "grant", mandate: anyMandate() });
  const favourite = pick(anyChange(), anyChange(), grant());
  const motion = pick<Motion>(
    favourite,
    favourite,
    anyChange(),
    grant(),
    pick<Motion>({ kind: "halt" }, { kind: "withdraw" }, { kind: "cancel", name: "RENT" }),
  );
  const rent = (2n << 26n) | markOf(3, text.encode("rent"));
  const marks = [5n, 1n << 24n, rent, rent | (1n << 25n)];
  const collected = pick<object>({}, { collected: { month: pick(0n, 1n), marks: [pick(...marks)] } });
  const ward = {
    ...PLAIN,
    ...collected,
    key: keyOf(0, 0),
    frozen: pick(...Array(9).fill(false), true),
    extension: pick(...Array(30).fill(anyWard(favourite)), anyOffer()),
  };
  const newKey = {
    key: motion.kind === "keepOnly" ? motion.key : keyOf(0, pick(1, 2)),
    possession: new Uint8Array(64),
  };
  const vote: Operation =
    motion.kind === "keepOnly" ? { kind: "recover", account: 0n, newKey } : { kind: "vote", account: 0n, motion };
  const signer = pick(0, 0, 1, 2, 3);
  const change = pick<Operation>(...Array(6).fill(vote), { kind: pick("addKey", "rotateKey") as "addKey", newKey });
  return Case.encode({
    time: TIME,
    accounts: [ward, ...[1, 2, 3].map(anyTrustee)],
    signer: BigInt(signer),
    key: keyOf(signer, pick(0, 0, 1)),
    change,
  });
}

/** The first case for each result, apart from which keys, accounts and names it lists. */
export function forecastVectors() {
  const byShape = new Map<string, { name: string; given: string; result: string }>();
  for (let count = 0; count < 20_000; count++) {
    const given = anyCase();
    const result = foreseen(given);
    const shape = result
      .split("; ")
      .map((part, place) => (place < 4 ? part : part !== ""))
      .join();
    if (!byShape.has(shape)) byShape.set(shape, { name: `case ${count}`, given: toHex(given), result });
  }
  return [...byShape.values()];
}
