/** Paying: by number, by a request, or from contacts. All three end in the same confirmation. */
import { useSignal } from "@preact/signals";
import {
  accountName,
  formatLink,
  type LinkOf,
  type NameCard,
  type Operation,
  parseAccountName,
  queries,
} from "../../src/index.ts";
import type { Paid } from "../outbox.ts";
import {
  Card,
  Confirm,
  Field,
  Focused,
  Form,
  Loaded,
  POLL_MILLIS,
  useEvery,
  WAITING_MILLIS,
  wholeNumber,
} from "../parts.tsx";
import type { Session } from "../session.ts";
import { credits, when } from "../words.ts";
import { Code } from "./codes.tsx";

type Fields = (name: string) => string;

export interface Payee {
  readonly account: bigint;
  readonly coop: bigint;
  /** Only if it holds. */
  readonly card: NameCard | undefined;
  readonly hasFalseName: boolean;
}

export async function payeeOf(
  session: Session,
  account: bigint,
  card = session.contacts.cardOf(account),
): Promise<Payee> {
  const [{ value }, name] = await Promise.all([
    session.connection.read(queries.account(account)),
    session.contacts.verifiedName(account, card),
  ]);
  if (!value) throw new RangeError("There is no account with that number.");
  return { account, coop: value.coop, card: name ? card : undefined, hasFalseName: card !== undefined && !name };
}

export function amountOf(written: string): bigint {
  const amount = wholeNumber(written, "The amount");
  if (amount === 0n) throw new RangeError("The amount must be at least 1.");
  return amount;
}

export function PayeeName({ payee: { account, coop, card, hasFalseName } }: { payee: Payee }) {
  return (
    <p class="payee" data-testid="payee">
      <strong>{card ? <bdi>{card.name}</bdi> : `Account ${accountName(account)}`}</strong>
      {card ? (
        <small class="good">
          Co-op {String(coop)} vouches for this name of account {accountName(account)}.
        </small>
      ) : (
        <small>Of co-op {String(coop)}. Nobody vouches for a name.</small>
      )}
      {hasFalseName && <small class="bad">The name that came with it does not hold. Make sure of the number.</small>}
    </p>
  );
}

interface Draft {
  readonly payee: Payee;
  readonly transfer: Operation & { kind: "transfer" };
  readonly earlier: Paid | undefined;
}

async function draftOf(session: Session, payee: Payee, amount: bigint, reference: string): Promise<Draft> {
  if (payee.account === session.account) throw new RangeError("That is your own account.");
  const balance = (await session.connection.read(queries.account(session.account))).value?.balance ?? 0n;
  if (amount > balance) throw new RangeError(`You have only ${credits(balance)}.`);
  const transfer = { kind: "transfer", recipient: payee.account, amount, reference } as const;
  return { payee, transfer, earlier: await session.outbox.lastPaid(transfer) };
}

function Confirmation({
  session,
  draft: { payee, transfer, earlier },
  close,
}: {
  session: Session;
  draft: Draft;
  close: () => void;
}) {
  const pay = async () => {
    await session.outbox.send(transfer, earlier);
    if (payee.card) session.contacts.keep(payee.account, payee.card);
    close();
  };
  return (
    <Focused>
      <p class="amount">{credits(transfer.amount)}</p>
      <PayeeName payee={payee} />
      {transfer.reference && (
        <p>
          For <bdi>“{transfer.reference}”</bdi>.
        </p>
      )}
      {earlier && (
        <p class="bad">
          You have paid the very same already: on {when(earlier.time)}, at position {String(earlier.position)}. Go on
          only if you mean to pay a second time.
        </p>
      )}
      <p class="faint">A payment is public, and cannot be taken back.</p>
      <Confirm button={earlier ? "Pay once more" : "Pay now"} onSubmit={pay} onCancel={close} />
    </Focused>
  );
}

const ReferenceField = ({ label, initial }: { label: string; initial?: string }) => (
  <Field label={label} name="reference" initial={initial} optional hint="Optional. Anyone can read it." />
);

export function Pay({ session }: { session: Session }) {
  const draft = useSignal<Draft | undefined>(undefined);
  const review = async (field: Fields) => {
    const [recipient, amount] = [parseAccountName(field("recipient")), amountOf(field("amount"))];
    draft.value = await draftOf(session, await payeeOf(session, recipient), amount, field("reference"));
  };
  const close = () => {
    draft.value = undefined;
  };
  const contacts = session.contacts.all.value.filter(({ account }) => account !== session.account);
  return (
    <Card title="Pay">
      {draft.value ? (
        <Confirmation session={session} draft={draft.value} close={close} />
      ) : (
        <>
          <ul class="chips" aria-label="Contacts">
            {contacts.map((contact) => (
              <li key={String(contact.account)}>
                <a href={formatLink("", contact)}>
                  <bdi>{contact.card?.name}</bdi>
                </a>
              </li>
            ))}
          </ul>
          <Form button="Review" onSubmit={review}>
            <div class="pair">
              <Field label="To account" name="recipient" hint="Such as 1042-76" />
              <Field label="Credits" name="amount" numeric />
            </div>
            <ReferenceField label="Reference" />
          </Form>
        </>
      )}
    </Card>
  );
}

export function Requested({ session, link }: { session: Session; link: LinkOf<"pay"> }) {
  const draft = useSignal<Draft | undefined>(undefined);
  const close = () => {
    location.hash = "account";
  };
  const load = async () => {
    const payee = await payeeOf(session, link.account, link.card);
    if (link.amount > 0n && payee.account !== session.account)
      draft.value = await draftOf(session, payee, link.amount, link.reference ?? "");
    return payee;
  };
  const view = (payee: Payee) => {
    const { account, card } = payee;
    if (draft.value) return <Confirmation session={session} draft={draft.value} close={close} />;
    const review = async (field: Fields) => {
      draft.value = await draftOf(session, payee, amountOf(field("amount")), field("reference"));
    };
    const then = (change: () => void) => () => {
      change();
      close();
    };
    return (
      <>
        <PayeeName payee={payee} />
        {account !== session.account && (
          <Form button="Review" onSubmit={review}>
            <Field label="Credits" name="amount" numeric />
            <ReferenceField label="Reference" initial={link.reference} />
          </Form>
        )}
        {card && <Form button="Keep this name" quiet onSubmit={then(() => session.contacts.keep(account, card))} />}
        {session.contacts.cardOf(account) && (
          <Form button="Forget this name" quiet onSubmit={then(() => session.contacts.forget(account))} />
        )}
      </>
    );
  };
  return (
    <Card title={link.account === session.account ? "Your name" : "Pay"} class="narrow">
      <Loaded load={load}>{view}</Loaded>
    </Card>
  );
}

export function Request({ session }: { session: Session }) {
  const { account, contacts } = session;
  const link = useSignal<LinkOf<"pay"> | undefined>(undefined);
  const ask = (field: Fields) => {
    const request = contacts.request(
      account,
      contacts.cardOf(account),
      field("amount") ? amountOf(field("amount")) : 0n,
      field("reference"),
    );
    formatLink("", request); // It throws if the reference is too long.
    link.value = request;
  };
  // Whoever shows a request is waiting for the money, though they do not touch the page.
  useEvery(POLL_MILLIS, async () => link.value && session.refresh(), [], WAITING_MILLIS);
  return (
    <Card title="Ask to be paid">
      {link.value ? (
        <Focused>
          <Code link={link.value} label="Your request's link" />
          {!link.value.card && <p class="faint">It has no name in it. Your steward can give you one.</p>}
          <Form
            button="Done"
            quiet
            onSubmit={() => {
              link.value = undefined;
            }}
          />
        </Focused>
      ) : (
        <Form button="Make a request" quiet onSubmit={ask}>
          <div class="pair">
            <Field label="How much" name="amount" numeric optional />
            <ReferenceField label="What for" />
          </div>
        </Form>
      )}
    </Card>
  );
}
