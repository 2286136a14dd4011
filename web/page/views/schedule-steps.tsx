/** What a member is asked before a schedule is proposed, approved or sent, and what the page then does. */

import {
  accountName,
  approvalOfSchedule,
  type Errand,
  equal,
  idOf,
  LAST_DAY,
  type OpenSchedule,
  PaymentRun,
  type Payout,
  payersOf,
  queries,
  rowsOfSchedule,
  type Schedule,
  type ScheduleDraft,
  type ScheduledRow,
  type ScheduleOperation,
  sendingsOf,
  spendable,
  utcDayAt,
} from "../../src/index.ts";
import { type Question, Warning } from "../confirmation.tsx";
import { LongList } from "../parts.tsx";
import { refusalOf } from "../refusals.ts";
import { dayWords } from "../rent-words.ts";
import { daysWords, holdWords, payoutWords } from "../schedule-words.ts";
import type { Governed, Session } from "../session.ts";
import { totalOf } from "../sheet.ts";
import { amountFigure, complaint, counted, credits, sentence } from "../words.ts";
import { Who } from "./payee.tsx";
import { runWarnings } from "./run-warnings.tsx";

function Rows({ session, account, rows }: Governed & { rows: readonly ScheduledRow[] }) {
  return (
    <LongList label="Its rows" items={rows}>
      {(row) => (
        <li key={row}>
          <span class="grow">
            {row.payer === account ? "To " : `From ${accountName(row.payer)} to `}
            <Who session={session} account={row.recipient} />
            {row.reference && (
              <small>
                <bdi>{row.reference}</bdi>
              </small>
            )}
            {row.hold && <small>{sentence(holdWords(row.hold))}</small>}
          </span>
          {amountFigure(row.amount)}
        </li>
      )}
    </LongList>
  );
}

const AT_ONCE = "at once, and cannot be taken back";

/** What the member's approval leads to. */
function outlookOf({ session, account, access, time }: Governed, schedule: Schedule, moves: string): string {
  if (schedule.firstDay > utcDayAt(time))
    return `Once every payer has approved it, anybody can send it: ${daysWords(schedule)}. Days are in UTC. Until it is sent, any payer can cancel it.`;
  if (payersOf(schedule).length === 1 && !access.board.areOfficers) return `It is ${moves} ${AT_ONCE}.`;
  const whose = access.board.areOfficers && account === session.account ? "With" : "If yours is";
  const end = schedule.lastDay === LAST_DAY ? "" : ` It lapses after ${dayWords(schedule.lastDay)}, in UTC.`;
  return `${whose} the last approval that it needs, it is ${moves} ${AT_ONCE}. Until then any payer can cancel it.${end}`;
}

const movesOf = (rows: readonly ScheduledRow[]) => (rows.every(({ hold }) => hold) ? "put into escrow" : "paid");

async function termsOf(own: Governed, schedule: Schedule, rows: readonly ScheduledRow[]): Promise<Question["says"]> {
  const mine = rows.filter(({ payer }) => payer === own.account);
  const outright = mine.filter(({ hold }) => !hold);
  const hasBegun = rows.length < schedule.run.rows;
  return [
    <p key="amount" class="amount">
      {credits(totalOf(mine))}
    </p>,
    ...(outright.length > 0 ? await runWarnings(own, new PaymentRun(schedule.run.name, outright), hasBegun) : []),
    totalOf(mine) > spendable(own.record) && (
      <Warning key="short">The account has too little for that now, so it will wait to be sent.</Warning>
    ),
    outlookOf(own, schedule, movesOf(mine)),
    schedule.legs.length > 1 && `Its ${counted(rows.length, "row")} happen together, or not at all.`,
    mine.some(({ hold }) => hold) &&
      "What is held can go back only by its recipient or arbiter, or after its last day.",
    <Rows key="rows" {...own} rows={rows} />,
  ];
}

/**
 * Returns once the step is on its way, and goes on to the next once it is done. One action is an errand, which outlasts a stall and a
 * reload, and shows its receipt. A step that is never reached then waits at the top of the Account tab.
 */
async function perform(session: Session, all: readonly ScheduleOperation[], next?: () => Promise<void>): Promise<void> {
  const [first, second] = all;
  if (!first || first.kind === "settleEscrow") return;
  const what = `${first.kind === "sendSchedule" ? "Send" : "Set up"} the schedule “${first.schedule.run.name}”`;
  const outcome = second ? performInBulk(session, all, what) : (await session.outbox.send(first)).settled.then(isDone);
  outcome
    .then((goesOn) => (goesOn ? next?.() : undefined))
    .catch((error) => (session.bulk.value = { what, state: { failure: complaint(error) } }));
}

const isDone = ({ fate }: Errand) =>
  fate.kind === "receipted" && fate.entry.receipt.inclusion.outcome.verdict === "done";

/** The batches of a long list. It throws unless each is done, and a repeat does no harm. */
async function performInBulk(session: Session, all: readonly ScheduleOperation[], what: string): Promise<true> {
  session.bulk.value = { what, state: "waiting" };
  const results = await session.outbox.schedule(all);
  await session.refresh().catch(() => {});
  let skipped = 0;
  for (const { rent: operation, fate } of results) {
    if (fate.kind !== "receipted") throw new Error("It has no receipt. It is safe to try again.");
    const { verdict, skippedRows } = fate.entry.receipt.inclusion.outcome;
    if (verdict !== "done" && verdict !== "already paid") throw new Error(refusalOf(operation, verdict));
    skipped += skippedRows?.length ?? 0;
  }
  if (skipped > 0)
    throw new Error(`It is sent, but for ${counted(skipped, "row")} that the ledger left out. See the statement.`);
  session.bulk.value = { what, state: "done" };
  return true;
}

function approve({ session, account }: Governed, open: OpenSchedule): Promise<void> {
  const sendIfDue = async () => {
    const { value: own, time } = await session.connection.read(queries.account(account));
    if (own && open.schedule.firstDay <= utcDayAt(time) && open.credits <= spendable(own))
      await perform(session, sendingsOf(open));
  };
  return open.isApproved ? sendIfDue() : perform(session, [approvalOfSchedule(open)], sendIfDue);
}

export const reviewApproval = async (own: Governed, schedule: Schedule): Promise<Question> => {
  const open = await own.session.duesOf(own.account).schedules.open(schedule);
  approvalOfSchedule(open);
  return {
    title: `Approve “${schedule.run.name}”?`,
    says: await termsOf(own, schedule, open.rows),
    button: "Yes, approve it",
    act: () => approve(own, open),
  };
};

export async function reviewSending(own: Governed, schedule: Schedule): Promise<Question> {
  const open = await own.session.duesOf(own.account).schedules.open(schedule);
  if (open.unpaid.length === 0) throw new RangeError("It has been sent or cancelled meanwhile.");
  if (!open.isWhole) throw new RangeError("The ledger lacks some of its rows.");
  if (open.credits > spendable(own.record))
    throw new RangeError(`It takes ${credits(open.credits)}, and the account has too little.`);
  return {
    title: `Send “${schedule.run.name}”?`,
    says: [
      <p key="amount" class="amount">
        {credits(open.credits)}
      </p>,
      `${payersOf(schedule).length > 1 ? "If every payer has approved it, it" : "It"} is ${movesOf(open.rows)} ${AT_ONCE}.`,
      <Rows key="rows" {...own} rows={open.rows} />,
    ],
    button: "Yes, send it",
    act: () => perform(own.session, sendingsOf(open)),
  };
}

export async function reviewProposal(own: Governed, draft: ScheduleDraft): Promise<Question> {
  const { session, account, access } = own;
  const { schedules } = session.duesOf(account);
  const proposal = await schedules.proposalOf(draft);
  const { schedule } = proposal[0] as (typeof proposal)[number];
  const run = (await session.connection.read(queries.run(account, schedule.run.name))).value;
  if (run && (run.unpaid.length === 0 || !equal(run.id.root, idOf(schedule).root)))
    throw new RangeError(`“${run.id.name}” was paid before. Only a further payment needs a new name.`);
  const named = draft.rows.flatMap(({ recipient, hold }) => [
    recipient,
    ...(hold?.arbiter === undefined ? [] : [hold.arbiter]),
  ]);
  // A long list is left to the ledger.
  if (schedule.legs.length > 0) await Promise.all([...new Set(named)].map((party) => session.readCard(party)));
  const hasNoVote = access.board.areOfficers && session.account === account;
  return {
    title: `Schedule “${schedule.run.name}”?`,
    says: await termsOf(
      own,
      schedule,
      rowsOfSchedule(
        schedule,
        proposal.map(({ batch }) => batch),
      ),
    ),
    button: hasNoVote ? "Put it to the officers" : "Yes, approve it",
    act: () =>
      perform(session, proposal, async () => (hasNoVote ? undefined : approve(own, await schedules.open(schedule)))),
  };
}

export const reviewPayout = (session: Session, account: bigint, payout: Payout): Question => ({
  title: sentence(payoutWords(payout)).replace(/\.$/, "?"),
  says: [
    `It goes to ${accountName(payout.releases ? payout.escrow.recipient : payout.escrow.payer)}, and cannot be taken back.`,
    account !== session.account && `You act for ${accountName(account)}, so it needs the officers' quorum.`,
  ],
  button: payout.releases ? "Yes, release it" : "Yes, return it",
  act: () => session.outbox.send({ kind: "settleEscrow", account, payout }, undefined, { isPartSeen: true }),
});
