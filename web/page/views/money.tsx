import { Card } from "../parts.tsx";
import type { Session } from "../session.ts";
import { BROWSERS_FORGET } from "../words.ts";
import { Balance } from "./balance.tsx";
import { ClaimLists } from "./claims.tsx";
import { OpenLink } from "./codes.tsx";
import { MakeSpareKey } from "./key-file.tsx";
import { OwnMandates } from "./mandates.tsx";
import { Pay, Request } from "./pay.tsx";
import { RentTerms } from "./rent-terms.tsx";
import { ScheduleLists } from "./schedules.tsx";
import { Statement } from "./statement.tsx";
import { Steward } from "./steward.tsx";
import { Waiting } from "./waiting.tsx";

export function Money({ session }: { session: Session }) {
  const { own, isOnlyKey, mustMakeSpare } = session;
  if (session.isShutOut) {
    return (
      <div class="columns">
        <Balance session={session} />
        <Statement session={session} />
      </div>
    );
  }
  return (
    <div class="columns">
      <div>
        {own && !session.connection.isInVersion1 && <Waiting {...own} />}
        <Balance session={session} />
        {mustMakeSpare && (
          <Card title="First, keep your credits safe">
            <p>This browser's key has no file. {BROWSERS_FORGET} Your credits would be lost with it.</p>
            <MakeSpareKey session={session} />
            <p>
              Or <a href="#keys">name guardians</a>.
            </p>
          </Card>
        )}
        {!mustMakeSpare && (
          <>
            {isOnlyKey && (
              <p class="notice">
                Only this device {session.keyring.hasFile && "and its key file "}can open your account.{" "}
                <a href="#keys">Name guardians, or add a device</a>, in case you lose it.
              </p>
            )}
            {!own?.access.board.areOfficers && <Pay session={session} />}
            <Request session={session} />
            {own?.record.steward && <Steward session={session} />}
            <OpenLink title="Pay a request" />
          </>
        )}
        {own && <OwnMandates {...own} />}
        {own && session.connection.hasDebts && (
          <Card title="Rents">
            <RentTerms {...own} />
          </Card>
        )}
        {own && session.connection.hasDebts && (
          <Card title="On a date, together, or held">
            <ScheduleLists {...own} />
          </Card>
        )}
        {own && !session.connection.isInVersion1 && (
          <Card title="Invoices and arrears">
            <ClaimLists {...own} />
          </Card>
        )}
      </div>
      <Statement session={session} />
    </div>
  );
}
