/** What a member is asked before a schedule is proposed, approved or sent, and what the page then does. */
import {
  accountName,
  approvalOfSchedule,
  equal,
  idOf,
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
  type Verdict,
} from "../../src/index.ts";
import { type Question, Warning } from "../confirmation.tsx";
import { LongList } from "../parts.tsx";
import { daysWords, holdWords, payoutWords } from "../schedule-words.ts";
import type { Governed, Session } from "../session.ts";
import { totalOf } from "../sheet.ts";
import { amountFigure, counted, credits, refusal, sentence } from "../words.ts";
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

async function termsOf(own: Governed, schedule: Schedule, rows: readonly ScheduledRow[]): Promise<Question["says"]> {
  const mine = rows.filter(({ payer }) => payer === own.account);
  const outright = mine.filter(({ hold }) => !hold);
  const hasBegun = rows.length < schedule.run.rows;
  return [
    <p key="amount" class="amount">
      {credits(totalOf(mine))}
    </p>,
    ...(outright.length > 0 ? await runWarnings(own, new PaymentRun(schedule.run.name, outright), hasBegun) : []),
    totalOf(mine) > spendable(own.record) && <Warning key="short">The account has too little for that now.</Warning>,
    `Once every payer has approved it, anybody can send it: ${daysWords(schedule)}. Days are in UTC. Until it is sent, any payer can cancel it.`,
    schedule.legs.length > 1 && `Its ${counted(rows.length, "row")} happen together, or not at all.`,
    mine.some(({ hold }) => hold) &&
      "What is held can go back only by its recipient or arbiter, or after its last day.",
    <Rows key="rows" {...own} rows={rows} />,
  ];
}

/** It throws unless each is done, or has one of those verdicts. Whichever it is, a repeat does no harm. */
export async function perform(session: Session, all: readonly ScheduleOperation[], ...harmless: Verdict[]) {
  const outcomes = (await session.outbox.schedule(all)).map(({ fate }) =>
    fate.kind === "receipted" ? fate.entry.receipt.inclusion.outcome : undefined,
  );
  await session.refresh().catch(() => {});
  for (const outcome of outcomes) {
    if (!outcome) throw new Error("It has no receipt. It is safe to try again.");
    if (![...harmless, "done"].includes(outcome.verdict)) throw new Error(refusal(outcome.verdict));
  }
  const skipped = outcomes.flatMap((outcome) => outcome?.skippedRows ?? []);
  if (skipped.length > 0)
    throw new Error(
      `It is sent, but for ${counted(skipped.length, "row")} that the ledger left out. See the statement.`,
    );
  return outcomes.every((outcome) => outcome?.verdict === "done");
}

async function approve({ session, account }: Governed, open: OpenSchedule): Promise<void> {
  if (!open.isApproved && !(await perform(session, [approvalOfSchedule(open)], "approved"))) return;
  const { value: own, time } = await session.connection.read(queries.account(account));
  if (own && open.schedule.firstDay <= utcDayAt(time) && open.credits <= spendable(own))
    await perform(session, sendingsOf(open), "not approved", "already paid");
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
      payersOf(schedule).length > 1 && "It goes only if every payer has approved it.",
      <Rows key="rows" {...own} rows={open.rows} />,
    ],
    button: "Yes, send it",
    act: () => perform(own.session, sendingsOf(open), "already paid"),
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
    async act() {
      await perform(session, proposal);
      if (!hasNoVote) await approve(own, await schedules.open(schedule));
    },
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
