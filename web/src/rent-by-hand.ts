/** Payments that look like a month's rent, but that the ledger does not count as that. The rent would then be paid twice. */

import { accessOf, localMonthOf, type Monthly, monthOf, openMonths } from "./access.ts";
import type { Operation, Row } from "./actions.ts";
import { startOfMonth } from "./calendar.ts";
import { claimCodeIn } from "./claims.ts";
import { hasPaidMonth } from "./collected.ts";
import type { Trying } from "./failover.ts";
import type { Line } from "./lines.ts";
import { entriesOf } from "./lists.ts";
import type { Member } from "./member.ts";
import { isSameName } from "./payment-name.ts";
import { queries } from "./queries.ts";
import { mayBeCalled, plainTextOf, ReferenceReader } from "./reference-reader.ts";
import { sorts } from "./sorts.ts";
import type { Account } from "./state.ts";
import { rowsBefore } from "./statement.ts";
import type { Verifier } from "./verifier.ts";
import type { Collection } from "./volley.ts";
import { MAX_VARINT, whole } from "./wire.ts";

const IN_ADVANCE_MILLIS = 7n * 86_400_000n;
/** For more, one read of the whole list is quicker than one for each. */
const FEW_TENANTS = 16;

/** Nothing was sent: it looks like that monthly payment, and would not count as this month's. */
export class LooksLikeRent extends Error {
  constructor(readonly rent: Monthly) {
    super("nothing was sent, because it looks like a monthly payment: collect that, or send this `besideRent`");
  }
}

/** Nothing was sent: that line may be this rent, paid by hand. */
export class LooksPaid extends Error {
  constructor(readonly line: Line) {
    super(
      `nothing was sent, because the payment at position ${line.position} may have been this rent. If not, send it \`besideRent\``,
    );
  }
}

export const monthliesOf = (record: Account | undefined, time: bigint): Monthly[] =>
  record ? accessOf(record, time).mandates.filter((mandate) => mandate.kind === "monthly") : [];

/** From then on a payment may be meant as that month's. */
export function earliestFor(month: bigint): bigint {
  const time = startOfMonth(month) - IN_ADVANCE_MILLIS;
  return time < 0n ? 0n : time;
}

/** As much of a monthly payment as its recipient sees too. */
export type RentTerms = Omit<Monthly, "kind" | "key"> & { readonly hasBegun?: boolean };

type Paid = { readonly amount: bigint; readonly reference?: string };
const isOnTerms = (rent: RentTerms, { amount, reference = "" }: Paid) =>
  rent.amount === amount && isSameName(rent.name, reference);
const isSignedByRecipient = ({ flow, number }: Line) => (flow === "paid") === (number === undefined);
const resembles = (rent: RentTerms, { amount, reference = "" }: Paid) =>
  rent.amount === amount || isSameName(rent.name, reference);

/** At a month's end the ledger may also count a payment for a month that is not the payer's. */
export function mistakenFor(paid: Row, all: readonly Monthly[], time: bigint): Monthly | undefined {
  const rents = all.filter(({ recipient }) => recipient === paid.recipient);
  if (rents.length === 0) return undefined;
  const meant = localMonthOf(time);
  const counted = rents.find((rent) => isSameName(rent.name, paid.reference ?? ""));
  if (!counted) return rents.find((rent) => rent.nextMonth <= meant + 1n && resembles(rent, paid));
  return (openMonths(time).find((month) => counted.nextMonth <= month) ?? meant) === meant ? undefined : counted;
}

/**
 * A payment between the two that has the rent's amount or name, and that the ledger has not counted.
 * @param rents the payer's
 */
export function lookalikeOf(
  { payer, mandate, month }: { readonly payer: bigint; readonly mandate: RentTerms; readonly month: bigint },
  rents: readonly RentTerms[],
  lines: readonly Line[],
  side: "paid" | "received",
  verifier: Verifier,
  textOf = plainTextOf,
): Line | undefined {
  if (lines.length === 0) return undefined;
  const [from, start] = [earliestFor(month), startOfMonth(month)];
  // Once a later month is paid, nothing shows whether the rent had begun before this one.
  const hadBegun = (line: Line, rent: RentTerms) =>
    rent.nextMonth > month + 1n && line.time < start
      ? isSignedByRecipient(line)
      : rent.hasBegun !== false || line.time >= start || line.time >= startOfMonth(rent.nextMonth);
  // Whatever bears a rent's name goes to it, once it has begun. Version 1 counted only collections.
  const wasCounted = (line: Line, rent: RentTerms) =>
    verifier.hadLeftVersion1Before(line.time) ? hadBegun(line, rent) : isOnTerms(rent, line) && line.time < start;
  const isExplained = (line: Line) =>
    rents.some(
      (rent) =>
        rent.recipient === mandate.recipient &&
        isSameName(rent.name, line.reference) &&
        (!isSameName(rent.name, mandate.name) || wasCounted(line, rent)),
    );
  return lines.find(
    (line) =>
      line.counterparty === (side === "paid" ? mandate.recipient : payer) &&
      line.flow === side &&
      line.time >= from &&
      (line.amount === mandate.amount || mayBeCalled(textOf(line), mandate.name)) &&
      !isExplained(line),
  );
}

/** Checks one member's actions. It reads each line of their statement once, however many rents they collect. */
export class RentWatch {
  #read = { from: -1n, position: 0n, lines: [] as Line[] };

  constructor(
    private readonly member: Member,
    private readonly trying: Trying,
  ) {}

  async doubtOf(operation: Operation): Promise<LooksLikeRent | LooksPaid | undefined> {
    if (operation.kind === "collect") return (await this.doubtsOf([operation])).get(operation);
    if (operation.kind === "payRequest" && claimCodeIn(operation.made)) return undefined;
    if (operation.kind !== "transfer" && operation.kind !== "payRequest") return undefined;
    const { value, time } = await this.#account(this.member.account);
    const paid = { ...operation, recipient: whole(operation.recipient), amount: whole(operation.amount) };
    const rent = mistakenFor(paid, monthliesOf(value, time), time);
    return rent && new LooksLikeRent(rent);
  }

  /** Those of the collections that may have been paid by hand. */
  async doubtsOf(all: readonly Collection[]): Promise<Map<Collection, LooksPaid>> {
    const { account, client } = this.member;
    const { value: own, time } = await this.#account(account);
    const monthFor = (rent: Collection) => whole(rent.month ?? monthOf(time));
    const [firstMonth = 0n] = all.map(monthFor).sort((one, other) => Number(one - other));
    const byParty = new Map<bigint | undefined, Line[]>();
    for (const line of await this.#linesFrom(own, earliestFor(firstMonth))) {
      if (!byParty.get(line.counterparty)?.push(line)) byParty.set(line.counterparty, [line]);
    }
    const tenants = new Map<bigint, RentTerms[]>();
    if (all.length > FEW_TENANTS && client.verifier.hadLeftVersion1Before(MAX_VARINT)) {
      for await (const { key, value } of entriesOf(client, sorts.tenants, account, this.trying))
        tenants.set(
          key,
          value.map((rent) => ({ ...rent, recipient: account })),
        );
    }
    const parties = new Set(all.flatMap(({ payer, recipient }) => [whole(payer), whole(recipient)]));
    const textOf = await new ReferenceReader(client, account, this.trying).textsOf(
      [...parties].flatMap((party) => byParty.get(party) ?? []),
    );
    const doubts = new Map<Collection, LooksPaid>();
    for (const rent of all) {
      const [payer, month, isOwn] = [whole(rent.payer), monthFor(rent), whole(rent.payer) === account];
      const lines = byParty.get(isOwn ? whole(rent.recipient) : payer);
      if (!lines) continue;
      const rents = isOwn ? monthliesOf(own, time) : (tenants.get(payer) ?? (await this.#rentsFrom(payer)));
      // The ledger refuses a repeat. But a rent that only begins next month may still owe this one under an earlier mandate.
      const isPaid = (each: RentTerms) =>
        each.nextMonth === month + 1n && (isOwn && own ? hasPaidMonth(own, each, month) : each.hasBegun !== false);
      const terms = rents.find((each) => isSameName(each.name, rent.name) && !isPaid(each));
      const mandate = terms && { ...terms, amount: whole(rent.amount) };
      const line =
        mandate &&
        lookalikeOf({ payer, mandate, month }, rents, lines, isOwn ? "paid" : "received", client.verifier, textOf);
      if (line) doubts.set(rent, new LooksPaid(line));
    }
    return doubts;
  }

  /** A landlord may not read a tenant's account. */
  async #rentsFrom(payer: bigint): Promise<RentTerms[]> {
    const { client, account: recipient } = this.member;
    if (!client.verifier.hadLeftVersion1Before(MAX_VARINT)) {
      const { value, time } = await this.#account(payer);
      return monthliesOf(value, time);
    }
    const [reading] = await client.readNewest([queries.entry(sorts.tenants, recipient, payer)], this.trying);
    return reading?.value?.map((rent) => ({ ...rent, recipient })) ?? [];
  }

  async #linesFrom(own: Account | undefined, from: bigint): Promise<Line[]> {
    const { client, account } = this.member;
    const known = this.#read.from === from ? this.#read : { position: 0n, lines: [] };
    if (!own || own.lines.position === known.position) return known.lines;
    let lines: Line[] = [];
    for await (const rows of rowsBefore(client, account, own, { ...this.trying, from: known.lines[0]?.time ?? from })) {
      const unseen = rows
        .map(({ line }) => line)
        .filter(({ time, position }) => time >= from && position > known.position);
      lines = lines.concat(unseen);
      if (unseen.length < rows.length) break;
    }
    this.#read = { from, position: own.lines.position, lines: lines.concat(known.lines) };
    return this.#read.lines;
  }

  async #account(number: bigint) {
    const [reading] = await this.member.client.readNewest([queries.account(number)], this.trying);
    return { value: reading?.value, time: reading?.time ?? 0n };
  }
}
