/** Sealing a transfer's reference, and passing old ones on. An `Outbox` seals by itself, and `statement` opens. */
import { accessOf, type KeyChange, openMonths } from "./access.ts";
import { MAX_OTHER_NAMES, type Operation, salted } from "./actions.ts";
import { KEPT_DAYS, markOf } from "./claims.ts";
import type { Client } from "./client.ts";
import { pairOfDevice } from "./closed/hpke.ts";
import { hasSettledName, settledNamesOf } from "./collected.ts";
import { duesAt } from "./dues.ts";
import type { Trying } from "./failover.ts";
import type { Member } from "./member.ts";
import { commitmentOf, MAX_OPENING_BYTES, Opening, sealedReferenceIn } from "./opening.ts";
import { foldName, isSameName } from "./payment-name.ts";
import { type Query, queries, type Reading } from "./queries.ts";
import type { Entry } from "./receipts.ts";
import { contextOf, isAddressedTo, sealEnvelope, secretOf } from "./reference-envelope.ts";
import { type Held, ReferenceReader, SECRETS_PER_SHARE, SharedSecrets, type Unsealed } from "./reference-reader.ts";
import type { Account } from "./state.ts";
import { rowsBefore } from "./statement.ts";
import { fromHex, MAX_VARINT, toHex } from "./wire.ts";

const DAY_MILLIS = 86_400_000n;
/** An invoice that was paid before version 4 has left the payer's lists, and only its line shows the name, under which the ledger refuses a repeat. */
const SEARCHED_LINES = 1_000;

/** A payment that is made must not wait out a stall. */
const FORWARD_READ_MILLIS = 3_000;

const NOT_ALL_GIVEN = "some references were given by no node";

type Transfer = Operation & { kind: "transfer" };

const newest = async <T>(client: Client, query: Query<T>, trying: Trying) =>
  (await client.readNewest([query], trying))[0] as Reading<T>;

/**
 * The marks of the names between these two, for a sealed transfer. Any that this misses only make the ledger refuse that. Nothing if the
 * reference is one of them: it must then stay plain, since the ledger counts a payment for a rent or an invoice only by that. A network
 * of version 1 can seal nothing.
 */
export async function otherNamesOf(
  { client, account }: Member,
  transfer: Transfer,
  trying: Trying = {},
): Promise<Uint8Array[] | undefined> {
  const recipient = BigInt(transfer.recipient);
  const { value: own, time } = await newest(client, queries.account(account), trying);
  if (!own || client.verifier.roster(client.verifier.epochId.number).version === 1n) return undefined;
  const dues = duesAt(client, account, recipient, trying);
  const names = own.tree || own.extension ? (await dues.rents.byIt()).map(({ rent }) => rent.name) : [];
  // In this order, an invoice that is accepted meanwhile is in one of the lists.
  if (own.tree) for (const { name } of [...(await dues.offered()), ...(await dues.owedBy())]) names.push(name);
  const ended = own.tree ? (await dues.paid()).filter(({ consent }) => consent !== "declined") : [];
  const endedNames = ended.filter(({ month }) => month === undefined || month >= (openMonths(time)[0] as bigint));
  if (endedNames.some(({ name }) => isSameName(name, transfer.reference ?? ""))) return undefined;
  // There is room for few names, so the ledger asks for an old invoice's only if this has its amount.
  for (const { name, day, amount } of endedNames)
    if (amount === BigInt(transfer.amount) || day + KEPT_DAYS >= time / DAY_MILLIS) names.push(name);
  try {
    let searched = 0;
    for await (const rows of rowsBefore(client, account, own, { ...trying, count: BigInt(SEARCHED_LINES) })) {
      for (const { flow, counterparty, reference } of rows.map(({ line }) => line))
        if (flow === "paid" && counterparty === recipient && reference && !sealedReferenceIn(reference))
          names.push(reference);
      searched += rows.length;
      if (searched >= SEARCHED_LINES) break;
    }
  } catch {
    // Old lines that no node gives must not stop a payment.
  }
  const byFolded = new Map(names.map((name) => [foldName(name), name]));
  if (byFolded.has(foldName(transfer.reference ?? ""))) return undefined;
  // A rent that was forgiven and has ended is in no list and on no line.
  if (hasSettledName(own, { name: transfer.reference ?? "", recipient })) return undefined;
  return listed([...byFolded.values()].map(markOf), settledNamesOf(own, accessOf(own, time), recipient));
}

/** The last marks are of old lines, which may name nothing. So they give way to the beginnings of settled rents' marks. */
export function listed(marks: readonly Uint8Array[], settled: readonly string[]): Uint8Array[] {
  for (const kept = marks.slice(0, MAX_OTHER_NAMES); ; kept.pop()) {
    const unnamed = [...new Set(settled)].filter((start) => !kept.some((mark) => toHex(mark).startsWith(start)));
    const all = [...kept, ...unnamed.map((start) => fromHex(start.padEnd(16, "0")))];
    if (all.length <= MAX_OTHER_NAMES) return all;
  }
}

/** Whether an `Outbox` would leave its reference plain. */
export const hasPublicName = async (member: Member, transfer: Transfer, trying: Trying = {}) =>
  (await otherNamesOf(member, transfer, trying)) === undefined;

/** For the present devices of both parties. */
export async function sealTransfer(
  member: Member,
  { recipient, amount }: Transfer,
  opening: Opening,
  otherNames: readonly Uint8Array[],
  trying: Trying = {},
): Promise<Operation> {
  const devices = await devicesOf(member.client, [member.account, recipient], trying);
  const padded = new Uint8Array(MAX_OPENING_BYTES);
  padded.set(Opening.encode(opening));
  const body = await envelopeFor(member, recipient, devices, padded);
  return { kind: "sealedTransfer", amount, commitment: commitmentOf(opening), otherNames, recipient, body };
}

/** With the key that a pending recovery would give an account to. */
async function devicesOf(client: Client, accounts: readonly bigint[], trying: Trying): Promise<Uint8Array[]> {
  return (await client.readNewest(accounts.map(queries.card), trying)).flatMap(({ value, time }) =>
    value ? [...accessOf(value, time).keys, ...accessOf(value, MAX_VARINT).keys] : [],
  );
}

async function envelopeFor({ client, account }: Member, addressee: bigint, devices: Uint8Array[], plain: Uint8Array) {
  return salted(await sealEnvelope(contextOf(client.verifier.network, account, addressee), devices, plain));
}

/** Lets a key that joins or replaces the member's read all that this one can. Gives how many references it lacked. */
export const handOverReferences = (member: Member, device: Uint8Array, trying: Trying = {}) =>
  // With this key too, which can then tell what the other has been given.
  share(member, member.account, [device, member.key.publicKey], (held) => !held.isGivenTo(device), trying);

/** Lets that account's present devices read the references of its payments with the member, as after its recovery. */
export const shareReferences = async (member: Member, party: bigint, trying: Trying = {}) =>
  share(member, party, await devicesOf(member.client, [party], trying), () => true, trying);

/**
 * For once a transfer of the member's is made. If the payee has by then replaced every key that it was sealed for, their hand-over may have
 * come too early for it. So this gives it to their present keys.
 */
export async function forwardReference(member: Member, { action, receipt }: Entry, trying: Trying = {}): Promise<void> {
  const { operation } = action;
  const post = receipt.inclusion.outcome.created;
  if (operation.kind !== "sealedTransfer" || !("text" in operation.body)) return;
  if (receipt.inclusion.outcome.verdict !== "done" || post === undefined) return;
  const { client, account, key } = member;
  const [payee, envelope] = [BigInt(operation.recipient), operation.body.text];
  const present = await devicesOf(client, [payee], { ...trying, patienceMillis: FORWARD_READ_MILLIS });
  if (present.length === 0 || present.some((device) => isAddressedTo(envelope, device))) return;
  const own = { key: key.publicKey, pair: await pairOfDevice(key) };
  const secret = await secretOf(envelope, contextOf(client.verifier.network, account, payee), [own]);
  if (secret) await sendShare(member, payee, present, [{ post, secret }], trying);
}

/** How many of the member's references open for a key that is `leaving`, and for none that is `staying`. */
export async function strandedReferences(member: Member, { leaving, staying }: KeyChange, trying: Trying = {}) {
  let count = 0;
  for await (const held of holdingsWith(member, member.account, trying)) {
    if (held.unsealed.state === "unavailable") throw new Error(NOT_ALL_GIVEN);
    if (leaving.some(held.mayBeGivenTo) && !staying.some(held.isGivenTo)) count++;
  }
  return count;
}

/** @param party the member's own account stands for everybody */
async function* holdingsWith({ client, account }: Member, party: bigint, trying: Trying): AsyncGenerator<Held> {
  const reader = new ReferenceReader(client, account, trying);
  const own = (await newest(client, queries.account(account), trying)).value as Account;
  if (client.verifier.roster(client.verifier.epochId.number).version === 1n) return;
  for await (const rows of rowsBefore(client, account, own, trying)) {
    const lines = rows.map(({ line }) => line).filter((line) => party === account || party === line.counterparty);
    yield* await reader.holdings(lines);
  }
}

/** What it has gathered is sent even if the rest cannot be read. */
async function share(
  member: Member,
  party: bigint,
  devices: Uint8Array[],
  isWanted: (held: Held) => boolean,
  trying: Trying,
): Promise<number> {
  const found: Unsealed[] = [];
  try {
    for await (const held of holdingsWith(member, party, trying)) if (isWanted(held)) found.push(held.unsealed);
  } catch {
    found.push({ state: "unavailable" });
  }
  const gathered = found.filter((each) => each.state === "open");
  for (let first = 0; first < gathered.length; first += SECRETS_PER_SHARE)
    await sendShare(member, party, devices, gathered.slice(first, first + SECRETS_PER_SHARE), trying);
  if (found.some(({ state }) => state === "unavailable")) throw new Error(NOT_ALL_GIVEN);
  return gathered.length;
}

async function sendShare(
  member: Member,
  party: bigint,
  devices: Uint8Array[],
  secrets: { post: bigint; secret: Uint8Array }[],
  trying: Trying,
): Promise<void> {
  const body = await envelopeFor(member, party, devices, SharedSecrets.encode(secrets));
  const { receipt } = await member.act({ kind: "shareReferences", account: party, body }, trying);
  const { verdict } = receipt.inclusion.outcome;
  if (verdict !== "done") throw new Error(`the ledger refused to pass the references on: ${verdict}`);
}
