/** For whoever is paid monthly: who has paid, who has not, and collecting what is due. */

import { computed, type ReadonlySignal, type Signal, signal } from "@preact/signals";
import {
  accountName,
  type Collected,
  type Collection,
  collectionOfDue,
  localMonthOf,
  MAX_AGE_MILLIS,
  queries,
} from "../../src/index.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { accountsIn, Field, Form, LongList, useWatched } from "../parts.tsx";
import { refusalOf } from "../refusals.ts";
import { stepsWords } from "../rent-words.ts";
import { rentWords, type Standing, standingsOf } from "../rents.ts";
import type { Session } from "../session.ts";
import { complaint, counted, credits, figure, monthWords, when } from "../words.ts";
import { Who } from "./payee.tsx";

const REFRESH_MILLIS = 15_000;
/** So many each get a notice and a receipt's button of their own. */
const FEW = 4;
const NAMED_FAILURES = 5;

interface Payer {
  readonly account: bigint;
  /** Those to the member. */
  readonly rents: readonly Standing[];
  readonly time: bigint;
}

function grouped<T>(items: readonly T[], partyOf: (item: T) => bigint | undefined): Map<bigint | undefined, T[]> {
  const groups = new Map<bigint | undefined, T[]>();
  for (const item of items) if (!groups.get(partyOf(item))?.push(item)) groups.set(partyOf(item), [item]);
  return groups;
}

/** Those accounts, and then all others who have a rent to the member, or owe a month of one. */
async function readPayers(session: Session, accounts: readonly bigint[], only?: bigint): Promise<Payer[]> {
  const { time } = await session.connection.read(queries.card(session.account));
  const dues = session.duesOf(session.account, only);
  const rents = grouped(await dues.rents.toIt(), ({ party }) => party);
  const { owed, promised } = await dues.receivables(true);
  const months = grouped(
    [...owed, ...promised].filter(({ kind }) => kind === "rent"),
    ({ debtor }) => debtor,
  );
  return [...new Set([...accounts, ...rents.keys(), ...months.keys()])].flatMap((account) =>
    account === undefined
      ? []
      : { account, rents: standingsOf(rents.get(account) ?? [], months.get(account) ?? []), time },
  );
}

const hasMandate = ({ rents }: Payer) => rents.some(({ mandate }) => mandate);

/** Why something that the member may expect cannot be collected. */
function obstaclesOf(payer: Payer): string[] {
  const who = accountName(payer.account);
  if (!hasMandate(payer)) return [`${who} has no monthly payment to you.`];
  return payer.rents
    .filter(({ mandate }) => mandate?.held)
    .map(({ name }) => `${who} must confirm “${name}”, since the device that set it up is gone.`);
}

function whyNothingIsDue(session: Session, payers: readonly Payer[]): string {
  const { time } = payers[0] as Payer;
  const latest = BigInt(Math.max(Date.now(), Number(time) + MAX_AGE_MILLIS));
  const isOld = Number(session.connection.ageMillis.value) > 0 || localMonthOf(latest) > localMonthOf(time);
  const who = payers.length === 1 ? accountName((payers[0] as Payer).account) : counted(payers.length, "account");
  return isOld
    ? `Nothing was due at ${when(time)}, but no node has proved what is due now. Try again.`
    : `Nothing is due from ${who} in this month.`;
}

/** This month's, and all that is owed from before. */
const collectionsFrom = (payers: readonly Payer[]): Collection[] =>
  payers
    .toSorted((one, other) => Number(one.account - other.account))
    .flatMap(({ rents }) => rents.flatMap(({ owed }) => owed))
    .flatMap((due) => (due.mandate?.held ? [] : (collectionOfDue(due) ?? [])));

async function reviewCollection(session: Session, accounts: readonly bigint[]): Promise<Question> {
  if (accounts.length === 0) throw new RangeError("Name an account to collect from.");
  const payers = (await readPayers(session, accounts, accounts.length === 1 ? accounts[0] : undefined)).slice(
    0,
    accounts.length,
  );
  if (payers.length <= FEW) for (const { account } of payers.filter(hasMandate)) session.payers.add(account);
  const [all, obstacles] = [collectionsFrom(payers), payers.flatMap(obstaclesOf)];
  if (all.length === 0) {
    const others = payers.filter((payer) => obstaclesOf(payer).length === 0);
    throw new RangeError([...obstacles, ...(others.length > 0 ? [whyNothingIsDue(session, others)] : [])].join(" "));
  }
  const [answered, spared] = [signal(0), signal<ReadonlySet<Collection>>(new Set())];
  const ticked = computed(() => all.filter((rent) => !spared.value.has(rent)));
  const title = computed(
    () =>
      `Collect ${credits(ticked.value.reduce((sum, { amount }) => sum + amount, 0n))}, in ${counted(ticked.value.length, "payment")}?`,
  );
  return {
    title,
    says: [
      <Progress key="progress" answered={answered} ticked={ticked} />,
      ...obstacles.map((words) => <Warning key={words}>{words}</Warning>),
      <Ticks key="due" session={session} all={all} spared={spared} />,
      "It is taken at once, and cannot be undone. What you untick stays owed.",
    ],
    button: "Collect now",
    act() {
      const due = ticked.value;
      if (due.length === 0) throw new RangeError("Nothing is ticked.");
      return due.length > FEW ? collectTogether(session, due, answered) : collectInTurn(session, due);
    },
  };
}

interface TicksProps {
  readonly session: Session;
  readonly all: readonly Collection[];
  readonly spared: Signal<ReadonlySet<Collection>>;
}

function Ticks({ session, all, spared }: TicksProps) {
  const toggle = (rent: Collection) => {
    const next = new Set(spared.value);
    if (!next.delete(rent)) next.add(rent);
    spared.value = next;
  };
  return (
    <LongList label="What is due" items={all}>
      {(rent) => (
        <li key={`${rent.payer} ${rent.month} ${rent.name}`}>
          <label class="tick grow">
            <input type="checkbox" checked={!spared.value.has(rent)} onChange={() => toggle(rent)} />
            <span>
              <Who session={session} account={rent.payer} />, for <bdi>“{rent.name}”</bdi>
              {rent.month !== undefined && `, ${monthWords(rent.month)}`}
            </span>
          </label>
          {credits(rent.amount)}
        </li>
      )}
    </LongList>
  );
}

const Progress = ({ answered, ticked }: { answered: Signal<number>; ticked: ReadonlySignal<readonly Collection[]> }) =>
  answered.value > 0 ? (
    <p class="notice waiting">
      {figure(answered.value)} of {figure(ticked.value.length)} have their answer. If you close this page, collect the
      rest later.
    </p>
  ) : null;

/** Each has a fate of its own, so a failure must say whose it is. */
async function collectInTurn(session: Session, due: readonly Collection[]): Promise<void> {
  const failures: string[] = [];
  for (const rent of due) {
    await session.outbox.send(rent).catch((error) => {
      const reason = complaint(error).replace(/^./, (first) => first.toLowerCase());
      failures.push(`From ${accountName(rent.payer)}. For “${rent.name}”: ${reason}`);
    });
  }
  if (failures.length > 0) throw new Error(failures.join(" "));
}

function failureOf({ rent, fate }: Collected): string[] {
  const verdict = fate.kind === "receipted" ? fate.entry.receipt.inclusion.outcome.verdict : undefined;
  const reason = verdict ? refusalOf(rent, verdict) : "It has no receipt. It is safe to collect again.";
  return verdict === "done" || verdict === "not due"
    ? []
    : [`From ${accountName(rent.payer)}, for “${rent.name}”: ${reason}`];
}

async function collectTogether(session: Session, due: readonly Collection[], answered: Signal<number>): Promise<void> {
  const failures = (await session.outbox.collect(due, {}, () => answered.value++)).flatMap(failureOf);
  answered.value = 0;
  session.refresh().catch(() => {});
  if (failures.length > 0) {
    throw new Error(
      `${figure(due.length - failures.length)} of ${figure(due.length)} are paid. The others are under “Owed to you”. ${failures.slice(0, NAMED_FAILURES).join(" ")}`,
    );
  }
  session.bulk.value = { what: `Collect ${counted(due.length, "payment")}`, state: "done" };
}

export function Collect({ session }: { session: Session }) {
  return (
    <>
      <details>
        <summary>Collect a monthly payment</summary>
        <ConfirmedForm
          button="Collect"
          quiet
          review={(field) => reviewCollection(session, [...new Set(accountsIn(field("payers")))])}
        >
          <Field
            label="From account"
            name="payers"
            hint="Or several, with commas between. This page then keeps their list."
          />
        </ConfirmedForm>
      </details>
      {(session.record?.tree || session.payers.all.value.length > 0) && <Payers session={session} />}
    </>
  );
}

const isSettled = (payer: Payer) => hasMandate(payer) && payer.rents.every(({ owed }) => owed.length === 0);

async function readTenants(session: Session, known: readonly bigint[]) {
  const payers = await readPayers(session, known);
  const accepted = new Set([...known, ...(await session.duesOf(session.account).acceptedTenants())]);
  return {
    tenants: payers.filter(({ account }) => accepted.has(account)),
    others: payers.filter(({ account }) => !accepted.has(account)),
  };
}

function Payers({ session }: { session: Session }) {
  const accounts = session.payers.all.value;
  const isCollecting = session.errands.value.some(({ fate }) => fate.kind === "waiting");
  const found = useWatched(() => readTenants(session, accounts), [accounts.join(), isCollecting], REFRESH_MILLIS).value;
  if (!found) return null;
  return (
    <>
      <PayerList
        session={session}
        payers={found.tenants}
        title="Who pays you"
        about="Those who have accepted your rent, or from whom you have collected"
        button="Collect all that is due"
      />
      <PayerList
        session={session}
        payers={found.others}
        title="New monthly payments"
        about="Anybody can set one up. It counts as owed to you once you have tried to collect it. These are all"
        button="Collect from all the new ones"
      />
    </>
  );
}

interface PayerListProps {
  readonly session: Session;
  readonly payers: readonly Payer[];
  readonly title: string;
  readonly about: string;
}

/** Collecting can empty the list, and its dialog must stay to say what bounced. */
function PayerList({ button, ...list }: PayerListProps & { readonly button: string }) {
  const { session, payers } = list;
  return (
    <>
      <PayerRows {...list} />
      <ConfirmedForm
        button={button}
        quiet
        isHidden={payers.length === 0}
        review={() =>
          reviewCollection(
            session,
            payers.map(({ account }) => account),
          )
        }
      />
    </>
  );
}

function PayerRows({ session, payers, title, about }: PayerListProps) {
  if (!payers[0]) return null;
  return (
    <>
      <h3>{title}</h3>
      <small>
        {about}, as at {when(payers[0].time)}.
      </small>
      <LongList
        label={title}
        items={payers.toSorted(
          (one, other) => Number(isSettled(one)) - Number(isSettled(other)) || Number(one.account - other.account),
        )}
      >
        {(payer) => (
          <li key={String(payer.account)}>
            <span class="grow">
              <Who session={session} account={payer.account} />
              {!hasMandate(payer) && <small class="bad">They no longer have a monthly payment to you.</small>}
              {payer.rents.map((standing) => (
                <RentRow key={standing.name} standing={standing} time={payer.time} />
              ))}
            </span>
            {payer.rents.length === 0 && (
              <Form button="Hide" quiet onSubmit={() => session.payers.remove(payer.account)} />
            )}
          </li>
        )}
      </LongList>
    </>
  );
}

function RentRow({ standing, time }: { standing: Standing; time: bigint }) {
  const { name, owed, mandate, rent } = standing;
  const steps = rent?.steps.filter(({ amount }) => amount > 0n) ?? [];
  return (
    <small class={owed.length > 0 ? "bad" : ""}>
      <bdi>“{name}”</bdi>. {rentWords(standing, mandate?.hasBegun === true, time)}
      {rent && steps.length > 0 && ` It is ${stepsWords({ ...rent, steps })}.`}
      {mandate?.held && " They must confirm it, since the device that set it up is gone."}
    </small>
  );
}
