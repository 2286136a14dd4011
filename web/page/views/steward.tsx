import { useSignal } from "@preact/signals";
import { accountName, attestName, type Link, parseAccountName, parseKeyCode } from "../../src/index.ts";
import { Card, Field, Focused, Form } from "../parts.tsx";
import type { Session } from "../session.ts";
import { Code } from "./codes.tsx";

type Fields = (name: string) => string;

export function Steward({ session }: { session: Session }) {
  const { member, contacts } = session;
  const made = useSignal<{ link: Link; advice: string; forget?: () => Promise<void> } | undefined>(undefined);
  const invite = async (field: Fields) => {
    const name = field("name");
    const { link, forget } = await session.invitations.make(name);
    made.value = {
      link,
      forget,
      advice: `Whoever opens this link first gets account ${accountName(link.account)}. Give it to ${name} alone. Until you press Done, that name shows this same link.`,
    };
  };
  const attest = async (field: Fields) => {
    const account = parseAccountName(field("account"));
    const card = await attestName(member, account, field("name"));
    if (!(await contacts.verifiedName(account, card))) throw new RangeError("That is not an account of your co-op.");
    made.value = { link: contacts.request(account, card), advice: `${card.name} opens this link, and keeps the name.` };
  };
  const enrol = (field: Fields) => session.outbox.send({ kind: "enrol", newKey: parseKeyCode(field("code")) });
  return (
    <Card title="As a steward">
      {made.value ? (
        <Focused>
          <p>{made.value.advice}</p>
          <Code link={made.value.link} label="Their link" />
          <Form
            button="Done"
            quiet
            onSubmit={async () => {
              await made.value?.forget?.();
              made.value = undefined;
            }}
          />
        </Focused>
      ) : (
        <>
          <Form button="Make their link" onSubmit={invite}>
            <Field
              label="A new member's name"
              name="name"
              hint="You vouch for it to those who pay them. It is not put on the ledger."
            />
          </Form>
          <Form button="Enrol" quiet onSubmit={enrol}>
            <Field label="Their code" name="code" hint="Instead, for somebody who has made a key already." />
          </Form>
          <details>
            <summary>Vouch for a member's name</summary>
            <Form button="Vouch for it" quiet onSubmit={attest}>
              <Field label="Their account" name="account" />
              <Field label="Their name" name="name" />
            </Form>
          </details>
        </>
      )}
    </Card>
  );
}
