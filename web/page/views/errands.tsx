import {
  type Access,
  accountName,
  type Entry,
  type Errand,
  isLocked,
  type Operation,
  pollOfTerm,
  queries,
  sorts,
} from "../../src/index.ts";
import { isAwaited, isInEffect, LEAVING, motionOf, standingWords, VOTE_IS_OVER, wardOf } from "../access-words.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { ReceiptButton, useLoaded, useWatched } from "../parts.tsx";
import { causeOf, refusalOf } from "../refusals.ts";
import type { Bulk, Session } from "../session.ts";
import { actionWords, counted, credits, figure, refusal, setbackWords, when } from "../words.ts";
import { choiceWords } from "./polls.tsx";

interface Report {
  readonly tone: "waiting" | "good" | "bad";
  readonly headline: string;
  readonly detail: string;
}

/** What the page has read since. */
interface Findings {
  /** The present access of the account that a vote was on. A vote's receipt says only that it was counted. */
  readonly voted: Access | undefined;
  /** Of a refusal. */
  readonly cause: string | undefined;
  readonly isLeaving: boolean;
}

/** The only place that says "Saved", and it needs a verified receipt to say it. */
function report({ action, fate, givenUp }: Errand, { voted, cause, isLeaving }: Findings): Report {
  switch (fate.kind) {
    case "waiting": {
      const patience = `Do not do it again: this page keeps trying, and it cannot happen twice. It lapses at ${when(action.expiry)}.`;
      const { setback } = fate;
      const why = isLeaving && setback?.reason === "frozen" ? LEAVING : setback && setbackWords(setback);
      const detail = why ? `${why} ${patience}` : "The co-ops' nodes are agreeing on it.";
      return { tone: "waiting", headline: "Waiting", detail };
    }
    case "receipted":
      return receiptReport(fate.entry, voted, cause);
    case "expired":
      return {
        tone: "bad",
        headline: "Not done",
        detail: givenUp
          ? "Now it never can happen. An account, space, post or poll that it names may be another since the rescue. Check that before you do it again."
          : "It lapsed before the nodes agreed on it, and now it never can happen. It is safe to do it again.",
      };
    case "displaced":
      return {
        tone: "bad",
        headline: "Not done",
        detail:
          "Something else that this account did took its place, and now it never can happen. Unless that was the same, it is safe to do it again.",
      };
    case "shut-out":
      return {
        tone: "bad",
        headline: "Not known",
        detail: `It lapsed at ${when(action.expiry)}, and this device has been removed, so it cannot see whether it was done before then. Look on another device.`,
      };
    case "already-used":
      return {
        tone: "bad",
        headline: "Not known",
        detail:
          "Either it went through and no node has its receipt now, or something that you did on another device took its place. Look at your account before you do it again.",
      };
  }
}

function receiptReport(entry: Entry, voted: Access | undefined, cause: string | undefined): Report {
  const { operation } = entry.action;
  const { outcome, position } = entry.receipt.inclusion;
  const time = when(entry.receipt.block.header.time);
  const checked = `Its receipt, for position ${figure(position)}, has been checked.`;
  if (outcome.verdict === "already enrolled") {
    return { tone: "good", headline: "Done before", detail: `That code was enrolled already. ${creation(entry)}` };
  }
  const asked = operation.kind === "adoptBylaws" && pollOfTerm(outcome.created);
  if (asked) {
    const detail = `The bylaws have not changed yet. Unless poll ${asked.poll} of space ${asked.space} votes that down, an officer can then adopt it. ${checked}`;
    return { tone: "waiting", headline: "Put to the voters", detail };
  }
  if (outcome.verdict === "approved") {
    return !voted || isAwaited(operation, voted)
      ? { tone: "waiting", headline: "Vote counted", detail: `${refusal("approved")} ${checked}` }
      : {
          tone: "good",
          headline: "Vote ended",
          detail: `It waits no more: enough officers have decided it, or its votes were taken back. The treasury's statement and lists show which. ${checked}`,
        };
  }
  if (outcome.verdict === "paid meanwhile") {
    const detail = `${credits(outcome.created ?? 0n)} has been paid of it by now, which this page had not seen. Nothing more was paid. Look at what is left before you pay again.`;
    return { tone: "bad", headline: "Refused", detail };
  }
  if (outcome.verdict === "unfit change" && operation.kind === "vote" && operation.motion.kind === "withdraw")
    return { tone: "bad", headline: "Too late", detail: `${VOTE_IS_OVER} Nothing was taken back.` };
  if (operation.kind === "sendSchedule" && outcome.verdict === "not approved") {
    const detail = `At ${time} not every payer had approved it, so nothing was paid. The last approval sends it.`;
    return { tone: "waiting", headline: "Not sent yet", detail };
  }
  if (operation.kind === "sendSchedule" && outcome.verdict === "already paid")
    return { tone: "good", headline: "Done before", detail: "Somebody else has sent it. It is paid once." };
  if (operation.kind === "sendSchedule" && outcome.skippedRows?.length) {
    const detail = `The ledger has left out ${counted(outcome.skippedRows.length, "row")}. See the statement. ${checked}`;
    return { tone: "bad", headline: "Paid in part", detail };
  }
  if (outcome.verdict !== "done") {
    return {
      tone: "bad",
      headline: "Refused",
      detail: `${cause ?? refusalOf(operation, outcome.verdict)} Nothing was ${outcome.verdict === "payer short" ? "paid" : "changed"}.`,
    };
  }
  if (operation.kind !== "vote" && operation.kind !== "recover") {
    return { tone: "good", headline: "Saved", detail: `${creation(entry)}It was done at ${time}. ${checked}` };
  }
  const motion = motionOf(operation);
  const detail = `${voted ? standingWords(motion, voted) : "Looking at what has come of it…"} ${checked}`;
  return voted && isInEffect(motion, voted)
    ? { tone: "good", headline: "Saved", detail }
    : { tone: "waiting", headline: "Vote counted", detail };
}

function creation({ action, receipt }: Entry): string {
  const { created } = receipt.inclusion.outcome;
  if (created !== undefined && action.operation.kind === "enrol") return `Their account is ${accountName(created)}. `;
  if (action.operation.kind === "proposeSchedule" || action.operation.kind === "approveSchedule")
    return "Nothing is paid until the schedule is sent. ";
  const isSpace = action.operation.kind === "createSpace" || action.operation.kind === "createClosedSpace";
  return created !== undefined && isSpace ? `It is space ${created}. ` : "";
}

/** With the member's word that their statement does not show it, which lifts an older version's doubt. */
function asSearched(operation: Operation): Operation | undefined {
  if (operation.kind === "payDebt") return operation.searched ? undefined : { ...operation, searched: true };
  if (operation.kind === "payFrom" && !operation.reference?.endsWith("(checked)"))
    return { ...operation, reference: `${operation.reference} (checked)` };
  return operation.kind === "changeClaim" && operation.change.deed === "refund"
    ? { ...operation, change: { ...operation.change, deed: "refund as searched" } }
    : undefined;
}

function SendAsSearched({ session, errand }: { session: Session; errand: Errand }) {
  const { action, fate } = errand;
  const isInDoubt = fate.kind === "receipted" && fate.entry.receipt.inclusion.outcome.verdict === "cannot tell";
  const operation = isInDoubt && session.connection.hasDebts && asSearched(action.operation);
  if (!operation) return null;
  const review = () => ({
    title: `${actionWords({ ...action, operation }, undefined)}?`,
    says: ["Go on only if you have searched the statement, and it does not show this. Otherwise it is done twice."],
    button: "It is not there",
    act: () =>
      session.outbox
        .send(operation, undefined, { besideRent: true, isPartSeen: true })
        .then(() => session.outbox.dismiss(errand)),
  });
  return <ConfirmedForm button="I have looked" quiet review={review} />;
}

/** The action holds only an option's place, and the page sends that kind of expulsion only to lift a ban. */
async function plainerWords({ connection }: Session, operation: Operation): Promise<string | undefined> {
  if (operation.kind === "expel" && !operation.bans && !operation.keepsBan && connection.version >= 3n)
    return `Lift the ban of ${accountName(operation.member)} in space ${operation.space}`;
  if (operation.kind !== "castBallot" || operation.choices.length === 0) return undefined;
  const { value: poll } = await connection.read(queries.entry(sorts.polls, operation.space, operation.poll));
  return poll && `Vote for ${choiceWords({ poll }, operation.choices)}, on “${poll.question.text}”`;
}

function ErrandView({ session, errand }: { session: Session; errand: Errand }) {
  const { fate, givenUp } = errand;
  const { operation } = errand.action;
  const verdict = fate.kind === "receipted" ? fate.entry.receipt.inclusion.outcome.verdict : undefined;
  const ward = verdict && wardOf(operation, verdict);
  const cause = useLoaded(async () => verdict && causeOf(session, operation, verdict), [verdict]).value;
  const voted = useWatched(async () => (ward === undefined ? undefined : session.readAccess(ward)), [ward]).value
    ?.access;
  const plainer = useLoaded(() => plainerWords(session, operation)).value;
  const { tone, headline, detail } = report(errand, {
    voted,
    cause,
    isLeaving: session.leavesAt !== undefined && !isLocked(session.access as Access),
  });
  return (
    <div class={`errand is-${tone}`}>
      <span class="grow">
        <strong class={tone}>{headline}:</strong> {plainer ?? actionWords(errand.action, errand.opening, voted)}
        {givenUp && (
          <small class="bad">
            A rescue of the network gave up its receipt of {when(givenUp.block.header.time)}, for position{" "}
            {figure(givenUp.inclusion.position)}.
          </small>
        )}
        <small>{detail}</small>
        <SendAsSearched session={session} errand={errand} />
      </span>
      {fate.kind === "receipted" && <ReceiptButton client={session.connection.client} entry={fate.entry} />}
      {fate.kind !== "waiting" && (
        <button type="button" class="link" onClick={() => session.outbox.dismiss(errand)}>
          Close
        </button>
      )}
    </div>
  );
}

function bulkReport(state: Bulk["state"]): Report {
  if (state === "done")
    return {
      tone: "good",
      headline: "Saved",
      detail: "The receipt of each has been checked. Those of payments are on the statement.",
    };
  return state === "waiting"
    ? {
        tone: "waiting",
        headline: "Waiting",
        detail: "Keep this page open. If it is closed, it is safe to do the same again.",
      }
    : { tone: "bad", headline: "Not finished", detail: state.failure };
}

function BulkView({ session, what, state }: Bulk & { session: Session }) {
  const { tone, headline, detail } = bulkReport(state);
  return (
    <div class={`errand is-${tone}`}>
      <span class="grow">
        <strong class={tone}>{headline}:</strong> {what}
        <small>{detail}</small>
      </span>
      {state !== "waiting" && (
        <button type="button" class="link" onClick={() => (session.bulk.value = undefined)}>
          Close
        </button>
      )}
    </div>
  );
}

export function Errands({ session }: { session: Session }) {
  return (
    <div class="errands" role="log" aria-label="Your actions">
      {session.bulk.value && <BulkView session={session} {...session.bulk.value} />}
      {session.errands.value.map((errand) => (
        <ErrandView key={errand.id} session={session} errand={errand} />
      ))}
    </div>
  );
}
