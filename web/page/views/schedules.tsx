/** Payments on a date, swaps, and held credits. */

import {
  accountName,
  type Escrow,
  idOf,
  isScheduleApproved,
  isUpTo,
  parseAccountName,
  payersOf,
  payOut,
  type Row,
  type Schedule,
  type ScheduleDraft,
  toHex,
  utcDayAt,
} from "../../src/index.ts";
import { isForSchedule } from "../access-words.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { hasOwnFallen, useFallen } from "../fallen-votes.ts";
import { amountOf, Field, type Fields, Folded, LongList, useWatched } from "../parts.tsx";
import { dayIn } from "../rent-words.ts";
import { daysWords, escrowWords, holdWords } from "../schedule-words.ts";
import type { Governed } from "../session.ts";
import { rowsIn } from "../sheet.ts";
import { knownUnit } from "../unit.ts";
import { counted, credits, sentence } from "../words.ts";
import { Who } from "./payee.tsx";
import { DAY_HINT } from "./rent-changes.tsx";
import { reviewApproval, reviewPayout, reviewProposal, reviewSending } from "./schedule-steps.tsx";
import { PaymentsField } from "./sheet-field.tsx";

/** A change of the account's tree is seen at once. This is for a read that failed. */
const REFRESH_MILLIS = 60_000;

const hasSayIn = ({ session, account, access }: Governed) => !access.board.areOfficers || session.account !== account;

export const awaitsApproval = (own: Governed, schedule: Schedule) =>
  schedule.lastDay >= utcDayAt(own.time) &&
  !isScheduleApproved(schedule, own.access) &&
  hasSayIn(own) &&
  !own.access.votes.some(
    (vote) =>
      isForSchedule(vote.motion, schedule) &&
      vote.voter === own.session.voterIn(own.access, own.account) &&
      !hasOwnFallen(own, vote),
  );

export const awaitsSending = ({ access, time }: Governed, schedule: Schedule) =>
  isScheduleApproved(schedule, access) && schedule.firstDay <= utcDayAt(time) && schedule.lastDay >= utcDayAt(time);

export const isReturnable = ({ terms }: Escrow, time: bigint) => terms.lastDay < utcDayAt(time);

function ScheduleLine({ schedule, ...own }: Governed & { schedule: Schedule }) {
  const { session, account, access, time } = own;
  const [today, isApproved] = [utcDayAt(time), isScheduleApproved(schedule, access)];
  const hasFallen = useFallen(own);
  const votes = access.votes.filter((vote) => isForSchedule(vote.motion, schedule) && !hasFallen(vote));
  const others = payersOf(schedule).filter((payer) => payer !== account);
  // No payer can read the others' approvals.
  const approved =
    others.length > 0
      ? `Your side has approved it. It also needs the approval of ${others.map(accountName).join(", ")}, which you cannot see.`
      : "Approved.";
  const hasLapsed = schedule.lastDay < today;
  const unapproved =
    votes.length > 0 ? `${votes.length} of ${access.board.quorum} officers have approved it.` : "Not approved.";
  const cancel = () => ({
    title: `Cancel “${schedule.run.name}”?`,
    says: ["That ends it for every payer. What is paid or held stays so."],
    button: "Yes, cancel it",
    act: () => session.outbox.send({ kind: "cancelSchedule", account, schedule }),
  });
  return (
    <li>
      <div class="grow">
        <bdi>“{schedule.run.name}”</bdi>, by <Who session={session} account={schedule.owner} />
        <small>
          {counted(schedule.run.rows, "row")}, {daysWords(schedule)}.{" "}
          {hasLapsed ? "It has lapsed." : isApproved ? approved : unapproved}
        </small>
        <ConfirmedForm
          button="Review it"
          isHidden={!awaitsApproval(own, schedule)}
          review={() => reviewApproval(own, schedule)}
        />
        <ConfirmedForm
          button={others.length > 0 ? "Try to send it" : "Send it"}
          quiet={others.length > 0}
          isHidden={!awaitsSending(own, schedule)}
          review={() => reviewSending(own, schedule)}
        />
        {(hasSayIn(own) || hasLapsed) && <ConfirmedForm button="Cancel the schedule" quiet review={cancel} />}
      </div>
    </li>
  );
}

function EscrowLine({ escrow, session, account, time }: Governed & { escrow: Escrow }) {
  const hasLapsed = isReturnable(escrow, time);
  const partIn = (field: Fields) => {
    const part = amountOf(field("amount"));
    if (part > escrow.amount) throw new RangeError(`Only ${credits(escrow.amount)} is held.`);
    return part;
  };
  const form = (deed: "release" | "return", button: string, label: string) =>
    isUpTo({ escrow, releases: deed === "release" }, account) && (
      <ConfirmedForm
        button={button}
        quiet
        review={(field) => reviewPayout(session, account, payOut(account, escrow, deed, partIn(field)).payout)}
      >
        <Field
          key={String(escrow.amount)}
          label={label}
          name="amount"
          numeric
          initial={knownUnit().plain(escrow.amount)}
        />
      </ConfirmedForm>
    );
  return (
    <li>
      <div class="grow">
        {escrowWords(escrow)}
        <small>{sentence(holdWords(escrow.terms))}</small>
        {hasLapsed ? (
          <ConfirmedForm
            button="Return it"
            review={() => reviewPayout(session, session.account, payOut(account, escrow, "return").payout)}
          />
        ) : (
          <>
            {form("release", "Release it", "To its recipient")}
            {form("return", "Return it", "Back to its payer")}
          </>
        )}
      </div>
    </li>
  );
}

const dayIfAny = (written: string) => (written ? dayIn(written) : undefined);

function draftOf(field: Fields, rows: readonly Row[], others: ScheduleDraft["rows"] = []): ScheduleDraft {
  const lastDay = dayIfAny(field("held"));
  if (field("arbiter") && lastDay === undefined) throw new RangeError("An arbiter is for credits that are held.");
  const arbiter = field("arbiter") ? parseAccountName(field("arbiter")) : undefined;
  const hold = lastDay === undefined ? undefined : { lastDay, arbiter };
  return {
    name: field("name"),
    rows: [...rows.map((row) => ({ ...row, hold })), ...others],
    firstDay: dayIfAny(field("first")),
    lastDay: dayIfAny(field("last")),
  };
}

const Terms = () => (
  <>
    <Field label="The schedule's name" name="name" hint="Each name is paid once. Operators can read it." />
    <div class="pair">
      <Field label="Not before" name="first" optional hint={DAY_HINT} />
      <Field label="Not after" name="last" optional />
    </div>
    <div class="pair">
      <Field label="Held through" name="held" optional hint="For a deposit. After that day it can only come back." />
      <Field label="Its arbiter" name="arbiter" optional hint="Who can release or return it." />
    </div>
  </>
);

function NewSchedule(own: Governed) {
  const ofOne = (field: Fields) => {
    const other = parseAccountName(field("other"));
    const inReturn = field("back") ? [{ payer: other, recipient: own.account, amount: amountOf(field("back")) }] : [];
    return reviewProposal(own, draftOf(field, [{ recipient: other, amount: amountOf(field("amount")) }], inReturn));
  };
  return (
    <>
      <Folded summary="Schedule a payment, a swap or a deposit">
        <ConfirmedForm button="Review the schedule" quiet review={ofOne}>
          <Field label="The other account" name="other" />
          <div class="pair">
            <Field label="You pay them" name="amount" numeric />
            <Field label="They pay you" name="back" numeric optional hint="Both then happen, or neither." />
          </div>
          <Terms />
        </ConfirmedForm>
      </Folded>
      <Folded summary="Schedule a sheet">
        <ConfirmedForm
          button="Review the sheet"
          quiet
          review={async (field, data) => reviewProposal(own, draftOf(field, await rowsIn(data)))}
        >
          <PaymentsField label="The schedule's rows" />
          <Terms />
        </ConfirmedForm>
      </Folded>
    </>
  );
}

export function Scheduled({ label, schedules, ...own }: Governed & { label: string; schedules: readonly Schedule[] }) {
  if (schedules.length === 0) return null;
  return (
    <>
      <h3>{label}</h3>
      <LongList label={label} items={schedules}>
        {(schedule) => <ScheduleLine key={toHex(idOf(schedule).root)} {...own} schedule={schedule} />}
      </LongList>
    </>
  );
}

export function Held({ label, escrows, ...own }: Governed & { label: string; escrows: readonly Escrow[] }) {
  if (escrows.length === 0) return null;
  return (
    <>
      <h3>{label}</h3>
      <LongList label={label} items={escrows}>
        {(escrow) => <EscrowLine key={`${escrow.payer} ${escrow.name} ${escrow.row}`} {...own} escrow={escrow} />}
      </LongList>
    </>
  );
}

export function ScheduleLists(own: Governed) {
  const { session, account, record, access } = own;
  const look = async () => {
    const { schedules } = session.duesOf(account);
    return record.tree && Promise.all([schedules.all(), schedules.escrows()]);
  };
  const [all = [], escrows = []] =
    useWatched(look, [record.tree && toHex(record.tree.hash)], REFRESH_MILLIS).value ?? [];
  const isOwn = (schedule: Schedule) => schedule.owner === account || isScheduleApproved(schedule, access);
  return (
    <>
      <Scheduled {...own} label="Scheduled" schedules={all.filter(isOwn)} />
      <Held {...own} label="Held" escrows={escrows} />
      <Scheduled
        {...own}
        label="Proposed to you, by anybody who likes"
        schedules={all.filter((schedule) => !isOwn(schedule))}
      />
      <NewSchedule {...own} />
    </>
  );
}
