/** What waits for the member's answer: on their own account, in their spaces, and where they are an officer or a guardian. */

import type { ComponentChildren } from "preact";
import { isInArrears, isSameMotion, type Motion, nameOf, queries, sorts, utcDayAt } from "../../src/index.ts";
import { isOnRoll } from "../../src/space-polls.ts";
import { useFallen } from "../fallen-votes.ts";
import { Card, Folded, useWatched } from "../parts.tsx";
import type { Governed, Guarded, Session } from "../session.ts";
import { counted, credits, motionWords, sentence } from "../words.ts";
import { Debts, Offers, sumOf } from "./claims.tsx";
import { MandateList } from "./mandates.tsx";
import { Who } from "./payee.tsx";
import { PollView } from "./polls.tsx";
import { OffersToYou, RentsYouPay } from "./rent-terms.tsx";
import { awaitsApproval, awaitsSending, Held, isReturnable, Scheduled } from "./schedules.tsx";
import { Agree, awaitedVotes } from "./votes.tsx";

/** A change of the member's own account is seen at once. This is for the others, and for spaces. */
const REFRESH_MILLIS = 15_000;
/** Strangers can add to all of these, and must not push the balance out of reach. */
const MOST_VOTES = 3;
const MOST_SPACES = 16;
const NEWEST_POLLS = 20n;
/** So long before it, a change of rent is among the matters. */
const NEWS_DAYS = 92n;

type Matter = { readonly key: string; readonly view: ComponentChildren };

const folded = (key: string, summary: ComponentChildren, content: ComponentChildren): Matter => ({
  key,
  view: <Folded summary={summary}>{content}</Folded>,
});

/** One list that no node gives must not hide the others. */
const allOf = async (looks: readonly Promise<readonly Matter[]>[]) =>
  (await Promise.allSettled(looks)).flatMap((each) => (each.status === "fulfilled" ? each.value : []));

async function moneyMatters(party: Governed): Promise<Matter[]> {
  const { session, account, access, record, time } = party;
  const dues = session.duesOf(account);
  const hasRents = record.tree && session.connection.hasDebts;
  const [invoices, debts, rents, schedules, escrows, paid] = await Promise.all([
    record.tree ? dues.offered() : [],
    record.tree || access.mandates.length > 0 ? dues.owedBy() : [],
    hasRents ? dues.rents.offeredToIt() : [],
    hasRents ? dues.schedules.all() : [],
    hasRents ? dues.schedules.escrows() : [],
    hasRents ? dues.rents.byIt() : [],
  ]);
  const late = debts.filter((due) => isInArrears(due, time));
  const proposed = schedules.filter((schedule) => awaitsApproval(party, schedule));
  const unsent = schedules.filter((schedule) => awaitsSending(party, schedule));
  const lapsed = escrows.filter((escrow) => isReturnable(escrow, time));
  // A rent's first step is only its first unsettled day.
  const changing = paid.filter(({ rent }) =>
    rent.steps.some(({ day }, place) => place > 0 && day > utcDayAt(time) && day <= utcDayAt(time) + NEWS_DAYS),
  );
  const held = access.mandates.filter((mandate) => mandate.kind === "monthly" && mandate.held);
  const matter = (items: readonly unknown[], kind: string, rest: string, content: ComponentChildren) =>
    items.length === 0
      ? []
      : folded(
          `${account} ${kind}`,
          <>
            {counted(items.length, kind)} {rest}
            {account !== session.account && (
              <>
                , for <Who session={session} account={account} />
              </>
            )}
          </>,
          content,
        );
  return [
    matter(late, "payment", `overdue, of ${sumOf(late)}`, <Debts {...party} debts={late} />),
    matter(
      account === session.account ? held : [],
      "monthly payment",
      `to confirm: ${held.map(nameOf).join(", ")}`,
      <MandateList {...party} />,
    ),
    matter(invoices, "new invoice", `of ${sumOf(invoices)}`, <Offers {...party} offers={invoices} />),
    matter(rents, "offer", "of a rent", <OffersToYou {...party} offers={rents} />),
    matter(proposed, "schedule", "to approve", <Scheduled {...party} label="To approve" schedules={proposed} />),
    matter(unsent, "schedule", "due and not sent", <Scheduled {...party} label="To send" schedules={unsent} />),
    matter(lapsed, "lapsed deposit", "to return", <Held {...party} label="Lapsed" escrows={lapsed} />),
    matter(changing, "rent", "about to change or end", <RentsYouPay {...party} rents={changing} />),
  ].flat();
}

function Motions({ motions, ...ward }: Guarded & { motions: readonly Motion[] }) {
  const { access } = ward;
  const hasFallen = useFallen(ward);
  return (
    <ul class="lines wrapping">
      {motions.map((motion) => (
        <li key={motionWords(motion)}>
          <span class="grow">
            {sentence(`a vote to ${motionWords(motion, access)}`)}
            {access.votes.filter((vote) => isSameMotion(vote.motion, motion)).every(hasFallen) && (
              <small class="bad">It no longer counts, since the device that voted is gone.</small>
            )}
          </span>
          {access.board.areOfficers && <Agree {...ward} motion={motion} />}
        </li>
      ))}
    </ul>
  );
}

/** A guardian must read the warnings first, so only an officer can agree from here. */
function voteMatters(ward: Guarded, balance: bigint | undefined): Matter[] {
  const { session, account, access } = ward;
  const motions = awaitedVotes(ward);
  const more = motions.length - MOST_VOTES;
  const open = (
    <a href={`#keys/${account}`}>
      {access.board.areOfficers ? "The treasury " : "In your care: "}
      <Who session={session} account={account} />
    </a>
  );
  const view = (
    <>
      {open}
      {balance !== undefined && ` holds ${credits(balance)}.`}
      <Motions {...ward} motions={motions.slice(0, MOST_VOTES)} />
      {more > 0 && <p>It has {counted(more, "more vote")}.</p>}
    </>
  );
  return motions.length > 0 ? [{ key: `${account} votes`, view }] : [];
}

async function wardMatters(session: Session, account: bigint): Promise<Matter[]> {
  const ward = await session.readAccess(account);
  if (session.voterIn(ward.access, account) === undefined) return [];
  if (!ward.access.board.areOfficers) return voteMatters(ward, undefined);
  const treasury = await session.read(account);
  return [...voteMatters(treasury, treasury.record.balance), ...(await allOf([moneyMatters(treasury)]))];
}

/** Of the accounts that the member does not keep in view, only the first with any matter is unfolded. */
async function mattersOfWards(session: Session): Promise<Matter[]> {
  const { kept, found, unread } = await session.wardsInView();
  const [ofKept, ofFound] = await Promise.all([
    allOf(kept.map((ward) => wardMatters(session, ward))),
    Promise.all(found.map((ward) => allOf([wardMatters(session, ward)]))),
  ]);
  const [first = [], ...others] = ofFound.filter((matters) => matters.length > 0);
  const count = others.length + unread;
  const rest = folded(
    "further accounts",
    `${counted(count, "more account")} with you as officer or guardian`,
    <>
      {others.flat().map(({ key, view }) => (
        <div key={key}>{view}</div>
      ))}
      <p>
        Anybody can name you{unread > 0 && `, so the page does not watch ${unread} of them`}.{" "}
        <a href="#keys">Keep yours in view</a>
      </p>
    </>,
  );
  return [...ofKept, ...first, ...(count > 0 ? [rest] : [])];
}

async function pollMatters(session: Session, space: bigint, count: bigint): Promise<Matter[]> {
  const { connection, account } = session;
  const first = count > NEWEST_POLLS ? count - NEWEST_POLLS : 0n;
  const { value, time } = await connection.read(queries.entries(sorts.polls, space, first, Number(NEWEST_POLLS)));
  const open = value?.entries.filter(({ value: poll }) => time < poll.closes) ?? [];
  return allOf(
    open.map(async ({ key: number, value: poll }) => {
      const [ballot, mayVote] = await Promise.all([
        connection.read(queries.entry(sorts.ballots, space, { number, account })),
        isOnRoll(connection.client, space, poll.roll, account, connection.once),
      ]);
      const summary = (
        <>
          {poll.election ? "An election" : "A poll"} in space {String(space)}: <bdi>{poll.question.text}</bdi>
        </>
      );
      return mayVote && !ballot.value
        ? [folded(`poll ${space} ${number}`, summary, <PollView {...{ session, space, number, poll, time }} />)]
        : [];
    }),
  );
}

async function spaceMatters({ session, record }: Governed): Promise<Matter[]> {
  const invited = record.roles.filter(({ role }) => role === "invited").map(({ space }) => space);
  const joined = record.roles.flatMap(({ role, space }) => (role === "invited" ? [] : space)).slice(0, MOST_SPACES);
  const counts = await Promise.allSettled(
    joined.map((space) => session.connection.read(queries.entry(sorts.pollCount, space, true))),
  );
  const polls = counts.flatMap((count, place) =>
    count.status === "fulfilled" && count.value.value
      ? pollMatters(session, joined[place] as bigint, count.value.value)
      : [],
  );
  const invitations = (
    <p>
      <a href={invited.length === 1 ? `#spaces/${invited[0]}` : "#spaces"}>
        You are invited to {counted(invited.length, "space")}
      </a>
    </p>
  );
  return [...(await allOf(polls)), ...(invited.length > 0 ? [{ key: "invitations", view: invitations }] : [])];
}

export function Waiting(own: Governed) {
  const { session, record } = own;
  const look = async () => {
    // The view was drawn with an earlier reading.
    const now = session.own ?? own;
    return allOf([mattersOfWards(session), moneyMatters(now), spaceMatters(now)]);
  };
  const changes = [record.tree?.hash.join(), record.lines.position, record.roles.length, session.receipts];
  const matters = useWatched(look, changes, REFRESH_MILLIS).value;
  if (!matters?.length) return null;
  return (
    <Card title="Waiting for you" class="awaited">
      {matters.map(({ key, view }) => (
        <div key={key}>{view}</div>
      ))}
    </Card>
  );
}
