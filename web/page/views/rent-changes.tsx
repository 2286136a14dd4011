/** Asks before a rent's terms are changed, and has the forms with which a landlord begins. */

import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import {
  accountName,
  amountOfMonth,
  changeClaim,
  changeRent,
  isSameName,
  localMonthOf,
  mandateCalled,
  monthOfDay,
  NOTICE_DAYS,
  Operation,
  parseAccountName,
  type RentChange,
  slotOf,
} from "../../src/index.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { amountOf, Choice, Field, type Fields, Folded } from "../parts.tsx";
import { NAME_IS_TAKEN } from "../refusals.ts";
import { dayIn, rentChangeWords } from "../rent-words.ts";
import type { Governed, Session } from "../session.ts";
import { rentsIn } from "../sheet.ts";
import { claimWords, counted, credits, monthWords, sentence } from "../words.ts";
import { reviewClaimChange } from "./claims.tsx";
import { PayeeName, payeeOf } from "./payee.tsx";
import { Progress, reportSheet, SheetField } from "./sheet-field.tsx";

export const DAY_HINT = "Such as 2027-05-01.";

const CONSEQUENCES: Record<RentChange["deed"], string> = {
  offer: "Nothing is owed until they accept it. It takes the place of an earlier offer. Operators can read its name.",
  withdraw: "It can then no longer be accepted.",
  amend: `A raise needs ${NOTICE_DAYS} days' notice, and stays within their ceiling. A month of which anything is paid keeps its amount.`,
  end: "That cannot be undone. A month of which anything is paid keeps its amount: forgive or refund the days after the end.",
  accept: `You then owe each month, even if you stop its collection, until you leave with ${NOTICE_DAYS} days' notice. With as much notice, they can raise it up to that ceiling.`,
  decline: "It can then no longer be accepted.",
  allow: `With ${NOTICE_DAYS} days' notice, they can raise it up to that ceiling.`,
  "give notice": `That cannot be undone. The last day is at least ${NOTICE_DAYS} days from today, and you owe all days until then.`,
};

/** What an acceptance makes owed at once, or else first. */
function firstCostOf({ name, amount, firstDay, lastDay }: RentChange, time: bigint): string {
  const steps = [
    { day: firstDay, amount },
    { day: lastDay + 1n, amount: 0n },
  ];
  const rent = { name, steps, ceiling: amount, firmMonths: 0n, collecting: "allowed" } as const;
  const [first, now] = [monthOfDay(firstDay), localMonthOf(time)];
  if (first > now)
    return `Its first month, ${monthWords(first)}, costs ${credits(amountOfMonth(rent, first))} on these terms. They can collect that as soon as the month begins.`;
  let sum = 0n;
  for (let month = first; month <= now; month++) sum += amountOfMonth(rent, month);
  return `They can collect ${credits(sum)} at once, for its days ${first < now ? "through" : "in"} ${monthWords(now)}.`;
}

/** Names the unsettled months that a change or an end reaches back to, and cannot alter. */
async function fixedMonthsWarning(session: Session, landlord: bigint, changes: readonly RentChange[]) {
  const reaching = changes.filter(({ deed }) => deed === "amend" || deed === "end");
  if (reaching.length === 0) return undefined;
  const byTenant = new Map<bigint | undefined, RentChange>(reaching.map((change) => [change.party, change]));
  const { owed, promised } = await session
    .duesOf(landlord, reaching.length === 1 ? reaching[0]?.party : undefined)
    .receivables(true);
  const left = [...owed, ...promised].filter(({ isFixed, debtor, name, month = 0n }) => {
    const change = isFixed && byTenant.get(debtor);
    return (
      change &&
      isSameName(change.name, name) &&
      month >= monthOfDay(change.deed === "end" ? change.lastDay + 1n : change.firstDay)
    );
  });
  return (
    left.length > 0 && (
      <Warning key="fixed">
        This leaves {counted(left.length, "month")} unchanged, as any that is partly paid, has bounced, or comes before
        a settled one. To lower such a month, forgive it under “Owed to you”.
        {left.map((due) => (
          <small key={`${due.debtor} ${due.slot}`}>
            {`${accountName(due.debtor as bigint)} still owes ${credits(due.left)} of ${claimWords(due)}.`}
          </small>
        ))}
      </Warning>
    )
  );
}

export async function reviewRentChange(session: Session, account: bigint, change: RentChange): Promise<Question> {
  const operation = { kind: "changeRent", account, change } as const;
  Operation.encode(operation); // It throws if the terms are unfit.
  if (change.party === account) throw new RangeError("That is the same account.");
  const tenant = change.deed === "accept" ? await session.read(account) : undefined;
  const namesake = tenant && mandateCalled(tenant.access, change.name);
  if (namesake && !(namesake.kind === "monthly" && namesake.recipient === change.party))
    throw new RangeError(NAME_IS_TAKEN);
  return {
    title: sentence(rentChangeWords(change)).replace(/\.$/, "?"),
    says: [
      <PayeeName key="payee" payee={await payeeOf(session, change.party)} />,
      tenant && firstCostOf(change, tenant.time),
      await fixedMonthsWarning(session, account, [change]),
      CONSEQUENCES[change.deed],
      account !== session.account &&
        `You act for ${accountName(account)}. What owes more, or is owed less, needs its officers' quorum.`,
    ],
    button: change.deed === "give notice" ? "Yes, give notice" : `Yes, ${change.deed} it`,
    act: () => session.outbox.send(operation),
  };
}

interface DeedProps extends Governed {
  readonly button: string;
  readonly deed: RentChange["deed"];
  readonly terms: (field: Fields) => Parameters<typeof changeRent>[2];
  readonly children?: ComponentChildren;
}

export function Deed({ session, account, button, deed, terms, children }: DeedProps) {
  const review = (field: Fields) => reviewRentChange(session, account, changeRent(account, deed, terms(field)).change);
  return (
    <ConfirmedForm button={button} quiet={deed !== "accept"} review={review}>
      {children}
    </ConfirmedForm>
  );
}

const daysIn = (field: Fields) => ({
  name: field("name").normalize("NFC"),
  firstDay: dayIn(field("first")),
  ...(field("last") && { lastDay: dayIn(field("last")) }),
});

const NameAndDays = () => (
  <>
    <Field label="The rent's name" name="name" initial="Rent" hint="Operators can read it." />
    <div class="pair">
      <Field label="Its first day" name="first" hint={DAY_HINT} />
      <Field label="Its last day" name="last" optional />
    </div>
  </>
);

const SHEETS_DEEDS: Record<string, "offer" | "amend"> = {
  "Offers new rents": "offer",
  "Changes running rents": "amend",
};

const sumUp = (rows: readonly { amount: bigint }[]) =>
  `${counted(rows.length, "rent")}, of ${credits(rows.reduce((sum, { amount }) => sum + amount, 0n))} a month in all`;

async function reviewSheet({ session, account }: Governed, field: Fields, data: FormData): Promise<Question> {
  const [rows, deed, answered] = [await rentsIn(data), SHEETS_DEEDS[field("deed")] ?? "offer", signal(0)];
  if (deed === "amend" && field("last")) throw new RangeError("A change has no last day. End each rent by itself.");
  const all = rows.map(({ tenant, amount }) => changeRent(account, deed, { ...daysIn(field), party: tenant, amount }));
  for (const each of all) Operation.encode(each);
  const what = `${deed === "offer" ? "Offer" : "Set"} ${sumUp(rows)}, from ${field("first")}`;
  return {
    title: `${what}?`,
    says: [
      <Progress key="progress" answered={answered} count={all.length} />,
      await fixedMonthsWarning(
        session,
        account,
        all.map(({ change }) => change),
      ),
      CONSEQUENCES[deed],
    ],
    button: "Yes, send them",
    async act() {
      const results = await session.outbox.changeRents(all, () => answered.value++);
      answered.value = 0;
      session.refresh().catch(() => {});
      await reportSheet(session, results, what, "claim exists");
    },
  };
}

export function LandlordsForms(own: Governed) {
  const refund = (field: Fields) => {
    if (!/^\d{4}-\d\d$/.test(field("month"))) throw new RangeError("Write the month like 2027-05.");
    const { change } = changeClaim(own.account, "refund", {
      party: parseAccountName(field("tenant")),
      name: field("name").normalize("NFC"),
      slot: slotOf(monthOfDay(dayIn(`${field("month")}-01`))),
      amount: amountOf(field("amount")),
    });
    return reviewClaimChange(own.session, own.account, change);
  };
  return (
    <>
      <Folded summary="Offer a rent">
        <Deed
          {...own}
          button="Review the rent"
          deed="offer"
          terms={(field) => ({
            ...daysIn(field),
            party: parseAccountName(field("tenant")),
            amount: amountOf(field("amount")),
          })}
        >
          <div class="pair">
            <Field label="The tenant" name="tenant" />
            <Field label="The monthly rent" name="amount" numeric />
          </div>
          <NameAndDays />
        </Deed>
      </Folded>
      <Folded summary="Set rents from a sheet">
        <ConfirmedForm button="Review the rents" quiet review={(field, data) => reviewSheet(own, field, data)}>
          <SheetField
            label="The rent roll"
            hint="A CSV or xlsx file with the columns account and rent."
            sumUp={async (data) => sentence(sumUp(await rentsIn(data)))}
          />
          <Choice label="The sheet" name="deed" options={Object.keys(SHEETS_DEEDS)} />
          <NameAndDays />
        </ConfirmedForm>
      </Folded>
      <Folded summary="Refund a month of rent">
        <ConfirmedForm button="Review the refund" quiet review={refund}>
          <div class="pair">
            <Field label="Who paid it" name="tenant" />
            <Field label="For which rent" name="name" initial="Rent" />
          </div>
          <div class="pair">
            <Field label="Which month" name="month" hint="Such as 2027-05." />
            <Field label="Refunded in all" name="amount" numeric />
          </div>
        </ConfirmedForm>
      </Folded>
    </>
  );
}
