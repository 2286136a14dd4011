import { changeOf } from "../../src/index.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { Card } from "../parts.tsx";
import type { Session } from "../session.ts";
import { credits, when } from "../words.ts";
import { Heading } from "./statement.tsx";

/** The payments that this browser had shown, and that a rescue has undone. */
export function GivenUp({ session }: { session: Session }) {
  const { passbook } = session;
  const lines = passbook.givenUp.value.filter((line) => changeOf(line) !== 0n);
  if (lines.length === 0) return null;
  const forget = () => ({
    title: "Forget this list?",
    says: ["Only this browser has it, so it cannot be shown again."],
    button: "Forget it",
    act: () => passbook.forgetGivenUp(),
  });
  return (
    <Card title="Undone by a rescue">
      <p class="bad">
        The network was restarted from an earlier point, and the receipts of these payments no longer hold. Unless your
        statement shows one again, it did not happen.
      </p>
      <ul class="lines">
        {lines.map((line) => (
          <li key={`${line.position} ${line.time}`}>
            <span class="grow">
              <Heading session={session} line={line} />
              <small>
                <bdi>{session.references.textOf(line)}</bdi>
              </small>
              <small>{when(line.time)}</small>
            </span>
            {credits(line.amount)}
          </li>
        ))}
      </ul>
      <p class="faint">These are the ones that this browser had shown.</p>
      <ConfirmedForm button="I have dealt with them" quiet review={forget} />
    </Card>
  );
}
