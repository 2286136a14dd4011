/** What an account owes and is owed: the member's own, or a treasury that they are an officer of. */
import type { ComponentChildren } from "preact";
import {
  accountName,
  type ClaimChange,
  changeClaim,
  codeInLink,
  type Due,
  type Dues,
  debtOf,
  forgivenessOf,
  isInArrears,
  Operation,
  parseAccountName,
  toHex,
} from "../../src/index.ts";
import { ConfirmedForm, type Question } from "../confirmation.tsx";
import { amountOf, Field, type Fields, Folded, LongList, useLoaded, useWatched } from "../parts.tsx";
import { dayIn, dayWords } from "../rent-words.ts";
import type { Governed, Session } from "../session.ts";
import { knownUnit } from "../unit.ts";
import { claimChangeWords, claimWords, credits, sentence } from "../words.ts";
import { Code } from "./codes.tsx";
import { SendInvoiceSheet } from "./invoice-sheet.tsx";
import { reviewTreasurysDebt } from "./invoices.tsx";
import { PayeeName, payeeOf, Who } from "./payee.tsx";
import { reviewDue } from "./payment.tsx";

/** A change of the account's tree is seen at once. This is for the turn of a month. */
const REFRESH_MILLIS = 60_000;

const CONSEQUENCES: Record<ClaimChange["deed"], string> = {
  bill: "Nothing is taken from them. It can be paid in parts, and never beyond its amount. Operators can read its name.",
  accept: "Nothing is paid now. It stays owed until it is paid or forgiven.",
  decline: "It can then no longer be paid.",
  forgive: "That cannot be undone.",
  refund: "Nothing is paid now. It is then among what you owe.",
  "refund as searched": "Nothing is paid now. An officer has found no earlier refund of it on the statement.",
};

export async function reviewClaimChange(session: Session, account: bigint, change: ClaimChange): Promise<Question> {
  const operation = changeClaim(account, change.deed, change);
  Operation.encode(operation); // It throws if the name is too long.
  if (change.party === account) throw new RangeError("That is the same account.");
  const payee = change.party === undefined ? undefined : await payeeOf(session, change.party);
  const needsQuorum = account !== session.account && change.deed !== "bill" && change.deed !== "decline";
  return {
    title: sentence(claimChangeWords(change)).replace(/\.$/, "?"),
    says: [
      payee && <PayeeName key="payee" payee={payee} />,
      CONSEQUENCES[change.deed],
      needsQuorum && `This is your vote as an officer of ${accountName(account)}.`,
    ],
    button: `Yes, ${change.deed.split(" ")[0]} it`,
    act: () => session.outbox.send(operation),
  };
}

function useDues({ session, account, record, access }: Governed, read: (dues: Dues) => Promise<Due[]>) {
  const look = async () => (record.tree || access.mandates.length > 0 ? read(session.duesOf(account)) : []);
  return useWatched(look, [record.tree && toHex(record.tree.hash), record.lines.position], REFRESH_MILLIS).value;
}

export const sumOf = (dues: readonly Due[]) => credits(dues.reduce((sum, { left }) => sum + left, 0n));
/** A treasury's own device may only bill and decline. */
const mayConcede = ({ session, account, access }: Governed) => !access.board.areOfficers || account !== session.account;

export function ClaimLists(party: Governed) {
  const debts = useDues(party, (dues) => dues.owedBy()) ?? [];
  const offers = useDues(party, (dues) => dues.offered()) ?? [];
  const claims = useDues(party, (dues) => dues.owedTo()) ?? [];
  const late = claims.filter((due) => isInArrears(due, party.time));
  return (
    <>
      <Debts {...party} debts={debts} />
      <DueList
        {...party}
        label="Owed to you"
        note={`${sumOf(claims)} in all, of which ${sumOf(late)} in arrears. The list is proved complete.`}
        dues={claims}
      >
        {(due) => <AsCreditor {...party} due={due} />}
      </DueList>
      {offers.length > 0 && (
        <Folded summary={`Invoices to you (${offers.length})`}>
          <Offers {...party} offers={offers} />
        </Folded>
      )}
      <SendInvoice {...party} />
      {party.session.connection.hasDebts && <SendInvoiceSheet {...party} />}
      {party.record.isCreditor && (
        <Folded summary="Your invoices that have ended">
          <Settled {...party} />
        </Folded>
      )}
    </>
  );
}

export const Debts = ({ debts, ...party }: Governed & { debts: readonly Due[] }) => (
  <DueList {...party} label="You owe" note={`${sumOf(debts)} in all.`} dues={debts}>
    {(due) => <PayIt {...party} due={due} />}
  </DueList>
);

export const Offers = ({ offers, ...party }: Governed & { offers: readonly Due[] }) => (
  <DueList
    {...party}
    label="Asked of you"
    note="Anybody can send an invoice. You owe none that you have not accepted."
    dues={offers}
  >
    {(due) => (
      <>
        <PayIt {...party} due={due} />
        <div class="row">
          {mayConcede(party) && <Answer {...party} due={due} deed="accept" />}
          <Answer {...party} due={due} deed="decline" />
        </div>
      </>
    )}
  </DueList>
);

interface ListProps extends Governed {
  readonly label: string;
  readonly note: string;
  readonly dues: readonly Due[];
  readonly children: (due: Due) => ComponentChildren;
}

function DueList({ label, note, dues, children, ...party }: ListProps) {
  const { session, account, time } = party;
  if (dues.length === 0) return null;
  return (
    <>
      <h3>{label}</h3>
      <small>{note}</small>
      <LongList label={label} items={dues}>
        {(due) => {
          const other = due.creditor === account ? due.debtor : due.creditor;
          return (
            <li key={`${other} ${due.slot} ${due.name}`}>
              <div class="grow">
                {other === undefined ? "Whoever has its link" : <Who session={session} account={other} />},{" "}
                <bdi>{claimWords(due)}</bdi>
                <small class={isInArrears(due, time) ? "bad" : ""}>{standingOf(due)}</small>
                {due.creditor === account && <Refunded {...party} due={due} />}
                <Folded summary="What you can do">{children(due)}</Folded>
              </div>
            </li>
          );
        }}
      </LongList>
    </>
  );
}

function standingOf({ kind, amount, paid, forgiven, left, consent, day }: Due): string {
  const rest = forgiven > 0n ? `, ${credits(forgiven)} forgiven` : "";
  if (left === 0n || consent === "declined")
    return `${credits(paid)} paid of ${credits(amount)}${rest}. ${left === 0n ? "Ended" : "Declined"} on ${dayWords(day)}.`;
  const doubt = consent === "accepted" ? "" : kind === "rent" ? " Not confirmed." : " Not accepted.";
  return `${credits(left)} left of ${credits(amount)}${rest}. Due on ${dayWords(day)}.${doubt}`;
}

type DueProps = Governed & { readonly due: Due };

function PayIt({ due, ...party }: DueProps) {
  const { session, account } = party;
  const review = async (field: Fields) => {
    const amount = amountOf(field("part"));
    return account === session.account
      ? reviewDue(session, await payeeOf(session, due.creditor), due, amount)
      : reviewTreasurysDebt(session, account, { debt: debtOf(due), paid: due.paid, amount });
  };
  return (
    <ConfirmedForm button="Pay it" review={review}>
      <Field
        key={String(due.left)}
        label="How much you pay"
        name="part"
        numeric
        initial={knownUnit().plain(due.left)}
      />
    </ConfirmedForm>
  );
}

function Answer({ session, account, due, deed }: DueProps & { deed: "accept" | "decline" }) {
  const { change } = changeClaim(account, deed, { party: due.creditor, name: due.name, amount: due.amount });
  return (
    <ConfirmedForm
      button={deed === "accept" ? "Accept it" : "Decline it"}
      quiet
      review={() => reviewClaimChange(session, account, change)}
    />
  );
}

function AsCreditor({ due, ...party }: DueProps) {
  const { session, account } = party;
  const { contacts } = session;
  const forgive = (field: Fields) => {
    const more = amountOf(field("forgiven"));
    if (more > due.left) throw new RangeError(`Only ${credits(due.left)} is left.`);
    return reviewClaimChange(session, account, forgivenessOf(due, more).change);
  };
  return (
    <>
      {due.kind === "invoice" && (
        <Code
          link={{
            ...contacts.request(account, contacts.cardOf(account), due.left, due.name),
            ...codeInLink(due.debtor, due.secret),
          }}
          label="The invoice's link"
        />
      )}
      {mayConcede(party) ? (
        <ConfirmedForm button="Forgive it" quiet review={forgive}>
          <Field label="How much you forgive" name="forgiven" numeric initial={knownUnit().plain(due.left)} />
        </ConfirmedForm>
      ) : (
        <small>Only the officers can forgive it.</small>
      )}
      <RefundIt {...party} due={due} />
    </>
  );
}

const isRefundable = (due: Due): due is Due & { debtor: bigint } =>
  due.kind === "invoice" && due.debtor !== undefined && due.paid > 0n;

/** What the seller has agreed to owe back of that invoice. */
const refundOf = async ({ session, account }: Governed, due: Due) =>
  isRefundable(due)
    ? session.bookOf(account).claimOf({ kind: "refund", creditor: due.debtor, name: due.name })
    : undefined;

const useRefund = (party: Governed, due: Due) =>
  useLoaded(() => refundOf(party, due), [party.record.tree && toHex(party.record.tree.hash)]).value;

function Refunded({ due, ...party }: DueProps) {
  const refund = useRefund(party, due);
  if (!refund) return null;
  const left = refund.amount - refund.paid - refund.forgiven;
  return (
    <small>{`${credits(refund.amount)} of that is refunded${left > 0n ? `, of which you still owe ${credits(left)}` : ""}.`}</small>
  );
}

/** The ledger takes a total, so that the same refund from two devices is one. */
function RefundIt({ due, ...party }: DueProps) {
  const { session, account } = party;
  const rest = due.paid - (useRefund(party, due)?.amount ?? 0n);
  if (!isRefundable(due) || !mayConcede(party) || rest <= 0n) return null;
  const review = async (field: Fields) => {
    const [more, before] = [amountOf(field("refund")), (await refundOf(party, due))?.amount ?? 0n];
    if (before + more > due.paid)
      throw new RangeError(`Only ${credits(due.paid - before)} is paid and not yet refunded.`);
    const { change } = changeClaim(account, "refund", { party: due.debtor, name: due.name, amount: before + more });
    const question = await reviewClaimChange(session, account, change);
    const sum =
      before > 0n && `That is ${credits(more)} more than the ${credits(before)} that you have refunded of it.`;
    return { ...question, says: [sum, ...question.says] };
  };
  return (
    <ConfirmedForm button="Refund it" quiet review={review}>
      <Field key={String(rest)} label="How much you refund" name="refund" numeric initial={knownUnit().plain(rest)} />
    </ConfirmedForm>
  );
}

function Settled(party: Governed) {
  const dues = useDues(party, (all) => all.settled());
  if (!dues?.length) return <p class="faint">{dues ? "There are none." : "Looking…"}</p>;
  return (
    <DueList
      {...party}
      label="Ended"
      note="The newest first."
      dues={dues.toSorted((one, other) => Number(other.day - one.day))}
    >
      {(due) =>
        isRefundable(due) && mayConcede(party) ? <RefundIt {...party} due={due} /> : <small>Nothing more.</small>
      }
    </DueList>
  );
}

function SendInvoice({ session, account }: Governed) {
  const review = (field: Fields) => {
    const { change } = changeClaim(account, "bill", {
      party: field("debtor") ? parseAccountName(field("debtor")) : undefined,
      name: field("name").normalize("NFC"),
      amount: amountOf(field("amount")),
      dueDay: field("due") ? dayIn(field("due")) : 0n,
    });
    return reviewClaimChange(session, account, change);
  };
  return (
    <details>
      <summary>Send an invoice</summary>
      <ConfirmedForm button="Review the invoice" quiet review={review}>
        <Field
          label="Who owes it"
          name="debtor"
          optional
          hint="An account. Without one, it is for whoever has its link."
        />
        <Field label="Its name or its number" name="name" hint="Operators can read it." />
        <div class="pair">
          <Field label="Its amount" name="amount" numeric />
          <Field label="Due on" name="due" optional hint="Such as 2027-05-31." />
        </div>
      </ConfirmedForm>
    </details>
  );
}
