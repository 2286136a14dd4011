import type { Session } from "../session.ts";
import { Balance } from "./balance.tsx";
import { OpenLink } from "./codes.tsx";
import { OwnMandates } from "./mandates.tsx";
import { Pay, Request } from "./pay.tsx";
import { Statement } from "./statement.tsx";
import { Steward } from "./steward.tsx";

export function Money({ session }: { session: Session }) {
  const { access } = session;
  const isUnprotected = access?.keys.length === 1 && access.board.trustees.length === 0;
  return (
    <div class="columns">
      <div>
        <Balance session={session} />
        {isUnprotected && (
          <p class="notice">
            Only this device can open your account. <a href="#keys">Name guardians, or add a device</a>, in case you
            lose it.
          </p>
        )}
        {!access?.board.areOfficers && <Pay session={session} />}
        <Request session={session} />
        {session.record?.steward && <Steward session={session} />}
      </div>
      <div>
        <Statement session={session} />
        <OpenLink title="Pay a request" />
        {access && <OwnMandates session={session} access={access} />}
      </div>
    </div>
  );
}
