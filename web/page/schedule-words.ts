/** Schedules and held credits, in words. */
import {
  accountName,
  type Escrow,
  type Hold,
  LAST_DAY,
  type Payout,
  type Schedule,
  type ScheduleOperation,
} from "../src/index.ts";
import { dayWords } from "./rent-words.ts";
import { counted, credits } from "./words.ts";

export const daysWords = ({ firstDay, lastDay }: Schedule) =>
  `${firstDay === 0n ? "at once" : `from ${dayWords(firstDay)}`}${lastDay === LAST_DAY ? "" : `, through ${dayWords(lastDay)}`}`;

export const holdWords = ({ lastDay, arbiter }: Hold) =>
  `held through ${dayWords(lastDay)}${arbiter === undefined ? "" : `, with ${accountName(arbiter)} as arbiter`}`;

export const escrowWords = ({ amount, payer, recipient, name, reference }: Escrow) =>
  `${credits(amount)} from ${accountName(payer)} to ${accountName(recipient)} for “${reference || name}”`;

export const payoutWords = ({ escrow, releases, amount }: Payout) =>
  `${releases ? "release" : "return"} ${amount === escrow.amount ? "" : `${credits(amount)} of `}the ${escrowWords(escrow)}`;

export function scheduleOperationWords(operation: ScheduleOperation): string {
  if (operation.kind === "settleEscrow")
    return `For ${accountName(operation.account)}: ${payoutWords(operation.payout)}`;
  const name = `the schedule “${operation.schedule.run.name}”`;
  switch (operation.kind) {
    case "proposeSchedule":
      return `Propose ${counted(operation.batch.rows.length, "row")} of ${name}`;
    case "approveSchedule":
      return `For ${accountName(operation.account)}: approve ${credits(operation.credits)} in ${name}`;
    case "cancelSchedule":
      return `Cancel ${name}`;
    case "sendSchedule":
      return `Send ${counted(operation.batch.rows.length, "row")} of ${name}`;
  }
}
