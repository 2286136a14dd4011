/** What a change of access will do, and when, if nobody else acts first. It knows nothing of quotas, nor of who is an operator. */
import {
  type Access,
  accessOf,
  carrying,
  firstKey,
  hasKey,
  isLocked,
  type Mandate,
  type Motion,
  mandateCalled,
  nameOf,
} from "./access.ts";
import type { Operation } from "./actions.ts";
import { isFor } from "./ballot.ts";
import { NEWEST_VERSION } from "./blocks.ts";
import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import type { Verdict } from "./outcome.ts";
import { queries } from "./queries.ts";
import { sorts } from "./sorts.ts";

import { asMoved, changeKeys, type Party, vote } from "./voter.ts";
import { equal } from "./wire.ts";

export type AccessChange = Extract<Operation, { kind: "vote" | "recover" | "addKey" | "rotateKey" }>;

export interface Forecast {
  /** `no vote` also if the action would take no position, since its key or its account is held back. */
  readonly verdict: Verdict;
  /** `needs votes`: not until others vote for it, or stop voting against it. */
  readonly when: "refused" | "at once" | "after delay" | "needs votes";
  /** The block time at which the delay ends. */
  readonly due: bigint | undefined;
  /** Whether the account is locked just after the action. */
  readonly locked: boolean;
  /** Another motion, which leads in spite of this action. */
  readonly goesOn: Access["pending"];
  /** This and the rest say what follows once the change takes effect. */
  readonly removedKeys: readonly Uint8Array[];
  readonly keptKeys: readonly Uint8Array[];
  /** The key that becomes the first of several, and so casts the account's votes as a guardian or an officer. */
  readonly newFirstKey: Uint8Array | undefined;
  /** All of them, if too few would be left to decide. */
  readonly removedTrustees: readonly bigint[];
  /** They will pay nothing until the owner confirms them. */
  readonly heldMandates: readonly Mandate[];
  /** A member's monthly payments that go on without the keys that granted them. A thief's may be among them. */
  readonly inheritedMandates: readonly Mandate[];
  readonly endedMandates: readonly Mandate[];
}

/** Reads the accounts that have a part in the change, and counts as the ledger will. */
export async function forecast(
  client: Client,
  signer: bigint,
  key: Uint8Array,
  change: AccessChange,
  trying: Trying = {},
): Promise<Forecast> {
  const ward = wardOf(signer, change);
  // Only an owner or an officer can grant, and they may read what has been collected.
  const isGrant = change.kind === "vote" && change.motion.kind === "grant";
  const [first] = await client.readNewest<Party["account"] | undefined>(
    [isGrant ? queries.account(ward) : queries.access(ward)],
    trying,
  );
  const boards = [
    first?.value && accessOf(first.value, first.time).board,
    change.kind === "vote" && change.motion.kind === "appoint" ? change.motion.board : undefined,
  ];
  const trustees = boards.flatMap((board) => board?.trustees.map(({ account }) => account) ?? []);
  const others = [...new Set([signer, ...trustees])].filter((number) => number !== ward);
  const readings = others.length > 0 ? await client.readNewest(others.map(queries.card), trying) : [];
  const accounts = (number: bigint) => (number === ward ? first : readings[others.indexOf(number)])?.value;
  const version = client.verifier.version ?? NEWEST_VERSION;
  const expected = forecastFrom(accounts, first?.time ?? 0n, signer, key, change, version);
  const [present, appointed] = boards;
  const dissolves = expected.verdict === "done" && present?.areOfficers && appointed?.areOfficers === false;
  if (!dissolves || version < 4n || !first?.value) return expected;
  const [constitution] = await client.readNewest([queries.entry(sorts.constitution, ward, true)], trying);
  return constitution?.value?.bylaws ? describe(version, accessOf(first.value, first.time), "bylaws stand") : expected;
}

/** The same, for accounts that are at hand. It knows nothing of bylaws. */
export function forecastFrom(
  accounts: (number: bigint) => Party["account"] | undefined,
  time: bigint,
  signer: bigint,
  key: Uint8Array,
  change: AccessChange,
  version = NEWEST_VERSION,
): Forecast {
  const party = (number: bigint): Party | undefined => {
    const account = accounts(number);
    if (!account) return undefined;
    const access = accessOf(account, time);
    if (version > 1n) return { number, account, access };
    // Only a halt locks a voter that is a treasury.
    const isOtherTreasury = number !== wardOf(signer, change) && access.board.areOfficers;
    const votes = isOtherTreasury ? access.votes.filter(isFor({ kind: "halt" })) : access.votes;
    return { number, account, access: inVersion1(access, { ...access, votes }) };
  };
  const [own, ward] = [party(signer), party(wardOf(signer, change))];
  if (!ward) return describe(version, accessOf({ key }, time), "no such account");
  if (!own) return describe(version, ward.access, "no vote");
  if (change.kind === "addKey" || change.kind === "rotateKey") {
    return describe(version, ward.access, changeKeys({ ...own, key }, change.newKey.key, change.kind === "rotateKey"));
  }
  const asked: Motion = change.kind === "vote" ? change.motion : { kind: "keepOnly", key: change.newKey.key };
  const motion = version === 1n ? asked : asMoved(ward.access, asked);
  const next = vote({ time, version, accessOf: (number) => party(number)?.access }, { ...own, key }, ward, motion);
  const waits = typeof next !== "string" && motion.kind !== "halt" && next.votes.some(isFor(motion));
  return describe(version, ward.access, next, motion, waits);
}

const wardOf = (signer: bigint, change: AccessChange) => ("account" in change ? change.account : signer);

/** There, a mandate ends with the key that granted it, and another spelling is another mandate. */
function inVersion1(before: Access, carried: Access, motion?: Motion): Access {
  if (motion?.kind === "grant") return { ...carried, mandates: [...before.mandates, motion.mandate] };
  if (motion?.kind === "cancel")
    return { ...carried, mandates: before.mandates.filter((each) => nameOf(each) !== motion.name) };
  return { ...carried, mandates: carried.mandates.filter(({ key }) => hasKey(carried, key)) };
}

function describe(version: bigint, before: Access, result: Access | Verdict, motion?: Motion, waits = false): Forecast {
  const waiting = waits ? motion : undefined;
  const [verdict, next] = typeof result === "string" ? [result, before] : (["done", result] as const);
  const carried = waiting ? carrying(next, waiting) : next;
  const finished = version === 1n && verdict === "done" ? inVersion1(before, carried, motion) : carried;
  const leads = waiting && next.pending && isFor(waiting)(next.pending);
  const trusteesOf = ({ board }: Access) => board.trustees.map(({ account }) => account);
  const removedKeys = before.keys.filter((each) => !hasKey(finished, each));
  const mayInherit = removedKeys.length > 0 && !finished.board.areOfficers;
  return {
    verdict,
    when: verdict !== "done" ? "refused" : leads ? "after delay" : waiting ? "needs votes" : "at once",
    due: leads ? next.pending?.due : undefined,
    // In version 1, only a halt locks a treasury.
    locked: version === 1n && next.board.areOfficers ? next.votes.some(isFor({ kind: "halt" })) : isLocked(next),
    goesOn: leads ? undefined : next.pending,
    removedKeys,
    keptKeys: finished.keys,
    newFirstKey:
      finished.keys.length > 1 && !equal(firstKey(finished), firstKey(before)) ? firstKey(finished) : undefined,
    removedTrustees: trusteesOf(before).filter((each) => !trusteesOf(finished).includes(each)),
    heldMandates: finished.mandates.filter(
      (each) => each.kind === "monthly" && each.held && !before.mandates.includes(each),
    ),
    inheritedMandates: finished.mandates.filter(
      (each) => mayInherit && each.kind === "monthly" && !each.held && !hasKey(finished, each.key),
    ),
    endedMandates: before.mandates.filter((each) => {
      const left = mandateCalled(finished, nameOf(each));
      return !left || mandateCalled(before, nameOf(left)) !== each;
    }),
  };
}
