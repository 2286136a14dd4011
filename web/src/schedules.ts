/** The schedules of which an account is a payer, and the held credits in which it has a part, proved complete. */
import { type Access, accessOf, approvalOf, isLocked, keeps } from "./access.ts";
import { BATCH_ROWS, Batch, Operation, type Row } from "./actions.ts";
import { type ClaimKey, claimKey, LAST_DAY } from "./claims.ts";
import type { PartyLists } from "./party-lists.ts";
import { PaymentRun } from "./pay-run.ts";
import { queries, type Reading } from "./queries.ts";
import { type Escrow, type Hold, idOf, payersOf, type Schedule, SHORT_ROWS, utcDayAt } from "./schedule.ts";
import { SCHEDULED_ROWS, sorts } from "./sorts.ts";
import { spendable } from "./state.ts";
import type { Range, Sort } from "./tree.ts";
import { concat, decode, equal, hasBit, Malformed, whole } from "./wire.ts";

/** A batch is stored in up to so many entries. */
const MAX_PIECES = 3n;

export type ScheduleOperation = Operation & {
  kind: "proposeSchedule" | "approveSchedule" | "cancelSchedule" | "sendSchedule" | "settleEscrow";
};

export type ScheduledRow = Row & { readonly payer: bigint; readonly hold?: Hold | undefined };

export interface ScheduleDraft {
  readonly name: string;
  /** Without a `payer`, a row is the owner's. */
  readonly rows: readonly (Row & Partial<ScheduledRow>)[];
  readonly firstDay?: bigint | undefined;
  /** By default none, or the first on which a hold ends. */
  readonly lastDay?: bigint | undefined;
}

export interface OpenSchedule {
  readonly account: bigint;
  readonly schedule: Schedule;
  readonly unpaid: readonly Batch[];
  readonly rows: readonly ScheduledRow[];
  /** What it would still take from the account. */
  readonly credits: bigint;
  /** Whether the ledger has every batch that is unpaid. Its proposal may have been interrupted. */
  readonly isWhole: boolean;
  /** By that account. No payer can read the others' approvals. */
  readonly isApproved: boolean;
}

/** A member's approval holds only while the key that gave it does. */
export function isScheduleApproved(schedule: Schedule, access: Access | undefined): boolean {
  const approval = access && approvalOf(access, idOf(schedule));
  return !!approval && (access.board.areOfficers || keeps(access, approval.key));
}

export function approvalOfSchedule({ account, schedule, credits, isWhole }: OpenSchedule): ScheduleOperation {
  if (!isWhole) throw new RangeError("The ledger lacks some of its rows, so whoever proposed it must repeat that.");
  return { kind: "approveSchedule", account, schedule, credits };
}

export const sendingsOf = ({ schedule, unpaid }: OpenSchedule): ScheduleOperation[] =>
  unpaid.map((batch) => ({ kind: "sendSchedule", schedule, batch }));

/** @param account the one that decides: the signer's, or a treasury that they are an officer of */
export const payOut = (account: bigint, escrow: Escrow, deed: "release" | "return", amount = escrow.amount) =>
  ({ kind: "settleEscrow", account, payout: { escrow, releases: deed === "release", amount } }) as const;

export const rowsOfSchedule = (schedule: Schedule, batches: readonly Batch[]): ScheduledRow[] =>
  batches.flatMap(({ rows }) => rows.map((row, place) => ({ ...row, payer: schedule.owner, ...schedule.legs[place] })));

export class Schedules {
  constructor(private readonly lists: PartyLists) {}

  /** By owner. Anybody can propose one, so this reads no rows. */
  all(): Promise<Schedule[]> {
    return this.#valuesOf(sorts.schedules);
  }

  /** By payer. */
  escrows(): Promise<Escrow[]> {
    return this.#valuesOf(sorts.escrows);
  }

  async #valuesOf<V>(sort: Sort<ClaimKey, V>): Promise<V[]> {
    // Any answer tells which version the network runs.
    if ((this.lists.client.verifier.version ?? 0n) < 4n) await this.lists.own();
    return (await this.lists.sinceVersion4(sort)).map(({ value }) => value);
  }

  async find(owner: bigint, name: string): Promise<OpenSchedule | undefined> {
    const schedule = await this.#termsOf(owner, name);
    return schedule && this.open(schedule);
  }

  async #termsOf(owner: bigint, name: string): Promise<Schedule | undefined> {
    return (await this.lists.read(queries.entry(sorts.schedules, this.lists.account, claimKey(owner, name)))).value;
  }

  async open(schedule: Schedule): Promise<OpenSchedule> {
    const { account } = this.lists;
    // In this order, a batch that is paid meanwhile is not taken for missing.
    const stored = await this.#batchesOf(schedule);
    const [run, own] = await Promise.all([this.lists.read(queries.run(account, schedule.run.name)), this.lists.own()]);
    const begun = run.value && equal(run.value.id.root, idOf(schedule).root) ? run.value : undefined;
    const isUnpaid = (index: number) => !begun || hasBit(begun.unpaid, index);
    const unpaid = stored.filter(({ index }) => isUnpaid(Number(index)));
    const wanted = Array.from({ length: batchCountOf(schedule) }, (_, index) => index).filter(isUnpaid);
    const rows = rowsOfSchedule(schedule, unpaid);
    return {
      account,
      schedule,
      unpaid,
      rows,
      credits: rows.reduce((sum, { payer, amount }) => sum + (payer === account ? amount : 0n), 0n),
      isWhole: unpaid.length > 0 && unpaid.length === wanted.length,
      isApproved: isScheduleApproved(schedule, own.value && accessOf(own.value, own.time)),
    };
  }

  async #batchesOf(schedule: Schedule): Promise<Batch[]> {
    const first = claimKey(schedule.owner, schedule.run.name);
    const isOwn = ({ party, mark }: ClaimKey) => party === first.party && equal(mark, first.mark);
    const limit = schedule.legs.length > 0 ? 1 : batchCountOf(schedule) * Number(MAX_PIECES);
    const pieces = new Map<bigint, Uint8Array>();
    for (let next: ClaimKey | undefined = first; next && isOwn(next); ) {
      const { value }: Reading<Range<ClaimKey, Uint8Array> | undefined> = await this.lists.read(
        queries.entries(SCHEDULED_ROWS, this.lists.account, next, limit),
      );
      for (const { key, value: piece } of value?.entries.filter(({ key }) => isOwn(key)) ?? [])
        pieces.set(key.slot / MAX_PIECES, concat(pieces.get(key.slot / MAX_PIECES) ?? new Uint8Array(), piece));
      next = value?.next;
    }
    return [...pieces.values()].flatMap((bytes) => {
      try {
        const batch = decode(Batch, bytes);
        return equal(batch.run.root, schedule.run.root) ? batch : [];
      } catch (error) {
        // It was paid, cancelled or replaced between two reads.
        if (error instanceof Malformed) return [];
        throw error;
      }
    });
  }

  /** For the account as its owner. If the ledger has a schedule of that name they share its secret, so that a repeat is the same schedule. */
  async proposalOf({
    name,
    rows,
    firstDay = 0n,
    lastDay,
  }: ScheduleDraft): Promise<(ScheduleOperation & { kind: "proposeSchedule" })[]> {
    const owner = this.lists.account;
    const run = new PaymentRun(
      name,
      rows.map(({ recipient, amount, reference }) => ({ recipient, amount, ...(reference && { reference }) })),
    );
    const legs = rows.map(({ payer = owner, hold }) => ({ payer: whole(payer, "an account"), hold }));
    const isLong = rows.length > SHORT_ROWS && legs.every(({ payer, hold }) => payer === owner && !hold);
    const known = await this.#termsOf(owner, name);
    // It would be paid at once, and that is most likely a mistyped year. Yesterday in UTC may be the device's today.
    if (!known && firstDay > 0n && firstDay < utcDayAt((await this.lists.own()).time) - 1n)
      throw new RangeError("its first day is past. To pay at once, give none");
    const schedule = {
      owner,
      run: run.id,
      firstDay,
      lastDay:
        lastDay ?? legs.reduce((last, { hold }) => (hold && hold.lastDay < last ? hold.lastDay : last), LAST_DAY),
      secret: known?.secret ?? (crypto.getRandomValues(new BigUint64Array(1))[0] as bigint) >> 1n,
      legs: isLong ? [] : legs,
    };
    const all = run.batches.map((index) => ({ kind: "proposeSchedule", schedule, batch: run.batch(index) }) as const);
    for (const each of all) Operation.encode(each); // It throws if the terms are unfit.
    return all;
  }

  /**
   * What anybody can do now: batches to send, lapsed schedules to clear away, and its own lapsed credits to return. `stuck` are those that are due and
   * approved, but that the account cannot pay in full just now. Send the operations in their order, as an outbox does.
   * @param isRefused the schedules whose sending the ledger has just refused. No credits are kept for those
   */
  async due(isRefused = (_: Schedule) => false): Promise<{ operations: ScheduleOperation[]; stuck: OpenSchedule[] }> {
    const { account } = this.lists;
    const { value: own, time } = await this.lists.own();
    const [today, access] = [utcDayAt(time), own && accessOf(own, time)];
    const lapsed = (await this.escrows()).filter(({ payer, terms }) => payer === account && terms.lastDay < today);
    const operations: ScheduleOperation[] = lapsed.map((escrow) => payOut(account, escrow, "return"));
    const stuck = [];
    const funds = own && access && !own.frozen && !isLocked(access) ? spendable(own) : 0n;
    let unreserved = funds;
    for (const schedule of (await this.all()).sort((one, other) => Number(one.firstDay - other.firstDay))) {
      const isApproved = isScheduleApproved(schedule, access);
      if (schedule.lastDay < today && (isApproved || schedule.owner === account)) {
        operations.push({ kind: "cancelSchedule", account, schedule });
      } else if (isApproved && schedule.firstDay <= today) {
        const open = await this.open(schedule);
        // An earlier one may be refused, so only a long one, which could end half paid, counts on its being paid.
        if (open.isWhole && open.credits <= (schedule.legs.length > 0 ? funds : unreserved)) {
          operations.push(...sendingsOf(open));
          // One with other payers may still wait for them, and must not keep the funds from the rest.
          if (payersOf(schedule).length === 1 && !isRefused(schedule)) unreserved -= open.credits;
        } else if (open.unpaid.length > 0) stuck.push(open);
      }
    }
    return { operations, stuck };
  }
}

const batchCountOf = ({ run }: Schedule) => Math.ceil(Number(run.rows) / BATCH_ROWS);
