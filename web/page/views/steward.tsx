import { useSignal } from "@preact/signals";
import {
  accountName,
  attestName,
  INVITATION_DAYS,
  type Link,
  parseAccountName,
  parseKeyCode,
  type Setback,
  sorts,
} from "../../src/index.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { Card, Delay, Field, type Fields, Focused, Form } from "../parts.tsx";
import type { Session } from "../session.ts";
import { AccountRoll } from "./account-roll.tsx";
import { Code } from "./codes.tsx";
import { CreditLimits } from "./credit.tsx";
import { InviteRegister } from "./register.tsx";

export function Steward({ session }: { session: Session }) {
  const { member, contacts } = session;
  const made = useSignal<{ link: Link; advice: string; forget?: () => Promise<void> } | undefined>(undefined);
  const setback = useSignal<Setback | undefined>(undefined);
  const invite = async (name: string, account?: bigint) => {
    const { link, forget } = await session.invitations
      .make(name, account, (last) => (setback.value = last))
      .finally(() => (setback.value = undefined));
    made.value = {
      link,
      forget,
      advice: `Whoever opens this link first gets account ${accountName(link.account)}. Give it to ${name} alone. It lapses ${INVITATION_DAYS} days after it was made. Until you press Done, that name shows this same link.`,
    };
  };
  const attest = async (field: Fields) => {
    const account = parseAccountName(field("account"));
    const card = await attestName(member, account, field("name"));
    if (!(await contacts.verifiedName(account, card))) throw new RangeError("That is not an account of your co-op.");
    made.value = { link: contacts.request(account, card), advice: `${card.name} opens this link, and keeps the name.` };
  };
  const reviewInvitation = (field: Fields) => ({
    title: `Open an account for ${field("name")}?`,
    says: [
      "It is opened at once, and cannot be closed. If you have an unfinished link for this name, you get that one again.",
      <Delay key="delay" setback={setback} />,
    ],
    button: "Open it",
    act: () => invite(field("name")),
  });
  const reviewRenewal = (field: Fields) => {
    const account = parseAccountName(field("account"));
    return {
      title: `Make a new link to ${accountName(account)}?`,
      says: [
        "Its earlier link stops working at once. Whoever opens the new one gets the account, with any credits in it.",
        <Delay key="delay" setback={setback} />,
      ],
      button: "Make it",
      act: () => invite(field("name"), account),
    };
  };
  const reviewCode = (field: Fields) => {
    const newKey = parseKeyCode(field("code"));
    return {
      title: "Open an account for this code?",
      says: ["It is opened at once, and cannot be closed."],
      button: "Open it",
      act: () => session.outbox.send({ kind: "enrol", newKey }),
    };
  };
  const close = () => {
    made.value = undefined;
  };
  const reviewDone = () => ({
    title: "Have you given them the link?",
    says: ["It cannot be shown again."],
    button: "They have it",
    act: () => made.value?.forget?.().then(close),
  });
  return (
    <Card title="As a steward">
      {made.value ? (
        <Focused>
          <p>{made.value.advice}</p>
          <Code link={made.value.link} label="Their link" />
          {made.value.forget ? (
            <ConfirmedForm button="Done" quiet review={reviewDone} />
          ) : (
            <Form button="Done" quiet onSubmit={close} />
          )}
        </Focused>
      ) : (
        <>
          <ConfirmedForm button="Make their link" review={reviewInvitation}>
            <Field
              label="A new member's name"
              name="name"
              hint="You vouch for it to those who pay them. It is not put on the ledger."
            />
          </ConfirmedForm>
          <ConfirmedForm button="Enrol" quiet review={reviewCode}>
            <Field label="Their code" name="code" hint="Instead, for somebody who has made a key already." />
          </ConfirmedForm>
          <details>
            <summary>A link has lapsed, or gone astray</summary>
            <ConfirmedForm button="Make a new link" quiet review={reviewRenewal}>
              <Field label="The link's account" name="account" />
              <Field label="Whom it is for" name="name" />
            </ConfirmedForm>
          </details>
          <details>
            <summary>Vouch for a member's name</summary>
            <Form button="Vouch for it" quiet onSubmit={attest}>
              <Field label="Their account" name="account" />
              <Field label="Their name" name="name" />
            </Form>
          </details>
        </>
      )}
      {session.record && !session.connection.isInVersion1 && (
        <>
          <InviteRegister session={session} />
          <CreditLimits session={session} coop={session.record.coop} />
        </>
      )}
      {session.record && (
        <AccountRoll
          session={session}
          title="Your co-op's accounts"
          sort={sorts.accounts}
          owner={session.record.coop}
        />
      )}
    </Card>
  );
}
