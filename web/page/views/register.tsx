/** A steward turns a list of names into accounts, and gets their links for a mail merge. */
import { useSignal } from "@preact/signals";
import {
  accountName,
  fromHex,
  type Invited,
  invitationsAsCsv,
  inviteRegister,
  planRegister,
  registerSecret,
  toHex,
  USUAL_REGISTER,
} from "../../src/index.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { Choice, download, Field, type Fields, Form } from "../parts.tsx";
import type { Session } from "../session.ts";
import { registerIn } from "../sheet.ts";
import { complaint, counted, credits, figure } from "../words.ts";
import { pageAddress } from "./codes.tsx";
import { SheetField } from "./sheet-field.tsx";

const NAMED_ROWS = 3;
const [KEEP, RENEW] = ["Keep them", "Replace all that nobody has used"];

async function keptSecret({ member, keyring }: Session): Promise<Uint8Array> {
  const [shelf, name] = [keyring.shelf.within("registers"), String(member.account)];
  await shelf.keepFirst(name, toHex(await registerSecret(member)));
  return fromHex(shelf.get(name) as string);
}

function summaryOf(invited: readonly Invited[]): string {
  const counts = new Map<string, number>();
  for (const { status } of invited) counts.set(status, (counts.get(status) ?? 0) + 1);
  return [...counts].map(([status, count]) => `${figure(count)} ${status}`).join(", ");
}

export function InviteRegister({ session }: { session: Session }) {
  const { member, connection } = session;
  const progress = useSignal("");
  const made = useSignal<{ summary: string; file: string } | undefined>(undefined);
  const sumUp = async (data: FormData) => {
    const { rows } = await registerIn(data);
    return `The file has ${counted(rows.length, "name")}, with ${credits(rows.reduce((sum, { balance }) => sum + balance, 0n))} in all.`;
  };
  const review = async (field: Fields, data: FormData): Promise<Question> => {
    const [sheet, renews] = [await registerIn(data), field("earlier") === RENEW];
    const { onSetback } = connection.once;
    const plan = await planRegister(member, sheet.rows, await keptSecret(session), {
      register: field("register"),
      onSetback,
    });
    const [{ count, net, backed }, { namesakes }] = [plan.fresh, plan];
    const onProgress = (done: number) => (progress.value = `${figure(done)} of ${figure(plan.rows.length)} are done.`);
    const act = async () => {
      const invited = await inviteRegister(member, plan, connection.nodes, { renews, onProgress, onSetback }).catch(
        (error) => {
          throw new Error(`It has stopped. Do the same again: no account is opened twice. ${complaint(error)}`);
        },
      );
      made.value = { summary: summaryOf(invited), file: invitationsAsCsv(sheet, invited, pageAddress()) };
      await connection.keepPosition();
    };
    progress.value = "";
    return {
      title: count > 0 ? `Open ${counted(count, "account")}?` : "Get the links again?",
      says: [
        namesakes.length > 0 && (
          <Warning key="namesakes">
            You have opened accounts for {figure(namesakes.length)} of these names already. If they are the same people,
            cancel, and call the register as you did then. Otherwise each gets a second account, and its balance again.
            {namesakes.slice(0, NAMED_ROWS).map(({ name, account, register }) => (
              <small key={String(account)}>
                <bdi>{name}</bdi> has {accountName(account)}, from <bdi>“{register}”</bdi>.
              </small>
            ))}
          </Warning>
        ),
        count < plan.rows.length &&
          `${figure(plan.rows.length - count)} of the ${figure(plan.rows.length)} have theirs already. Their credit limits stay as they are.`,
        net !== 0n && (net > 0n ? `You pay ${credits(net)}, at once and for good.` : `You are paid ${credits(-net)}.`),
        backed > 0n && `Their debts and limits take ${credits(backed)} of your co-op's ceiling.`,
        renews && "Earlier links that nobody has used stop working at once.",
        <p key="progress">{progress}</p>,
      ],
      button: namesakes.length > 0 ? "They are other people" : "Make the links",
      act,
    };
  };
  return (
    <details>
      <summary>Invite a whole register</summary>
      <ConfirmedForm button="Review the register" quiet review={review}>
        <SheetField
          label="The register"
          hint="A CSV or xlsx file with the column name, and perhaps balance and limit. The names stay on this device."
          sumUp={sumUp}
        />
        <Field
          label="What it is called"
          name="register"
          initial={USUAL_REGISTER}
          hint="Statements show this. Keep it when rows are added, and change it for a separate list."
        />
        <Choice label="Its earlier links" name="earlier" options={[KEEP, RENEW]} />
      </ConfirmedForm>
      {made.value && (
        <Form button="Save the links" onSubmit={() => download("invitations.csv", made.value?.file ?? "")}>
          <p class="good" role="status">
            Every row has its account. Invitations: {made.value.summary}.
          </p>
          <p>Whoever opens a link first gets its account, so keep the file to yourself.</p>
        </Form>
      )}
    </details>
  );
}
